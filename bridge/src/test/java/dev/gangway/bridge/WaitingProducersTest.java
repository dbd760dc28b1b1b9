package dev.gangway.bridge;

import static dev.gangway.bridge.SourceMonitor.getMonotonicTimeMs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.testsupport.FakeKafkaBroker;
import dev.gangway.testsupport.KnownIssue;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Progress waits while Kafka keeps producers waiting, although the source's leader answers. The timeout is shorter than the hold for a silent broker. */
@Timeout(60)
class WaitingProducersTest {
    private final FakeKafkaBroker leader = new FakeKafkaBroker();
    private final FakeKafkaBroker other = new FakeKafkaBroker();
    private final Endpoint source =
            new Endpoint("Kafka", FakeKafkaBroker.TOPIC, Map.of("bootstrap.servers", leader.getAddress()));
    private SourceMonitor monitor;

    WaitingProducersTest() throws IOException {}

    @AfterEach
    void closeResources() throws IOException {
        monitor.close();
        source.close();
        leader.close();
        other.close();
    }

    @Test
    void progressWaitsWhileTheIsrIsBelowItsMinimum() throws InterruptedException {
        leader.setMinInSyncReplicas(2);
        startMonitor();

        leader.setOutOfSyncReplicas(other);
        assertProgressWaits();

        other.setView(List.of(leader, other), 0L);
        leader.setView(List.of(leader, other), 0L);
        waitForProgress();
    }

    @Test
    void progressWithoutDescribeConfigsWaitsUntilTheSmallerIsrAcceptsARecord() throws Exception {
        leader.setResponseEditor(response -> {
            if (response instanceof DescribeConfigsResponseData configs) {
                configs.results().get(0).setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
            }
        });
        startMonitor();

        leader.setOutOfSyncReplicas(other);
        assertProgressWaits();
        long waitEndMs = getMonotonicTimeMs();
        waitForProbes();
        KnownIssue.expectFailure(
                "import-idle-isr",
                "progress of the idle partition",
                () -> assertThat(getProgressMs())
                        .as("progress of the idle partition")
                        .isGreaterThanOrEqualTo(waitEndMs));

        leader.setView(List.of(leader), 1L);
        waitForProgress();
    }

    @Test
    void progressWaitsUntilAnEndedBrokerHasLeftTheMetadata() throws Exception {
        leader.enableTransactionalProducer();
        leader.setOtherBrokers(other);
        startMonitor();

        other.close();
        assertProgressWaits();

        leader.setOtherBrokers();
        waitForProgress();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyTransactionalProducersWaitForASilentBrokerWithoutAReplica(boolean isTransactional) throws Exception {
        leader.setOtherBrokers(other);
        startMonitor();
        if (isTransactional) {
            leader.enableTransactionalProducer();
        }

        other.ignoreNewConnections();
        leader.setOtherBrokers();

        if (isTransactional) {
            assertProgressWaits();
        } else {
            waitForProgress();
        }
    }

    @Test
    void progressWaitsWhileTheTransactionLogIsBelowItsMinimumIsr() throws Exception {
        leader.enableTransactionalProducer();
        leader.setOtherBrokers(other);
        startMonitor();

        leader.setResponseEditor(response -> {
            if (response instanceof MetadataResponseData metadata) {
                MetadataResponsePartition partition = metadata.topics()
                        .find(FakeKafkaBroker.TOPIC)
                        .partitions()
                        .get(0)
                        .duplicate();
                partition.replicaNodes().add(0);
                metadata.topics()
                        .add(new MetadataResponseTopic()
                                .setName(Topic.TRANSACTION_STATE_TOPIC_NAME)
                                .setTopicId(new Uuid(1, 2))
                                .setPartitions(List.of(partition)));
            }
        });
        leader.setOtherBrokers();
        assertProgressWaits();

        leader.setResponseEditor(response -> {});
        waitForProgress();
    }

    private void startMonitor() throws InterruptedException {
        monitor = new SourceMonitor(source, Duration.ofMillis(10), Duration.ZERO);
        waitForProgress();
    }

    private long getProgressMs() {
        SourceMonitor.Probe probe = monitor.getLatestProbe();
        return probe == null ? RetryHolds.NO_PROGRESS : probe.progressMs();
    }

    private void waitForProgress() throws InterruptedException {
        long nowMs = getMonotonicTimeMs();
        while (getProgressMs() <= nowMs) {
            Thread.sleep(2);
        }
    }

    private void assertProgressWaits() throws InterruptedException {
        long faultMs = getMonotonicTimeMs();
        waitForProbes();
        assertThat(getProgressMs()).isLessThanOrEqualTo(faultMs);
    }

    /** Each probe sends one epoch query to the leader. */
    private void waitForProbes() throws InterruptedException {
        leader.resetEpochQueryCount();
        while (leader.getEpochQueryCount() < 40) {
            Thread.sleep(2);
        }
    }
}
