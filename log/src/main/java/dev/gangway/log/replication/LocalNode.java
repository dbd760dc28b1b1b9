package dev.gangway.log.replication;

import dev.gangway.log.memory.NodeBudgets;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** This log node's identity and event loop, and the newest topology that it knows. */
public final class LocalNode {
    private final String id;
    private final long incarnation;
    private final Environment environment;
    private final NodeBudgets budgets;
    private final BackgroundRate copyRate = BackgroundRate.createCopyRate();
    private final BackgroundRate scrubRate = BackgroundRate.createScrubRate();
    private final LoadPermits loadPermits;
    private final List<Leader> leaders = new ArrayList<>();
    private final Map<ChannelKey, ReplicationChannel> channels = new LinkedHashMap<>();
    private LogTopology topology = new LogTopology("", -1, List.of(), List.of(), List.of());

    private record ChannelKey(String peerId, TopicKind kind) {}

    public LocalNode(String id, Environment environment, long heapBytes) {
        budgets = new NodeBudgets(environment.loop(), heapBytes);
        this.id = id;
        this.environment = environment;
        loadPermits = new LoadPermits(environment.loop());
        incarnation = environment.loop().getRandom().nextLong(1, Long.MAX_VALUE);
    }

    public String getId() {
        return id;
    }

    public long getIncarnation() {
        return incarnation;
    }

    public Environment getEnvironment() {
        return environment;
    }

    public EventLoop getLoop() {
        return environment.loop();
    }

    public ByteBufAllocator getAllocator() {
        return environment.network().getAllocator();
    }

    public long getNanoTime() {
        return environment.loop().getNanoTime();
    }

    public long getElapsedMs(long sinceNs) {
        return TimeUnit.NANOSECONDS.toMillis(getNanoTime() - sinceNs);
    }

    /** Empty, with version -1, until the first assignment. */
    public LogTopology getTopology() {
        return topology;
    }

    public void setTopology(LogTopology topology) {
        this.topology = topology;
        budgets.setLogNodeCount(topology.nodes().size());
    }

    public NodeBudgets getBudgets() {
        return budgets;
    }

    /** The shard's other voters and learners. */
    List<String> findPeerIds(ShardInfo shard) {
        return shard.listReplicaNodes().stream()
                .filter(replicaId -> !replicaId.equals(id))
                .toList();
    }

    /** The shard's other voters that are neither in {@code answeredIds} nor abandoned. */
    List<String> findSilentVoters(ShardInfo shard, Set<String> answeredIds) {
        return shard.replicas().stream()
                .filter(replicaId -> !replicaId.equals(id)
                        && !answeredIds.contains(replicaId)
                        && !shard.abandonedReplicas().contains(replicaId))
                .toList();
    }

    /** The leaders of this node's shards. Each adds and removes itself. */
    List<Leader> getLeaders() {
        return leaders;
    }

    ReplicationChannel getChannel(String peerId, TopicKind kind) {
        return channels.computeIfAbsent(new ChannelKey(peerId, kind), key -> new ReplicationChannel(this, peerId));
    }

    /** Precedes the ticks of the replicas. */
    public void maintainChannels() {
        channels.values().removeIf(channel -> !channel.handleTick());
    }

    public int getLeaderCount() {
        return leaders.size();
    }

    LoadPermits getLoadPermits() {
        return loadPermits;
    }

    /** Suspends the copies of old segments that no reader waits for. */
    public void setCopiesSuspended(boolean suspended) {
        copyRate.setSuspended(suspended);
    }

    BackgroundRate getCopyRate() {
        return copyRate;
    }

    BackgroundRate getScrubRate() {
        return scrubRate;
    }

    public @Nullable Address findAddress(String nodeId) {
        for (LogNodeInfo node : topology.nodes()) {
            if (node.id().equals(nodeId)) {
                return node.address();
            }
        }
        return null;
    }

    /** Whether the coordinators consider the log node alive. */
    public boolean isAlive(String nodeId) {
        return getTopology().nodes().stream()
                .anyMatch(info -> info.alive() && info.id().equals(nodeId));
    }
}
