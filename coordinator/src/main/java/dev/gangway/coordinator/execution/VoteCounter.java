package dev.gangway.coordinator.execution;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Counts votes for nodes. */
final class VoteCounter {
    private final Map<String, Double> votes = new TreeMap<>();

    void addVotes(String nodeId, double count) {
        votes.merge(nodeId, count, Double::sum);
    }

    /** The node with the most votes; of several, the one with the smallest id. */
    @Nullable
    String findMostVotedNode() {
        return votes.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(null);
    }
}
