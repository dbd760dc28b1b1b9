package dev.gangway.log.storage;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first intact entry after a damaged one. An entry declares its position, so it is recognizable at any byte.
 *
 * <p>A recycled file continues with the entries of an earlier segment. The search leaves a file after a chunk that has
 * such an entry and none of its own.
 */
public final class EntryScanner {
    private static final int CHUNK_BYTES = 256 << 10;

    private final ShardFiles files;
    private final Consumer<@Nullable IntactEntry> onResult;
    private final Consumer<IOException> onError;

    /** Identifies an entry. {@code previousTerm} is that of the entry before it, unless an earlier release began a term with it. */
    public record IntactEntry(long position, long term, long previousTerm) {
        static IntactEntry fromEntry(ByteBuf entry) {
            boolean startsTerm =
                    Entries.getType(entry) == EntryType.CLOCK && entry.readableBytes() > Entries.HEADER_BYTES;
            long term = Entries.getTerm(entry);
            return new IntactEntry(
                    Entries.getPosition(entry), term, startsTerm ? entry.getLong(Entries.HEADER_BYTES) : term);
        }
    }

    /** {@code onResult} receives null if no intact entry follows. */
    public EntryScanner(ShardFiles files, Consumer<@Nullable IntactEntry> onResult, Consumer<IOException> onError) {
        this.files = files;
        this.onResult = onResult;
        this.onError = onError;
    }

    /** Searches the segment at {@code base} from {@code position} on, and then the later segments. */
    public void scanSegment(long base, long position) {
        files.readBytes(base, position, CHUNK_BYTES, data -> scanChunk(base, position, data), onError);
    }

    private void scanChunk(long base, long position, ByteBuf data) {
        int headerCount = data.readableBytes() - Entries.HEADER_BYTES + 1;
        boolean stale = false;
        for (int offset = 0; offset < headerCount; offset++) {
            long declaredPosition = Entries.peekPlausiblePosition(data, data.readerIndex() + offset);
            if (declaredPosition == position + offset) {
                data.release();
                verifyEntry(base, declaredPosition);
                return;
            }
            stale = stale || (declaredPosition >= 0 && declaredPosition < position + offset && isStale(data, offset));
        }
        data.release();
        Long nextBase = files.getSegmentSizes().higherKey(base);
        if (headerCount > 0 && !stale) {
            scanSegment(base, position + headerCount);
        } else if (nextBase != null) {
            scanSegment(nextBase, nextBase);
        } else {
            onResult.accept(null);
        }
    }

    private static boolean isStale(ByteBuf data, int offset) {
        return Envelope.isIntact(data, data.readerIndex() + offset);
    }

    private void verifyEntry(long base, long position) {
        Consumer<ByteBuf> onData = entries -> {
            IntactEntry found = entries.isReadable() ? IntactEntry.fromEntry(Entries.readEntry(entries)) : null;
            entries.release();
            if (found == null) {
                scanSegment(base, position + 1);
            } else {
                onResult.accept(found);
            }
        };
        files.readEntries(base, position, Long.MAX_VALUE, Entries.HEADER_BYTES, onData, onError);
    }
}
