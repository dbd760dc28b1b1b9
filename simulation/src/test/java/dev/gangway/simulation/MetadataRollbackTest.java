package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static dev.gangway.simulation.RecoveryFixture.createWindow;
import static dev.gangway.simulation.RecoveryFixture.hasShardFiles;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.DataLossReport;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.check.JobRun;
import dev.gangway.simulation.check.OutputCheck;
import dev.gangway.simulation.check.VisibilityCheck;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.cluster.ConsensusGroup;
import dev.gangway.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All coordinators restart from metadata that is older than the log. */
class MetadataRollbackTest {
    private static final String NEW_TOPIC = "newer";
    private static final String OWN_HISTORY = "the coordinators' own";

    private final RecoveryFixture fixture = new RecoveryFixture(4);
    private final SimulatedCluster cluster = fixture.cluster;
    private boolean usesRestoreCommand;

    @ParameterizedTest(name = "logLosesPower={0}")
    @ValueSource(booleans = {false, true})
    void coordinatorsThatLackOnlyCommitsWaitUntilTheirNewestDirectoriesReturn(boolean logLosesPower) {
        fixture.submitJob(JOB);
        fixture.produceRecords(TOPIC, 1);
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        fixture.produceRecords(TOPIC, 5);
        fixture.verifyRecords();
        ConsensusGroup.Backup newest = cluster.getConsensus().takeBackup();
        LogTopology topology = cluster.refreshTopology();
        restoreCoordinators(backup);
        if (logLosesPower) {
            cluster.getLogNodes().forEach(SimulatedHost::cutPower);
            cluster.getLogNodes().forEach(SimulatedHost::restartProcess);
        }

        assertThat(awaitRollback()).contains("older than the log", "log node log-", "--accept-data-loss");
        fixture.runForSeconds(10);
        assertThat(fixture.getStatus().nodes())
                .filteredOn(node -> node.id().startsWith("log-"))
                .extracting(NodeStatus::state)
                .containsOnly(NodeStatus.State.RECOVERING);
        cluster.getConsensus().forceElection();
        assertThat(fixture.getJob(JOB).reason()).contains("older than the log");
        assertThat(fixture.readRefusal((service, id) -> service.deleteTopic(new AdminRequest.DeleteTopic(id, TOPIC))))
                .contains("older than the log");
        assertThat(cluster.refreshTopology()).isEqualTo(topology);

        restoreCoordinators(newest);
        assertThat(fixture.awaitReplication().waitingFor()).isNull();
        fixture.produceRecords(TOPIC, 1);
        fixture.awaitJobProgress();
        fixture.verifyRecords();
    }

    @Test
    void rollbackIsNoticedAfterTheCoordinatorsHaveCommittedMoreThanTheyLost() {
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        fixture.createTopic(NEW_TOPIC);
        fixture.produceRecords(NEW_TOPIC, 1);
        cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        restoreCoordinators(backup);
        for (int index = 0; index < 30; index++) {
            fixture.callAdmin((service, id) -> service.undrainNode(new AdminRequest.ChangeNode(id, "log-0")));
        }
        cluster.getConsensus().forceElection();
        fixture.runForSeconds(1);

        cluster.getLogNodes().forEach(SimulatedHost::restartProcess);
        awaitRollback();
        fixture.acceptDataLoss();
        fixture.awaitReplication();
        assertThat(fixture.listTopicNames()).contains(NEW_TOPIC);
        fixture.verifyRecords();
    }

    @Test
    void noAttemptBeginsBeforeTheLogHasConfirmedTheMetadata() {
        fixture.submitJob(JOB);
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        long attempt = fixture.getJob(JOB).attempt();
        cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        fixture.runForSeconds(3);
        cluster.getLogNodes()
                .forEach(log -> cluster.getCoordinators()
                        .forEach(coordinator -> fixture.simulator.getNetwork().cutLink(log, coordinator)));
        restoreCoordinators(backup);
        fixture.runForSeconds(10);

        assertThat(fixture.getJob(JOB).attempt()).isEqualTo(attempt);
    }

    @Test
    void approvalKeepsNewerTopicsRepeatsDeletionsAndReusesNoId() {
        fixture.createTopic("deleted");
        fixture.submitJob("canceled");
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        fixture.callAdmin((service, id) -> service.cancelJob(new AdminRequest.ChangeJob(id, "canceled")));
        fixture.callAdmin((service, id) -> service.deleteTopic(new AdminRequest.DeleteTopic(id, "deleted")));
        fixture.createTopic(NEW_TOPIC);
        fixture.submitJob("forgotten");
        fixture.produceRecords(NEW_TOPIC, 1);
        fixture.produceRecords(TOPIC, 1);
        fixture.verifyRecords();
        LogTopology lost = cluster.refreshTopology();
        TopicSchema lostSchema = readSchema("forgotten-unique");
        restoreCoordinators(backup);
        awaitRollback();

        DataLossReport report = fixture.acceptDataLoss();

        assertThat(String.join("\n", report.losses())).contains(NEW_TOPIC);
        assertThat(readSchema("forgotten-unique")).isEqualTo(lostSchema);
        assertThat(report.jobs()).extracting(DataLossReport.AffectedJob::name).containsExactly("forgotten");
        assertThat(fixture.awaitReplication().lastDataLoss()).isEqualTo(report);
        assertThat(fixture.getJob("canceled").state()).isEqualTo(JobState.CANCELED);
        assertThat(fixture.listTopicNames())
                .contains(NEW_TOPIC, "forgotten-unique")
                .doesNotContain("deleted");
        fixture.waitUntil(status -> fixture.getJob("forgotten").state() == JobState.RUNNING);
        fixture.createTopic("last");
        TopicInfo last = cluster.getTopic("last");
        assertThat(lost.topics()).allMatch(topic -> topic.id() < last.id());
        assertThat(lost.shards()).allMatch(shard -> shard.id() < last.shardIds().get(0));
        assertThat(fixture.findEndOffset("last", 0)).isZero();
        fixture.submitJob(JOB);
        fixture.produceRecords(TOPIC, 1);
        fixture.awaitJobProgress();
        fixture.verifyRecords();
    }

