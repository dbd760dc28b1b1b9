package dev.gangway.coordinator.execution;

import dev.gangway.coordinator.membership.Session;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The connections between hosts that broke in consecutive attempts. If those of several workers of one host broke, the
 * host's network is the cause, and excluding its workers one restart at a time would outlast each exclusion.
 */
final class BrokenLinks {
    private final Map<String, Set<String>> workerIdsByHost = new HashMap<>();

    void recordLink(Session first, Session second) {
        if (!first.getHost().equals(second.getHost())) {
            recordEndpoint(first);
            recordEndpoint(second);
        }
    }

    boolean isHostAffected(String host) {
        return workerIdsByHost.getOrDefault(host, Set.of()).size() > 1;
    }

    private void recordEndpoint(Session worker) {
        workerIdsByHost
                .computeIfAbsent(worker.getHost(), host -> new HashSet<>())
                .add(worker.getNodeId());
    }
}
