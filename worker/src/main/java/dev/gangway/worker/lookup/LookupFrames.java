package dev.gangway.worker.lookup;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.protocol.wire.BinaryFormat;
import dev.gangway.runtime.MalformedFrameException;
import dev.gangway.worker.state.VersionedKeyGroup;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The frames between a lookup server and a data loop. They use the loop's shuffle port.
 *
 * <p>A request frame is {@link #PROTOCOL_ID} and any number of {@link Query queries}. A response frame is whether it
 * acknowledges a request frame (1 byte), and any number of {@link Reply replies}. A query that must wait gets a second reply in a later frame.
 */
public final class LookupFrames {
    /** No shuffle frame begins with this byte. */
    public static final int PROTOCOL_ID = 0x7F;

    static final byte[] NO_RECORD = new byte[0];

    private LookupFrames() {}

    /** {@code key} has the encoding of {@link Key}. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Query(long id, long jobId, int stageId, int keyGroup, long minWindowEnd, int resultCount, byte[] key) {
        void writeQuery(ByteBuf frame) {
            frame.writeLong(id)
                    .writeLong(jobId)
                    .writeShort(stageId)
                    .writeShort(keyGroup)
                    .writeLong(minWindowEnd)
                    .writeShort(resultCount);
            BinaryFormat.writeBytes(frame, key);
        }

        static Query readQuery(ByteBuf frame) {
            return new Query(
                    frame.readLong(),
                    frame.readLong(),
                    frame.readUnsignedShort(),
                    frame.readUnsignedShort(),
                    frame.readLong(),
                    frame.readUnsignedShort(),
                    BinaryFormat.readBytes(frame));
        }
    }

    /**
     * The answer to the query with {@code id}.
     *
     * @param windowEnd of {@link VersionedKeyGroup#findLookupWindowEnd}. Below the query's minimum, the reply has no results
     * @param results the output of {@link RowResults#writeResult} for each result, or {@link #NO_RECORD}
     */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Reply(long id, long windowEnd, byte[] results) {
        void writeReply(ByteBuf frame) {
            BinaryFormat.writeBytes(frame.writeLong(id).writeLong(windowEnd), results);
        }

        static Reply readReply(ByteBuf frame) {
            return new Reply(frame.readLong(), frame.readLong(), BinaryFormat.readBytes(frame));
        }
    }

    /** Reads the entries that follow the first byte of {@code frame}. */
    static <T> List<T> readEntries(ByteBuf frame, Function<ByteBuf, T> reader) {
        List<T> entries = new ArrayList<>();
        try {
            for (frame.skipBytes(1); frame.isReadable(); ) {
                entries.add(reader.apply(frame));
            }
        } catch (IndexOutOfBoundsException e) {
            throw new MalformedFrameException("a lookup frame ends within an entry", e);
        }
        return entries;
    }

    static byte[] encodeResults(RowResults results, ByteWriter scratch) {
        scratch.clear();
        for (int index = 0; index < results.lowWords.length; index++) {
            results.writeResult(index, scratch);
        }
        return scratch.toByteArray();
    }

    static void decodeResults(byte[] encoding, RowResults results) {
        results.clearResults();
        ByteReader reader = new ByteReader().wrapArray(encoding, 0, encoding.length);
        for (int index = 0; reader.getRemaining() > 0; index++) {
            results.readResult(index, reader);
        }
    }
}
