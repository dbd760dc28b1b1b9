package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.ExclusionRecord;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Transaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps work away from nodes that keep failing. Each fault adds to a node's score. From a score of {@link #THRESHOLD}
 * the node is excluded, for a time that doubles with each further multiple of it, and then for as long as it is slower
 * than its peers or has a broken path. A period without a fault resets the score. Exclusions in force are replicated; lower scores are not.
 */
public final class Exclusions {
    /** The severity of a fault. */
    public enum Fault {
        /** The process ended or went silent. Excludes on the third occurrence. */
        LOST(1),
        /** An error or a broken connection ended an attempt. Excludes on the second occurrence. */
        ERROR(2),
        /** The node is alive, and blocks or slows a job. Excludes at once. */
        BLOCKING(3);

        private final int points;

        Fault(int points) {
            this.points = points;
        }
    }

    /** A node's recent faults. They exclude it at least until {@code endMs} of the {@link LeaderClock}. */
    public record Exclusion(int score, long endMs, String cause) {}

    /** When a node's last counted fault was recorded, and its score before that. */
    private record LastFault(long timeMs, int formerScore) {}

    private static final Logger LOG = LoggerFactory.getLogger(Exclusions.class);
    private static final int THRESHOLD = 3;
    private static final int MAX_SCORE = 4 * THRESHOLD;
    private static final long MIN_DURATION_MS = 30_000;
    private static final long SCORE_RESET_MS = 120_000;
    private static final long CHECK_INTERVAL_MS = 250;

    private final LeaderClock clock;
    private final MetadataStore store;
    private final Predicate<String> isStillFaulty;
    private final Runnable exclusionListener;
    private final Map<String, Exclusion> exclusions = new TreeMap<>();
    private final Map<String, LastFault> lastFaults = new TreeMap<>();
    /** By excluded worker, the id of a copy that has run out of memory without it. */
    private final Map<String, Long> dependentCopyIds = new TreeMap<>();

    private final Set<Long> outOfMemoryCopyIds = new TreeSet<>();

    /** An exclusion does not end while {@code isStillFaulty} is true for its node id. {@code exclusionListener} runs as a task after each new one. */
    Exclusions(LeaderClock clock, MetadataStore store, Predicate<String> isStillFaulty, Runnable exclusionListener) {
        this.exclusionListener = exclusionListener;
        this.clock = clock;
        this.store = store;
        this.isStillFaulty = isStillFaulty;
        store.getProposed()
                .getExclusions()
                .forEach(stored -> setScore(stored.nodeId(), stored.score(), stored.cause()));
        clock.schedulePeriodicTask(CHECK_INTERVAL_MS, this::maintainExclusions);
    }

    public void recordFault(String nodeId, Fault fault, String cause) {
        recordFault(nodeId, fault, cause, clock.getTimeMs());
    }

    /**
     * Records a fault that occurred at some time since {@code sinceMs}. Every job on a node reports the same fault, so
     * of all reports that may describe the last counted one, only the most severe counts.
     */
    public void recordFault(String nodeId, Fault fault, String cause, long sinceMs) {
        Exclusion previous = exclusions.get(nodeId);
        int previousScore = previous == null ? 0 : previous.score();
        LastFault last = lastFaults.get(nodeId);
        if (last == null || last.timeMs() <= sinceMs) {
            last = new LastFault(clock.getTimeMs(), previousScore);
            lastFaults.put(nodeId, last);
        }
        int score = Math.min(MAX_SCORE, Math.max(previousScore, last.formerScore() + fault.points));
        setScore(nodeId, score, cause);
        dependentCopyIds.remove(nodeId);
        if (score >= THRESHOLD) {
            LOG.warn("Excluding {} for at least {} ms: {}", nodeId, computeDurationMs(score), cause);
            clock.scheduleNs(0, exclusionListener);
        }
    }

