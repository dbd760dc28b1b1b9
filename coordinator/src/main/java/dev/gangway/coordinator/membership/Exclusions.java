package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps work away from nodes that keep failing. Each fault adds to a node's score. From a score of {@link #THRESHOLD} the
 * node is excluded, for a time that doubles with each further point. A period without a fault resets the score.
 */
public final class Exclusions {
    /** The severity of a fault. */
    public enum Fault {
        /** The process ended or went silent. Excludes on the third occurrence. */
        LOST(1),
        /** An error or a broken connection ended an attempt. Excludes on the second occurrence. */
        ERROR(2),
        /** The node is alive and blocks a job. Excludes at once. */
        BLOCKING(3),
        /** The node slows a job. Excludes for longer, since each new trial slows the job until it is detected again. */
        SLOW(5);

        private final int points;

        Fault(int points) {
            this.points = points;
        }
    }

    /** An exclusion that ends at {@code endMs} of the {@link LeaderClock}. */
    public record Exclusion(int score, long endMs, String cause) {}

    private static final Logger LOG = LoggerFactory.getLogger(Exclusions.class);
    private static final int THRESHOLD = 3;
    private static final int MAX_SCORE = THRESHOLD + 5;
    private static final long MIN_DURATION_MS = 10_000;
    private static final long SCORE_RESET_MS = 120_000;

    private final LeaderClock clock;
    private final Map<String, Exclusion> exclusions = new TreeMap<>();

    Exclusions(LeaderClock clock) {
        this.clock = clock;
    }

    public void recordFault(String nodeId, Fault fault, String cause) {
        long nowMs = clock.getTimeMs();
        exclusions.values().removeIf(exclusion -> nowMs - exclusion.endMs() > SCORE_RESET_MS);
        Exclusion previous = exclusions.get(nodeId);
        int score = Math.min(MAX_SCORE, fault.points + (previous == null ? 0 : previous.score()));
        long durationMs = score < THRESHOLD ? 0 : MIN_DURATION_MS << (score - THRESHOLD);
        exclusions.put(nodeId, new Exclusion(score, nowMs + durationMs, cause));
        if (durationMs > 0) {
            LOG.warn("Excluding {} for {} ms: {}", nodeId, durationMs, cause);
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

    public void clearFaults(String nodeId) {
        exclusions.remove(nodeId);
    }
}
