package dev.gangway.coordinator.execution;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;

/**
 * Chooses the time between an attempt's barriers. Each barrier costs every member a round of messages and every shard a
 * sync, so the interval grows with the group and with the load. See journal/decisions/member-cost.md.
 */
final class BarrierInterval {
    /** The interval grows by a step for this many members. */
    private static final int MEMBERS_PER_STEP = 100;
    /** Likewise for the members that share the cores of one host. */
    private static final int HOST_MEMBERS_PER_STEP = 30;

    private static final int LOADED_INTERVAL_MS = 20;
    /** A job is loaded from this rate on, until it falls below half of it. */
    private static final double LOADED_RECORDS_PER_SECOND = 100_000;

    private final int groupIntervalMs;
    private final boolean fixed;
    private boolean loaded;

    BarrierInterval(int groupIntervalMs, boolean fixed) {
        this.groupIntervalMs = groupIntervalMs;
        this.fixed = fixed;
    }

    /** The interval without load. A {@code fixedIntervalMs} of 0 lets the size of the group decide. */
    static int chooseGroupIntervalMs(List<Deployment.Member> members, long fixedIntervalMs) {
        if (fixedIntervalMs > 0) {
            return (int) Watermarks.roundUpToStep(fixedIntervalMs);
        }
        int hostMemberCount = Deployment.countMaxHostMembers(members);
        return Watermarks.STEP_MS
                * (1 + Math.max(members.size() / MEMBERS_PER_STEP, hostMemberCount / HOST_MEMBERS_PER_STEP));
    }

    void recordRate(double recordsPerSecond) {
        loaded = !fixed && recordsPerSecond >= LOADED_RECORDS_PER_SECOND / (loaded ? 2 : 1);
    }

    int getIntervalMs() {
        return loaded ? Math.max(groupIntervalMs, LOADED_INTERVAL_MS) : groupIntervalMs;
    }
}
