package dev.gangway.protocol.cluster;

import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.OffsetGaps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Where the replay of one input partition starts. Every record before {@code offset} has an effective time below the
 * committed watermark. An older checkpoint stays valid, so an epoch need not renew it.
 *
 * @param state the reader's watermark state at {@code offset}; only its version, end offset and highest event time are read outside the source operator
 */
public record SourceCheckpoint(int partition, long offset, byte[] state) {
    /** The version of the state that release 0.2.0 wrote. */
    public static final int LAST_LEGACY_VERSION = 3;

    /** The first version of the state that has a backfill's highest event time. */
    private static final int FIRST_MAX_EVENT_TIME_VERSION = 6;

    public List<InputLoss> listLosses() {
        List<InputLoss> losses = new ArrayList<>();
        byte[] bytes = state;
        for (InputLoss loss = InputLoss.readPrefix(bytes); loss != null; loss = InputLoss.readPrefix(bytes)) {
            losses.add(loss);
            bytes = InputLoss.removePrefix(bytes);
        }
        return losses;
    }

    public List<GapState> listGapStates() {
        return GapState.readPrefixes(ByteBuffer.wrap(removeLossPrefixes()));
    }

    /** Returns {@code state} without its {@link InputLoss} and {@link GapState} prefixes. */
    public byte[] removePrefixes() {
        byte[] bytes = removeLossPrefixes();
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        return GapState.readPrefixes(buffer).isEmpty()
                ? bytes
                : Arrays.copyOfRange(bytes, buffer.position(), bytes.length);
    }

    private byte[] removeLossPrefixes() {
        byte[] bytes = state;
        while (InputLoss.readPrefix(bytes) != null) {
            bytes = InputLoss.removePrefix(bytes);
        }
        return bytes;
    }

    public boolean hasLegacyVersion() {
        byte[] bytes = removePrefixes();
        return bytes.length > 0 && bytes[0] <= LAST_LEGACY_VERSION;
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
        return removePrefixes()[0] >= FIRST_MAX_EVENT_TIME_VERSION && readEndOffset() != Long.MAX_VALUE;
    }

    /** The header's fields follow the version, as zigzag varints. */
    private long readHeaderField(int fieldIndex) {
        byte[] bytes = removePrefixes();
        try {
            Decoder decoder = DecoderFactory.get().binaryDecoder(bytes, 1, bytes.length - 1, null);
            for (int index = 0; index < fieldIndex; index++) {
                decoder.readLong();
            }
            return decoder.readLong();
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "the checkpoint of partition=" + partition + " has no header field at fieldIndex=" + fieldIndex, e);
        }
    }

    /** Returns null unless no batch remains between {@code offset} and a pending loss. */
    public @Nullable GapState createGapState() {
        boolean isAtLoss = listLosses().stream()
                .anyMatch(loss ->
                        loss.minWatermark() == InputLoss.PENDING && OffsetGaps.canFollow(offset, loss.offset()));
        return isAtLoss && !hasLegacyVersion() ? new GapState(offset, removePrefixes()) : null;
    }

    /** {@code gapState} replaces those from its offset on, and the reader's state if that is at its offset. */
    public SourceCheckpoint addGapState(GapState gapState) {
        byte[] newState = gapState.addPrefix(offset == gapState.offset() ? gapState.state() : removePrefixes());
        for (GapState earlier : listGapStates()) {
            if (earlier.offset() < gapState.offset()) {
                newState = earlier.addPrefix(newState);
            }
        }
        for (InputLoss loss : listLosses()) {
            newState = loss.addPrefix(newState);
        }
        return new SourceCheckpoint(partition, offset, newState);
    }

    /** Continues at {@code loss.offset()} at the latest. {@code loss} absorbs a pending one, if both or neither have a lost offset. */
    public SourceCheckpoint addLoss(InputLoss loss) {
        byte[] newState = removeLossPrefixes();
        long lostOffset = loss.offset();
        for (InputLoss earlier : listLosses()) {
            if (earlier.minWatermark() == InputLoss.PENDING && earlier.hasLostOffset() == loss.hasLostOffset()) {
                lostOffset = Math.min(lostOffset, earlier.offset());
            } else {
                newState = earlier.addPrefix(newState);
            }
        }
        return new SourceCheckpoint(
                partition,
                Math.min(offset, loss.offset()),
                new InputLoss(lostOffset, loss.minWatermark()).addPrefix(newState));
    }
}
