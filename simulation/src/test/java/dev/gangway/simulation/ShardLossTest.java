package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.admin.DataLossReport;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.ShardStatus;
import dev.gangway.protocol.cluster.RecoveryReport.Wait;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.SimulatedNetwork;
import dev.gangway.simulation.check.OutputCheck;
import dev.gangway.simulation.client.EventSource;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.client.ModelProducer;
import dev.gangway.simulation.client.PartitionWriter;
import dev.gangway.simulation.client.ProducerSettings;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.testsupport.KnownIssue;
import dev.gangway.verifier.recount.LogRecord;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Acknowledged input is gone from every replica, and only the coordinators know that it existed. */
class ShardLossTest {
    private static final String SUCCESSOR = JOB + ".successor-1";

    private final RecoveryFixture fixture = new RecoveryFixture(3);
    private final SimulatedCluster cluster = fixture.cluster;
    private final int shardId = cluster.getTopic(TOPIC).shardIds().get(0);

    @Test
    void oldDisksOnAllReplicasWaitUntilTheNewestReturns() {
        fixture.produceRecords(TOPIC, 1);
        List<SimulatedDisk.Snapshot> oldDisks = takeSnapshots();
        fixture.produceRecords(TOPIC, 1);
        fixture.runForSeconds(1);
        fixture.simulator.getHosts().forEach(SimulatedHost::cutPower);
        SimulatedDisk.Snapshot newestDisk = fixture.getLogNode(0).getDisk().takeSnapshot();
        for (int index = 0; index < 3; index++) {
            fixture.getLogNode(index).getDisk().restoreSnapshot(oldDisks.get(index));
        }
        fixture.simulator.getHosts().forEach(SimulatedHost::restartProcess);

        ClusterStatus status =
                fixture.waitUntil(current -> current.shards().get(0).waitsFor() == Wait.RECORDED_POSITION);
        assertThat(status.warnings()).anyMatch(warning -> warning.contains("--accept-data-loss"));
        assertThat(fixture.findEndOffset(TOPIC, 0)).isEqualTo(-1);

        fixture.getLogNode(0).killProcess();
        fixture.getLogNode(0).getDisk().restoreSnapshot(newestDisk);
        fixture.getLogNode(0).restartProcess();
        fixture.awaitReplication();
        fixture.verifyRecords();
    }

