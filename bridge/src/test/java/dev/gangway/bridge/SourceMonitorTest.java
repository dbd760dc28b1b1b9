package dev.gangway.bridge;

import static dev.gangway.bridge.SourceMonitor.getMonotonicTimeMs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.bridge.SourceMonitor.Probe;
import dev.gangway.testsupport.FakeKafkaBroker;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The timeout is shorter than the hold for a silent leader. */
@Timeout(60)
class SourceMonitorTest {
    private final FakeKafkaBroker first = new FakeKafkaBroker();
    private final FakeKafkaBroker second = new FakeKafkaBroker();
    private final Endpoint source;
    private SourceMonitor monitor;

    SourceMonitorTest() throws IOException {
        first.setView(List.of(first, second), 100L);
        second.setView(List.of(first, second), 100L);
        source = new Endpoint("Kafka", FakeKafkaBroker.TOPIC, Map.of("bootstrap.servers", second.getAddress()));
        monitor = new SourceMonitor(source, Duration.ofMillis(10), Duration.ZERO);
    }

    @BeforeEach
    void waitForFirstProbe() throws InterruptedException {
        waitForProbe(probe -> true);
    }

    @AfterEach
    void closeResources() throws IOException {
        monitor.close();
        source.close();
        first.close();
        second.close();
    }

    @Test
    void holdCoversTheOutageSinceTheFirstFailedProbe() throws InterruptedException {
        second.awaitFencedQueries(1);
        long outageStartMs = getMonotonicTimeMs();
        second.awaitFencedQueries(40);
        long outageEndMs = getMonotonicTimeMs();
        second.stopFencing();

        assertThat(waitForProbe(probe -> probe.progressMs() > outageStartMs).progressMs())
                .isGreaterThan(outageEndMs + (outageEndMs - outageStartMs) / 2);
    }

    @Test
    void progressWaitsForAFormerLeaderThatOnlyAcceptsConnections() throws InterruptedException {
        long faultMs = getMonotonicTimeMs();
        second.awaitFencedQueries(1);
        electSecondBroker(200);
        first.ignoreNewConnections();
        second.stopFencing();
        long heldMs = waitForEndOffset(200).progressMs();

        // Outlasts the hold for the outage's length.
        Thread.sleep(getMonotonicTimeMs() - faultMs + 200);
        electSecondBroker(300);

        assertThat(waitForEndOffset(300).progressMs()).isEqualTo(heldMs);
    }

    @Test
    void progressContinuesAfterALeaderHasResigned() throws InterruptedException {
        electSecondBroker(200);
        long movedMs = getMonotonicTimeMs();

        assertThat(waitForProbe(probe -> probe.progressMs() > movedMs).endOffsets())
                .isEqualTo(Map.of(0, 200L));
    }

    @Test
    void progressContinuesAfterALeaderHasEnded() throws Exception {
        second.awaitFencedQueries(1);
        electSecondBroker(200);
        first.close();
        second.stopFencing();
        long endedMs = getMonotonicTimeMs();

        assertThat(waitForProbe(probe -> probe.progressMs() > endedMs).endOffsets())
                .isEqualTo(Map.of(0, 200L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restartedMonitorWaitsForASilentFormerLeader(boolean hasAddress) throws InterruptedException {
        first.ignoreNewConnections();
        if (hasAddress) {
            second.setFencedBrokers(first);
        }
        restartAfterElection();

        // Each probe sends one query, so several have succeeded.
        while (second.getEpochQueryCount() < 10) {
            Thread.sleep(2);
        }
        assertThat(monitor.getLatestProbe()).isNull();
    }

    @Test
    void restartedMonitorContinuesAfterALeaderHasEnded() throws Exception {
        first.close();
        second.setFencedBrokers(first);
        restartAfterElection();

        assertThat(waitForProbe(probe -> true).endOffsets()).isEqualTo(Map.of(0, 200L));
    }

    @Test
    void progressStartsAfterHandshakesThatExceedTheProbeTimeout() throws Exception {
        monitor.close();
        second.setView(List.of(second), 100L);
        second.setHandshakeDelayMs(6_000);
        // A probe needs three connections: for the bootstrap, the admin client and the epoch query.
        int maxConnectionCount = second.getConnectionCount() + 3;
        monitor = new SourceMonitor(source, Duration.ofMillis(10), Duration.ZERO);

        while (monitor.getLatestProbe() == null && second.getConnectionCount() <= maxConnectionCount) {
            Thread.sleep(2);
        }
        assertThat(monitor.getLatestProbe()).isNotNull();
    }

    private void restartAfterElection() {
        monitor.close();
        second.setOutOfSyncReplicas(first);
        electSecondBroker(200);
        second.resetEpochQueryCount();
        monitor = new SourceMonitor(source, Duration.ofMillis(10), Duration.ZERO);
    }

    private void electSecondBroker(long endOffset) {
        second.setView(List.of(second), 100L, endOffset);
        first.setView(List.of(second), 100L, endOffset);
    }

    private Probe waitForEndOffset(long endOffset) throws InterruptedException {
        return waitForProbe(probe -> probe.endOffsets().containsValue(endOffset));
    }

    private Probe waitForProbe(Predicate<Probe> condition) throws InterruptedException {
        while (true) {
            Probe probe = monitor.getLatestProbe();
            if (probe != null && condition.test(probe)) {
                return probe;
            }
            Thread.sleep(2);
        }
    }
}
