package dev.gangway.cli.bridge;

import static dev.gangway.cli.bridge.FakeKafkaBroker.TOPIC_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The timeout is shorter than the endpoint's {@code request.timeout.ms}. */
@Timeout(20)
class ExportCheckpointsTest {
    private final FakeKafkaBroker broker = new FakeKafkaBroker();
    private final Endpoint source =
            new Endpoint("Gangway", FakeKafkaBroker.TOPIC, Map.of("bootstrap.servers", broker.getAddress()));
    private final ExportCheckpoints checkpoints = new ExportCheckpoints(source);
    private final BlockingQueue<Long> sentOffsets = new LinkedBlockingQueue<>();
    private final BridgeOptions options = new BridgeOptions();

    ExportCheckpointsTest() throws IOException {
        broker.setCommitListener(sentOffsets::add);
    }

    @AfterEach
    void closeResources() throws IOException {
        checkpoints.close();
        source.close();
        broker.close();
    }

    @Test
    void unavailableGroupEndsTheSession() {
        broker.setGroupError(Errors.COORDINATOR_NOT_AVAILABLE);
        try (Endpoint endpoint = new Endpoint(
                        "Gangway",
                        FakeKafkaBroker.TOPIC,
                        Map.of(
                                "bootstrap.servers",
                                broker.getAddress(),
                                "request.timeout.ms",
                                500,
                                "default.api.timeout.ms",
                                500));
                ExportCheckpoints unavailableCheckpoints = new ExportCheckpoints(endpoint)) {
            assertThatThrownBy(() -> unavailableCheckpoints.fetchCheckpoint(TOPIC_ID))
                    .isInstanceOf(KafkaException.class)
                    .hasMessageContaining("group=gangway-export." + TOPIC_ID)
                    .matches(error -> Sessions.hasCause(error, TimeoutException.class));
        }
    }

    @Test
    void unauthorizedExportStartsAndChecksItsLocalCheckpoint() {
        broker.setGroupError(Errors.GROUP_AUTHORIZATION_FAILED);
        startSession();

        assertThatThrownBy(this::startSession).hasMessageContaining("has lost the export's position");
    }

    @Test
    void lastPositionIsCommittedWithoutAnotherCall() throws InterruptedException {
        startSession();
        assertThat(sentOffsets.poll()).isEqualTo(0);

        checkpoints.recordPosition(4, createPosition(100));

        assertThat(sentOffsets.take()).isEqualTo(100);
    }

    @Test
    void pendingCommitDelaysNoTopicRequest() throws InterruptedException {
        Semaphore responsePermits = new Semaphore(0);
        broker.setCommitListener(offset -> {
            sentOffsets.add(offset);
            responsePermits.acquireUninterruptibly();
        });
        var commit = source.commitGroupOffsets("group", createPosition(100).nextOffsets());
        try {
            assertThat(sentOffsets.take()).isEqualTo(100);

            assertThat(source.describeTopic().topicId()).isEqualTo(TOPIC_ID);
            assertThat(commit.isDone()).isFalse();
        } finally {
            responsePermits.release();
        }
    }

    private void startSession() {
        checkpoints.fetchCheckpoint(TOPIC_ID);
        checkpoints.checkPosition(null, "positions", options);
        checkpoints.recordInitialPosition(2, createPosition(0), options);
    }

    private static SourcePosition createPosition(long offset) {
        return new SourcePosition(TOPIC_ID, Map.of(0, new OffsetAndMetadata(offset)));
    }
}
