package dev.gangway.coordinator.execution;

import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.metadata.TaskGroup;
import dev.gangway.protocol.control.NodeMessage.MemberProgress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds a host that cannot exchange frames with another, although both reach the coordinator.
 *
 * <p>The shuffle's waits form no cycle. So if every member that lacks an epoch is responsive and waits for other workers,
 * frames are missing in the network: between two workers that wait for each other, or from one that has finished the epoch.
 */
final class BrokenLinkDetector {
    /** Progress is sampled at different instants, so only a wait that lasts is evidence. */
    private static final int REQUIRED_SAMPLE_COUNT = 3;

    private final Membership membership;
    private final AttemptDriver driver;
    private Map<Link, Integer> sampleCounts = new HashMap<>();

    private record Link(String waitingHost, String awaitedHost) {}

    BrokenLinkDetector(Membership membership, AttemptDriver driver) {
        this.membership = membership;
        this.driver = driver;
    }

    /** {@code progressByMember} has only recent reports, and none unless the attempt is stalled. */
    void addSample(Map<Integer, MemberProgress> progressByMember) {
        Map<String, Set<String>> awaitedByWorker = collectWaits(progressByMember);
        Map<Link, Integer> counts = new HashMap<>();
        awaitedByWorker.forEach((workerId, awaitedIds) -> {
            for (String awaitedId : awaitedIds) {
                Set<String> reverseIds = awaitedByWorker.get(awaitedId);
                Link link = reverseIds == null || reverseIds.contains(workerId) ? findLink(workerId, awaitedId) : null;
                if (link != null) {
                    counts.put(link, sampleCounts.getOrDefault(link, 0) + 1);
                }
            }
        });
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

    /** By worker that lacks the oldest open epoch, the workers that it waits for. Empty if the epoch waits for anything else. */
    private Map<String, Set<String>> collectWaits(Map<Integer, MemberProgress> progressByMember) {
        List<TaskGroup.Member> members = driver.getGroup().members();
        if (progressByMember.size() < members.size()) {
            return Map.of();
        }
        Map<String, Set<String>> awaitedByWorker = new TreeMap<>();
        for (MemberProgress progress : progressByMember.values()) {
            if (driver.getCollector().isAhead(progress.memberIndex())) {
                continue;
            }
            if (progress.waitingFor().isEmpty() || !driver.getWorkerIds().containsAll(progress.waitingFor())) {
                return Map.of();
            }
            awaitedByWorker
                    .computeIfAbsent(members.get(progress.memberIndex()).workerId(), workerId -> new TreeSet<>())
                    .addAll(progress.waitingFor());
        }
        return awaitedByWorker;
    }

    private @Nullable Link findLink(String waitingId, String awaitedId) {
        WorkerSession waiting = membership.findLiveWorker(waitingId);
        WorkerSession awaited = membership.findLiveWorker(awaitedId);
        return waiting == null || awaited == null || waiting.getHost().equals(awaited.getHost())
                ? null
                : new Link(waiting.getHost(), awaited.getHost());
    }
}
