package dev.gangway.log.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.partition.ClockCursor;
import dev.gangway.log.storage.EntryType;
import dev.gangway.log.storage.ShardFiles;
import dev.gangway.log.storage.TermHistory;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.SimulatedProcess;
import dev.gangway.simulatedruntime.Simulator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The leaders of one node replicate to a scripted follower, which has the only other replica of each shard. */
class ReplicationChannelTest {
    private static final Address FOLLOWER_ADDRESS = new Address("follower", 1);
    private static final long HEAP_BYTES = 16 << 20;
    private static final LogSummary EMPTY_LOG = new LogSummary(0, 0, 0, 0, TermHistory.EMPTY, false, false);

    private final Simulator simulator = new Simulator(1);
    private final SimulatedProcess process = simulator.addHost("leader").start();
    private final LocalNode node = new LocalNode("leader", process.createEnvironment(), HEAP_BYTES);
    private final Environment follower = simulator.addHost("follower").start().createEnvironment();
    private final List<Replica> replicas = new ArrayList<>();
    private final List<AcceptedConnection> connections = new ArrayList<>();
    private boolean answersKeepAlives = true;

    private final class AcceptedConnection implements Connection.Listener {
        final Connection connection;
        final List<PeerMessage> messages = new ArrayList<>();
        final Map<Long, Long> receivedPositionsBySessionId = new TreeMap<>();
        long entryBytes;
        boolean hasHello;
        boolean closed;

        AcceptedConnection(Connection connection) {
            this.connection = connection;
            connections.add(this);
        }

        @Override
        public void onFrame(ByteBuf frame) {
            if (hasHello) {
                PeerMessage message = PeerMessage.CODEC.decodeMessage(frame);
                messages.add(message);
                if (message instanceof PeerMessage.Replicate replicate && frame.isReadable()) {
                    entryBytes += frame.readableBytes();
                    receivedPositionsBySessionId.merge(replicate.sessionId(), (long) frame.readableBytes(), Long::sum);
                }
                if (message instanceof PeerMessage.KeepAlive && answersKeepAlives) {
                    sendMessage(message);
                }
            }
            hasHello = true;
        }

        @Override
        public void onClose() {
            closed = true;
        }

        void sendMessage(PeerMessage message) {
            connection.sendFrame(
                    PeerMessage.encodeFrame(message, follower.network().getAllocator(), Unpooled.EMPTY_BUFFER));
        }

        List<Long> listSessionIds(int shardId) {
            return messages.stream()
                    .filter(message -> message instanceof PeerMessage.Fence fence && fence.shardId() == shardId)
                    .map(message -> ((PeerMessage.Fence) message).sessionId())
                    .toList();
        }

        void sendPromise(long sessionId) {
            runOnFollower(() -> sendMessage(new PeerMessage.Promise(sessionId, 1, true, EMPTY_LOG)));
        }

        void acknowledgeLog(long sessionId, Replica replica) {
            long endPosition = replica.getStore().getLog().getEndPosition();
            runOnFollower(() -> sendMessage(new PeerMessage.Ack(sessionId, endPosition)));
        }
    }

    @BeforeEach
    void startNodes() {
        follower.network().listen(FOLLOWER_ADDRESS, AcceptedConnection::new);
        LogNodeInfo info = new LogNodeInfo("follower", 1, FOLLOWER_ADDRESS, FOLLOWER_ADDRESS, true);
        node.setTopology(new LogTopology("cluster", 1, List.of(info), List.of(), List.of()));
        node.getLoop().executeTask(this::handleTick);
    }

    private void handleTick() {
        node.maintainChannels();
        replicas.forEach(Replica::handleTick);
        node.getLoop().scheduleTask(TimeUnit.MILLISECONDS.toNanos(50), this::handleTick);
    }

    private void runOnLeader(Runnable action) {
        node.getLoop().executeTask(action);
        simulator.runFor(Duration.ofMillis(100));
    }

    private void runOnFollower(Runnable action) {
        follower.loop().executeTask(action);
        simulator.runFor(Duration.ofMillis(100));
    }

    private Replica startLeader(int shardId, TopicKind kind) {
        long incarnation = node.getIncarnation();
        ShardInfo shard = new ShardInfo(
                shardId,
                kind,
                0,
                List.of("leader", "follower"),
                "leader",
                incarnation,
                1,
                List.of(incarnation, 1L),
                List.of());
        Replica replica = new Replica(node, shard, new ShardFiles(process.getDisk(), shardId), 1 << 20, true, () -> {});
        replicas.add(replica);
        runOnLeader(replica::start);
        return replica;
    }

