package dev.gangway.coordinator.status;

import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.protocol.admin.DataLossReport;
import dev.gangway.protocol.admin.Succession;
import dev.gangway.protocol.job.Watermarks;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reports where the topics of a replaced job end. Workers and log nodes that are cut off from the coordinators continue to write them,
 * so only the job's last fence finds that time. It is {@link Watermarks#MAX} until every shard has confirmed the fence.
 */
public final class Overlaps {
    private Overlaps() {}

    static @Nullable Succession describeSuccession(Metadata metadata, @Nullable Succession stored) {
        return stored == null ? null : raiseOverlapEnd(metadata, stored);
    }

    public static @Nullable DataLossReport describeLastLoss(Metadata metadata) {
        DataLossReport report = metadata.getLossRecords().getLastReport();
        return report == null
                ? null
                : new DataLossReport(
                        report.timeMs(),
                        report.losses(),
                        report.jobs(),
                        report.successions().stream()
                                .map(stored -> raiseOverlapEnd(metadata, stored))
                                .toList());
    }

    /** A job's record is deleted only after its topics. */
    private static Succession raiseOverlapEnd(Metadata metadata, Succession stored) {
        return stored.replaceOverlapUntil(metadata.getJobs().stream()
                .filter(job -> stored.equals(job.lineage().successor()))
                .mapToLong(job -> Objects.requireNonNullElse(job.fence().endWatermark(), Watermarks.MAX))
                .reduce(stored.overlapUntilMs(), Math::max));
    }
}
