package dev.gangway.worker;

import dev.gangway.protocol.control.NodeMessage;
import java.util.ArrayList;
import java.util.List;

/** The control loop's record of a job's attempt on this worker, with the reports that a new session must repeat. */
final class HeldAttempt {
    private final long jobId;
    private final long attempt;
    private final List<NodeMessage> unsettledReports = new ArrayList<>();

    HeldAttempt(long jobId, long attempt) {
        this.jobId = jobId;
        this.attempt = attempt;
    }

    long getJobId() {
        return jobId;
    }

    long getAttempt() {
        return attempt;
    }

    List<NodeMessage> getUnsettledReports() {
        return unsettledReports;
    }

    void addReport(NodeMessage report) {
        unsettledReports.add(report);
    }

    void settleEpochs(long committedEpoch) {
        unsettledReports.removeIf(
                report -> report instanceof NodeMessage.EpochPrepared prepared && prepared.epoch() <= committedEpoch);
    }
}
