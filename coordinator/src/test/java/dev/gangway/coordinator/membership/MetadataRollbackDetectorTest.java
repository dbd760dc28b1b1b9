package dev.gangway.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.cluster.MetadataExcerpt;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A log node's copy of the metadata may take tens of megabytes, so the coordinator cannot retain one for each. */
class MetadataRollbackDetectorTest {
    private static final int LOG_NODE_COUNT = 12;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 2, 4, LOG_NODE_COUNT);

    @Test
    void activeCoordinatorRetainsNoJobsOrShardsOfRegistrations() throws IllegalAccessException {
        cluster.submitJob("job", 1);
        cluster.runForMs(2_000);

        cluster.getLeaderHost().killProcess();
        cluster.runForMs(5_000);

        List<MetadataExcerpt> copies = findReachableObjects(cluster.getLeaderService()).stream()
                .filter(MetadataExcerpt.class::isInstance)
                .map(MetadataExcerpt.class::cast)
                .toList();
        assertThat(copies).hasSizeGreaterThanOrEqualTo(LOG_NODE_COUNT);
        assertThat(copies).extracting(copy -> copy.encodedJobs().capacity()).containsOnly(0);
        assertThat(copies).flatExtracting(copy -> copy.topology().shards()).isEmpty();
    }

    /** Follows collections, and the fields of the coordinator's and the protocol's classes other than fixtures. */
    private static Set<Object> findReachableObjects(Object root) throws IllegalAccessException {
        Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<Object> queue = new ArrayDeque<>(List.of(root));
        while (!queue.isEmpty()) {
            Object object = queue.remove();
            if (!visited.add(object)) {
                continue;
            }
            if (object instanceof Map<?, ?> map) {
                queue.add(map.values());
            } else if (object instanceof Collection<?> collection) {
                collection.stream().filter(Objects::nonNull).forEach(queue::add);
            } else if (object.getClass().getName().matches("dev\\.gangway\\.(coordinator|protocol)\\.(?!fixtures).*")) {
                for (Field field : object.getClass().getDeclaredFields()) {
                    field.setAccessible(true);
                    if (field.get(object) != null) {
                        queue.add(field.get(object));
                    }
                }
            }
        }
        return visited;
    }
}
