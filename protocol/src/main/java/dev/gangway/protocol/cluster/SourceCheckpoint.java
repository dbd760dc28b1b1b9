package dev.gangway.protocol.cluster;

import org.jspecify.annotations.Nullable;

/**
 * Where the replay of one input partition starts. Every record before {@code offset} has an effective time below the
 * committed watermark. An older checkpoint stays valid, so an epoch need not renew it.
 *
 * @param state the reader's watermark state at {@code offset}; only its version is read outside the source operator
 */
public record SourceCheckpoint(int partition, long offset, byte[] state) {
    /** The version of the state that release 0.2.0 wrote. */
    public static final int LAST_LEGACY_VERSION = 3;

    public boolean hasLegacyVersion() {
        byte[] bytes = state;
        while (InputLoss.readPrefix(bytes) != null) {
            bytes = InputLoss.removePrefix(bytes);
        }
        return bytes.length > 0 && bytes[0] <= LAST_LEGACY_VERSION;
    }

    /** Continues at {@code loss.offset()} at the latest. {@code loss} absorbs a pending one. */
    public SourceCheckpoint addLoss(InputLoss loss) {
        InputLoss pending = findPendingLoss();
        byte[] newState = pending == null
                ? loss.addPrefix(state)
                : new InputLoss(Math.min(pending.offset(), loss.offset()), loss.minWatermark())
                        .addPrefix(InputLoss.removePrefix(state));
        return new SourceCheckpoint(partition, Math.min(offset, loss.offset()), newState);
    }

    public @Nullable InputLoss findPendingLoss() {
        InputLoss loss = InputLoss.readPrefix(state);
        return loss != null && loss.minWatermark() == InputLoss.PENDING ? loss : null;
    }
}