    private void closeLeader(Replica replica) {
        replicas.remove(replica);
        runOnLeader(replica::close);
    }

    @Test
    void shardsOfOneKindShareAConnectionAndCommitSeparately() {
        Replica first = startLeader(1, TopicKind.INPUT);
        Replica second = startLeader(2, TopicKind.INPUT);
        startLeader(3, TopicKind.CHANGELOG);
        assertThat(connections).hasSize(2);
        AcceptedConnection input = connections.get(0);
        assertThat(input.listSessionIds(3)).isEmpty();

        input.sendPromise(input.listSessionIds(1).get(0));
        input.sendPromise(input.listSessionIds(2).get(0));
        input.acknowledgeLog(input.listSessionIds(2).get(0), second);

        assertThat(first.getLeader().isElected()).isFalse();
        assertThat(second.getLeader().isElected()).isTrue();
    }

    @Test
    void acknowledgementOfAnEndedSessionCommitsNothing() {
        Replica replica = startLeader(1, TopicKind.INPUT);
        startLeader(2, TopicKind.INPUT);
        AcceptedConnection accepted = connections.get(0);
        long endedId = accepted.listSessionIds(1).get(0);
        accepted.sendPromise(endedId);
        runOnFollower(() -> accepted.sendMessage(new PeerMessage.EndSession(endedId)));
        long nextId = accepted.listSessionIds(1).get(1);
        accepted.sendPromise(nextId);

        accepted.acknowledgeLog(endedId, replica);
        assertThat(replica.getLeader().isElected()).isFalse();
        accepted.acknowledgeLog(nextId, replica);

        assertThat(replica.getLeader().isElected()).isTrue();
        assertThat(accepted.listSessionIds(2)).as("the other shard's sessions").hasSize(1);
    }

    @Test
    void closedConnectionEndsEverySession() {
        startLeader(1, TopicKind.INPUT);
        startLeader(2, TopicKind.INPUT);
        AcceptedConnection closed = connections.get(0);

        runOnFollower(closed.connection::close);

        assertThat(connections).hasSize(2);
        for (int shardId : List.of(1, 2)) {
            assertThat(connections.get(1).listSessionIds(shardId))
                    .hasSize(1)
                    .doesNotContainAnyElementsOf(closed.listSessionIds(shardId));
        }
    }

    @Test
    void idleShardsShareOneKeepAlive() {
        for (int shardId = 1; shardId <= 10; shardId++) {
            startLeader(shardId, TopicKind.INPUT);
        }
        connections.get(0).messages.clear();

        simulator.runFor(Duration.ofSeconds(3));

        assertThat(connections).hasSize(1);
        assertThat(connections.get(0).messages).hasSizeBetween(10, 12).containsOnly(new PeerMessage.KeepAlive());
    }

    @Test
    void newLeaderReplacesASilentConnectionBeforeItsTimeout() {
        answersKeepAlives = false;
        startLeader(1, TopicKind.INPUT);
        simulator.runFor(Duration.ofMillis(600));
        assertThat(connections).hasSize(1);

        startLeader(2, TopicKind.INPUT);

        assertThat(connections).hasSize(2);
        assertThat(connections.get(1).listSessionIds(1)).hasSize(1);
        assertThat(connections.get(1).listSessionIds(2)).hasSize(1);
    }

    @Test
    void connectionClosesWithItsLastLeader() {
        Replica first = startLeader(1, TopicKind.INPUT);
        Replica second = startLeader(2, TopicKind.INPUT);
        AcceptedConnection accepted = connections.get(0);

        closeLeader(first);
        assertThat(accepted.messages)
                .contains(new PeerMessage.EndSession(accepted.listSessionIds(1).get(0)));
        assertThat(accepted.closed).isFalse();
        closeLeader(second);

        assertThat(accepted.closed).isTrue();
    }

    /** The follower promises an empty log for each shard. */
    private void promiseSessions(AcceptedConnection accepted) {
        runOnFollower(() -> replicas.forEach(replica -> accepted.sendMessage(new PeerMessage.Promise(
                accepted.listSessionIds(replica.getShard().id()).get(0), 1, true, EMPTY_LOG))));
    }

    private void acknowledgeReceivedEntries(AcceptedConnection accepted) {
        runOnFollower(() -> accepted.receivedPositionsBySessionId.forEach(
                (sessionId, position) -> accepted.sendMessage(new PeerMessage.Ack(sessionId, position))));
    }

