package dev.gangway.log;

import static dev.gangway.protocol.log.Fault.COLD_START;
import static dev.gangway.protocol.log.Fault.DELAY;
import static dev.gangway.protocol.log.Fault.LEADER_CHANGE;
import static dev.gangway.protocol.log.Fault.RECONNECT;
import static dev.gangway.protocol.log.Fault.REFUSAL;
import static dev.gangway.protocol.log.Fault.SILENT_NODE;
import static dev.gangway.protocol.log.Fault.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.EventPoller;
import dev.gangway.log.fixture.FakeCoordinator;
import dev.gangway.log.fixture.LimitedProducer;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.SimulatedNetwork;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Observes shard 1, led by log0. Shard 2 is led by log1, and log2 leads no input shard. */
class FaultEventsTest {
    private final LogCluster cluster = new LogCluster(2);
    private final EventPoller poller = new EventPoller(cluster);
    private final List<String> rejoinedNodeIds = new ArrayList<>();
    private List<FaultReport> initialReports = List.of();

    @BeforeEach
    void writeFirstRecordToTheOtherShard() {
        initialReports = pollReports(500);
        produceRecord(1, 3);
        initialReports = Stream.concat(initialReports.stream(), pollReports(500).stream())
                .toList();
        for (String nodeId : cluster.getNodeIds()) {
            cluster.callService(nodeId, service -> service.setRejoinListener(() -> rejoinedNodeIds.add(nodeId)));
        }
    }

    private void produceRecord(long connectionId, int partition) {
        cluster.produceBatch(connectionId, partition, TestBatches.createBatch(-1, -1, -1, 1, 0, 0, 0));
    }

    private List<FaultReport> pollReports(long durationMs) {
        return decodeReports(poller.pollEvents(durationMs));
    }

    private static List<FaultReport> decodeReports(List<LogEvent> events) {
        return events.stream()
                .filter(event -> event.kind() == LogEvent.Kind.FAULTS)
                .map(event -> FaultReport.decodeReport(event.value()))
                .toList();
    }

    private static Set<Fault> collectFaults(List<FaultReport> reports) {
        return Stream.of(Fault.values())
                .filter(fault -> reports.stream().anyMatch(report -> report.containsFault(fault)))
                .collect(Collectors.toSet());
    }

    private static FaultReport getLast(List<FaultReport> reports) {
        return reports.get(reports.size() - 1);
    }

    private long getTimeMs() {
        return cluster.getSimulator().getCurrentTimeMs();
    }

    @Test
    void coldStartEndsWithTheFirstRecordOfAnyShard() {
        assertThat(initialReports.get(0).ongoing()).contains(COLD_START);
        assertThat(getLast(initialReports).ongoing()).isEmpty();
    }

    @Test
    void killedLeaderIsNotSilent() {
        long failureMs = getTimeMs();
        cluster.getHost("log0").killProcess();
        List<LogEvent> events = poller.pollEvents(1_500);

        assertThat(events.get(0).sinceMs()).isBetween(failureMs - 15, failureMs);
        assertThat(collectFaults(decodeReports(events))).contains(LEADER_CHANGE).doesNotContain(SILENT_NODE);
        assertThat(getLast(decodeReports(events)).ongoing()).isEmpty();
        cluster.runForMs(5_000);
        cluster.getHost("log0").restartProcess();
        assertThat(pollReports(2_000)).isEmpty();
    }

    @Test
    void killOfAnotherShardsLeaderIsReportedAtOnce() {
        cluster.getHost("coordinator").pauseProcess();
        cluster.getHost("log1").killProcess();

        assertThat(pollReports(40))
                .singleElement()
                .extracting(FaultReport::ongoing)
                .isEqualTo(Set.of(UNAVAILABLE));
        assertThat(isFailingOver()).isTrue();
        assertThat(pollReports(5_000)).isEmpty();
        assertThat(isFailingOver()).isFalse();
    }

    @Test
    void shutdownOfAFormerLeadersHostIsASilenceAtOnce() {
        cluster.getCoordinator().appointLeader(2, "log0");
        pollReports(500);
        cluster.getHost("log1").killProcess();
        pollReports(3_000);
        long shutdownMs = getTimeMs();
        cluster.getHost("log1").cutPower();
        LogEvent event = poller.pollEvents(1_000).stream()
                .filter(other -> FaultReport.decodeReport(other.value()).containsFault(SILENT_NODE))
                .findFirst()
                .orElseThrow();

        assertThat(event.sinceMs())
                .as("within the default max_out_of_orderness")
                .isLessThan(shutdownMs + 450);
    }

