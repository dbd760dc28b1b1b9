package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Decides whether the loss of most nodes is this leader's own isolation, and then transfers leadership.
 *
 * <p>A leader that still receives from most log nodes cannot tell paused workers from partitioned ones. Partitioned
 * workers try the other coordinators, which report them, so it waits for such a report before it declares them lost.
 * It also hands over while more workers, or more log nodes, keep trying only the other coordinators than it has itself.
 */
final class IsolationDetector {
    private static final long TRANSFER_TIMEOUT_MS = 1_000;

    /** A node leaves a silent coordinator within 1 s, and the next one reports it within 500 ms. */
    private static final long REPORT_TIMEOUT_MS = 2_000;

    /** A node that is merely redirected registers here within this time. */
    private static final long MIN_UNREACHABLE_MS = 1_000;

    private static final long NOT_WAITING = -1;

    /** How many nodes still send messages, and how many are about to be declared lost. */
    record NodeCounts(long responsiveCount, long missingCount) {}

    private record ReportPeriod(long firstMs, long lastMs) {}

    private final Map<String, ReportPeriod> reportsByWorkerId = new TreeMap<>();
    private final Map<String, ReportPeriod> reportsByLogNodeId = new TreeMap<>();
    private final LeaderClock clock;
    private final Predicate<Boolean> transferLeadership;
    private long transferDeadlineMs;
    private long reportDeadlineMs = NOT_WAITING;
    private long reportExpiryMs;

    /** {@code transferLeadership} takes whether the nodes reach other coordinators, and returns whether it has asked one to lead. */
    IsolationDetector(LeaderClock clock, Predicate<Boolean> transferLeadership) {
        this.clock = clock;
        this.transferLeadership = transferLeadership;
    }

    /** Another coordinator has received from a node that is silent here. */
    void recordUnreachableNode() {
        reportExpiryMs = clock.getTimeMs() + REPORT_TIMEOUT_MS;
    }

    void recordUnreachableWorker(String workerId) {
        recordReport(reportsByWorkerId, workerId);
    }

    void recordUnreachableLogNode(String nodeId) {
        recordReport(reportsByLogNodeId, nodeId);
    }

    private void recordReport(Map<String, ReportPeriod> reports, String nodeId) {
        long nowMs = clock.getTimeMs();
        reports.merge(
                nodeId, new ReportPeriod(nowMs, nowMs), (former, next) -> new ReportPeriod(former.firstMs, nowMs));
    }

    /** The node has reached this coordinator, even if it is refused. */
    void recordContact(String nodeId) {
        reportsByWorkerId.remove(nodeId);
        reportsByLogNodeId.remove(nodeId);
    }

    /** Also removes the expired entries of {@code reports}. */
    private long countUnreachableNodes(Map<String, ReportPeriod> reports) {
        long nowMs = clock.getTimeMs();
        reports.values().removeIf(period -> nowMs - period.lastMs > 2 * REPORT_TIMEOUT_MS);
        return reports.values().stream()
                .filter(period -> period.lastMs - period.firstMs >= MIN_UNREACHABLE_MS)
                .count();
    }

    /** Whether no node may be declared lost yet. */
    boolean isUndecided() {
        return clock.getTimeMs() < Math.max(transferDeadlineMs, reportDeadlineMs);
    }

    /** {@code idle} is whether nodes are known, but none has sent a message for the grace period.
     * {@code lostBusyWorkers} is whether all workers with tasks have gone silent, on several hosts.
     */
    void checkIsolation(NodeCounts allNodes, NodeCounts logNodes, boolean idle, boolean lostBusyWorkers) {
        long nowMs = clock.getTimeMs();
        if (allNodes.missingCount() == 0) {
            reportDeadlineMs = NOT_WAITING;
        }
        boolean lacksNodes =
                countUnreachableNodes(reportsByWorkerId) > allNodes.responsiveCount() - logNodes.responsiveCount()
                        || countUnreachableNodes(reportsByLogNodeId) > logNodes.responsiveCount();
        boolean inMinority = allNodes.missingCount() == 0
                ? idle
                : lostBusyWorkers || allNodes.responsiveCount() < allNodes.missingCount();
        if (!(inMinority || lacksNodes) || nowMs < transferDeadlineMs) {
            return;
        }
        if (lacksNodes || logNodes.responsiveCount() <= logNodes.missingCount() || nowMs < reportExpiryMs) {
            if (transferLeadership.test(lacksNodes)) {
                transferDeadlineMs = nowMs + TRANSFER_TIMEOUT_MS;
            }
        } else if (reportDeadlineMs == NOT_WAITING) {
            reportDeadlineMs = nowMs + REPORT_TIMEOUT_MS;
        }
    }
}