    @ParameterizedTest(name = "lostFence={0}")
    @ValueSource(booleans = {false, true})
    void jobContinuesFromABackupThatIsOlderThanItsChangelog(boolean lostFence) {
        fixture.submitJob(JOB);
        fixture.produceRecords(TOPIC, 1);
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        fixture.produceRecords(TOPIC, 15);
        if (lostFence) {
            fixture.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, JOB)));
            fixture.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, JOB)));
        }
        restoreCoordinators(backup);
        awaitRollback();

        assertThat(fixture.acceptDataLoss().jobs())
                .extracting(DataLossReport.AffectedJob::name)
                .containsExactly(JOB);

        fixture.produceRecords(TOPIC, 1);
        fixture.runForSeconds(1);
        fixture.awaitJobProgress();
        fixture.verifyRecords();
        new OutputCheck(RecoveryFixture.createSpec(JOB, List.of()), fixture.history)
                .checkOutput(fixture.getJob(JOB), new VisibilityCheck(cluster));
    }

    @Test
    void shardThatOnlyAnAbsentNodeKnewIsKeptAndItsIdIsNotReused() {
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        fixture.callAdmin((service, id) -> service.undrainNode(new AdminRequest.ChangeNode(id, "log-0")));
        fixture.runForSeconds(1);
        List<SimulatedDisk.Snapshot> oldDisks = cluster.getLogNodes().stream()
                .map(host -> host.getDisk().takeSnapshot())
                .toList();
        fixture.createTopic(NEW_TOPIC);
        fixture.produceRecords(NEW_TOPIC, 1);
        int shardId = cluster.getTopic(NEW_TOPIC).shardIds().get(0);
        SimulatedHost absent = fixture.getLogNode(3);
        assertThat(hasShardFiles(absent, shardId)).isTrue();
        cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        restoreCoordinators(backup);
        for (int index = 0; index < 3; index++) {
            fixture.getLogNode(index).getDisk().restoreSnapshot(oldDisks.get(index));
            fixture.getLogNode(index).restartProcess();
        }
        awaitRollback();
        assertThat(String.join(
                        "\n",
                        fixture.callAdmin((service, id) -> service.acceptDataLoss(
                                        new AdminRequest.AcceptDataLoss(id, List.of("log-3"), null)))
                                .losses()))
                .contains("only log nodes log-3 have recorded: newer topics with all their records");
        fixture.createTopic("last");

        absent.restartProcess();
        fixture.awaitReplication();
        fixture.runForSeconds(3);

        assertThat(cluster.getTopic("last").shardIds()).doesNotContain(shardId);
        assertThat(hasShardFiles(absent, shardId)).isTrue();
        assertThat(fixture.getStatus().warnings()).anyMatch(warning -> warning.contains("log-3 keeps the files"));
    }

    @Test
    void oldLogDiskLosesTheShardOfADeletedTopicAndCausesNoWait() {
        fixture.produceRecords(TOPIC, 1);
        int shardId = cluster.getTopic(TOPIC).shardIds().get(0);
        SimulatedHost host = fixture.getLogNode(0);
        SimulatedDisk.Snapshot oldDisk = host.getDisk().takeSnapshot();
        fixture.callAdmin((service, id) -> service.deleteTopic(new AdminRequest.DeleteTopic(id, TOPIC)));
        fixture.runForSeconds(2);
        assertThat(hasShardFiles(host, shardId)).isFalse();

        host.killProcess();
        host.getDisk().restoreSnapshot(oldDisk);
        assertThat(hasShardFiles(host, shardId)).isTrue();
        host.restartProcess();
        fixture.runForSeconds(3);

        assertThat(hasShardFiles(host, shardId)).isFalse();
        assertThat(fixture.getStatus().waitingFor()).isNull();
        assertThat(fixture.readRefusal((service, id) -> service.acceptDataLoss(new AdminRequest.AcceptDataLoss(id))))
                .contains("nothing waits");
    }

    /** A changelog is trimmed behind each commit, so it soon lacks the state at the commit in a backup. */
    @ParameterizedTest(name = "removesStage={0}")
    @ValueSource(booleans = {false, true})
    void windowsContinueExactlyFromABackupThatPredatesAnUpdate(boolean removesStage) {
        JobSpec.Window cards = createWindow(1, "card_id");
        JobSpec original = RecoveryFixture.createSpec(JOB, List.of(cards, createWindow(2, "merchant_id")));
        JobSpec expected = removesStage ? RecoveryFixture.createSpec(JOB, List.of(cards)) : original;
        fixture.submitJob(original);
        fixture.produceRecords(TOPIC, 3);
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        fixture.produceRecords(TOPIC, 2);
        fixture.callAdmin((service, id) -> service.updateJob(new AdminRequest.UpdateJob(id, expected)));
        fixture.produceRecords(TOPIC, 15);
        fixture.verifyRecords();
        fixture.produceRecords(TOPIC, 1);

        restoreCoordinators(backup);
        awaitRollback();
        fixture.acceptDataLoss();
        fixture.produceRecords(TOPIC, 2);
        fixture.awaitJobProgress();
        fixture.callAdmin((service, id) -> service.updateJob(new AdminRequest.UpdateJob(id, original)));
        fixture.runForSeconds(5);
        fixture.awaitJobProgress();

        fixture.verifyRecords();
        new OutputCheck(JobRun.createUpdated(original, fixture.getJob(JOB)), fixture.history).checkRecount();
    }

    /** Only the workers know the newer commits. Their attempt has read offsets that the log assigns again. */
    @Test
    void workersThatOutliveTheRestoreOfAColdCopyCommitNothingOfTheLostInput() {
        JobSpec spec = RecoveryFixture.createSpec(JOB, List.of(createWindow(1, "merchant_id")));
        fixture.submitJob(spec);
        fixture.produceRecords(TOPIC, 1);
        fixture.awaitJobProgress();
        cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        List<SimulatedDisk.Snapshot> disks = cluster.getLogNodes().stream()
                .map(host -> host.getDisk().takeSnapshot())
                .toList();
        fixture.runForSeconds(1);
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        cluster.getLogNodes().forEach(SimulatedHost::restartProcess);
        fixture.produceRecords(TOPIC, 2, new History());
        fixture.awaitJobProgress();
        // An idle job's workers learn of a commit with the next request. Otherwise the log waits for approval.
        fixture.runForSeconds(1);

        cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        restoreCoordinators(backup);
        fixture.runForSeconds(3);
        for (int index = 0; index < disks.size(); index++) {
            fixture.getLogNode(index).getDisk().restoreSnapshot(disks.get(index));
            fixture.getLogNode(index).restartProcess();
        }
        fixture.produceRecords(TOPIC, 4);
        fixture.runForSeconds(1);
        fixture.awaitJobProgress();

        fixture.verifyRecords();
        new OutputCheck(spec, fixture.history).checkRecount();
    }

    /** The restored cold copy assigns the ids again that the history of the backup has used. */
    @ParameterizedTest(name = "deletes={0} createdCount={1} hadRestore={2}")
    @CsvSource({
        "true, 1, false",
        "false, 1, false",
        "true, 6, false",
        "false, 6, false",
        "true, 1, true",
        "false, 6, true"
    })
    void backupOfAnAbandonedHistoryDeletesNothingOfTheCurrentOne(
            boolean deletes, int createdCount, boolean hadRestore) {
        cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        List<SimulatedDisk.Snapshot> disks = cluster.getLogNodes().stream()
                .map(host -> host.getDisk().takeSnapshot())
                .toList();
        ConsensusGroup.Backup coldCopy = cluster.getConsensus().takeBackup();
        cluster.getLogNodes().forEach(SimulatedHost::restartProcess);
        fixture.awaitReplication();
        if (hadRestore) {
            restoreCoordinators(coldCopy);
            awaitRollback();
            fixture.acceptDataLoss();
            fixture.awaitReplication();
        }
        fixture.submitJob("abandoned");
        for (int index = 0; index < createdCount; index++) {
            String name = "abandoned-" + index;
            fixture.createTopic(name);
            fixture.produceRecords(name, 1, new History());
            if (deletes) {
                fixture.callAdmin((service, id) -> service.deleteTopic(new AdminRequest.DeleteTopic(id, name)));
            }
        }
        if (deletes) {
            fixture.callAdmin((service, id) -> service.cancelJob(new AdminRequest.ChangeJob(id, "abandoned")));
        }
        ConsensusGroup.Backup abandoned = cluster.getConsensus().takeBackup();

        cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        restoreCoordinators(coldCopy);
        for (int index = 0; index < disks.size(); index++) {
            fixture.getLogNode(index).getDisk().restoreSnapshot(disks.get(index));
            fixture.getLogNode(index).restartProcess();
        }
        fixture.awaitReplication();
        cluster.forgetTopology();
        fixture.createTopic(NEW_TOPIC);
        fixture.submitJob(JOB);
        List.of(NEW_TOPIC, TOPIC).forEach(topic -> fixture.produceRecords(topic, 1));
        List<String> topicNames = fixture.listTopicNames();

        restoreCoordinators(abandoned);
        awaitFork();
        fixture.keepHistory("log-0");

        assertThat(fixture.listTopicNames()).containsExactlyInAnyOrderElementsOf(topicNames);
        fixture.awaitReplication();
        List.of(NEW_TOPIC, TOPIC).forEach(topic -> fixture.produceRecords(topic, 1));
        fixture.awaitJobProgress();
        fixture.verifyRecords();
        new OutputCheck(RecoveryFixture.createSpec(JOB, List.of()), fixture.history).checkRecount();
    }

    @Test
    void isolatedLeaderGivesNoFinalRefusalDuringARollback() {
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        fixture.createTopic(NEW_TOPIC);
        fixture.produceRecords(NEW_TOPIC, 2);
        restoreCoordinators(backup);
        awaitRollback();
        SimulatedHost leader = cluster.getConsensus().listLeadingHosts().get(0);
        cluster.getCoordinators().stream()
                .filter(peer -> !peer.equals(leader))
                .forEach(peer -> fixture.simulator.getNetwork().cutLink(leader, peer));

        var answer = cluster.chooseAdminEndpoint()
                .service()
                .deleteTopic(new AdminRequest.DeleteTopic("delete", NEW_TOPIC))
                .handle((result, failure) ->
                        ((AdminException) failure).getError().kind());
        fixture.runForSeconds(5);

        assertThat(answer).isCompletedWithValue(AdminError.Kind.NOT_LEADER);
    }

    @Test
    void approvalIsRefusedUntilTheLogNodesWithNewerCopiesHaveRegistered() {
        JobSpec.Window cards = createWindow(1, "card_id");
        JobSpec updated = RecoveryFixture.createSpec(JOB, List.of(cards, createWindow(2, "merchant_id")));
        fixture.callAdmin((service, id) ->
                service.createTopic(new AdminRequest.CreateTopic(id, "archive", 2, 1_000L, null, null)));
        fixture.submitJob(RecoveryFixture.createSpec(JOB, List.of(cards)));
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        fixture.callAdmin((service, id) -> service.undrainNode(new AdminRequest.ChangeNode(id, "log-0")));
        fixture.produceRecords(TOPIC, 2);
        fixture.getLogNode(3).killProcess();
        fixture.runForSeconds(2);
        fixture.createTopic(NEW_TOPIC);
        fixture.callAdmin((service, id) ->
                service.alterTopic(new AdminRequest.AlterTopic(id, "archive", 86_400_000L, null, null)));
        fixture.callAdmin((service, id) -> service.updateJob(new AdminRequest.UpdateJob(id, updated)));
        long updateMs = fixture.simulator.getCurrentTimeMs();
        List.of(NEW_TOPIC, "archive", TOPIC).forEach(topic -> fixture.produceRecords(topic, 2));
        fixture.awaitJobProgress();
        cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        restoreCoordinators(backup);
        fixture.getLogNode(3).restartProcess();
        awaitRollback();
        fixture.runForSeconds(4);

        for (List<String> missingNodes : List.of(List.<String>of(), List.of("log-0", "log-1"))) {
            assertThat(fixture.readRefusal((service, id) ->
                            service.acceptDataLoss(new AdminRequest.AcceptDataLoss(id, missingNodes, null))))
                    .contains("--missing-nodes log-0,log-1,log-2", "newer topics with all their records");
        }

        cluster.getLogNodes().subList(0, 3).forEach(SimulatedHost::restartProcess);
        fixture.runForSeconds(3);
        fixture.acceptDataLoss();
        fixture.awaitReplication();
        // The former retention of "archive" would delete its records within this time.
        fixture.produceRecords(TOPIC, 15);
        fixture.runForSeconds(1);
        fixture.awaitJobProgress();
        assertThat(fixture.listTopicNames()).contains(NEW_TOPIC, "merchant_id-counts");
        History retained = new History();
        fixture.readTopics(retained);
        fixture.verifyRecords();
        for (String topic : List.of(NEW_TOPIC, "archive", TOPIC)) {
            assertThat(retained.listRecords(topic)).isNotEmpty().hasSameSizeAs(fixture.history.listRecords(topic));
        }
        new OutputCheck(updated, fixture.history).checkRecountAfter("merchant_id-counts", updateMs);
    }

    @Test
    void readerOfAnOutputTopicThatIsNewerThanTheBackupFollowsItsWriter() {
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        fixture.submitJob("writer");
        fixture.produceRecords(TOPIC, 1);
        restoreCoordinators(backup);
        awaitRollback();
        fixture.acceptDataLoss();

        fixture.submitJob(new JobSpec(
                JOB,
                1,
                1,
                4,
                new SourceBuilder("writer-unique", JobSpec.Format.JSON)
                        .setEventTimeField("event_time")
                        .buildSource(),
                null,
                List.of(createWindow(1, "card_id")),
                "reader-exceptions"));

        assertThat(fixture.callAdmin((service, id) -> service.describeTopic("writer-unique"))
                        .writer())
                .isEqualTo("writer");
        fixture.produceRecords(TOPIC, 1);
        fixture.awaitJobProgress();
    }

    @Test
    void approvalKeepsADeclaredSchemaAndTheDeletionOfAnOutputTopic() {
        String schema = """
{"type": "record", "name": "Event", "fields": [{"name": "id", "type": "long"}, {"name": "card", "type": "long"}]}""";
        fixture.callAdmin((service, id) -> service.createTopic(new AdminRequest.CreateTopic(
                id, "declared", 1, null, null, new TopicSchema(JobSpec.Format.AVRO, schema))));
        fixture.submitJob("canceled");
        fixture.callAdmin((service, id) -> service.cancelJob(new AdminRequest.ChangeJob(id, "canceled")));
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        fixture.callAdmin((service, id) -> service.deleteTopic(new AdminRequest.DeleteTopic(id, "canceled-unique")));
        fixture.runForSeconds(2);
        restoreCoordinators(backup);
        awaitRollback();
        fixture.acceptDataLoss();

        assertThat(fixture.listTopicNames()).contains("canceled-exceptions").doesNotContain("canceled-unique");
        // Only a declared schema lets a job name the fields in another order.
        String reordered = schema.replace("\"id\"", "\"first\"")
                .replace("\"card\"", "\"id\"")
                .replace("\"first\"", "\"card\"");
        fixture.submitJob(new JobSpec(
                JOB,
                1,
                1,
                4,
                new SourceBuilder("declared", JobSpec.Format.AVRO)
                        .setSchema(reordered)
                        .buildSource(),
                null,
                List.of(createWindow(1, "card")),
                "exceptions"));
    }

    @Test
    void approvalDoesNotStoreTheSchemaOfAnUnchangedTopicAgain() {
        String schema = """
{"type": "record", "name": "Event", "fields": [{"name": "note", "type": "string", "default": "%s"}]}""".formatted(
                        new Random(1).longs(5_000).mapToObj(Long::toHexString).collect(Collectors.joining()));
        fixture.callAdmin((service, id) -> service.createTopic(new AdminRequest.CreateTopic(
                id, "declared", 1, null, null, new TopicSchema(JobSpec.Format.AVRO, schema))));
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        fixture.createTopic(NEW_TOPIC);
        fixture.runForSeconds(1);
        restoreCoordinators(backup);
        awaitRollback();
        long previousBytes = cluster.getConsensus().countCommittedBytes();

        fixture.acceptDataLoss();

        assertThat(cluster.getConsensus().countCommittedBytes() - previousBytes).isLessThan(schema.length() / 4);
        assertThat(readSchema("declared").toString()).hasSizeGreaterThan(schema.length() / 2);
    }

    @Test
    void backfillThatFinishedAfterTheBackupContinuesAsALiveJob() {
        JobSpec live = RecoveryFixture.createSpec(JOB, List.of());
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        fixture.produceRecords(TOPIC, 2);
        fixture.submitJob(live.replaceSource(live.source().replaceTiming(50, JobSpec.Mode.BACKFILL)));
        fixture.waitUntil(status -> fixture.getJob(JOB).state() == JobState.FINISHED);
        fixture.runForSeconds(2);
        restoreCoordinators(backup);
        awaitRollback();
        fixture.acceptDataLoss();

        fixture.callAdmin((service, id) -> service.updateJob(new AdminRequest.UpdateJob(id, live)));

        fixture.produceRecords(TOPIC, 2);
        fixture.awaitJobProgress();
        fixture.verifyRecords();
    }

    @Test
    void logNodesThatRestartedAfterTheBackupKeepServingWithoutAThird() {
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        for (SimulatedHost host : cluster.getLogNodes()) {
            host.restartProcess();
            fixture.runForSeconds(2);
            fixture.awaitReplication();
        }
        fixture.produceRecords(TOPIC, 1);
        String missingNodeId =
                cluster.getShard(cluster.getTopic(TOPIC), 0).replicas().get(2);
        fixture.simulator.getHost(missingNodeId).killProcess();
        fixture.runForSeconds(3);
        restoreCoordinators(backup);
        awaitRollback();
        fixture.callAdmin((service, id) ->
                service.acceptDataLoss(new AdminRequest.AcceptDataLoss(id, List.of(missingNodeId), null)));

        fixture.runForSeconds(3);
        fixture.produceRecords(TOPIC, 1);
        fixture.waitUntil(status -> status.unavailableShardCount() == 0);
        fixture.verifyRecords();
    }

    @ParameterizedTest(name = "isEmpty={0}, restoreCount={1}")
    @CsvSource({"true, 1", "false, 1", "true, 2", "false, 2"})
    void emptyOrStaleLogNodeThatStartsFirstHidesNoNewerTopic(boolean isEmpty, int restoreCount) {
        SimulatedHost firstNode = fixture.getLogNode(0);
        fixture.produceRecords(TOPIC, 2);
        firstNode.killProcess();
        fixture.runForSeconds(2);
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        fixture.createTopic(NEW_TOPIC);
        fixture.produceRecords(NEW_TOPIC, 2);
        cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        if (isEmpty) {
            firstNode.getDisk().listFiles().forEach(firstNode.getDisk()::deletePath);
        }

        for (int index = 0; index < restoreCount; index++) {
            restoreCoordinators(backup);
            firstNode.restartProcess();
            fixture.runForSeconds(8);
        }
        cluster.getLogNodes().subList(1, 4).forEach(SimulatedHost::restartProcess);
        awaitRollback();
        fixture.runForSeconds(3);
        fixture.acceptDataLoss();

        assertThat(fixture.listTopicNames()).contains(NEW_TOPIC);
        fixture.awaitReplication();
        fixture.verifyRecords();
    }

    @Test
    void runningStaleLogNodeThatRegistersFirstHidesNoNewerTopic() {
        SimulatedHost staleNode = fixture.simulator.getHost(
                cluster.getShard(cluster.getTopic(TOPIC), 0).replicas().get(1));
        List<SimulatedHost> otherNodes = cluster.getLogNodes().stream()
                .filter(host -> !host.equals(staleNode))
                .toList();
        cutCoordinatorLinks(List.of(staleNode));
        fixture.runForSeconds(4);
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        fixture.createTopic(NEW_TOPIC);
        fixture.produceRecords(NEW_TOPIC, 2);

        restoreCoordinators(backup);
        fixture.simulator.getNetwork().healAllLinks();
        cutCoordinatorLinks(otherNodes);
        fixture.runForSeconds(10);
        fixture.simulator.getNetwork().healAllLinks();
        awaitRollback();
        fixture.runForSeconds(5);
        fixture.acceptDataLoss();

        assertThat(fixture.listTopicNames()).contains(NEW_TOPIC);
        fixture.awaitReplication();
        fixture.verifyRecords();
    }

    @Test
    void logNodeThatWasRemovedAfterTheBackupStaysRemoved() {
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        fixture.callAdmin((service, id) -> service.removeNode(new AdminRequest.ChangeNode(id, "log-3")));
        fixture.waitUntil(
                status -> status.nodes().stream().anyMatch(node -> node.id().equals("log-3") && node.safeToStop()));
        fixture.getLogNode(3).killProcess();
        fixture.waitUntil(
                status -> status.nodes().stream().noneMatch(node -> node.id().equals("log-3")));
        fixture.runForSeconds(2);
        restoreCoordinators(backup);
        awaitRollback();
        fixture.acceptDataLoss();

        assertThat(fixture.awaitReplication().nodes())
                .extracting(NodeStatus::id)
                .doesNotContain("log-3");
    }

    @Test
    void removalsAndDrainsOfRunningNodesOutlastARestore() {
        fixture.callAdmin((service, id) -> service.removeNode(new AdminRequest.ChangeNode(id, "log-0")));
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        fixture.callAdmin((service, id) -> service.undrainNode(new AdminRequest.ChangeNode(id, "log-0")));
        fixture.callAdmin((service, id) -> service.drainNode(new AdminRequest.ChangeNode(id, "log-1")));
        fixture.callAdmin((service, id) -> service.removeNode(new AdminRequest.ChangeNode(id, "log-3")));
        fixture.callAdmin((service, id) -> service.removeNode(new AdminRequest.ChangeNode(id, "worker-0")));
        fixture.waitUntil(
                status -> cluster.refreshTopology().shards().stream().noneMatch(shard -> shard.hasCopy("log-3")));
        fixture.runForSeconds(2);
        List<String> expectedStates = listNodeStates();
        restoreCoordinators(backup);
        awaitRollback();
        fixture.acceptDataLoss();
        fixture.runForSeconds(60);

        assertThat(cluster.refreshTopology().shards()).noneMatch(shard -> shard.hasCopy("log-3"));
        assertThat(listNodeStates()).isEqualTo(expectedStates);
    }

    @Test
    void workerThatWasRemovedAndStoppedAfterTheBackupStaysRemoved() {
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        fixture.callAdmin((service, id) -> service.removeNode(new AdminRequest.ChangeNode(id, "worker-0")));
        fixture.simulator.getHost("worker-0").killProcess();
        fixture.waitUntil(
                status -> status.nodes().stream().noneMatch(node -> node.id().equals("worker-0")));
        fixture.runForSeconds(2);
        restoreCoordinators(backup);
        awaitRollback();
        fixture.acceptDataLoss();

        assertThat(fixture.awaitReplication().nodes())
                .extracting(NodeStatus::id)
                .doesNotContain("worker-0");
    }

    @Test
    void oldLogDiskFromATermThatARestoreHasLostCausesNoWait() {
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        SimulatedHost host = fixture.getLogNode(0);
        cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        fixture.produceRecords(TOPIC, 4);
        SimulatedDisk.Snapshot oldDisk = host.getDisk().takeSnapshot();
        cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        for (int index = 0; index < 2; index++) {
            fixture.runForSeconds(4);
            restoreCoordinators(backup);
            awaitRollback();
            fixture.acceptDataLoss();
            fixture.awaitReplication();
        }

        host.killProcess();
        host.getDisk().restoreSnapshot(oldDisk);
        host.restartProcess();
        fixture.runForSeconds(3);

        assertThat(fixture.getStatus().waitingFor()).isNull();
        fixture.verifyRecords();
    }

    @Test
    void emptyLogNodeThatRegistersFirstGetsItsFormerBrokerId() {
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        cluster.addLogNode();
        fixture.runForSeconds(2);
        cluster.addLogNode();
        fixture.runForSeconds(2);
        List<Integer> expectedIds = listBrokerIds();
        cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        restoreCoordinators(backup);
        fixture.getLogNode(5).getDisk().eraseFiles();
        fixture.getLogNode(5).restartProcess();
        fixture.runForSeconds(4);
        cluster.getLogNodes().subList(0, 5).forEach(SimulatedHost::restartProcess);
        awaitRollback();
        fixture.acceptDataLoss();
        fixture.awaitReplication();

        assertThat(listBrokerIds()).doesNotHaveDuplicates().isEqualTo(expectedIds);
    }

    @ParameterizedTest(name = "isInColdCopy={0}, startsFirst={1}, deletesTopics={2}, sharesTerm={3}")
    @CsvSource({
        "false, false, false, false",
        "false, true, false, false",
        "true, false, false, false",
        "true, true, false, false",
        "true, false, true, false",
        "true, true, true, false",
        "false, false, false, true",
        "false, true, false, true"
    })
    void logNodeOfAnAbandonedHistoryReplacesNoCurrentTopic(
            boolean isInColdCopy, boolean startsFirst, boolean deletesTopics, boolean sharesTerm) {
        SimulatedHost abandonedNode = forkHistory(isInColdCopy, deletesTopics, sharesTerm);
        fixture.submitJob(JOB);
        List.of(NEW_TOPIC, TOPIC).forEach(topic -> fixture.produceRecords(topic, 1));
        List<String> expectedNames = fixture.listTopicNames();

        if (startsFirst) {
            triggerRollback(abandonedNode);
        } else {
            abandonedNode.restartProcess();
        }
        assertThat(awaitFork()).contains("log nodes [log-0, log-1, log-2, log-3]", "log nodes [log-4]");
        assertThat(fixture.keepHistory(OWN_HISTORY).losses()).anyMatch(loss -> loss.contains("[log-4] are refused"));

        assertRefusedUntilEmpty(abandonedNode);
        assertThat(fixture.listTopicNames()).isEqualTo(expectedNames);
        fixture.produceRecords(TOPIC, 1);
        fixture.awaitJobProgress();
        fixture.verifyRecords();
        new OutputCheck(RecoveryFixture.createSpec(JOB, List.of()), fixture.history).checkRecount();
    }

    @ParameterizedTest(name = "isInColdCopy={0}, sharesTerm={1}")
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void restoreCommandRefusesALogNodeOfTheAbandonedHistoryWithoutAWait(boolean isInColdCopy, boolean sharesTerm) {
        fixture.produceRecords(TOPIC, 1);
        usesRestoreCommand = true;
        SimulatedHost abandonedNode = restoreColdCopy(isInColdCopy, sharesTerm, () -> deleteTopic(TOPIC));

        abandonedNode.restartProcess();

        assertRefusedUntilEmpty(abandonedNode);
        assertThat(fixture.listTopicNames()).containsExactly(TOPIC);
        fixture.verifyRecords();
    }

    @Test
    void restoreCommandEndsTheWaitForAFork() {
        fixture.produceRecords(TOPIC, 1);
        SimulatedHost abandonedNode = restoreColdCopy(true, false, () -> deleteTopic(TOPIC));
        abandonedNode.restartProcess();
        awaitFork();

        fixture.simulator.getHosts().forEach(SimulatedHost::killProcess);
        fixture.assignClusterId("restored", cluster.getLogNodes().subList(0, 4));
        fixture.simulator.getHosts().forEach(SimulatedHost::restartProcess);

        assertRefusedUntilEmpty(abandonedNode);
        fixture.verifyRecords();
    }

    @ParameterizedTest(name = "backupHasNewTopic={0}, isInColdCopy={1}")
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void metadataRestoreAdoptsNothingFromAnAbandonedLogNode(boolean backupHasNewTopic, boolean isInColdCopy) {
        fixture.produceRecords(TOPIC, 1);
        SimulatedHost abandonedNode = restoreColdCopy(isInColdCopy, false, () -> {});
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        fixture.createTopic(NEW_TOPIC);
        fixture.produceRecords(NEW_TOPIC, 1);
        if (backupHasNewTopic) {
            backup = cluster.getConsensus().takeBackup();
        }
        fixture.createTopic("after-backup");
        List<String> expectedNames = fixture.listTopicNames();
        fixture.runForSeconds(3);

        restoreCoordinators(backup);
        abandonedNode.restartProcess();
        awaitFork();
        fixture.keepHistory("log-0");

        assertRefusedUntilEmpty(abandonedNode);
        assertThat(fixture.listTopicNames()).isEqualTo(expectedNames);
        fixture.verifyRecords();
    }

    /** The node runs and is refused, since {@code cluster restore} or {@code --keep-history}, before the metadata restore. */
    @ParameterizedTest(name = "backupHasNewTopic={0}, usesRestoreCommand={1}")
    @CsvSource({"true, true", "false, true", "true, false", "false, false"})
    void metadataRestoreAdoptsNothingFromARefusedLogNode(boolean backupHasNewTopic, boolean usesRestoreCommand) {
        this.usesRestoreCommand = usesRestoreCommand;
        fixture.produceRecords(TOPIC, 1);
        SimulatedHost abandonedNode = restoreColdCopy(false, false, () -> {});
        abandonedNode.restartProcess();
        if (!usesRestoreCommand) {
            awaitFork();
            fixture.keepHistory(OWN_HISTORY);
        }
        fixture.waitUntil(status -> status.warnings().stream()
                .anyMatch(warning -> warning.contains("node log-4") && warning.contains("is refused")));
        fixture.awaitReplication();
        ConsensusGroup.Backup backup = cluster.getConsensus().takeBackup();
        fixture.createTopic(NEW_TOPIC);
        fixture.produceRecords(NEW_TOPIC, 1);
        if (backupHasNewTopic) {
            backup = cluster.getConsensus().takeBackup();
        }
        fixture.createTopic("after-backup");
        List<String> expectedNames = fixture.listTopicNames();
        fixture.runForSeconds(3);

        restoreCoordinators(backup);
        awaitRollback();
        fixture.runForSeconds(6);
        fixture.acceptDataLoss();

        assertRefusedUntilEmpty(abandonedNode);
        assertThat(fixture.listTopicNames()).isEqualTo(expectedNames);
        fixture.verifyRecords();
    }

    @Test
    void missingLogNodeOfAnAbandonedHistoryIsRefusedWhenItReturns() {
        SimulatedHost abandonedNode = forkHistory(false, false, false);
        fixture.produceRecords(NEW_TOPIC, 1);
        triggerRollback(abandonedNode);
        abandonedNode.killProcess();
        cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        fixture.keepHistory(OWN_HISTORY);

        abandonedNode.restartProcess();

        assertRefusedUntilEmpty(abandonedNode);
        fixture.verifyRecords();
    }

    @Test
    void knownLogNodeOfAnAbandonedHistoryDeletesNoTopicOfTheColdCopy() {
        fixture.produceRecords(TOPIC, 1);
        restoreColdCopy(true, false, () -> deleteTopic(TOPIC)).restartProcess();
        awaitFork();
        assertThat(fixture.readRefusal(
                        (service, id) -> service.acceptDataLoss(new AdminRequest.AcceptDataLoss(id, null, "0"))))
                .contains("no history has id=0");

        fixture.keepHistory(OWN_HISTORY);

        assertThat(fixture.listTopicNames()).contains(TOPIC);
        fixture.verifyRecords();
    }

    /** Snapshots of all nodes were restored by mistake, and three log nodes get their newer disks back. */
    @Test
    void operatorKeepsTheHistoryThatTheCoordinatorsHaveLeft() {
        fixture.submitJob(JOB);
        fixture.produceRecords(TOPIC, 1);
        fixture.simulator.getHosts().forEach(SimulatedHost::killProcess);
        List<SimulatedDisk.Snapshot> oldDisks = takeLogSnapshots();
        ConsensusGroup.Backup oldMetadata = cluster.getConsensus().takeBackup();
        fixture.simulator.getHosts().forEach(SimulatedHost::restartProcess);
        fixture.createTopic(NEW_TOPIC);
        List.of(NEW_TOPIC, TOPIC).forEach(topic -> fixture.produceRecords(topic, 2));
        fixture.awaitJobProgress();
        cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        List<SimulatedDisk.Snapshot> newDisks = takeLogSnapshots();
        restoreCoordinators(oldMetadata);
        restartLogNodes(oldDisks);
        fixture.awaitReplication();
        // The last of them have ids that the other history has never used.
        IntStream.range(0, 8).forEach(index -> fixture.createTopic("abandoned-" + index));
        fixture.runForSeconds(2);

        restartLogNodes(newDisks.subList(0, 3));
        awaitFork();
        fixture.keepHistory("log-0");
        cluster.forgetTopology();

        assertRefusedUntilEmpty(fixture.getLogNode(3));
        assertThat(fixture.listTopicNames()).contains(NEW_TOPIC).noneMatch(name -> name.startsWith("abandoned"));
        fixture.produceRecords(TOPIC, 1);
        fixture.awaitJobProgress();
        fixture.verifyRecords();
        new OutputCheck(RecoveryFixture.createSpec(JOB, List.of()), fixture.history).checkRecount();
    }

    private List<SimulatedDisk.Snapshot> takeLogSnapshots() {
        return cluster.getLogNodes().stream()
                .map(host -> host.getDisk().takeSnapshot())
                .toList();
    }

    private void restartLogNodes(List<SimulatedDisk.Snapshot> disks) {
        cluster.getLogNodes().subList(0, disks.size()).forEach(SimulatedHost::killProcess);
        for (int index = 0; index < disks.size(); index++) {
            fixture.getLogNode(index).getDisk().restoreSnapshot(disks.get(index));
            fixture.getLogNode(index).restartProcess();
        }
    }

    /** Returns the status of a fork, once an approval that names no history has been refused. */
    private String awaitFork() {
        awaitRollback();
        fixture.runForSeconds(4);
        assertThat(fixture.readRefusal((service, id) -> service.acceptDataLoss(new AdminRequest.AcceptDataLoss(id))))
                .contains("has forked", "--keep-history");
        return awaitRollback();
    }

    /** The running node stops nothing and keeps its files, through several terms. */
    private void assertRefusedUntilEmpty(SimulatedHost abandonedNode) {
        List<String> files = abandonedNode.getDisk().listFiles();
        for (int index = 0; index < 3; index++) {
            fixture.runForSeconds(8);
            assertThat(fixture.getStatus().waitingFor()).isNull();
            assertThat(fixture.getStatus().warnings())
                    .filteredOn(warning -> warning.contains("is refused"))
                    .singleElement()
                    .asString()
                    .contains("node " + abandonedNode.getName(), "abandoned history");
            cluster.getConsensus().forceElection();
        }
        assertThat(abandonedNode.getDisk().listFiles()).containsAll(files);
        abandonedNode.killProcess();
        abandonedNode.getDisk().eraseFiles();
        abandonedNode.restartProcess();
        fixture.runForSeconds(8);
        assertThat(fixture.awaitReplication().nodes())
                .anyMatch(node -> node.id().equals(abandonedNode.getName()) && node.alive());
    }

    @Test
    void backupThatNoLongerRecordsTheForkDeletesNothing() {
        fixture.produceRecords(TOPIC, 1);
        List<ConsensusGroup.Backup> backups = new ArrayList<>();
        restoreColdCopy(false, false, () -> {
            deleteTopic(TOPIC);
            truncateHistory();
            backups.add(cluster.getConsensus().takeBackup());
        });
        fixture.produceRecords(TOPIC, 1);

        restoreCoordinators(backups.get(0));
        awaitFork();
        fixture.keepHistory("log-0");

        assertThat(fixture.awaitReplication().waitingFor()).isNull();
        assertThat(fixture.listTopicNames()).containsExactly(TOPIC);
        fixture.produceRecords(TOPIC, 1);
        fixture.verifyRecords();
    }

    @Test
    void logDiskFromBeforeTheOldestRecordedTermCausesNoWaitIfItStartsFirst() {
        fixture.createTopic(NEW_TOPIC);
        fixture.produceRecords(NEW_TOPIC, 1);
        ShardInfo shard = cluster.getShard(cluster.getTopic(TOPIC), 0);
        SimulatedHost host = fixture.simulator.getHost(shard.leader());
        host.killProcess();
        deleteTopic(TOPIC);
        truncateHistory();
        cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        cluster.getCoordinators().forEach(SimulatedHost::restartProcess);

        host.restartProcess();
        fixture.runForSeconds(8);
        assertThat(hasShardFiles(host, shard.id())).isTrue();
        cluster.getLogNodes().forEach(SimulatedHost::restartProcess);
        fixture.runForSeconds(8);

        assertThat(fixture.awaitReplication().waitingFor()).isNull();
        assertThat(hasShardFiles(host, shard.id())).isFalse();
        fixture.verifyRecords();
    }

    /** Begins more terms than the metadata records. */
    private void truncateHistory() {
        for (int index = 0; index < 1_100; index++) {
            cluster.getConsensus().forceElection();
            fixture.runForSeconds(1);
            fixture.listTopicNames();
        }
        fixture.runForSeconds(3);
    }

    private void deleteTopic(String name) {
        fixture.callAdmin((service, id) -> service.deleteTopic(new AdminRequest.DeleteTopic(id, name)));
    }

    /** Restarts the cluster so that {@code abandonedNode} registers long before the other log nodes. */
    private void triggerRollback(SimulatedHost abandonedNode) {
        List<SimulatedHost> currentNodes = cluster.getLogNodes().stream()
                .filter(host -> !host.equals(abandonedNode))
                .toList();
        currentNodes.forEach(SimulatedHost::killProcess);
        cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        abandonedNode.restartProcess();
        awaitRollback();
        currentNodes.forEach(SimulatedHost::restartProcess);
        fixture.runForSeconds(3);
    }

    /** Like {@link #restoreColdCopy}, and then creates {@link #NEW_TOPIC}. */
    private SimulatedHost forkHistory(boolean isInColdCopy, boolean deletesTopics, boolean sharesTerm) {
        SimulatedHost abandonedNode = restoreColdCopy(isInColdCopy, sharesTerm, () -> {
            for (int index = 0; deletesTopics && index < 5; index++) {
                deleteTopic("abandoned-" + index);
            }
        });
        fixture.createTopic(NEW_TOPIC);
        fixture.runForSeconds(3);
        return abandonedNode;
    }

    /**
     * Takes a cold copy, creates ten topics, runs {@code abandonedChanges}, and restores the copy on all nodes but log-4,
     * which is returned stopped. With {@code sharesTerm}, the coordinators keep running while they are copied.
     */
    private SimulatedHost restoreColdCopy(boolean isInColdCopy, boolean sharesTerm, Runnable abandonedChanges) {
        if (isInColdCopy) {
            cluster.addLogNode();
            fixture.runForSeconds(3);
        }
        cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        List<SimulatedDisk.Snapshot> disks = cluster.getLogNodes().stream()
                .limit(4)
                .map(host -> host.getDisk().takeSnapshot())
                .toList();
        ConsensusGroup.Backup coldCopy = cluster.getConsensus().takeBackup();
        cluster.getLogNodes().forEach(SimulatedHost::restartProcess);
        if (!sharesTerm) {
            cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        }
        fixture.awaitReplication();
        if (!isInColdCopy) {
            cluster.addLogNode();
        }
        SimulatedHost abandonedNode = fixture.getLogNode(4);
        for (int index = 0; index < 10; index++) {
            fixture.createTopic("abandoned-" + index);
        }
        abandonedChanges.run();
        fixture.runForSeconds(3);
        // The fixture reads the topology of each host's last process, even of a killed one.
        abandonedNode.restartProcess();
        cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        cluster.getConsensus().restoreBackup(coldCopy);
        List<SimulatedHost> restoredNodes = cluster.getLogNodes().subList(0, disks.size());
        for (int index = 0; index < disks.size(); index++) {
            restoredNodes.get(index).getDisk().restoreSnapshot(disks.get(index));
        }
        if (usesRestoreCommand) {
            fixture.assignClusterId("restored", restoredNodes);
        }
        cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        restoredNodes.forEach(SimulatedHost::restartProcess);
        fixture.awaitReplication();
        cluster.forgetTopology();
        return abandonedNode;
    }

    private List<Integer> listBrokerIds() {
        return cluster.refreshTopology().nodes().stream()
                .map(LogNodeInfo::brokerId)
                .toList();
    }

    private List<String> listNodeStates() {
        return fixture.getStatus().nodes().stream()
                .filter(node -> !node.id().startsWith("coordinator-"))
                .map(node -> node.id() + "=" + node.state())
                .toList();
    }

    private TopicSchema readSchema(String topic) {
        return fixture.callAdmin((service, id) -> service.getTopicSchema(topic));
    }

    private void restoreCoordinators(ConsensusGroup.Backup backup) {
        cluster.getConsensus().restoreBackup(backup);
        cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
    }

    private String awaitRollback() {
        return fixture.waitUntil(status -> status.waitingFor() != null).waitingFor();
    }

    private void cutCoordinatorLinks(List<SimulatedHost> hosts) {
        hosts.forEach(host -> cluster.getCoordinators()
                .forEach(coordinator -> fixture.simulator.getNetwork().cutLink(host, coordinator)));
    }
}