    /** log1 has led shard 2, and log2 no input shard. */
    @ParameterizedTest
    @CsvSource({"log1, 3000, true", "log2, 3000, false", "log1, 301000, false"})
    void shutdownOfARemovedNodesHostIsASilenceWhileClientsMayKnowItAsALeader(
            String nodeId, long delayMs, boolean silent) {
        List<String> replicas =
                cluster.getNodeIds().stream().filter(id -> !id.equals(nodeId)).toList();
        for (int shardId = 1; shardId <= FakeCoordinator.CHANGELOG_SHARD; shardId++) {
            cluster.getCoordinator().updateShard(shardId, "log0", replicas, List.of());
        }
        pollReports(500);
        cluster.getHost(nodeId).killProcess();
        cluster.runForMs(20);
        cluster.getCoordinator().removeNode(nodeId);
        cluster.runForMs(delayMs);
        assertThat(collectFaults(pollReports(100))).doesNotContain(SILENT_NODE);
        cluster.getHost(nodeId).cutPower();

        assertThat(collectFaults(pollReports(400)).contains(SILENT_NODE)).isEqualTo(silent);
    }

    /** The paused coordinator appoints no successor. */
    @ParameterizedTest
    @ValueSource(strings = {"log1", "log2"})
    void powerLossAfterAKillIsASilenceOnlyIfTheNodeHasBeenALeader(String nodeId) {
        cluster.getHost("coordinator").pauseProcess();
        cluster.getHost(nodeId).killProcess();
        pollReports(700);
        cluster.getHost(nodeId).cutPower();

        assertThat(collectFaults(pollReports(3_000)).contains(SILENT_NODE)).isEqualTo(nodeId.equals("log1"));
    }

    @Test
    void killedLeaderThatIsSlowToStartIsNotSilent() {
        cluster.getHost("coordinator").pauseProcess();
        cluster.getHost("log1").killProcess();
        pollReports(700);
        cluster.getHost("log1").restartProcess();
        cluster.runForMs(1);
        cluster.getHost("log1").pauseProcess();

        assertThat(collectFaults(pollReports(4_000))).doesNotContain(SILENT_NODE);
    }

    private boolean isFailingOver() {
        return cluster.<Boolean>awaitResult(result -> cluster.callService(
                "log0", service -> result.accept(service.isFailingOver(FakeCoordinator.INPUT_TOPIC))));
    }

    @ParameterizedTest
    @ValueSource(longs = {40, 100, 250})
    void shortPauseIsReportedBeforeTheClockPassesIt(long pauseMs) {
        long startMs = getTimeMs();
        cluster.getHost("log0").pauseProcess();
        cluster.runForMs(pauseMs);
        cluster.getHost("log0").resumeProcess();
        LogEvent event = poller.pollEvents(200).get(0);

        assertThat(event.sinceMs()).isLessThanOrEqualTo(startMs);
        assertThat(FaultReport.decodeReport(event.value()).occurred()).contains(DELAY);
        assertThat(FaultReport.decodeReport(event.value()).delayMs()).isGreaterThanOrEqualTo(pauseMs);
    }

    @ParameterizedTest
    @CsvSource({"1, 0, false", "4, 0, true", "4, 1500, false"})
    void closeAfterPausesThatAddUpToARequestTimeoutIsARefusalOfAnyAge(int pauseCount, long runMs, boolean refusal) {
        for (int count = 0; count < pauseCount; count++) {
            cluster.runForMs(20);
            cluster.getHost("log0").pauseProcess();
            cluster.runForMs(200);
            cluster.getHost("log0").resumeProcess();
        }
        cluster.runForMs(runMs);
        cluster.callService("log0", service -> service.recordClientClose());

        assertThat(pollReports(200))
                .filteredOn(report -> report.containsFault(REFUSAL))
                .extracting(FaultReport::delayMs)
                .isEqualTo(refusal ? List.of(FaultReport.MAX_DELAY_MS) : List.of());
    }

    @Test
    void stalledCommitIsADelay() {
        cluster.getHost("log1").pauseProcess();
        cluster.getHost("log2").pauseProcess();
        cluster.callService("log0", service -> appendRecord(service, 0));
        cluster.runForMs(120);
        cluster.getHost("log1").resumeProcess();
        cluster.getHost("log2").resumeProcess();

        List<FaultReport> reports = pollReports(300);
        assertThat(reports).extracting(FaultReport::ongoing).containsExactly(Set.of(DELAY), Set.of());
        assertThat(reports.get(0).occurred()).containsExactly(DELAY);
    }