    /** Ends the node's exclusion and resets its score, unless another cause has replaced {@code cause}. */
    void withdrawExclusion(String nodeId, String cause) {
        Exclusion exclusion = exclusions.get(nodeId);
        if (exclusion != null && exclusion.cause().equals(cause)) {
            exclusions.remove(nodeId);
            lastFaults.remove(nodeId);
        }
    }

    /** Returns the node's exclusion if it is in force. */
    public @Nullable Exclusion findExclusion(String nodeId) {
        Exclusion exclusion = exclusions.get(nodeId);
        return exclusion != null && clock.getTimeMs() < exclusion.endMs() ? exclusion : null;
    }

    public boolean isExcluded(String nodeId) {
        return findExclusion(nodeId) != null;
    }

    /** Each excluded worker may have tasks again until its next fault, or until the copy stops. */
    public void recordMemoryShortage(long copyId) {
        outOfMemoryCopyIds.add(copyId);
        exclusions.keySet().stream().filter(this::isExcluded).forEach(nodeId -> dependentCopyIds.put(nodeId, copyId));
    }

    public boolean isMemoryNeeded(String nodeId) {
        Long copyId = dependentCopyIds.get(nodeId);
        return copyId != null && needsSlots(copyId);
    }

    /** Whether a copy that still needs slots has run out of memory. */
    public boolean hasMemoryShortage() {
        return outOfMemoryCopyIds.stream().anyMatch(this::needsSlots);
    }

    private boolean needsSlots(long copyId) {
        Job copy = store.getProposed().findJob(copyId);
        return copy != null && copy.needsSlots();
    }

    public long countExcluded(Collection<? extends Session> nodes) {
        return nodes.stream().filter(node -> isExcluded(node.getNodeId())).count();
    }

    public void clearFaults(Transaction transaction, String nodeId) {
        exclusions.remove(nodeId);
        lastFaults.remove(nodeId);
        transaction.addChange(new Change.DeleteExclusion(nodeId));
    }

    private void setScore(String nodeId, int score, String cause) {
        exclusions.put(nodeId, new Exclusion(score, clock.getTimeMs() + computeDurationMs(score), cause));
    }

    private static long computeDurationMs(int score) {
        return score < THRESHOLD ? 0 : MIN_DURATION_MS << (score / THRESHOLD - 1);
    }

    private void maintainExclusions() {
        long nowMs = clock.getTimeMs();
        exclusions.values().removeIf(exclusion -> nowMs - exclusion.endMs() > SCORE_RESET_MS);
        lastFaults.keySet().retainAll(exclusions.keySet());
        dependentCopyIds.keySet().retainAll(exclusions.keySet());
        outOfMemoryCopyIds.removeIf(copyId -> !needsSlots(copyId));
        long minEndMs = nowMs + 4 * CHECK_INTERVAL_MS;
        exclusions.replaceAll(
                (nodeId, exclusion) -> isExcluded(nodeId) && exclusion.endMs() < minEndMs && isStillFaulty.test(nodeId)
                        ? new Exclusion(exclusion.score(), minEndMs, exclusion.cause())
                        : exclusion);
        replicateExclusions();
    }

    private void replicateExclusions() {
        Metadata metadata = store.getProposed();
        List<Change> changes = new ArrayList<>();
        for (ExclusionRecord stored : metadata.getExclusions()) {
            if (!isExcluded(stored.nodeId())) {
                LOG.info("The exclusion of {} has ended", stored.nodeId());
                changes.add(new Change.DeleteExclusion(stored.nodeId()));
            }
        }
        exclusions.forEach((nodeId, exclusion) -> {
            ExclusionRecord current = new ExclusionRecord(nodeId, exclusion.score(), exclusion.cause());
            if (isExcluded(nodeId) && !current.equals(metadata.findExclusion(nodeId))) {
                changes.add(new Change.PutExclusion(current));
            }
        });
        store.proposeChanges(changes);
    }
}