    @ParameterizedTest(name = "suspended={0}")
    @ValueSource(booleans = {false, true})
    void successorReadsTheRecordsAfterTheGap(boolean suspended) {
        fixture.submitJob(JOB);
        loseNewestInput(suspended);
        for (int index = 0; index < 2; index++) {
            fixture.getLogNode(index).getDisk().deletePath("shards/" + shardId);
            fixture.getLogNode(index).restartProcess();
        }
        fixture.waitUntil(status -> status.shards().get(0).waitsFor().needsApproval());

        DataLossReport report = fixture.acceptDataLoss();

        assertThat(report.losses()).singleElement().asString().contains("bytes at the end of shard 1 (events)");
        assertThat(report.successions())
                .containsExactly(fixture.getJob(JOB).successor())
                .containsExactly(fixture.getJob(SUCCESSOR).predecessor());
        assertThat(fixture.getJob(JOB).state()).isEqualTo(JobState.CANCELED);
        assertThat(fixture.getJob(SUCCESSOR).state() == JobState.SUSPENDED).isEqualTo(suspended);
        fixture.awaitReplication();
        History refill = new History();
        fixture.produceRecords(TOPIC, 4, refill);
        if (suspended) {
            fixture.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, SUCCESSOR)));
        }
        fixture.runForSeconds(1);
        fixture.awaitJobProgress();
        assertEveryRecordIsProcessed(refill);
    }

    /** Heartbeats omit the offsets of so many partitions. */
    @Test
    void approvalFetchesTheEndOffsetsOfAShardWithManyPartitions() {
        fixture.callAdmin((service, id) ->
                service.createTopic(new AdminRequest.CreateTopic(id, "wide", 1_800, null, null, null)));
        fixture.awaitReplication();
        History history = new History();
        var settings = new ProducerSettings(999, "wide", ProducerSettings.Traffic.IRREGULAR, 1_000);
        for (int partition = 0; partition < 1_800; partition++) {
            new PartitionWriter(cluster, history, settings, partition)
                    .addBatch(List.of(new EventSource.Value(new byte[1], false)));
        }
        fixture.runForSeconds(3);
        assertThat(history.listRecords("wide")).hasSize(1_800);
        cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        for (int index = 0; index < 2; index++) {
            for (int wideShardId : cluster.getTopic("wide").shardIds()) {
                fixture.getLogNode(index).getDisk().deletePath("shards/" + wideShardId);
            }
        }
        cluster.getLogNodes().forEach(SimulatedHost::restartProcess);
        fixture.waitUntil(status ->
                status.shards().stream().anyMatch(shard -> shard.waitsFor().needsApproval()));
        fixture.runForSeconds(2);

        assertThat(fixture.readRefusal((service, id) -> service.acceptDataLoss(new AdminRequest.AcceptDataLoss(id))))
                .contains("have not reported the end offsets");
        fixture.runForSeconds(1);
        assertThat(fixture.acceptDataLoss().losses())
                .isNotEmpty()
                .allMatch(loss ->
                        loss.matches("possibly the last second .*, or everything after 2.* without the coordinators"));
        fixture.awaitReplication();
    }

    /** The job writes rows without coordinators. Afterwards the restart holds the watermark where the input now ends. */
    @Test
    void recordsBelowRowsThatWereNeverCommittedAreReported() {
        fixture.submitJob(JOB);
        fixture.produceRecords(TOPIC, 1);
        fixture.getLogNode(2).killProcess();
        fixture.produceRecords(TOPIC, 4, new History());
        fixture.awaitJobProgress();
        cluster.getCoordinators().forEach(SimulatedHost::killProcess);
        long startMs = fixture.simulator.getCurrentTimeMs();
        fixture.produceRecords(TOPIC, 4, new History());
        fixture.simulator.getHosts().forEach(SimulatedHost::killProcess);
        for (int index = 0; index < 2; index++) {
            fixture.getLogNode(index).getDisk().deletePath("shards/" + shardId);
        }
        fixture.simulator.getHosts().forEach(SimulatedHost::restartProcess);
        fixture.waitUntil(status -> status.shards().get(0).waitsFor().needsApproval());

        fixture.acceptDataLoss();

        History refill = appendEvents(startMs, 40);
        fixture.awaitJobProgress();
        assertEveryRecordIsProcessed(refill);
    }

    /** Appends one batch of new events that are 100 ms apart. */
    private History appendEvents(long firstTimeMs, int eventCount) {
        History history = new History();
        var settings = new ProducerSettings(999 + eventCount, TOPIC, ProducerSettings.Traffic.IRREGULAR, 1_000);
        new PartitionWriter(cluster, history, settings, 0)
                .addBatch(IntStream.range(0, eventCount)
                        .mapToObj(index -> "{\"event_id\":\"new-%d\",\"merchant_id\":0,\"event_time\":%d}"
                                .formatted(index, firstTimeMs + 100L * index))
                        .map(value -> new EventSource.Value(value.getBytes(StandardCharsets.UTF_8), false))
                        .toList());
        fixture.simulator.runUntil(() -> !history.listRecords(TOPIC).isEmpty(), Duration.ofSeconds(10));
        return history;
    }

    /** Without heartbeats the coordinators record no position of the shard, but the job still commits. */
    @ParameterizedTest(name = "workersRestart={0}")
    @ValueSource(booleans = {false, true})
    void offsetsThatAJobHasCommittedAreRecordedPositionsToo(boolean workersRestart) {
        fixture.submitJob(JOB);
        fixture.produceRecords(TOPIC, 1);
        fixture.runForSeconds(1);
        SimulatedNetwork network = fixture.simulator.getNetwork();
        cluster.getLogNodes().forEach(log -> cluster.getCoordinators().forEach(peer -> network.cutOneWay(log, peer)));
        List<SimulatedDisk.Snapshot> oldDisks = takeSnapshots();
        fixture.produceRecords(TOPIC, 2, new History());
        cluster.getLogNodes().forEach(SimulatedHost::cutPower);
        if (workersRestart) {
            cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        }
        network.healAllLinks();
        for (int index = 0; index < 3; index++) {
            fixture.getLogNode(index).getDisk().restoreSnapshot(oldDisks.get(index));
            fixture.getLogNode(index).restartProcess();
        }

        ClusterStatus status =
                fixture.waitUntil(current -> current.shards().get(0).waitsFor().needsApproval());

        assertThat(status.shards().get(0).detail()).contains("but job job has read up to offset=");
        assertThat(fixture.acceptDataLoss().successions()).hasSize(1);
        fixture.waitUntil(current -> current.shards().get(0).available());
        fixture.awaitJobProgress();
        fixture.checkSuccessors(RecoveryFixture.createSpec(JOB, List.of()));
    }

    @ParameterizedTest(name = "coordinatorsRestart={0}")
    @ValueSource(booleans = {false, true})
    void abandoningTheLastMissingReplicaReportsTheLoss(boolean coordinatorsRestart) {
        fixture.submitJob(JOB);
        loseNewestInput(false);
        if (coordinatorsRestart) {
            cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
            fixture.runForSeconds(10);
        }
        fixture.waitUntil(status -> status.shards().get(0).waitsFor() == Wait.REPLICAS);
        assertThat(fixture.readRefusal((service, id) -> service.acceptDataLoss(new AdminRequest.AcceptDataLoss(id))))
                .contains("node abandon");

        fixture.callAdmin((service, id) -> service.abandonReplicas(new AdminRequest.ChangeNode(id, "log-0")));
        assertThat(fixture.getStatus().lastDataLoss()).isNull();
        assertThat(fixture.readRefusal(
                        (service, id) -> service.abandonReplicas(new AdminRequest.ChangeNode(id, "log-1"))))
                .contains("start new log nodes first");
        for (String nodeId : List.of("log-3", "log-4")) {
            cluster.startLogNode(fixture.simulator.addHost(nodeId), nodeId);
        }
        fixture.runForSeconds(2);
        fixture.callAdmin((service, id) -> service.abandonReplicas(new AdminRequest.ChangeNode(id, "log-1")));

        assertThat(fixture.getStatus().lastDataLoss().losses())
                .anyMatch(loss -> loss.contains("bytes at the end of shard 1"));
        fixture.awaitReplication();
        fixture.produceRecords(TOPIC, 1, new History());
        fixture.awaitJobProgress();
        fixture.checkSuccessors(RecoveryFixture.createSpec(JOB, List.of()));
    }

    /** Two nodes are lost for good. With {@code losesRecords}, only the workers know of the records that the third lacks. */
    @ParameterizedTest(name = "losesRecords={0}")
    @ValueSource(booleans = {false, true})
    void abandonmentEndsAJobOnlyIfItHasLostSomething(boolean losesRecords) {
        fixture.submitJob(JOB);
        fixture.produceRecords(TOPIC, 2);
        fixture.runForSeconds(2);
        List<SimulatedHost> lostNodes = cluster.getLogNodes().stream()
                .sorted(Comparator.comparing(host -> !host.equals(fixture.simulator.getHost(
                        cluster.getShard(cluster.getTopic(TOPIC), 0).leader()))))
                .limit(2)
                .toList();
        if (losesRecords) {
            SimulatedNetwork network = fixture.simulator.getNetwork();
            for (SimulatedHost lost : lostNodes) {
                Stream.concat(cluster.getCoordinators().stream(), cluster.getLogNodes().stream())
                        .filter(peer -> !lostNodes.contains(peer))
                        .forEach(peer -> network.cutOneWay(lost, peer));
            }
            appendEvents(fixture.simulator.getCurrentTimeMs() + 300, 1);
            fixture.simulator.runFor(Duration.ofMillis(30));
        }
        lostNodes.forEach(SimulatedHost::killProcess);
        for (String nodeId : List.of("log-3", "log-4")) {
            cluster.startLogNode(fixture.simulator.addHost(nodeId), nodeId);
        }
        fixture.runForSeconds(5);

        for (SimulatedHost lost : lostNodes) {
            fixture.callAdmin(
                    (service, id) -> service.abandonReplicas(new AdminRequest.ChangeNode(id, lost.getName())));
        }
        fixture.awaitReplication();
        History refill = new History();
        fixture.produceRecords(TOPIC, 2, refill);
        fixture.awaitJobProgress();

        assertThat(fixture.getJob(JOB).successor() != null).isEqualTo(losesRecords);
        assertEveryRecordIsProcessed(refill);
    }

    /** With {@code losesState}, no heartbeat has reported the changelog entries of the last commit. */
    @ParameterizedTest(name = "losesState={0}")
    @ValueSource(booleans = {false, true})
    void abandonmentDiscardsStateOnlyIfTheLastCommitNeedsALostEntry(boolean losesState) {
        fixture.submitJob(JOB);
        fixture.produceRecords(TOPIC, 2);
        ModelProducer producer = fixture.startProducer(TOPIC, fixture.history);
        fixture.runForSeconds(2);
        if (!losesState) {
            fixture.finishProducer(producer);
            fixture.runForSeconds(1);
        }
        List<String> directories = fixture.listShardDirectories(TopicKind.CHANGELOG);
        Runnable restore = fixture.saveDirectories(directories);
        if (losesState) {
            SimulatedNetwork network = fixture.simulator.getNetwork();
            cluster.getLogNodes()
                    .forEach(host -> cluster.getCoordinators().forEach(peer -> network.cutOneWay(host, peer)));
            // A member's progress report has a position only if it is unchanged.
            long savedMs = fixture.simulator.getCurrentTimeMs();
            while (fixture.getJob(JOB).committedWatermark() < savedMs) {
                fixture.simulator.runFor(Duration.ofMillis(5));
            }
            cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        }
        restore.run();
        fixture.getLogNode(0).killProcess();
        fixture.getLogNode(1).killProcess();
        fixture.simulator.getNetwork().healAllLinks();
        for (String nodeId : List.of("log-3", "log-4")) {
            cluster.startLogNode(fixture.simulator.addHost(nodeId), nodeId);
        }
        fixture.runForSeconds(5);

        for (String nodeId : List.of("log-0", "log-1")) {
            fixture.callAdmin((service, id) -> service.abandonReplicas(new AdminRequest.ChangeNode(id, nodeId)));
        }

        assertThat(fixture.getStatus().lastDataLoss().jobs().stream()
                        .anyMatch(job -> job.effect().contains("has lost state")))
                .isEqualTo(losesState);
        fixture.awaitReplication();
        fixture.finishProducer(producer);
        fixture.produceRecords(TOPIC, 2, new History());
        fixture.awaitJobProgress();
        new OutputCheck(RecoveryFixture.createSpec(JOB, List.of()), fixture.readSplicedTopics()).checkRecount();
    }

    /** The damaged replica reports no end while it waits for the entry that only the lost node had. */
    @ParameterizedTest(name = "damagedIndex={0}")
    @ValueSource(ints = {0, 1, 2})
    void abandonsNodeForWhichADamagedReplicaWaits(int damagedIndex) {
        SimulatedHost damaged = fixture.getLogNode(damagedIndex);
        SimulatedHost lagging = fixture.getLogNode((damagedIndex + 1) % 3);
        fixture.submitJob(JOB);
        fixture.produceRecords(TOPIC, 1);
        lagging.killProcess();
        fixture.produceRecords(TOPIC, 2, new History());
        fixture.awaitJobProgress();
        cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        String path = damaged.getDisk().listFiles().stream()
                .filter(file -> file.startsWith("shards/" + shardId + "/") && file.endsWith("/log"))
                .max(Comparator.naturalOrder())
                .orElseThrow();
        damaged.getDisk().corruptFile(path, damaged.getDisk().readFile(path).length / 2);
        damaged.restartProcess();
        lagging.restartProcess();
        fixture.waitUntil(
                status -> String.valueOf(status.shards().get(0).detail()).contains("is damaged; waiting for"));
        fixture.runForSeconds(3);
        String lostId = "log-" + (damagedIndex + 2) % 3;

        fixture.callAdmin((service, id) -> service.abandonReplicas(new AdminRequest.ChangeNode(id, lostId)));

        assertThat(fixture.getStatus().lastDataLoss().losses())
                .anyMatch(loss -> loss.contains("bytes at the end of shard 1"));
        fixture.waitUntil(status -> status.shards().stream().allMatch(ShardStatus::available));
        History refill = new History();
        fixture.produceRecords(TOPIC, 4, refill);
        fixture.runForSeconds(1);
        fixture.awaitJobProgress();
        assertEveryRecordIsProcessed(refill);
    }

    /** The coordinators' next periodic record of positions would come too late. */
    @ParameterizedTest(name = "delayMs={0}")
    @ValueSource(ints = {0, 100, 200, 300, 400})
    void lossOfEntriesThatAHeartbeatHasReportedIsDetected(int delayMs) {
        fixture.produceRecords(TOPIC, 1);
        fixture.simulator.runFor(Duration.ofMillis(1_000 + delayMs));
        List<SimulatedDisk.Snapshot> oldDisks = takeSnapshots();
        appendEvents(fixture.simulator.getCurrentTimeMs(), 1);
        fixture.simulator.runFor(Duration.ofMillis(120));

        restartFromSnapshots(oldDisks);

        assertThat(fixture.getStatus().shards().get(0).waitsFor()).isEqualTo(Wait.RECORDED_POSITION);
    }

    /** Only the leader's file of committed positions shows the loss. */
    @ParameterizedTest(name = "coordinatorsRestart={0}")
    @ValueSource(booleans = {false, true})
    void lossOfUnreportedEntriesFromAllSegmentsIsDetected(boolean coordinatorsRestart) {
        fixture.produceRecords(TOPIC, 1);
        fixture.runForSeconds(1);
        Runnable restoreOldSegments = fixture.saveShards(TopicKind.INPUT);
        appendUnreportedEvents();
        fixture.simulator.runFor(Duration.ofMillis(10));
        long lostOffset = fixture.findEndOffset(TOPIC, 0) - 1;
        cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        cluster.getCoordinators().forEach(fixture.simulator.getNetwork()::resetConnections);
        if (coordinatorsRestart) {
            cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        }
        fixture.simulator.getNetwork().healAllLinks();

        restoreOldSegments.run();
        fixture.runForSeconds(5);

        assertThat(fixture.getStatus().shards().get(0).waitsFor()).isEqualTo(Wait.RECORDED_POSITION);
        fixture.acceptDataLoss();
        fixture.awaitReplication();
        assertThat(appendEvents(fixture.simulator.getCurrentTimeMs(), 1).listRecords(TOPIC))
                .allMatch(record -> record.offset() > lostOffset);
    }

    /** No node that survives can tell this from a crash before the append. */
    @Test
    void lossOfEntriesThatNoNodeHasRecordedIsATornWrite() throws Exception {
        fixture.produceRecords(TOPIC, 1);
        fixture.runForSeconds(1);
        List<SimulatedDisk.Snapshot> oldDisks = takeSnapshots();
        appendUnreportedEvents();

        restartFromSnapshots(oldDisks);

        Wait wait = fixture.getStatus().shards().get(0).waitsFor();
        KnownIssue.expectFailure("F11", "but was: NONE", () -> assertThat(wait).isEqualTo(Wait.RECORDED_POSITION));
    }

    @Test
    void twoRestartedReplicasWithCurrentDisksWaitForTheThird() throws Exception {
        fixture.produceRecords(TOPIC, 1);
        fixture.runForSeconds(1);

        restartFromSnapshots(takeSnapshots().subList(0, 2));

        assertThat(fixture.getStatus().shards().get(0).waitsFor()).isEqualTo(Wait.REPLICAS);
        KnownIssue.expectFailure(
                "K33",
                "wait of the shard",
                () -> assertThat(fixture.getStatus().shards().get(0).waitsFor())
                        .as("wait of the shard")
                        .isEqualTo(Wait.NONE));
    }

    /** The two replicas and the coordinators have the same state as with current disks, so both cases must wait. */
    @Test
    void twoRestartedReplicasWithOldDisksWaitForTheRecordsOfTheThird() {
        fixture.produceRecords(TOPIC, 1);
        fixture.runForSeconds(1);
        List<SimulatedDisk.Snapshot> oldDisks = takeSnapshots();
        appendUnreportedEvents();
        long endOffset = fixture.findEndOffset(TOPIC, 0);

        restartFromSnapshots(oldDisks.subList(0, 2));

        assertThat(fixture.getStatus().shards().get(0).waitsFor()).isEqualTo(Wait.REPLICAS);
        fixture.getLogNode(2).restartProcess();
        fixture.awaitReplication();
        assertThat(fixture.findEndOffset(TOPIC, 0)).isEqualTo(endOffset);
    }

    private void appendUnreportedEvents() {
        SimulatedNetwork network = fixture.simulator.getNetwork();
        cluster.getLogNodes().forEach(log -> cluster.getCoordinators().forEach(peer -> network.cutOneWay(log, peer)));
        appendEvents(fixture.simulator.getCurrentTimeMs(), 1);
    }

    /** The log nodes without a snapshot stay down. */
    private void restartFromSnapshots(List<SimulatedDisk.Snapshot> oldDisks) {
        cluster.getLogNodes().forEach(SimulatedHost::cutPower);
        fixture.simulator.getNetwork().healAllLinks();
        for (int index = 0; index < oldDisks.size(); index++) {
            fixture.getLogNode(index).getDisk().restoreSnapshot(oldDisks.get(index));
            fixture.getLogNode(index).restartProcess();
        }
        fixture.runForSeconds(5);
    }

    /** No worker keeps its state in memory, and the changelogs lack the ids and counts of the last second. */
    @ParameterizedTest(name = "suspended={0}")
    @ValueSource(booleans = {false, true})
    void lostStateIsComputedAgainFromTheInput(boolean suspended) {
        JobSpec spec = RecoveryFixture.createSpec(JOB, List.of(RecoveryFixture.createWindow(1, "merchant_id")));
        fixture.submitJob(spec);
        fixture.produceRecords(TOPIC, 3);
        Runnable restoreOldChangelogs = fixture.saveShards(TopicKind.CHANGELOG);
        ModelProducer producer = fixture.startProducer(TOPIC, fixture.history);
        fixture.runForSeconds(2);
        if (suspended) {
            fixture.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, JOB)));
        }
        cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        restoreOldChangelogs.run();
        fixture.runForSeconds(5);

        assertThat(fixture.acceptDataLoss().jobs()).isNotEmpty();
        assertThat(fixture.getJob(JOB).successor()).isNull();
        if (suspended) {
            fixture.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, JOB)));
        }
        fixture.runForSeconds(3);
        fixture.finishProducer(producer);
        fixture.runForSeconds(2);
        fixture.awaitJobProgress();

        fixture.verifyRecords();
        new OutputCheck(spec, fixture.history).checkRecount();
    }

    /** Counts without the deleted events would replace rows that have them. */
    @Test
    void rowsWhoseInputIsDeletedGetNoCorrectionAfterLostState() {
        JobSpec spec = RecoveryFixture.createSpec(JOB, List.of(RecoveryFixture.createWindow(1, "merchant_id")));
        fixture.submitJob(
                spec.replaceStages(JOB, null, spec.windows()).replaceCorrections(Corrections.createDefault(JOB, null)));
        fixture.callAdmin(
                (service, id) -> service.alterTopic(new AdminRequest.AlterTopic(id, TOPIC, 2_000L, null, null)));
        fixture.produceRecords(TOPIC, 8);
        Runnable restoreOldChangelogs = fixture.saveShards(TopicKind.CHANGELOG);
        fixture.produceRecords(TOPIC, 2);
        fixture.runForSeconds(3);
        fixture.verifyRecords();
        List<LogRecord> earlierCorrections = fixture.history.listRecords(JOB + "-corrections");
        cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        restoreOldChangelogs.run();
        long lossMs = fixture.simulator.getCurrentTimeMs();
        fixture.runForSeconds(5);
        fixture.acceptDataLoss();
        fixture.awaitJobProgress();
        // These are late for windows whose other events are deleted.
        appendEvents(lossMs - 4_000, 10);
        fixture.produceRecords(TOPIC, 3);
        // This one is late for complete windows.
        appendEvents(fixture.simulator.getCurrentTimeMs() - 1_000, 1);
        fixture.runForSeconds(3);
        fixture.verifyRecords();

        JobStatus job = fixture.getJob(JOB);
        assertThat(job.coverage()).anyMatch(limit -> limit.detail().contains("get no more corrections"));
        assertThat(fixture.history.listRecords(JOB + "-corrections"))
                .filteredOn(row -> row.timestampMs() > lossMs)
                .isNotEmpty()
                .allMatch(row ->
                        Long.parseLong(new String(row.value(), UTF_8).replaceAll(".*\"window_end\":(\\d+).*", "$1"))
                                > job.startMs());
        assertThat(earlierCorrections).isNotEmpty();
    }

    /** The previous definition runs until the switch, so it needs the new changelogs too. */
    @Test
    void stateThatIsLostDuringAnUpdateIsComputedAgain() {
        fixture.submitJob(RecoveryFixture.createSpec(JOB, List.of(RecoveryFixture.createWindow(1, "merchant_id"))));
        fixture.produceRecords(TOPIC, 2);
        List<String> directories = fixture.listShardDirectories(TopicKind.CHANGELOG);
        for (SimulatedHost host : cluster.getLogNodes()) {
            host.killProcess();
            directories.forEach(host.getDisk()::deletePath);
            host.restartProcess();
        }
        fixture.runForSeconds(5);
        var unused = cluster.chooseAdminEndpoint()
                .service()
                .updateJob(new AdminRequest.UpdateJob("update", RecoveryFixture.createSpec(JOB, List.of())));
        fixture.runForSeconds(1);

        assertThat(fixture.acceptDataLoss().jobs()).anyMatch(job -> job.effect().contains("has lost state"));
        History refill = new History();
        fixture.produceRecords(TOPIC, 2, refill);
        fixture.runForSeconds(1);
        fixture.awaitJobProgress();

        assertEveryRecordIsProcessed(refill);
    }

    @Test
    void jobThatHasLostInputRowsAndStateProcessesEveryNewRecord() {
        fixture.submitJob(JOB);
        loseNewestInput(false);
        for (int index = 0; index < 2; index++) {
            fixture.getLogNode(index).getDisk().eraseFiles();
            fixture.getLogNode(index).restartProcess();
        }
        fixture.runForSeconds(5);

        fixture.acceptDataLoss();
        History refill = new History();
        fixture.produceRecords(TOPIC, 4, refill);
        fixture.runForSeconds(1);
        fixture.awaitJobProgress();

        assertEveryRecordIsProcessed(refill);
    }

    private List<SimulatedDisk.Snapshot> takeSnapshots() {
        return cluster.getLogNodes().stream()
                .map(host -> host.getDisk().takeSnapshot())
                .toList();
    }

    /** Leaves log-0 and log-1 stopped, and log-2 running without the last two seconds, which the job has read. */
    private void loseNewestInput(boolean suspendJob) {
        fixture.produceRecords(TOPIC, 1);
        fixture.getLogNode(2).killProcess();
        fixture.produceRecords(TOPIC, 2, new History());
        fixture.awaitJobProgress();
        if (suspendJob) {
            fixture.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, JOB)));
        }
        fixture.runForSeconds(1);
        cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        fixture.getLogNode(2).restartProcess();
    }

    /** Every record is a row of the unique topic, an exception, or a copy of another record's event. */
    private void assertEveryRecordIsProcessed(History input) {
        History output = fixture.readSplicedTopics();
        new OutputCheck(RecoveryFixture.createSpec(JOB, List.of()), output).checkRecount();
        Set<String> uniqueIds = output.listRecords(JOB + "-unique").stream()
                .map(ShardLossTest::readEventId)
                .collect(Collectors.toSet());
        String exceptions = output.listRecords(JOB + "-exceptions").stream()
                .map(ShardLossTest::readText)
                .collect(Collectors.joining());
        assertThat(input.listRecords(TOPIC))
                .isNotEmpty()
                .filteredOn(record -> !uniqueIds.contains(readEventId(record))
                        && !exceptions.contains(
                                "\"partition\":" + record.partition() + ",\"offset\":" + record.offset() + ","))
                .map(record -> record.offset() + " at " + record.timestampMs() + ": " + readText(record))
                .isEmpty();
    }

    private static String readEventId(LogRecord record) {
        return readText(record).replaceFirst(".*\"event_id\": ?([^,}]*).*", "$1");
    }

    private static String readText(LogRecord record) {
        return record.value() == null ? "" : new String(record.value(), StandardCharsets.UTF_8);
    }
}
