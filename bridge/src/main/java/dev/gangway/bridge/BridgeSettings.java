package dev.gangway.bridge;

/**
 * The settings of both directions.
 *
 * @param startPosition where the first run starts
 * @param acceptDataLoss whether to continue although source records, or the stored position, were deleted
 */
public record BridgeSettings(StartPosition startPosition, boolean acceptDataLoss) {
    public static final BridgeSettings DEFAULT = new BridgeSettings(StartPosition.EARLIEST, false);

    public enum StartPosition {
        EARLIEST,
        LATEST
    }
}