    /** The entries are read from the disk if {@code reconnects}, and otherwise from the cache. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, true", "3, true"})
    void followerThatSyncsNothingGetsBoundedEntriesOfManyShardsAndThenCatchesUp(long seed, boolean reconnects) {
        Random random = new Random(seed);
        int maxEntryBytes = 200_000;
        for (int shardId = 1; shardId <= 40; shardId++) {
            startLeader(shardId, TopicKind.INPUT).getStore().getLog().setCacheLimitBytes(reconnects ? 0 : 1 << 20);
        }
        promiseSessions(connections.get(0));
        acknowledgeReceivedEntries(connections.get(0));
        for (int round = 0; round < 3; round++) {
            runOnLeader(() -> replicas.forEach(replica -> {
                int bodyBytes = random.nextInt(maxEntryBytes);
                Leader leader = replica.getLeader();
                leader.appendEntry(
                        leader.allocateEntry(EntryType.CLOCK, bodyBytes).writeZero(bodyBytes));
            }));
        }
        if (reconnects) {
            runOnFollower(connections.get(0).connection::close);
            promiseSessions(connections.get(1));
        }
        AcceptedConnection accepted = connections.get(connections.size() - 1);

        long acknowledgedBytes = 0;
        for (int round = 0; round < 50 && accepted.entryBytes > acknowledgedBytes; round++) {
            assertThat(accepted.entryBytes - acknowledgedBytes).isLessThan(HEAP_BYTES / 4);
            acknowledgedBytes = accepted.entryBytes;
            acknowledgeReceivedEntries(accepted);
        }

        assertThat(replicas)
                .allSatisfy(replica -> assertThat(replica.getLeader().getCommitPosition())
                        .isEqualTo(replica.getStore().getLog().getEndPosition()));
    }

    private long countReadingReplicas() {
        return replicas.stream()
                .filter(replica -> replica.getFiles().measureReadStallNs(node.getNanoTime()) > 0)
                .count();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backgroundReadsOfManyShardsHaveABoundedTotalAndThenContinue(boolean scrubs) {
        int entryBytes = 300_000;
        for (int shardId = 1; shardId <= 20; shardId++) {
            startLeader(shardId, TopicKind.INPUT);
        }
        promiseSessions(connections.get(0));
        runOnLeader(() -> replicas.stream()
                .map(Replica::getLeader)
                .forEach(leader -> leader.appendEntry(
                        leader.allocateEntry(EntryType.CLOCK, entryBytes).writeZero(entryBytes), 10, 0)));
        for (int round = 0; round < 20; round++) {
            acknowledgeReceivedEntries(connections.get(0));
        }
        process.getHost().getDisk().setReadFault(SimulatedDisk.ReadFault.HANG);
        List<Long> positions = new ArrayList<>();

        if (scrubs) {
            simulator.runFor(Duration.ofSeconds(61));
        } else {
            runOnLeader(() ->
                    replicas.forEach(replica -> new ClockCursor(replica.getStore()).findPosition(5, positions::add)));
        }

        assertThat(countReadingReplicas()).isBetween(1L, 4L);
        process.getHost().getDisk().clearFaults();
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(countReadingReplicas()).isZero();
        assertThat(positions).hasSize(scrubs ? 0 : replicas.size()).allMatch(position -> position > 0);
    }

    @Test
    void leadersOfManyShardsOnAHungDiskAcceptABoundedTotalAndThenContinue() {
        int entryBytes = 500_000;
        for (int shardId = 1; shardId <= 40; shardId++) {
            startLeader(shardId, TopicKind.INPUT);
        }
        promiseSessions(connections.get(0));
        acknowledgeReceivedEntries(connections.get(0));
        process.getHost().getDisk().setHung(true);

        runOnLeader(() -> replicas.stream()
                .map(Replica::getLeader)
                .filter(Leader::hasCapacity)
                .forEach(leader -> leader.appendEntry(
                        leader.allocateEntry(EntryType.CLOCK, entryBytes).writeZero(entryBytes))));

        assertThat(replicas.stream()
                        .mapToLong(replica -> replica.getStore().getLog().getUnsyncedBytes())
                        .sum())
                .isBetween(HEAP_BYTES / 4, HEAP_BYTES / 2);
        process.getHost().getDisk().setHung(false);
        simulator.runFor(Duration.ofMillis(100));
        assertThat(replicas).allMatch(replica -> replica.getLeader().hasCapacity());
    }
}
