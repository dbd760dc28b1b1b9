package dev.gangway.protocol.cluster;

/**
 * Where the replay of one input partition starts. Every record before {@code offset} has an effective time below the
 * committed watermark. An older checkpoint stays valid, so an epoch need not renew it.
 *
 * @param state the reader's watermark state at {@code offset}; opaque outside the source operator
 */
public record SourceCheckpoint(int partition, long offset, byte[] state) {
    /** Continues at {@code loss.offset()} at the latest. */
    public SourceCheckpoint addLoss(InputLoss loss) {
        return new SourceCheckpoint(partition, Math.min(offset, loss.offset()), loss.addPrefix(state));
    }
}
