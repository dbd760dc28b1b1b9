package dev.gangway.log.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.control.GroupMembership;
import dev.gangway.runtime.EventLoop;
import dev.gangway.simulatedruntime.Simulator;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class LoadedStaticMemberTest {
    /** The previous node has answered a join with a new id, and failed before it stored the assignment. */
    @Test
    void fencesAnotherIdOnlyAfterItsOwnHeartbeat() {
        var member = new GroupMembership.Member("stored", "instance", "client", 6_000, 6_000, List.of(), new byte[0]);
        EventLoop loop =
                new Simulator(1).addHost("log").start().createEnvironment().loop();
        ConsumerGroup group = new ConsumerGroup(
                new GroupMembership(1, "consumer", "range", List.of(member)),
                loop,
                loop::getNanoTime,
                (membership, onStored) -> onStored.run());

        assertThat(group.handleHeartbeat("unstored", "instance", 2)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        assertThat(group.handleHeartbeat("stored", "instance", 1)).isEqualTo(Errors.NONE);
        assertThat(group.handleHeartbeat("unstored", "instance", 2)).isEqualTo(Errors.FENCED_INSTANCE_ID);
    }
}
