package dev.gangway.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.RecordBatchWriter;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.shuffle.ShuffleTransport;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.worker.log.LogClient;
import dev.gangway.worker.state.ReplicaStore;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A source task on one worker and a deduplicate task on another, with a log that has one record. */
final class PipelinedShuffleTest {
    private static final int TOPIC_ID = 1;
    private static final int SHARD_ID = 1;
    private static final Address LOG_ADDRESS = new Address("log", 1);
    private static final List<Deployment.Member> MEMBERS = List.of(
            new Deployment.Member("upstream", 0, new Address("upstream", 1), 1),
            new Deployment.Member("downstream", 0, new Address("downstream", 1), 1));

    private final Simulator simulator = new Simulator(1);
    private final List<NodeMessage.AttemptReport> reports = new ArrayList<>();

    @Test
    void downstreamTaskReceivesARecordWhileUpstreamRunsAndTheEpochIsOpen() {
        startLog();

        GroupMember downstream = prepareMember(1);
        GroupMember upstream = prepareMember(0);
        downstream.start();
        simulator.runFor(Duration.ofSeconds(1));
        long emptyBytes = downstream.getMemory().getUsedBytes();

        upstream.start();
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(upstream.readMetrics(0).recordCount()).isEqualTo(1);
        assertThat(downstream.getMemory().getUsedBytes()).isGreaterThan(emptyBytes);
        assertThat(upstream.isRunning()).isTrue();
        assertThat(reports).noneMatch(NodeMessage.EpochPrepared.class::isInstance);
    }

    private GroupMember prepareMember(int memberIndex) {
        Deployment.Member self = MEMBERS.get(memberIndex);
        Environment environment = simulator.addHost(self.workerId()).start().createEnvironment();
        ShuffleTransport transport = new ShuffleTransport(environment, self.address());
        transport.start();
        LogClient log = new LogClient(environment);
        log.updateTopology(new LogTopology(
                "cluster",
                1,
                List.of(new LogNodeInfo("log", 0, LOG_ADDRESS, LOG_ADDRESS, true)),
                List.of(new TopicInfo(TOPIC_ID, "events", TopicKind.INPUT, 1, List.of(SHARD_ID), 0, 0)),
                List.of(new ShardInfo(
                        SHARD_ID, TopicKind.INPUT, 0, List.of("log"), "log", 1, 1, List.of(), List.of()))));
        Deployment deployment = buildDeployment();
        LoopServices services = new LoopServices(
                environment.loop(),
                new MemberScheduler(environment.loop()),
                transport,
                log,
                TaskPolicy.DEFAULT,
                MemoryAccount.createRoot(1 << 28));
        return new GroupMember(
                services,
                deployment,
                memberIndex,
                new ReplicaStore(services.memory()).acquireReplicas(deployment, memberIndex, Set.of()),
                reports::add);
    }

    private static Deployment buildDeployment() {
        JobSpec.Source source = new JobSpec.Source(
                "events",
                JobSpec.Format.JSON,
                null,
                "time",
                50,
                60_000,
                2_000,
                45_000,
                JobSpec.Mode.LIVE,
                JobSpec.Source.EARLIEST);
        JobSpec spec = new JobSpec(
                "job", 1, 1, 1, source, new JobSpec.Deduplicate("id", 60_000, null), List.of(), "exceptions");
        Deployment.Stage stage = new Deployment.Stage(
                JobSpec.DEDUPLICATE_STAGE_ID,
                Deployment.NO_TOPIC,
                Deployment.NO_TOPIC,
                Watermarks.MIN,
                new int[] {1},
                new int[0]);
        Deployment.CommittedEpoch base = new Deployment.CommittedEpoch(0, 0, Watermarks.MIN, List.of(), List.of());
        return new Deployment(
                1,
                1,
                spec,
                MEMBERS,
                TOPIC_ID,
                Deployment.NO_TOPIC,
                new int[] {0},
                new int[] {1},
                List.of(stage),
                1,
                1,
                10,
                Deployment.Bounds.UNBOUNDED,
                base);
    }

    private void startLog() {
        simulator
                .addHost("log")
                .start()
                .createEnvironment()
                .network()
                .listen(LOG_ADDRESS, connection -> new Connection.Listener() {
                    @Override
                    public void onFrame(ByteBuf frame) {
                        connection.sendFrame(answerRequest(LogRequest.CODEC.decodeMessage(frame)));
                    }

                    @Override
                    public void onClose() {}
                });
    }

    private static ByteBuf answerRequest(LogRequest request) {
        ByteBufAllocator allocator = UnpooledByteBufAllocator.DEFAULT;
        if (!(request instanceof LogRequest.FetchInput fetch)) {
            return LogResponse.CODEC.encodeMessage(
                    allocator,
                    new LogResponse.Offsets(request.requestId(), new long[] {0}, new long[] {1}, Long.MIN_VALUE));
        }
        long timeMs = Simulator.START_TIME_MS;
        ByteBuf batches = Unpooled.buffer();
        if (fetch.positions().get(0).offset() == 0) {
            byte[] value = ("{\"id\": 7, \"time\": " + timeMs + "}").getBytes(StandardCharsets.UTF_8);
            RecordBatchWriter writer = new RecordBatchWriter();
            writer.start((partition, batch, offset, length) -> batches.writeBytes(batch, offset, length), 0, timeMs);
            writer.appendRow(null, value, 0, value.length);
            writer.finishBatch();
        }
        LogResponse.InputPartition partition =
                new LogResponse.InputPartition(0, batches.readableBytes(), timeMs, 1, List.of());
        return LogResponse.CODEC
                .encodeMessage(allocator, new LogResponse.Input(request.requestId(), List.of(partition)))
                .writeBytes(batches);
    }
}
