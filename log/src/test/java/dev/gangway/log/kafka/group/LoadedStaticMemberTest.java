package dev.gangway.log.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.control.GroupMembership;
import dev.gangway.runtime.EventLoop;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.testsupport.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class LoadedStaticMemberTest {
    private final ConsumerGroup group = loadGroup();

    @Test
    void fencesItsPredecessorBeforeItsFirstHeartbeat() {
        List<Errors> joinErrors = new ArrayList<>();
        var join = new JoinGroupRequestData().setMemberId("predecessor").setGroupInstanceId("instance");

        group.handleJoin(join, "client", (short) 5, response -> joinErrors.add(Errors.forCode(response.errorCode())));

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

    /** The previous node has answered a join with a new id, and failed before it stored the assignment. */
    @Test
    void fencesAnotherIdOnlyAfterItsOwnHeartbeat() throws Exception {
        KnownIssue.expectFailure(
                "unstored-static-member",
                "FENCED_INSTANCE_ID",
                () -> assertThat(group.handleHeartbeat("unstored", "instance", 2))
                        .isEqualTo(Errors.UNKNOWN_MEMBER_ID));
        assertThat(group.handleHeartbeat("stored", "instance", 1)).isEqualTo(Errors.NONE);
        assertThat(group.handleHeartbeat("unstored", "instance", 2)).isEqualTo(Errors.FENCED_INSTANCE_ID);
    }

    private static ConsumerGroup loadGroup() {
        var member = new GroupMembership.Member("stored", "instance", "client", 6_000, 6_000, List.of(), new byte[0]);
        EventLoop loop =
                new Simulator(1).addHost("log").start().createEnvironment().loop();
        return new ConsumerGroup(
                new GroupMembership(1, "consumer", "range", List.of(member)),
                loop,
                loop::getNanoTime,
                (membership, onStored) -> onStored.run());
    }
}
