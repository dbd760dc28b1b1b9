package dev.gangway.protocol.cluster;

import dev.gangway.protocol.job.Watermarks;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tells a partition's reader that the records from {@code offset} on replace lost ones. A replay would otherwise take
 * those with an effective time below the job's results for records that it has already processed, and drop them.
 *
 * <p>It is an optional prefix of a {@link SourceCheckpoint}'s state. Layout: a zero in place of the state's version (1
 * byte), {@code offset} (8), {@code minWatermark} (8).
 *
 * @param minWatermark these records are classified against at least this watermark, from which on the job has no row
 */
public record InputLoss(long offset, long minWatermark) {
    /** In place of {@code minWatermark} until the job's writers are fenced. No attempt starts before that. */
    public static final long PENDING = Watermarks.MAX;

    /** In place of {@code offset} if only other partitions of the topic have lost records, which this one may repeat. */
    public static final long NO_LOST_OFFSET = Long.MAX_VALUE;

    private static final byte MARKER = 0;
    private static final int BYTES = 1 + 2 * Long.BYTES;

    public boolean hasLostOffset() {
        return offset != NO_LOST_OFFSET;
    }

    /** Returns null if {@code state} has no such prefix. */
    public static @Nullable InputLoss readPrefix(byte[] state) {
        ByteBuffer buffer = ByteBuffer.wrap(state);
        return state.length > BYTES && buffer.get() == MARKER
                ? new InputLoss(buffer.getLong(), buffer.getLong())
                : null;
    }

    public static byte[] removePrefix(byte[] state) {
        return Arrays.copyOfRange(state, BYTES, state.length);
    }

    public byte[] addPrefix(byte[] state) {
        return ByteBuffer.allocate(BYTES + state.length)
                .put(MARKER)
                .putLong(offset)
                .putLong(minWatermark)
                .put(state)
                .array();
    }
}
