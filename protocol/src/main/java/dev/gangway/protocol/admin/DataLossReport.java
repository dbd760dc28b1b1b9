package dev.gangway.protocol.admin;

import java.util.List;

/**
 * What the operator gave up with {@code --accept-data-loss}.
 *
 * @param losses one sentence for each known or possible loss
 * @param jobs one entry for each job that the losses affect, and that has no successor
 * @param successions one entry for each job that ends at the losses
 */
public record DataLossReport(long timeMs, List<String> losses, List<AffectedJob> jobs, List<Succession> successions) {
    public DataLossReport(long timeMs, List<String> losses, List<AffectedJob> jobs) {
        this(timeMs, losses, jobs, List.of());
    }

    public record AffectedJob(String name, String effect) {}
}
