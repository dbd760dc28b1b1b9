package dev.gangway.localrun;

import dev.gangway.operators.format.bytes.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Reads the first lines of a text one by one, and cuts the rest into chunks of whole rows. Lines count from 1. */
final class ChunkReader {
    /** No valid CSV row or header is longer, so a quote that is not closed does not load the rest of the file. */
    static final int MAX_ROW_BYTES = 16 << 20;

    private static final int READ_BYTES = 256 << 10;

    /** Finds where a chunk may end. */
    interface RowBoundaries {
        /** {@code text} starts with a row. Returns the offset of a line break that ends a row near {@code end}, or -1. */
        int findLastRowEnd(byte[] text, int end);
    }

    /** Consecutive rows. Reusable. */
    static final class Chunk {
        final ByteWriter text = new ByteWriter(0);
        long index;
        long firstLine;
    }

    private final InputStream input;
    private final int chunkBytes;

    /** The bytes from {@link #position} on are read, and not yet returned. */
    private final ByteWriter pending = new ByteWriter(0);

    private int position;
    private int lastLineStart;
    private long nextLine = 1;
    private long chunkCount;
    private boolean isAtEnd;

    ChunkReader(InputStream input, int chunkBytes) {
        this.input = input;
        this.chunkBytes = chunkBytes;
    }

    static InputFileException describeInvalidText(long line) {
        return new InputFileException(line, "invalid UTF-8 in or after line " + line + "; save the file as UTF-8");
    }

    static int findLastLineBreak(byte[] text, int start, int end) {
        for (int offset = end - 1; offset >= start; offset--) {
            if (Utf8Text.isLineBreak(text[offset])) {
                return offset;
            }
        }
        return -1;
    }

    /** The number of the line that {@link #readLine} returned last. */
    long getLineNumber() {
        return nextLine - 1;
    }

    /** Returns null at the end. A line of more than {@link #MAX_ROW_BYTES} is returned in parts. */
    @Nullable
    String readLine() throws IOException {
        int lineEnd = Utf8Text.findLineEnd(pending.getArray(), position, pending.getLength());
        while (lineEnd + 1 >= pending.getLength() && !isAtEnd && lineEnd - position < MAX_ROW_BYTES) {
            readUpTo(pending, pending.getLength() + READ_BYTES);
            lineEnd = Utf8Text.findLineEnd(pending.getArray(), lineEnd, pending.getLength());
        }
        if (position == pending.getLength()) {
            return null;
        }
        byte[] text = pending.getArray();
        if (lineEnd - position < MAX_ROW_BYTES && Utf8Text.findInvalidSequence(text, position, lineEnd) < lineEnd) {
            throw describeInvalidText(nextLine);
        }
        lastLineStart = position;
        position = Utf8Text.skipLineBreak(text, lineEnd, pending.getLength());
        nextLine++;
        return Utf8Text.decodeText(text, lastLineStart, lineEnd);
    }

    /** Makes the last line the start of the first chunk. */
    void unreadLine() {
        position = lastLineStart;
        nextLine--;
    }

    /** Whether the remaining text is less than one chunk. */
    boolean hasOneChunkAtMost() throws IOException {
        readUpTo(pending, position + chunkBytes);
        return pending.getLength() - position < chunkBytes;
    }

    boolean hasText() throws IOException {
        readUpTo(pending, position + 1);
        return position < pending.getLength();
    }

    /** Overwrites {@code chunk} with the next rows. */
    void readChunk(Chunk chunk, RowBoundaries boundaries) throws IOException {
        ByteWriter text = chunk.text;
        text.clear();
        text.writeBytes(pending.getArray(), position, pending.getLength() - position);
        int end = -1;
        for (int size = chunkBytes; end < 0; size = Math.multiplyExact(size, 2)) {
            readUpTo(text, size);
            if (text.getLength() < size) {
                end = text.getLength();
            } else {
                // The byte after the limit shows whether a line feed follows a carriage return.
                int rowEnd = boundaries.findLastRowEnd(text.getArray(), size - 1);
                end = rowEnd < 0 ? -1 : Utf8Text.skipLineBreak(text.getArray(), rowEnd, size);
            }
        }
        pending.clear();
        position = 0;
        pending.writeBytes(text.getArray(), end, text.getLength() - end);
        text.truncate(end);
        chunk.index = chunkCount++;
        chunk.firstLine = nextLine;
        nextLine += Utf8Text.countLineBreaks(text.getArray(), 0, end);
    }

    private void readUpTo(ByteWriter buffer, int length) throws IOException {
        while (buffer.getLength() < length && !isAtEnd) {
            int byteCount = Math.min(READ_BYTES, length - buffer.getLength());
            int start = buffer.reserveBytes(byteCount);
            try {
                int readCount = input.read(buffer.getArray(), start, byteCount);
                isAtEnd = readCount < 0;
                buffer.truncate(start + Math.max(0, readCount));
            } catch (CharacterCodingException error) {
                throw describeInvalidText(nextLine);
            } catch (ZipException error) {
                throw InputFileException.describeDamagedGzip();
            }
        }
    }
}