    /** log0 leads both shards, and only shard 2 needs log1. The producer sends one or two partitions per request. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void producerThatAnotherShardsStallBlocksIsADelayUntilItsResponse(boolean severalBatches) {
        cluster.getCoordinator().updateShard(2, "log0", List.of("log0", "log1"), List.of());
        LimitedProducer producer = new LimitedProducer(cluster);
        pollReports(2_000);
        long stallMs = getTimeMs();
        cluster.getHost("log1").pauseProcess();
        producer.sendRequests(6, severalBatches ? new Integer[] {2, 3} : new Integer[] {2});
        for (int elapsedMs = 0; elapsedMs < 200; elapsedMs += 5) {
            cluster.callService("log0", service -> appendRecord(service, 0));
            cluster.runForMs(5);
        }
        cluster.getHost("log1").resumeProcess();
        List<LogEvent> events = poller.pollEvents(300);

        assertThat(decodeReports(events)).extracting(FaultReport::ongoing).containsExactly(Set.of(DELAY), Set.of());
        assertThat(events.get(0).sinceMs()).isLessThan(stallMs + 50);
        assertThat(events.get(1).timeMs()).isGreaterThanOrEqualTo(stallMs + 200);
    }

    private static void appendRecord(PartitionService service, int partition) {
        service.appendBatches(
                9,
                FakeCoordinator.INPUT_TOPIC,
                List.of(new PartitionService.ProducedBatch(
                        partition, TestBatches.createBatch(-1, -1, -1, 1, 0, 0, 0), result -> {})));
    }

    @Test
    void pausedFormerLeaderIsSilentUntilItResumes() {
        cluster.getHost("log1").pauseProcess();
        assertThat(getLast(pollReports(10_000)).ongoing()).containsExactly(SILENT_NODE);
        cluster.getHost("log1").resumeProcess();
        List<FaultReport> reports = pollReports(1_000);

        assertThat(getLast(reports).ongoing()).isEmpty();
        assertThat(collectFaults(reports)).doesNotContain(RECONNECT);
        assertThat(rejoinedNodeIds).isEmpty();
    }

    @Test
    void silenceEndsWhenThePausedNodeIsKilled() {
        cluster.getHost("log1").pauseProcess();
        pollReports(5_000);
        cluster.getHost("log1").killProcess();

        assertThat(getLast(pollReports(1_000)).ongoing()).isEmpty();
    }

    /** As during the TLS handshake of a cold process, the host accepts connections, and their first bytes stay pending. */
    @Test
    void slowHandshakeOfARestartedNodeIsNoSilence() {
        SimulatedNetwork network = cluster.getSimulator().getNetwork();
        cluster.getHost("log1").killProcess();
        pollReports(3_000);
        network.setSocketBufferBytes(0);
        network.setLatency(Duration.ofMillis(30), Duration.ofMillis(30));

        cluster.getHost("log1").restartProcess();
        long endNs =
                cluster.getSimulator().getElapsedNs() + Duration.ofMillis(300).toNanos();
        while (cluster.getSimulator().getElapsedNs() < endNs) {
            for (String nodeId : List.of("log0", "log2")) {
                network.stallConnections(cluster.getHost(nodeId), cluster.getHost("log1"), Duration.ofMillis(700));
            }
            cluster.getSimulator().runFor(Duration.ofMillis(1));
        }

        assertThat(collectFaults(pollReports(1_000))).doesNotContain(SILENT_NODE);
    }

    /** The peers replace their connections every 1.5 s, so some kills find none that carries pings. */
    @Test
    void silenceEndsWheneverThePausedNodeIsKilled() {
        for (long pauseMs = 1_450; pauseMs <= 1_700; pauseMs += 25) {
            cluster.getHost("log1").pauseProcess();
            pollReports(pauseMs);
            cluster.getHost("log1").killProcess();

            assertThat(getLast(pollReports(1_000)).ongoing())
                    .as("pauseMs=" + pauseMs)
                    .isEmpty();
            cluster.getHost("log1").restartProcess();
            cluster.awaitHealthy();
        }
    }

    @Test
    void silenceEndsWhenAnotherNodeSeesThePausedNodesKill() {
        cluster.getSimulator().getNetwork().cutLink(cluster.getHost("log0"), cluster.getHost("log2"));
        cluster.getHost("log2").pauseProcess();
        pollReports(1_000);
        cluster.getHost("log2").killProcess();

        assertThat(getLast(pollReports(1_000)).ongoing()).isEmpty();
    }

    /** For the connections with unread data of a paused process, its host sends only one reset. */
    @ParameterizedTest(name = "paused={0} powerLoss={1} partitionDelayMs={2}")
    @CsvSource({"false, false, 200", "true, false, 200", "true, false, 5", "false, true, 200"})
    void silenceOfANodeThatEndsInAPartitionEndsIfItsHostClosesItsConnections(
            boolean paused, boolean powerLoss, long partitionDelayMs) {
        SimulatedHost host = cluster.getHost("log1");
        if (paused) {
            host.pauseProcess();
        }
        cluster.runForMs(partitionDelayMs);
        cluster.getSimulator().getNetwork().isolateHost(host);
        pollReports(1_000);
        if (powerLoss) {
            host.cutPower();
        } else {
            host.killProcess();
        }
        pollReports(3_000);
        cluster.getSimulator().getNetwork().healAllLinks();
        host.restartProcess();
        List<FaultReport> reports = pollReports(3_000);

        assertThat(getLast(reports).ongoing()).isEqualTo(paused || powerLoss ? Set.of(SILENT_NODE) : Set.of());
        assertThat(collectFaults(reports)).contains(RECONNECT);
    }

