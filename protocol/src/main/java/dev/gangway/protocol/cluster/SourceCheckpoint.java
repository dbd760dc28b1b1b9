package dev.gangway.protocol.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.avro.io.DecoderFactory;

/**
 * Where the replay of one input partition starts. Every record before {@code offset} has an effective time below the
 * committed watermark. An older checkpoint stays valid, so an epoch need not renew it.
 *
 * @param state the reader's watermark state at {@code offset}; only its version and end offset are read outside the source operator
 */
public record SourceCheckpoint(int partition, long offset, byte[] state) {
    /** The version of the state that release 0.2.0 wrote. */
    public static final int LAST_LEGACY_VERSION = 3;

    public List<InputLoss> listLosses() {
        List<InputLoss> losses = new ArrayList<>();
        byte[] bytes = state;
        for (InputLoss loss = InputLoss.readPrefix(bytes); loss != null; loss = InputLoss.readPrefix(bytes)) {
            losses.add(loss);
            bytes = InputLoss.removePrefix(bytes);
        }
        return losses;
    }

    /** Returns {@code state} without its {@link InputLoss} prefixes. */
    public byte[] removeLossPrefixes() {
        byte[] bytes = state;
        while (InputLoss.readPrefix(bytes) != null) {
            bytes = InputLoss.removePrefix(bytes);
        }
        return bytes;
    }

    public boolean hasLegacyVersion() {
        byte[] bytes = removeLossPrefixes();
        return bytes.length > 0 && bytes[0] <= LAST_LEGACY_VERSION;
    }

    /** The offset at which a backfill ends. It follows the version, as a zigzag varint. */
    public long readEndOffset() {
        byte[] bytes = removeLossPrefixes();
        try {
            return DecoderFactory.get()
                    .binaryDecoder(bytes, 1, bytes.length - 1, null)
                    .readLong();
        } catch (IOException e) {
            throw new UncheckedIOException("the checkpoint of partition=" + partition + " has no end offset", e);
        }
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
