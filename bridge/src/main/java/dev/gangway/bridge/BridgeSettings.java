package dev.gangway.bridge;

/**
 * The settings of both directions.
 *
 * @param startPosition where the first run starts
 * @param acceptDataLoss whether to continue although source records, or the stored position, were deleted
 * @param threadCount the threads that copy the partitions of one task
 */
public record BridgeSettings(StartPosition startPosition, boolean acceptDataLoss, int threadCount) {
    public static final BridgeSettings DEFAULT = new BridgeSettings(StartPosition.EARLIEST, false, 1);

    public enum StartPosition {
        EARLIEST,
        LATEST
    }
}
