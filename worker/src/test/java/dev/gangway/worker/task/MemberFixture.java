package dev.gangway.worker.task;

import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogPosition;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.shuffle.ShuffleTransport;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.worker.log.LogClient;
import dev.gangway.worker.state.KeyGroupStore;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** Simulated members of a group with 256 MiB each, and a log node whose answers the test provides. */
final class MemberFixture {
    static final int INPUT_TOPIC_ID = 1;
    static final int OUTPUT_TOPIC_ID = 2;
    static final int CHANGELOG_TOPIC_ID = 3;
    static final int BACKLOG_MS = 6_000;
    static final long END_MS = Simulator.START_TIME_MS + BACKLOG_MS;
    static final Deployment.CommittedEpoch NO_COMMIT =
            new Deployment.CommittedEpoch(0, 0, Watermarks.MIN, List.of(), List.of());
    static final JobSpec.Source SOURCE = new SourceBuilder("events", JobSpec.Format.JSON)
            .setEventTimeField("time")
            .setMaxOutOfOrdernessMs(50)
            .setFailoverTimeoutMs(45_000)
            .buildSource();

    private static final int RECORDS_PER_MS = 100;
    private static final int FETCH_MS = 200;
    private static final Address LOG_ADDRESS = new Address("log", 1);

    /** Each has one partition, in the shard with its id. */
    private static final List<TopicInfo> TOPICS = List.of(
            new TopicInfo(INPUT_TOPIC_ID, "events", TopicKind.INPUT, 1, List.of(INPUT_TOPIC_ID), 0, 0),
            new TopicInfo(OUTPUT_TOPIC_ID, "rows", TopicKind.OUTPUT, 1, List.of(OUTPUT_TOPIC_ID), 0, 0),
            new TopicInfo(CHANGELOG_TOPIC_ID, "state", TopicKind.CHANGELOG, 1, List.of(CHANGELOG_TOPIC_ID), 0, 0));

    final Simulator simulator = new Simulator(1);
    final List<NodeMessage.AttemptReport> reports = new ArrayList<>();

    void startLog(BiConsumer<LogRequest, Connection> requestHandler) {
        simulator
                .addHost("log")
                .start()
                .createEnvironment()
                .network()
                .listen(LOG_ADDRESS, connection -> new Connection.Listener() {
                    @Override
                    public void onFrame(ByteBuf frame) {
                        requestHandler.accept(LogRequest.CODEC.decodeMessage(frame), connection);
                    }

                    @Override
                    public void onClose() {}
                });
    }

    GroupMember prepareMember(Deployment deployment, int memberIndex) {
        Deployment.Member self = deployment.members().get(memberIndex);
        Environment environment = simulator.addHost(self.workerId()).start().createEnvironment();
        ShuffleTransport transport = new ShuffleTransport(environment, self.address());
        transport.start();
        LogClient log = new LogClient(environment);
        log.updateTopology(new LogTopology(
                "cluster",
                1,
                List.of(new LogNodeInfo("log", 0, LOG_ADDRESS, LOG_ADDRESS, true)),
                TOPICS,
                TOPICS.stream()
                        .map(topic -> new ShardInfo(
                                topic.id(), topic.kind(), 0, List.of("log"), "log", 1, 1, List.of(), List.of()))
                        .toList()));
        LoopServices services = new LoopServices(
                environment.loop(),
                new MemberScheduler(environment.loop()),
                transport,
                log,
                TaskPolicy.DEFAULT,
                MemoryAccount.createRoot(1 << 28));
        GroupMember member = new GroupMember(
                services,
                deployment,
                memberIndex,
                new KeyGroupStore(services.memory()).acquireReplicas(deployment, memberIndex, Set.of()),
                reports::add);
        member.startReading();
        return member;
    }

    /** Member 0 reads the input. It writes corrections, beside the rows, only if those of {@code base} lag. */
    static Deployment buildDeployment(
            JobSpec spec, List<Deployment.Member> members, Deployment.Stage stage, Deployment.CommittedEpoch base) {
        return new Deployment(
                1,
                1,
                spec,
                members,
                INPUT_TOPIC_ID,
                Deployment.NO_TOPIC,
                base.emitPositions().stream().anyMatch(EmitPosition::corrections)
                        ? OUTPUT_TOPIC_ID
                        : Deployment.NO_TOPIC,
                new int[] {0},
                stage.keyGroupOwners(),
                List.of(stage),
                1,
                1,
                10,
                Deployment.Bounds.UNBOUNDED,
                base);
    }

    /** One member with one key group of a window stage. */
    static Deployment buildWindowDeployment(Deployment.CommittedEpoch base) {
        JobSpec.Window window =
                new JobSpec.Window(1, "key", List.of(1_000L), List.of("count"), 1, JobSpec.Emit.ON_EVENT, "rows");
        return buildWindowDeployment(window, base);
    }

    static Deployment buildWindowDeployment(JobSpec.Window window, Deployment.CommittedEpoch base) {
        return buildDeployment(
                new JobSpec("job", 1, 1, 1, SOURCE, null, List.of(window), "exceptions"),
                List.of(new Deployment.Member("worker", 0, new Address("worker", 1), 2, false)),
                new Deployment.Stage(1, OUTPUT_TOPIC_ID, CHANGELOG_TOPIC_ID, Watermarks.MIN, new int[] {0}, new int[0]),
                base);
    }

    /** Serves a backlog up to {@link #END_MS}. Each record has its own key, and so its own row. */
    static void sendInput(LogRequest.FetchInput fetch, Connection connection) {
        long offset = fetch.positions().get(0).offset();
        long clockMs = Simulator.START_TIME_MS + offset / RECORDS_PER_MS;
        if (clockMs >= END_MS) {
            return;
        }
        ByteBuf batches = Unpooled.buffer();
        RecordBatchWriter writer = new RecordBatchWriter();
        for (long timeMs = clockMs; timeMs < clockMs + FETCH_MS; timeMs++) {
            int index = batches.writerIndex();
            writer.start((partition, batch, start, length) -> batches.writeBytes(batch, start, length), 0, timeMs);
            for (long key = offset; key < offset + RECORDS_PER_MS; key++) {
                byte[] value = ("{\"key\":" + key + ",\"time\":" + timeMs + "}").getBytes(StandardCharsets.UTF_8);
                writer.appendRow(null, value, 0, value.length);
            }
            writer.finishBatch();
            batches.setLong(index + RecordBatches.BASE_OFFSET_OFFSET, offset);
            offset += RECORDS_PER_MS;
        }
        var partition = new LogResponse.InputPartition(
                0, batches.readableBytes(), clockMs + FETCH_MS - 1, (long) BACKLOG_MS * RECORDS_PER_MS, List.of());
        connection.sendFrame(encodeResponse(new LogResponse.Input(
                        fetch.requestId(), fetch.positions(), List.of(partition), LogPosition.NONE))
                .writeBytes(batches));
    }

    static ByteBuf encodeResponse(LogResponse response) {
        return LogResponse.CODEC.encodeMessage(UnpooledByteBufAllocator.DEFAULT, response);
    }
}
