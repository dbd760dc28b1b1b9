package dev.gangway.log.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.control.GroupMembership;
import dev.gangway.runtime.EventLoop;
import dev.gangway.simulatedruntime.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class LoadedStaticMemberTest {
    private final Simulator simulator = new Simulator(1);
    private final EventLoop loop =
            simulator.addHost("log").start().createEnvironment().loop();
    private final List<Runnable> pendingStores = new ArrayList<>();
    private GroupMembership stored = new GroupMembership(
            1,
            "consumer",
            "range",
            List.of(new GroupMembership.Member(
                    "stored", "instance", "client", 6_000, 6_000, List.of(), new byte[0], null)));
    private final ConsumerGroup group = loadGroup();

    @Test
    void fencesItsPredecessorBeforeItsFirstHeartbeat() {
        List<Errors> joinErrors = new ArrayList<>();
        var join = new JoinGroupRequestData().setMemberId("predecessor").setGroupInstanceId("instance");

        group.handleJoin(
                join, "client", "/host", (short) 5, response -> joinErrors.add(Errors.forCode(response.errorCode())));

        assertThat(joinErrors).containsExactly(Errors.FENCED_INSTANCE_ID);
        assertThat(group.handleHeartbeat("predecessor", "instance", 1)).isEqualTo(Errors.FENCED_INSTANCE_ID);
        assertThat(group.checkCommit("predecessor", "instance", 1)).isEqualTo(Errors.FENCED_INSTANCE_ID);
        assertThat(group.handleHeartbeat("stored", "instance", 1)).isEqualTo(Errors.NONE);
    }

    @Test
    void fencesACommitWithoutAnIdOnlyAfterItsOwnHeartbeat() {
        assertThat(group.checkCommit("", "instance", 1)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        assertThat(group.handleHeartbeat("stored", "instance", 1)).isEqualTo(Errors.NONE);
        assertThat(group.checkCommit("", "instance", 1)).isEqualTo(Errors.FENCED_INSTANCE_ID);
    }

    /** The node answers a join with a new id, and fails before it stores the assignment. */
    @Test
    void idFromARebalanceIsStoredBeforeItsResponse() {
        List<JoinGroupResponseData> responses = new ArrayList<>();
        group.handleJoin(createJoin(), "client", "/host", (short) 5, responses::add);
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(responses).isEmpty();
        pendingStores.forEach(Runnable::run);
        simulator.runFor(Duration.ofSeconds(1));

        JoinGroupResponseData joined = responses.get(0);
        ConsumerGroup next = loadGroup();
        assertThat(next.handleHeartbeat(joined.memberId(), "instance", joined.generationId()))
                .isEqualTo(Errors.ILLEGAL_GENERATION);
        assertThat(next.handleHeartbeat("stored", "instance", 1)).isEqualTo(Errors.FENCED_INSTANCE_ID);
    }

    private static JoinGroupRequestData createJoin() {
        var join = new JoinGroupRequestData()
                .setGroupInstanceId("instance")
                .setProtocolType("consumer")
                .setSessionTimeoutMs(6_000);
        join.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("sticky"));
        return join;
    }

    private ConsumerGroup loadGroup() {
        return new ConsumerGroup(
                stored,
                loop,
                loop::getNanoTime,
                (membership, onStored) -> pendingStores.add(() -> {
                    stored = membership;
                    onStored.run();
                }));
    }
}
