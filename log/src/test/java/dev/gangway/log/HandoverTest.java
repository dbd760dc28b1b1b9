package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.fixture.WorkerClient;
import dev.gangway.log.node.PartitionService.ProduceResult;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.protocol.log.LogResponse;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Moves of shard 1 from log0, which is alive, to log1. */
class HandoverTest {
    /** A write and its sync then take 11 ms. */
    private static final Duration DISK_LATENCY = Duration.ofMillis(1);

    private final LogCluster cluster = new LogCluster(1);
    private final List<ProduceResult> results = new ArrayList<>();

    @BeforeEach
    void slowDownDisks() {
        cluster.produceBatches(0, 1);
        cluster.getNodeIds()
                .forEach(nodeId -> cluster.getHost(nodeId).getDisk().setLatency(DISK_LATENCY, DISK_LATENCY));
    }

    @Test
    void previousLeaderCommitsItsBatchesAndTheNextOneQueuesRequestsUntilItIsElected() {
        sendBatch("log0", 1);
        cluster.runForMs(1);
        sendBatch("log0", 2);
        cluster.getCoordinator().appointLeader(1, "log1");
        cluster.runForMs(3);
        sendBatch("log0", 3);
        cluster.runForMs(1);
        assertThat(results).extracting(ProduceResult::status).containsExactly(Status.NOT_LEADER);

        results.clear();
        sendBatch("log1", 3);
        sendBatch("log1", 4);
        WorkerClient.Answer fetched =
                cluster.sendRequest(1, cluster.createFetch(0, 0, 0, 10_000), Unpooled.EMPTY_BUFFER);
        assertThat(fetched.response()).isInstanceOf(LogResponse.Input.class);
        cluster.runForMs(100);
        assertThat(results).extracting(ProduceResult::baseOffset).containsExactly(1L, 2L, 3L, 4L);
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).containsExactly(0L, 1L, 2L, 3L, 4L);
    }

    @Test
    void nextLeaderIsElectedAlthoughThePreviousOneIsPaused() {
        cluster.getHost("log0").pauseProcess();
        cluster.getCoordinator().appointLeader(1, "log1");
        cluster.runForMs(3);
        sendBatch("log1", 1);
        cluster.runForMs(120);
        assertThat(results).extracting(ProduceResult::baseOffset).containsExactly(1L);
    }

    @Test
    void queuedBatchIsRefusedIfTheElectionDoesNotFinish() {
        cluster.getHost("log0").pauseProcess();
        cluster.getHost("log2").pauseProcess();
        cluster.getCoordinator().appointLeader(1, "log1");
        cluster.runForMs(3);
        sendBatch("log1", 1);
        cluster.runForMs(160);
        assertThat(results).extracting(ProduceResult::status).containsExactly(Status.NOT_LEADER);
    }

    private void sendBatch(String nodeId, long value) {
        cluster.callService(
                nodeId,
                service -> TestBatches.appendBatch(
                        service, 1, INPUT_TOPIC, 0, TestBatches.createBatch(-1, -1, -1, 1, 0, value, 0), results::add));
    }
}
