package dev.gangway.protocol.cluster;

import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.ProgressHeader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.apache.avro.io.BinaryData;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;

/**
 * Where the replay of one input partition starts. Every record before {@code offset} has an effective time below the
 * committed watermark. An older checkpoint stays valid, so an epoch need not renew it.
 *
 * @param state the reader's watermark state at {@code offset}; only its header, and whether it is of release 0.2.0, are read outside the source operator
 */
public record SourceCheckpoint(int partition, long offset, byte[] state) {
    /** The version of the state that release 0.2.0 wrote. */
    public static final int LAST_LEGACY_VERSION = 3;

    /** The last version of the state that can hold a watermark of release 0.2.0. */
    private static final int LAST_MIXED_VERSION = 6;

    /** The first version of the state that has a backfill's highest event time. */
    private static final int FIRST_MAX_EVENT_TIME_VERSION = 6;

    /** The version of a backfill's state that ends with a bridge's progress, the last append time and the start of a hold. It needs cluster version 8. */
    public static final int BRIDGED_BACKFILL_VERSION = 9;

    public boolean hasLegacyVersion() {
        return state.length > 0 && state[0] <= LAST_LEGACY_VERSION;
    }

    /** Whether the clock is followed by the watermark below which records had the classes of release 0.2.0. */
    public boolean hasLegacyClassesField() {
        return !hasLegacyVersion() && state[0] <= LAST_MIXED_VERSION;
    }

    /**
     * Whether the state of a live reader with an event time holds batches or outages under the watermark rules of release
     * 0.2.0. After the header it has 0 for those rules, the watermark, its clock, the last outage, two more times and the
     * producer count.
     */
    public boolean hasLegacyWatermark() {
        return hasLegacyVersion()
                || (hasLegacyClassesField()
                        && readFieldAfterClock(2) == 0
                        && (readFieldAfterClock(5) != Watermarks.MIN || readFieldAfterClock(8) != 0));
    }

    /** The reader has seen the log up to this time. */
    public long readClockMs() {
        return readFieldAfterClock(0);
    }

    /** The progress that the last batch of a backfill has stated, or {@link ProgressHeader#NONE}. */
    public long readBridgeProgressMs() {
        return state[0] == BRIDGED_BACKFILL_VERSION ? readFieldAfterClock(2) : ProgressHeader.NONE;
    }

    /** The append time of the last batch of a backfill; {@link Watermarks#MIN} without one, or in an earlier version. */
    public long readLastAppendMs() {
        return state[0] == BRIDGED_BACKFILL_VERSION ? readFieldAfterClock(3) : Watermarks.MIN;
    }

    /** The lowest time at which a long fault or its backlog may have held a live watermark after that batch, or {@link Watermarks#MAX}. */
    public long readHoldStartMs() {
        return state[0] == BRIDGED_BACKFILL_VERSION ? readFieldAfterClock(4) : Watermarks.MAX;
    }

    private long readFieldAfterClock(int distance) {
        return readHeaderField((hasMaxEventTime() ? 2 : 1) + distance);
    }

    /** The offset at which a backfill ends. */
    public long readEndOffset() {
        return readHeaderField(0);
    }

    /** The highest event time that a backfill has read before {@code offset}; {@link Watermarks#MAX} if it is unknown. */
    public long readMaxEventTimeMs() {
        return hasMaxEventTime() ? readHeaderField(1) : Watermarks.MAX;
    }

    public boolean hasMaxEventTime() {
        return state[0] >= FIRST_MAX_EVENT_TIME_VERSION && readEndOffset() != Long.MAX_VALUE;
    }

    /** Makes a backfill end at {@code maxOffset} at the latest. */
    public SourceCheckpoint limitEndOffset(long maxOffset) {
        long endOffset = readEndOffset();
        if (endOffset == Long.MAX_VALUE || endOffset <= maxOffset) {
            return this;
        }
        byte[] newState = new byte[state.length];
        int tailStart = 1 + BinaryData.encodeLong(endOffset, newState, 0);
        int headerBytes = 1 + BinaryData.encodeLong(maxOffset, newState, 1);
        newState[0] = state[0];
        System.arraycopy(state, tailStart, newState, headerBytes, state.length - tailStart);
        return new SourceCheckpoint(
                partition,
                Math.min(offset, maxOffset),
                Arrays.copyOf(newState, headerBytes + state.length - tailStart));
    }

    /** The header's fields follow the version, as zigzag varints. */
    private long readHeaderField(int fieldIndex) {
        try {
            Decoder decoder = DecoderFactory.get().binaryDecoder(state, 1, state.length - 1, null);
            for (int index = 0; index < fieldIndex; index++) {
                decoder.readLong();
            }
            return decoder.readLong();
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "the checkpoint of partition=" + partition + " has no header field at fieldIndex=" + fieldIndex, e);
        }
    }
}
