package dev.gangway.protocol.log;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What keeps a partition's watermark more than {@code max_out_of_orderness} behind the log's clock.
 *
 * @param cause a {@link Fault} in lowercase, {@link #STEADY_PRODUCER}, {@link #BACKLOG} or {@link #BRIDGE}
 * @param sinceMs the log's clock when the fault began, the time of the producer's newest record, or the bridge's progress
 * @param producerId null for a fault or a bridge
 */
public record WatermarkHold(
        String cause, long sinceMs, @Nullable Long producerId) {
    public static final String STEADY_PRODUCER = "steady_producer";
    public static final String BACKLOG = "backlog";
    public static final String BRIDGE = "bridge";

    public static WatermarkHold createForFault(Fault fault, long sinceMs) {
        return new WatermarkHold(fault.name().toLowerCase(Locale.ROOT), sinceMs, null);
    }

    /** What the watermark waits for, as the object of a sentence. */
    public String describeWait() {
        if (cause.equals(BRIDGE)) {
            return "the bridge that writes the topic";
        }
        if (producerId != null) {
            return (cause.equals(BACKLOG) ? "the backlog of producer " : "steady producer ") + producerId;
        }
        return switch (Fault.valueOf(cause.toUpperCase(Locale.ROOT))) {
            case DELAY -> "requests that a pause or a slow commit of the log delayed";
            case UNAVAILABLE -> "an unavailable shard and its producers' retries (retry_timeout)";
            case LEADER_CHANGE -> "retries after a change of a log leader (retry_timeout)";
            case REFUSAL -> "retries of refused batches (retry_timeout)";
            case NO_SPACE -> "disk space or heap on the log nodes, which refuse producers";
            case SILENT_NODE -> "producers that may still send to a silent log node (failover_timeout)";
            case RECONNECT -> "producers to reconnect after a restart or a partition (reconnect_timeout)";
            case OTHER_TOPIC -> "producers that a fault of another topic may block (failover_timeout)";
            case COLD_START -> "the topic's first producers (producer_timeout)";
        };
    }
}
