package dev.gangway.log.kafka.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.control.GroupMembership;
import dev.gangway.runtime.EventLoop;
import dev.gangway.simulatedruntime.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Random sequences of well-formed group requests. An exception would halt each log node that the client retries at. */
class GroupFuzzTest {
    private static final List<TopicPartition> PARTITIONS = List.of(new TopicPartition("events", 0));

    /** Subscriptions and assignments, which need not have the format of Kafka's consumers. */
    private static final List<byte[]> PAYLOADS = List.of(
            Utils.toArray(ConsumerProtocol.serializeSubscription(
                    new ConsumerPartitionAssignor.Subscription(List.of("events")))),
            Utils.toArray(ConsumerProtocol.serializeAssignment(new ConsumerPartitionAssignor.Assignment(PARTITIONS))),
            "{\"host\":\"app-1\",\"port\":8081}".getBytes(UTF_8),
            new byte[] {0, 0, -1, -1, -1, -1},
            new byte[0]);

    private final Simulator simulator = new Simulator(1);
    private final EventLoop loop =
            simulator.addHost("log").start().createEnvironment().loop();
    private final Random random = new Random(1);
    private final Set<Integer> unansweredRequests = new HashSet<>();
    private @Nullable GroupMembership stored;
    private String lastIssuedId = "";

    @Test
    void answersEachRequestOnce() {
        Set<GroupState> states = EnumSet.noneOf(GroupState.class);
        ConsumerGroup group = loadGroup();
        for (int requestIndex = 0; requestIndex < 50_000; requestIndex++) {
            sendRequest(group, requestIndex);
            states.add(group.getState());
            simulator.runFor(Duration.ofMillis(random.nextInt(100)));
            group.checkTimeouts();
            if (random.nextInt(100) == 0) {
                group.close(Errors.NOT_COORDINATOR);
                simulator.runFor(Duration.ofMillis(100));
                assertThat(unansweredRequests).isEmpty();
                group = loadGroup();
            }
        }
        assertThat(states).contains(GroupState.EMPTY, GroupState.COMPLETING_REBALANCE, GroupState.STABLE);
    }

    private ConsumerGroup loadGroup() {
        return new ConsumerGroup(stored, loop, loop::getNanoTime, (membership, onStored) -> {
            stored = membership;
            loop.scheduleTask(random.nextInt(100_000_000), onStored);
        });
    }

    private void sendRequest(ConsumerGroup group, int requestIndex) {
        GroupMembership membership = group.getMembership();
        List<String> memberIds = new ArrayList<>(List.of("", lastIssuedId));
        membership.members().forEach(member -> memberIds.addAll(List.of(member.id(), member.id())));
        String memberId = selectElement(memberIds);
        String instanceId = random.nextBoolean() ? null : "instance-" + random.nextInt(2);
        int generation = membership.generation();
        Runnable recordResponse =
                () -> assertThat(unansweredRequests.remove(requestIndex)).isTrue();
        switch (random.nextInt(8)) {
            case 0, 1, 2 -> {
                JoinGroupRequestData join = new JoinGroupRequestData()
                        .setMemberId(memberId)
                        .setGroupInstanceId(instanceId)
                        .setSessionTimeoutMs(1_000);
                for (String name : selectElement(List.of(List.of("a"), List.of("a", "b"), List.of("b")))) {
                    join.protocols()
                            .add(new JoinGroupRequestData.JoinGroupRequestProtocol()
                                    .setName(name)
                                    .setMetadata(selectElement(PAYLOADS)));
                }
                unansweredRequests.add(requestIndex);
                group.handleJoin(join, "client", "/host", (short) random.nextInt(10), response -> {
                    lastIssuedId = response.memberId();
                    recordResponse.run();
                });
            }
            case 3, 4, 5 -> {
                SyncGroupRequestData sync = new SyncGroupRequestData()
                        .setMemberId(memberId)
                        .setGroupInstanceId(instanceId)
                        .setGenerationId(generation);
                memberIds.forEach(id -> sync.assignments()
                        .add(new SyncGroupRequestData.SyncGroupRequestAssignment()
                                .setMemberId(id)
                                .setAssignment(selectElement(PAYLOADS))));
                unansweredRequests.add(requestIndex);
                group.handleSync(sync, response -> recordResponse.run());
            }
            case 6 -> group.handleLeave(memberId, instanceId);
            default -> {
                String ownerId = group.findOwnerId(instanceId, generation, PARTITIONS);
                group.checkCommit(ownerId == null ? memberId : ownerId, instanceId, generation);
            }
        }
    }

    private <T> T selectElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
