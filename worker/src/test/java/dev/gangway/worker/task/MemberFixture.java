package dev.gangway.worker.task;

import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.shuffle.ShuffleTransport;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.worker.log.LogClient;
import dev.gangway.worker.state.ReplicaStore;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** Simulated members of a group with 256 MiB each, and a log node whose answers the test provides. */
final class MemberFixture {
    static final int INPUT_TOPIC_ID = 1;
    static final int OUTPUT_TOPIC_ID = 2;
    static final int CHANGELOG_TOPIC_ID = 3;
    static final JobSpec.Source SOURCE = new SourceBuilder("events", JobSpec.Format.JSON)
            .setEventTimeField("time")
            .setMaxOutOfOrdernessMs(50)
            .setFailoverTimeoutMs(45_000)
            .buildSource();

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
                new ReplicaStore(services.memory()).acquireReplicas(deployment, memberIndex, Set.of()),
                reports::add);
        member.startReading();
        return member;
    }

    /** Member 0 reads the input. The job has no commit. */
    static Deployment buildDeployment(JobSpec spec, List<Deployment.Member> members, Deployment.Stage stage) {
        return new Deployment(
                1,
                1,
                spec,
                members,
                INPUT_TOPIC_ID,
                Deployment.NO_TOPIC,
                new int[] {0},
                stage.keyGroupOwners(),
                List.of(stage),
                1,
                1,
                10,
                Deployment.Bounds.UNBOUNDED,
                new Deployment.CommittedEpoch(0, 0, Watermarks.MIN, List.of(), List.of()));
    }
}
