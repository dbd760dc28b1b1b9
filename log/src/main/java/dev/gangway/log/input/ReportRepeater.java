package dev.gangway.log.input;

import dev.gangway.log.partition.ShardStore;
import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the ongoing faults of a term's last report once retention has deleted it. The checkpoint of a suspended job may
 * precede that report, and a hold for an ongoing fault ends only at a report that omits the fault.
 */
final class ReportRepeater {
    private final ShardStore store;
    private @Nullable FaultReport lastReport;
    private long lastReportMs;
    private long checkedStartPosition;
    private boolean isReportDeleted;

    ReportRepeater(ShardStore store) {
        this.store = store;
    }

    /** Whether the term's last report has {@code fault} as ongoing. */
    boolean isOngoing(Fault fault) {
        return lastReport != null && lastReport.ongoing().contains(fault);
    }

    /** Returns whether the last report is deleted. Searches the index only after it has lost a segment. */
    boolean detectDeletion() {
        if (lastReport == null || store.getIndex().getSegments().isEmpty()) {
            return false;
        }
        long startPosition = store.getIndex().getSegments().get(0).getBasePosition();
        if (startPosition != checkedStartPosition) {
            checkedStartPosition = startPosition;
            isReportDeleted = store.findLastFaultEvent() == null;
        }
        return isReportDeleted;
    }

    /** Returns the report to store at {@code timeMs}: {@code newReport}, or else the repetition of a deleted one. */
    @Nullable
    FaultReport selectReport(@Nullable FaultReport newReport, long timeMs) {
        FaultReport report = newReport;
        if (report == null && isReportDeleted && lastReport != null) {
            long silenceMs = lastReport.ongoing().contains(Fault.SILENT_NODE)
                    ? lastReport.silenceMs() + timeMs - lastReportMs
                    : 0;
            report = new FaultReport(lastReport.ongoing(), Set.of(), lastReport.irregularProducers(), 0, silenceMs);
        }
        if (report != null) {
            lastReport = report;
            lastReportMs = timeMs;
            isReportDeleted = false;
        }
        return report;
    }
}