    /** The new process cannot answer or close the connections on which clients wait. */
    @Test
    void silenceOutlastsAPowerLossAndTheReturnOfLeadership() {
        cluster.getHost("log0").cutPower();
        pollReports(5_000);
        cluster.getHost("log0").restartProcess();
        cluster.awaitHealthy();
        cluster.getCoordinator().appointLeader(1, "log0");

        assertThat(pollReports(2_000))
                .isNotEmpty()
                .allMatch(report -> report.ongoing().contains(SILENT_NODE));
    }

    @Test
    void formerLeaderReturnsFromAPartition() {
        cluster.getSimulator().getNetwork().isolateHost(cluster.getHost("log1"));
        assertThat(getLast(pollReports(10_000)).ongoing()).containsExactly(SILENT_NODE);
        cluster.getSimulator().getNetwork().healAllLinks();

        List<FaultReport> reports = pollReports(3_000);
        assertThat(reports.get(0).occurred()).containsExactly(RECONNECT);
        assertThat(getLast(reports).ongoing()).isEmpty();
        assertThat(rejoinedNodeIds).containsExactly("log1");
    }

    /** A process that listens but is slow to answer has lost no connection. One that starts after a reboot may have. */
    @ParameterizedTest(name = "powerLoss={0}")
    @ValueSource(booleans = {false, true})
    void silenceOfAPeerThatHasNeverAnsweredEndsIfItsProcessRanThroughout(boolean powerLoss) {
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).killProcess());
        SimulatedHost slow = cluster.getHost("log2");
        slow.restartProcess();
        cluster.runForMs(50);
        if (powerLoss) {
            slow.cutPower();
        } else {
            slow.pauseProcess();
        }
        cluster.getHost("log0").restartProcess();
        cluster.getHost("log1").restartProcess();
        cluster.runForMs(4_000);
        if (powerLoss) {
            slow.restartProcess();
        } else {
            slow.resumeProcess();
        }
        cluster.awaitHealthy();

        assertThat(getLast(pollReports(3_000)).ongoing().contains(SILENT_NODE)).isEqualTo(powerLoss);
    }

    @Test
    void restartOfAllNodesAwaitsUnknownProducersAndKeepsEarlierEvents() {
        cluster.produceBatches(0, 40);
        pollReports(500);
        for (String nodeId : cluster.getNodeIds()) {
            cluster.getHost(nodeId).killProcess();
            cluster.getHost(nodeId).restartProcess();
        }
        cluster.awaitHealthy();
        FaultReport report = pollReports(500).get(0);

        assertThat(report.occurred()).contains(RECONNECT);
        assertThat(report.irregularProducers()).isTrue();
        assertThat(decodeReports(new EventPoller(cluster).pollEvents(100))).startsWith(initialReports.get(0));
    }

    /** No running node has seen the former process of log2, and its replacement answers at once. */
    @ParameterizedTest(name = "powerLoss={0}")
    @ValueSource(booleans = {false, true})
    void hostThatIsReplacedDuringARestartIsSilentUnlessItRefusesConnections(boolean powerLoss) {
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).killProcess());
        if (powerLoss) {
            cluster.getHost("log2").cutPower();
        }
        cluster.startNode("log2", "replacement");
        cluster.runForMs(100);
        cluster.getHost("log0").restartProcess();
        cluster.getHost("log1").restartProcess();
        cluster.awaitHealthy();
        cluster.getCoordinator().appointLeader(1, "log0");

        assertThat(getLast(pollReports(3_000)).ongoing()).isEqualTo(powerLoss ? Set.of(SILENT_NODE) : Set.of());
    }

    @Test
    void hostThatOnlyTheCoordinatorKnewIsSilent() {
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).killProcess());
        cluster.startNode("log2", "first-replacement");
        cluster.runForMs(100);
        cluster.getHost("first-replacement").cutPower();
        cluster.startNode("log2", "second-replacement");
        cluster.runForMs(100);
        cluster.getHost("log0").restartProcess();
        cluster.getHost("log1").restartProcess();
        cluster.awaitHealthy();
        cluster.getCoordinator().appointLeader(1, "log0");

        assertThat(getLast(pollReports(3_000)).ongoing()).containsExactly(SILENT_NODE);
    }

    @Test
    void restartWithAnOutdatedTopologyIsNoSilence() {
        cluster.getHost("log1").killProcess();
        cluster.getHost("log2").killProcess();
        cluster.runForMs(200);
        cluster.startNode("log2", "replacement");
        cluster.runForMs(3_000);
        cluster.getHost("log2").cutPower();
        cluster.getHost("log1").restartProcess();
        cluster.awaitHealthy();
        cluster.getCoordinator().appointLeader(1, "log1");

        assertThat(getLast(pollReports(3_000)).ongoing()).isEmpty();
    }

    @Test
    void replacementOfASilentHostDoesNotRestartItsSilence() {
        cluster.getHost("log2").cutPower();
        pollReports(20_000);
        cluster.startNode("log2", "replacement");
        cluster.awaitHealthy();
        cluster.getCoordinator().appointLeader(1, "log1");

        assertThat(getLast(pollReports(1_000)).silenceMs()).isGreaterThan(20_000);
    }

    @Test
    void refusalByAnotherNodeIsReportedAtOnce() {
        long refusalMs = getTimeMs();
        cluster.callService("log2", service -> appendRecord(service, 0));

        assertThat(poller.pollEvents(100)).singleElement().satisfies(event -> {
            assertThat(event.sinceMs()).isLessThan(refusalMs + 10);
            assertThat(FaultReport.decodeReport(event.value()).occurred()).containsExactly(REFUSAL);
        });
    }

    @Test
    void refusalOfABatchAfterASequenceGapIsReported() {
        cluster.produceBatch(5, 0, TestBatches.createBatch(5, 0, 0, 1, 0, 0, 0));
        PartitionService.Status status = cluster.produceBatch(5, 0, TestBatches.createBatch(5, 0, 2, 1, 0, 0, 0))
                .status();

        assertThat(status).isEqualTo(PartitionService.Status.NOT_LEADER);
        List<FaultReport> reports = pollReports(100);
        assertThat(collectFaults(reports)).containsExactly(REFUSAL);
        assertThat(getLast(reports).delayMs()).isLessThan(FaultReport.MAX_DELAY_MS);
    }

    @Test
    void refusalOfABatchAfterAFinalSequenceGapIsNoFault() {
        for (int sequence : new int[] {0, 2, 2}) {
            cluster.produceBatch(5, 0, TestBatches.createBatch(5, 0, sequence, 1, 0, 0, 0));
        }
        pollReports(300);
        cluster.produceBatch(5, 0, TestBatches.createBatch(5, 0, 3, 1, 0, 0, 0));
        assertThat(pollReports(200)).isEmpty();

        cluster.produceBatch(5, 0, TestBatches.createBatch(5, 0, 1, 1, 0, 0, 0));
        cluster.produceBatch(5, 0, TestBatches.createBatch(5, 0, 3, 1, 0, 0, 0));
        assertThat(collectFaults(pollReports(100))).containsExactly(REFUSAL);
    }

    @Test
    void refusalOfAProducerThatNoReaderKnowsIsIrregular() {
        cluster.produceBatch(5, 0, TestBatches.createBatch(5, 0, 3, 1, 0, 0, 0));

        assertThat(pollReports(200)).anyMatch(report -> report.containsFault(REFUSAL) && report.irregularProducers());
    }

    @Test
    void refusalByAFullProducerTableIsReported() {
        LogCluster fullCluster =
                new LogCluster(2, 3, config -> config.withSegmentBytes(64 << 20).withCacheBytes(32 << 20));
        Set<PartitionService.Status> statuses = new HashSet<>();
        for (long firstId = 0; firstId <= 100_000; firstId += 1_000) {
            List<PartitionService.ProducedBatch> batches = LongStream.range(firstId, firstId + 1_000)
                    .mapToObj(producerId -> new PartitionService.ProducedBatch(
                            0,
                            TestBatches.createBatch(producerId, 0, 0, 1, 0, 0, 0),
                            result -> statuses.add(result.status())))
                    .toList();
            fullCluster.callService("log0", service -> service.appendBatches(9, FakeCoordinator.INPUT_TOPIC, batches));
            fullCluster.runForMs(20);
        }

        assertThat(statuses)
                .containsExactlyInAnyOrder(PartitionService.Status.OK, PartitionService.Status.TOO_MANY_PRODUCERS);
        List<FaultReport> reports = decodeReports(new EventPoller(fullCluster).pollEvents(500));
        assertThat(reports).anyMatch(report -> report.containsFault(REFUSAL) && report.irregularProducers());

        // The batches are older than any delivery timeout.
        assertThat(reports).as("reported ages").anyMatch(report -> report.delayMs() >= 300_000);
    }

    @Test
    void everyLeaderLearnsOfAProducerThatOmitsPartitions() {
        assertThat(pollReports(1_000)).isEmpty();
        produceRecord(1, 3);
        assertThat(pollReports(500)).singleElement().matches(FaultReport::irregularProducers);

        cluster.runForMs(60_000);
        cluster.callService("log2", service -> appendRecord(service, 0));
        assertThat(pollReports(100)).singleElement().matches(report -> !report.irregularProducers());
    }

    @Test
    void newLeaderReportsNoIrregularProducerIfTheTopicHadNoneWhenItsClockStopped() {
        cluster.runForMs(61_000);
        pollReports(100);
        cluster.runForMs(200);
        cluster.getCoordinator().appointLeader(1, "log2");
        cluster.runForMs(100);

        assertThat(pollReports(200)).isNotEmpty().noneMatch(FaultReport::irregularProducers);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endedLeaderRefusesIrregularProducersUnseenForTenSeconds(boolean irregular) {
        pollReports(1_000);
        if (irregular) {
            produceRecord(1, 3);
            pollReports(200);
        }
        cluster.getHost("log1").killProcess();
        pollReports(8_000);
        assertThat(collectFaults(pollReports(1_000)).contains(REFUSAL)).isEqualTo(irregular);
        pollReports(1_500);
        assertThat(pollReports(2_000)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartOfAllNodesIsASilenceOnlyAfterTheirHostsRebooted(boolean powerLoss) {
        long failureMs = getTimeMs();
        cluster.getNodeIds().stream()
                .map(cluster::getHost)
                .forEach(powerLoss ? SimulatedHost::cutPower : SimulatedHost::killProcess);
        cluster.runForMs(4_000);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());

        List<LogEvent> events = poller.pollEvents(3_000);
        FaultReport report = getLast(decodeReports(events));
        assertThat(report.ongoing().contains(SILENT_NODE)).isEqualTo(powerLoss);
        if (powerLoss) {
            assertThat(events.get(events.size() - 1).timeMs() - report.silenceMs())
                    .isBetween(failureMs - 100, failureMs + 10);
        }
    }

    @ParameterizedTest(name = "powerLoss={0}")
    @ValueSource(booleans = {false, true})
    void backwardClockStepDoesNotHideARestartOfAllNodes(boolean powerLoss) {
        List<SimulatedHost> hosts =
                cluster.getNodeIds().stream().map(cluster::getHost).toList();
        cluster.runForMs(80_000);
        produceRecord(2, 0);
        produceRecord(3, 2);
        hosts.forEach(SimulatedHost::killProcess);
        hosts.forEach(host -> host.setClockOffset(Duration.ofSeconds(6)));
        hosts.forEach(SimulatedHost::restartProcess);
        cluster.awaitHealthy();
        produceRecord(1, 0);
        pollReports(100);
        hosts.forEach(powerLoss ? SimulatedHost::cutPower : SimulatedHost::killProcess);
        cluster.runForMs(4_000);
        hosts.forEach(host -> host.setClockOffset(Duration.ZERO));
        hosts.forEach(SimulatedHost::restartProcess);

        Set<Fault> faults = collectFaults(pollReports(5_000));

        assertThat(faults).contains(RECONNECT);
        assertThat(faults.contains(SILENT_NODE)).isEqualTo(powerLoss);
    }

    /** No process that has observed the power loss survives, and the rebooted host answers. */
    @ParameterizedTest(name = "rolling={0}")
    @ValueSource(booleans = {false, true})
    void silenceOfAFormerProcessOutlastsARestartOfAllNodes(boolean rolling) {
        long failureMs = getTimeMs();
        cluster.getHost("log2").cutPower();
        pollReports(5_000);
        cluster.getHost("log2").restartProcess();
        cluster.awaitHealthy();
        for (String nodeId : cluster.getNodeIds()) {
            cluster.getHost(nodeId).restartProcess();
            if (rolling) {
                cluster.runForMs(1_000);
                cluster.awaitHealthy();
            }
        }
        cluster.awaitHealthy();

        List<LogEvent> events = poller.pollEvents(3_000);
        assertThat(decodeReports(events)).allMatch(report -> report.ongoing().contains(SILENT_NODE));
        assertThat(events.get(events.size() - 1).timeMs()
                        - getLast(decodeReports(events)).silenceMs())
                .isBetween(failureMs - 200, failureMs + 50);
    }

    @Test
    void silentNodeThatLeadsNothingIsAFault() {
        cluster.getHost("log2").cutPower();

        assertThat(getLast(pollReports(5_000)).ongoing()).containsExactly(SILENT_NODE);
    }

    @Test
    void killedNodeThatLeadsNothingIsNoFault() {
        cluster.getHost("log2").killProcess();

        assertThat(pollReports(5_000)).isEmpty();
    }

    @Test
    void restartOfAllNodesInNewNetworkNamespacesIsASilence() {
        long failureMs = getTimeMs();
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).deleteNetworkNamespace());
        cluster.runForMs(4_000);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());

        assertThat(findLastSilenceStartMs(poller.pollEvents(3_000))).isBetween(failureMs - 100, failureMs + 10);
    }

    @Test
    void clockStepBetweenTwoProcessesDoesNotHideANewNetworkNamespace() {
        long failureMs = getTimeMs();
        cluster.getHost("log1").killProcess();
        cluster.getHost("log0").killProcess();
        cluster.getHost("log2").deleteNetworkNamespace();
        cluster.runForMs(1_000);
        cluster.getHost("log2").restartProcess();
        cluster.runForMs(1_000);
        cluster.getHost("log2").killProcess();
        cluster.getHost("log2").setClockOffset(Duration.ofHours(1));
        cluster.getHost("log2").restartProcess();
        cluster.runForMs(300);
        assertThat(cluster.getLeader(1)).isEqualTo("log2");
        cluster.getHost("log0").restartProcess();
        cluster.getHost("log1").restartProcess();

        assertThat(findLastSilenceStartMs(poller.pollEvents(3_000))).isBetween(failureMs - 100, failureMs + 10);
    }

    @Test
    void killOfAllNodesLongAfterANewNetworkNamespaceIsNoSilence() {
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).deleteNetworkNamespace());
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());
        cluster.runForMs(310_000);
        pollReports(100);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());

        assertThat(collectFaults(pollReports(3_000))).contains(RECONNECT).doesNotContain(SILENT_NODE);
    }

    /** The network drops all packets from {@code partitionMs} before the kill until after it. */
    private Set<Fault> killAllNodesDuringPartition(long partitionMs) {
        for (String nodeId : cluster.getNodeIds()) {
            cluster.getSimulator().getNetwork().isolateHost(cluster.getHost(nodeId));
        }
        cluster.runForMs(partitionMs);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).killProcess());
        cluster.getSimulator().getNetwork().healAllLinks();
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());
        return getLast(pollReports(5_000)).ongoing();
    }

    @ParameterizedTest
    @ValueSource(longs = {400, 1_000, 20_000})
    void killOfAllNodesDuringAPartitionThatTheyHaveDetectedIsASilence(long partitionMs) {
        assertThat(killAllNodesDuringPartition(partitionMs)).contains(SILENT_NODE);
    }

    /** The clients' connections stay open, but no node can tell this from a plain kill. */
    @Test
    void killOfAllNodesWhileTheNetworkDropsTheirResetsHoldsLikeAPlainKill() throws Exception {
        for (String nodeId : cluster.getNodeIds()) {
            cluster.getSimulator().getNetwork().isolateHost(cluster.getHost(nodeId));
            cluster.getHost(nodeId).killProcess();
        }
        cluster.getSimulator().getNetwork().healAllLinks();
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());

        Set<Fault> faults = collectFaults(pollReports(5_000));
        assertThat(faults).contains(RECONNECT).doesNotContain(SILENT_NODE);
        KnownIssue.expectFailure(
                "K4", "faults", () -> assertThat(faults).as("faults").contains(SILENT_NODE));
    }

    private static long findLastSilenceStartMs(List<LogEvent> events) {
        FaultReport report = getLast(decodeReports(events));
        assertThat(report.ongoing()).contains(SILENT_NODE);
        return events.get(events.size() - 1).timeMs() - report.silenceMs();
    }

    @Test
    void endOfAShorterSilenceIsReported() {
        cluster.addNode();
        long failureMs = getTimeMs();
        cluster.getHost("log2").cutPower();
        pollReports(10_000);
        cluster.getHost("log3").pauseProcess();
        assertThat(getLast(pollReports(1_000)).silenceMs()).isLessThan(1_000);
        cluster.getHost("log3").resumeProcess();

        assertThat(findLastSilenceStartMs(poller.pollEvents(1_000))).isBetween(failureMs - 100, failureMs + 10);
    }

    @Test
    void pauseOfTheObserversDoesNotMoveTheStartOfASilence() {
        long failureMs = getTimeMs();
        cluster.getHost("log2").cutPower();
        pollReports(10_000);
        cluster.getHost("log0").pauseProcess();
        cluster.getHost("log1").pauseProcess();
        cluster.runForMs(20_000);
        cluster.getHost("log0").resumeProcess();
        cluster.getHost("log1").resumeProcess();

        assertThat(findLastSilenceStartMs(poller.pollEvents(3_000))).isBetween(failureMs - 100, failureMs + 10);
    }

    @ParameterizedTest(name = "killedFirst={0}")
    @ValueSource(booleans = {false, true})
    void startingNodeAdoptsWhatItsPeersKnowAboutAHostThatIsDown(boolean killedFirst) {
        if (killedFirst) {
            cluster.getHost("log2").killProcess();
            pollReports(1_000);
        }
        cluster.getHost("log2").cutPower();
        pollReports(10_000);
        cluster.addNode();

        assertThat(pollReports(5_000)).isEmpty();
    }

    @Test
    void brokenLinkToANodeThatLeadsNothingIsNoFaultUntilThatNodeIsSilent() {
        cluster.getSimulator().getNetwork().cutLink(cluster.getHost("log1"), cluster.getHost("log2"));
        assertThat(pollReports(5_000)).isEmpty();
        long failureMs = getTimeMs();
        cluster.getHost("log2").cutPower();

        assertThat(findLastSilenceStartMs(poller.pollEvents(1_000))).isBetween(failureMs - 100, failureMs + 10);
    }

    @Test
    void endOfABrokenLinkIsNoFault() {
        cluster.getSimulator().getNetwork().cutLink(cluster.getHost("log0"), cluster.getHost("log2"));
        pollReports(5_000);
        cluster.getSimulator().getNetwork().healAllLinks();

        assertThat(pollReports(5_000)).isEmpty();
    }

    /** Keeps the topic's producers irregular. */
    private void produceIrregularly(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 1_000) {
            pollReports(1_000);
            produceRecord(1, 3);
        }
    }

    private PartitionService.Status produceFirstBatch(long producerId) {
        return cluster.produceBatch(producerId, 0, TestBatches.createBatch(producerId, 0, 0, 1, 0, 0, 0))
                .status();
    }

    /** Without the hold, the record would be late after its client's backoff. */
    @Test
    void refusalOfAnIdleProducerWithStaleMetadataIsReported() throws Exception {
        cluster.getCoordinator().appointLeader(2, "log2");
        cluster.runForMs(61_000);
        pollReports(200);
        cluster.callService("log1", service -> appendRecord(service, 3));

        Set<Fault> faults = collectFaults(pollReports(300));
        assertThat(faults).containsExactly(REFUSAL);
        assertThat(pollReports(3_000)).isEmpty();
        KnownIssue.expectFailure(
                "stale-metadata",
                "faults",
                () -> assertThat(faults).as("faults").doesNotContain(REFUSAL));
    }

    @Test
    void refusalLongAfterALeaderChangeRequestsOneMetadataRefresh() {
        cluster.getCoordinator().appointLeader(2, "log2");
        produceIrregularly(12_000);
        assertThat(produceFirstBatch(5)).isEqualTo(PartitionService.Status.OK);

        cluster.callService("log1", service -> appendRecord(service, 3));
        pollReports(300);
        assertThat(produceFirstBatch(6)).isEqualTo(PartitionService.Status.NOT_LEADER);
        assertThat(produceFirstBatch(6)).isEqualTo(PartitionService.Status.OK);

        produceIrregularly(3_000);
        cluster.callService("log1", service -> appendRecord(service, 3));
        pollReports(300);
        assertThat(produceFirstBatch(7)).isEqualTo(PartitionService.Status.OK);
    }

    @ParameterizedTest
    @CsvSource({"100, true", "3000, false"})
    void producerThatGetsItsIdJustBeforeAFailoverIsIrregular(long leadMs, boolean expectedIrregular) {
        cluster.callService("log2", PartitionService::recordProducerStart);
        assertThat(pollReports(leadMs)).isEmpty();
        cluster.getHost("log0").pauseProcess();
        cluster.runForMs(2_000);

        assertThat(pollReports(200).get(0).irregularProducers()).isEqualTo(expectedIrregular);
    }

    /** The producer serves two partitions in turn, one in each request. */
    @ParameterizedTest
    @CsvSource({"2, 0, 0", "30, 100, 400", "300, 1000, 6000"})
    void saturatedProducerIsADelayThatGrowsWithTheWaitOfItsBatches(int roundCount, long minDelayMs, long maxDelayMs) {
        LimitedProducer producer = new LimitedProducer(cluster);
        pollReports(500);
        for (int round = 0; round < roundCount; round++) {
            producer.sendRequests(1, 0);
            producer.sendRequests(1, 1);
        }
        cluster.getSimulator().runUntil(producer::isIdle, LogCluster.TIMEOUT);

        assertThat(pollReports(1_500).stream()
                        .filter(report -> report.containsFault(DELAY))
                        .mapToLong(FaultReport::delayMs)
                        .max()
                        .orElse(0))
                .isBetween(minDelayMs, maxDelayMs);
        assertThat(pollReports(1_000)).isEmpty();
    }

    @ParameterizedTest(name = "idempotent={0} delayMs={1}")
    @CsvSource({"false, 0", "true, 0", "true, 50000"})
    void silenceRequestsOneMetadataRefreshFromEachIdempotentProducer(boolean idempotent, long delayMs) {
        pollReports(1_000);
        produceRecord(1, 3);
        pollReports(200);
        cluster.getHost("log1").cutPower();
        cluster.runForMs(delayMs);
        produceIrregularly(Math.min(delayMs, 3_000));
        pollReports(4_000);
        List<PartitionService.Status> statuses = new ArrayList<>();
        for (long connectionId : new long[] {5, 5, 6, 6}) {
            var batch = idempotent
                    ? TestBatches.createBatch(connectionId, 0, 0, 1, 0, 0, 0)
                    : TestBatches.createBatch(-1, -1, -1, 1, 0, 0, 0);
            statuses.add(cluster.produceBatch(connectionId, 0, batch).status());
        }

        PartitionService.Status first = idempotent ? PartitionService.Status.NOT_LEADER : PartitionService.Status.OK;
        assertThat(statuses).containsExactly(first, PartitionService.Status.OK, first, PartitionService.Status.OK);
    }

    @Test
    void oneBrokenLinkIsNoFault() {
        cluster.getSimulator().getNetwork().cutLink(cluster.getHost("log0"), cluster.getHost("log1"));

        assertThat(pollReports(5_000)).isEmpty();
    }
}
