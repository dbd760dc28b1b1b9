package dev.gangway.coordinator.execution;

import dev.gangway.coordinator.metadata.TaskGroup;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the one worker that makes an attempt's commits slow while most members are idle. Under general overload most
 * members are busy, or the bottleneck changes from sample to sample, so it finds none.
 */
final class SlowWorkerDetector {
    private static final int SAMPLE_COUNT = 40;
    private static final double MIN_SAMPLE_SHARE = 0.4;
    private static final double MIN_VOTE_SHARE = 0.75;
    private static final long MIN_WAIT_MS = 50;
    private static final double IDLE_BUSY_RATIO = 0.3;
    private static final double SATURATED_BUSY_RATIO = 0.8;

    private final AttemptDriver driver;
    private final MemberWaits waits;
    private final List<TaskGroup.Member> members;
    private VoteCounter votes = new VoteCounter();
    private int voteCount;
    private int sampleCount;

    SlowWorkerDetector(AttemptDriver driver, MemberWaits waits) {
        this.waits = waits;
        this.driver = driver;
        members = driver.getGroup().members();
    }

    /** Returns the slow worker, if there is one, at every {@link #SAMPLE_COUNT}th call. */
    @Nullable
    String addSample(boolean commitsAreSlow) {
        String suspect = commitsAreSlow ? findBottleneck() : null;
        if (suspect != null) {
            votes.addVotes(suspect, 1);
            voteCount++;
        }
        if (++sampleCount < SAMPLE_COUNT) {
            return null;
        }
        String leader = votes.findMostVotedNode();
        boolean outlier = leader != null
                && votes.getVotes(leader) >= Math.max(MIN_SAMPLE_SHARE * SAMPLE_COUNT, MIN_VOTE_SHARE * voteCount);
        votes = new VoteCounter();
        voteCount = 0;
        sampleCount = 0;
        return outlier ? leader : null;
    }

    private @Nullable String findBottleneck() {
        AttemptMetrics metrics = driver.getMetrics();
        List<Integer> indexes = IntStream.range(0, members.size())
                .boxed()
                .sorted(Comparator.comparingDouble(metrics::getBusyRatio))
                .toList();
        if (driver.getWorkerIds().size() < 3
                || metrics.getBusyRatio(indexes.get(indexes.size() / 2)) > IDLE_BUSY_RATIO) {
            return null;
        }
        int busiest = indexes.get(indexes.size() - 1);
        if (metrics.getBusyRatio(busiest) >= SATURATED_BUSY_RATIO) {
            return members.get(busiest).workerId();
        }
        List<String> unfinished = indexes.stream()
                .filter(index -> !waits.isAhead(index))
                .map(index -> members.get(index).workerId())
                .distinct()
                .toList();
        // What a slow worker says about itself is out of date, so only the others' waits identify it.
        return unfinished.size() == 1 ? unfinished.get(0) : waits.findMostAwaitedWorker(MIN_WAIT_MS);
    }
}
