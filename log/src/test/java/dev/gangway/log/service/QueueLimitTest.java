package dev.gangway.log.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.replication.LocalNode;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.GroupMembership;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.simulatedruntime.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueueLimitTest {
    private static final long HEAP_BYTES = 512 << 20;
    private static final int REQUEST_BYTES = 1 << 20;

    private final LocalNode node =
            new LocalNode("log", new Simulator(1).addHost("log").start().createEnvironment(), HEAP_BYTES);

    private long waitingBytes;

    private void submitRequest(WaitingRequests queue, int byteCount) {
        waitingBytes += byteCount;
        queue.submitRequest(new WaitingRequests.Request() {
            @Override
            public boolean tryComplete() {
                return false;
            }

            @Override
            public void rejectRequest() {
                waitingBytes -= byteCount;
            }

            @Override
            public int getMemoryBytes() {
                return byteCount;
            }
        });
    }

    @Test
    void waitingRequestsOfAllShardsShareOneLimitThatLeavesRoomForSmallOnes() {
        List<WaitingRequests> queues =
                Stream.generate(() -> new WaitingRequests(node)).limit(100).toList();
        for (int round = 0; round < 2; round++) {
            queues.forEach(WaitingRequests::rejectRequests);
            for (int index = 0; index < 1_000; index++) {
                submitRequest(queues.get(index % queues.size()), REQUEST_BYTES);
            }
            assertThat(waitingBytes).isEqualTo(HEAP_BYTES / 8);
        }

        WaitingRequests otherShard = new WaitingRequests(node);
        submitRequest(otherShard, WaitingRequests.REQUEST_BYTES);
        assertThat(otherShard.isEmpty()).isFalse();
    }

    @Test
    void oldestRequestsToTheCoordinatorFailAboveAByteLimit() {
        CoordinatorRequests requests = new CoordinatorRequests(node, message -> {});
        GroupMembership membership = new GroupMembership(
                1,
                "consumer",
                "range",
                List.of(new GroupMembership.Member(
                        "id", null, "client", 1, 1, List.of(), new byte[REQUEST_BYTES], null)));
        List<CoordinatorMessage.Reply> replies = new ArrayList<>();

        for (int index = 0; index < 100; index++) {
            requests.sendRequest(
                    requestId -> new NodeMessage.StoreMembership(requestId, 1, "group", membership), replies::add);
        }

        assertThat(replies)
                .hasSizeBetween(60, 70)
                .allMatch(reply -> reply.status() == CoordinatorMessage.Reply.Status.UNAVAILABLE);
    }
}
