package dev.gangway.simulation.client;

import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** A {@link PartitionConsumer} for every partition of every input and output topic, from its creation on. */
public final class ModelConsumers {
    private static final Duration DISCOVERY_INTERVAL = Duration.ofMillis(200);

    private final SimulatedCluster cluster;
    private final History history;
    private final Predicate<String> topicFilter;
    private final Set<Integer> topicIds = new HashSet<>();
    private final List<PartitionConsumer> consumers = new ArrayList<>();
    private boolean finishing;

    public ModelConsumers(SimulatedCluster cluster, History history) {
        this(cluster, history, name -> true);
    }

    public ModelConsumers(SimulatedCluster cluster, History history, Predicate<String> topicFilter) {
        this.topicFilter = topicFilter;
        this.cluster = cluster;
        this.history = history;
        discoverTopics();
    }

    /** Has every partition read once more, from its start to its end. */
    public void finishReading() {
        finishing = true;
        consumers.forEach(PartitionConsumer::finishReading);
    }

    public boolean isFinished() {
        return consumers.stream().allMatch(PartitionConsumer::isFinished);
    }

    private void discoverTopics() {
        if (finishing && isFinished()) {
            return;
        }
        cluster.getSimulator().scheduleAction(DISCOVERY_INTERVAL, this::discoverTopics);
        for (TopicInfo topic : cluster.refreshTopology().topics()) {
            if (topic.kind() != TopicKind.CHANGELOG && topicFilter.test(topic.name()) && topicIds.add(topic.id())) {
                for (int partition = 0; partition < topic.partitionCount(); partition++) {
                    consumers.add(new PartitionConsumer(cluster, history, topic, partition));
                }
            }
        }
    }
}
