package dev.gangway.coordinator.execution;

import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.protocol.control.NodeMessage.MemberProgress;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds a host that cannot exchange frames with another, although both reach the coordinator.
 *
 * <p>If every member that lacks an epoch is responsive and waits for other workers, then those at the earliest shuffle
 * step wait for frames that have been sent.
 */
final class BrokenLinkDetector {
    /** Progress is sampled at different instants, so only a wait that lasts is evidence. */
    private static final int REQUIRED_SAMPLE_COUNT = 3;

    private final Membership membership;
    private final MemberWaits waits;
    private Map<Link, Integer> sampleCounts = new HashMap<>();

    private record Link(String waitingHost, String awaitedHost) {}

    BrokenLinkDetector(Membership membership, MemberWaits waits) {
        this.membership = membership;
        this.waits = waits;
    }

    void addSample(boolean stalled) {
        Map<Link, Integer> counts = new HashMap<>();
        if (stalled && waits.areAllWaitingForWorkers()) {
            for (MemberProgress progress : waits.listEarliestWaits()) {
                for (String awaitedId : progress.waitingFor()) {
                    Link link = findLink(waits.getWorkerId(progress.memberIndex()), awaitedId);
                    if (link != null) {
                        counts.put(link, sampleCounts.getOrDefault(link, 0) + 1);
                    }
                }
            }
        }
        sampleCounts = counts;
    }

    /** The host at the end of the most broken links, or null if none is broken. */
    @Nullable
    String findAffectedHost() {
        VoteCounter hosts = new VoteCounter();
        sampleCounts.forEach((link, sampleCount) -> {
            if (sampleCount >= REQUIRED_SAMPLE_COUNT) {
                hosts.addVotes(link.waitingHost(), 1);
                hosts.addVotes(link.awaitedHost(), 1);
            }
        });
        return hosts.findMostVotedNode();
    }

    private @Nullable Link findLink(String waitingId, String awaitedId) {
        WorkerSession waiting = membership.findLiveWorker(waitingId);
        WorkerSession awaited = membership.findLiveWorker(awaitedId);
        return waiting == null || awaited == null || waiting.getHost().equals(awaited.getHost())
                ? null
                : new Link(waiting.getHost(), awaited.getHost());
    }
}
