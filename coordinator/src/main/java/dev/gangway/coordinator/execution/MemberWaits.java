package dev.gangway.coordinator.execution;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.protocol.control.NodeMessage.MemberProgress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What each member of an attempt last said that it waits for. */
final class MemberWaits {
    private static final long MAX_RECENT_AGE_MS = 400;

    private final LeaderClock clock;
    private final AttemptDriver driver;
    private final Map<Integer, MemberProgress> progressByMember = new TreeMap<>();
    private final long[] receiveTimesMs;

    MemberWaits(LeaderClock clock, AttemptDriver driver) {
        this.clock = clock;
        this.driver = driver;
        receiveTimesMs = new long[driver.getGroup().members().size()];
    }

    void recordProgress(MemberProgress progress) {
        progressByMember.put(progress.memberIndex(), progress);
        receiveTimesMs[progress.memberIndex()] = clock.getTimeMs();
    }

    Collection<MemberProgress> getProgress() {
        return progressByMember.values();
    }

    /** Whether the member's durable watermark is above another's. */
    boolean isAhead(int memberIndex) {
        MemberProgress progress = progressByMember.get(memberIndex);
        return progress != null
                && getProgress().stream().anyMatch(other -> other.durableWatermark() < progress.durableWatermark());
    }

    String getWorkerId(int memberIndex) {
        return driver.getGroup().members().get(memberIndex).workerId();
    }

    /** Whether every member has recently reported, and each that is at the lowest durable watermark waits only for workers. */
    boolean areAllWaitingForWorkers() {
        long nowMs = clock.getTimeMs();
        return IntStream.range(0, receiveTimesMs.length).allMatch(member -> {
            MemberProgress progress = progressByMember.get(member);
            return progress != null
                    && nowMs - receiveTimesMs[member] <= MAX_RECENT_AGE_MS
                    && (isAhead(member) || isWaitingForWorkers(progress));
        });
    }

    /**
     * The members that wait for workers at the earliest shuffle step above the lowest durable watermark. Members at later steps
     * wait for relays, which only pass the delay on.
     */
    List<MemberProgress> listEarliestWaits() {

        List<MemberProgress> waiting = progressByMember.values().stream()
                .filter(progress -> !isAhead(progress.memberIndex()) && isWaitingForWorkers(progress))
                .toList();
        int earliestStep =
                waiting.stream().mapToInt(MemberProgress::shuffleStep).min().orElse(0);
        return waiting.stream()
                .filter(progress -> progress.shuffleStep() == earliestStep)
                .toList();
    }

    /** The worker that the most of the earliest waits are for, among those that have lasted {@code minWaitMs}. */
    @Nullable
    String findMostAwaitedWorker(long minWaitMs) {
        VoteCounter awaited = new VoteCounter();
        for (MemberProgress progress : listEarliestWaits()) {
            if (progress.stalledMs() >= minWaitMs) {
                progress.waitingFor()
                        .forEach(workerId -> awaited.addVotes(
                                workerId, 1.0 / progress.waitingFor().size()));
            }
        }
        return awaited.findMostVotedNode();
    }

    /** The worker whose members have been at the lowest durable watermark the longest, although they wait for nobody. */
    @Nullable
    String findHungWorker() {
        VoteCounter hung = new VoteCounter();
        for (int member = 0; member < receiveTimesMs.length; member++) {
            MemberProgress progress = progressByMember.get(member);
            if (!isAhead(member) && (progress == null || progress.waitingFor().isEmpty())) {
                hung.addVotes(getWorkerId(member), 1 + (progress == null ? 0 : (double) progress.stalledMs()));
            }
        }
        return hung.findMostVotedNode();
    }

    private boolean isWaitingForWorkers(MemberProgress progress) {
        return !progress.waitingFor().isEmpty() && driver.getWorkerIds().containsAll(progress.waitingFor());
    }
}
