package dev.gangway.worker;

import dev.gangway.protocol.control.NodeMessage;
import java.util.ArrayList;
import java.util.List;

/** The control loop's record of a job's attempt on this worker, with the reports that a new session must repeat. */
final class AssignedAttempt {
    private final long jobId;
    private final long attempt;
    private final long overlapId;
    private final List<NodeMessage> unsettledReports = new ArrayList<>();

    AssignedAttempt(long jobId, long attempt, long overlapId) {
        this.overlapId = overlapId;
        this.jobId = jobId;
        this.attempt = attempt;
    }

    long getJobId() {
        return jobId;
    }

    long getAttempt() {
        return attempt;
    }

    long getOverlapId() {
        return overlapId;
    }

    List<NodeMessage> getUnsettledReports() {
        return unsettledReports;
    }

    /** The coordinator repeats its request for an epoch instead, and a member what it reports while it waits. */
    void addReport(NodeMessage report) {
        if (!(report instanceof NodeMessage.EpochPrepared
                || report instanceof NodeMessage.InputArrived
                || report instanceof NodeMessage.Unreachable
                || report instanceof NodeMessage.NeedEarlierStart
                || report instanceof NodeMessage.NeedSchemas)) {
            unsettledReports.add(report);
        }
    }
}
