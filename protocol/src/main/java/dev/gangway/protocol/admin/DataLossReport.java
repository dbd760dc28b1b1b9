package dev.gangway.protocol.admin;

import java.util.List;

/**
 * What the operator gave up with {@code --accept-data-loss}.
 *
 * @param losses one sentence for each known or possible loss
 * @param jobs one entry for each job that the losses affect
 */
public record DataLossReport(long timeMs, List<String> losses, List<AffectedJob> jobs) {
    public record AffectedJob(String name, String effect) {}
}
