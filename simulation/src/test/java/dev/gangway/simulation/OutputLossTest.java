package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.control.ConsumerOffset;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.cluster.ConsensusGroup;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The newest rows are gone from every replica of an output shard. The job's input and state are intact. */
class OutputLossTest {
    private static final String OUTPUT = JOB + "-unique";

    private final RecoveryFixture fixture = new RecoveryFixture(3);
    private Runnable restoreOldOutput;

    @BeforeEach
    void writeRows() {
        fixture.submitJob(JOB);
        fixture.produceRecords(TOPIC, 2);
        restoreOldOutput = fixture.saveShards(TopicKind.OUTPUT);
        fixture.produceRecords(TOPIC, 2);
        fixture.runForSeconds(1);
        fixture.awaitJobProgress();
    }

    @Test
    void consumerGroupBeyondTheEndOfAPartitionIsMovedBack() {
        int topicId = fixture.cluster.getTopic(OUTPUT).id();
        long formerEndOffset = fixture.findEndOffset(OUTPUT, 0);
        ConsumerOffset behind = new ConsumerOffset(topicId, 1, 1, "");
        List<ConsumerOffset> offsets = List.of(new ConsumerOffset(topicId, 0, formerEndOffset, "note"), behind);
        commitOffsets(offsets);

        acceptLossOfRows();

        long endOffset = fixture.findEndOffset(OUTPUT, 0);
        assertThat(endOffset).isBetween(1L, formerEndOffset - 1);
        assertThat(fetchOffsets().offsets()).containsExactly(new ConsumerOffset(topicId, 0, endOffset, "note"), behind);
    }

    /** The second loss also takes the first gap, and the records after it. */
    @Test
    void consumerThatKeepsItsOffsetReadsTheFirstNewRecordAfterEachLoss() {
        Runnable restoreOldShards = fixture.saveShards(TopicKind.INPUT);
        fixture.produceRecords(TOPIC, 2);
        for (int lossIndex = 0; lossIndex < 2; lossIndex++) {
            fixture.runForSeconds(1);
            fixture.awaitJobProgress();
            long consumerOffset = fixture.findEndOffset(TOPIC, 0);
            acceptLoss(restoreOldShards);
            long remainingEndOffset = fixture.findEndOffset(TOPIC, 0);
            assertThat(remainingEndOffset).isLessThan(consumerOffset);
            assertThat(readBaseOffset(TOPIC, consumerOffset)).isEmpty();

            fixture.produceRecords(TOPIC, 4, new History());
            fixture.awaitJobProgress();
            assertThat(readBaseOffset(TOPIC, consumerOffset))
                    .isPresent()
                    .isEqualTo(readBaseOffset(TOPIC, remainingEndOffset));
        }
        fixture.checkSuccessors(RecoveryFixture.createSpec(JOB, List.of()));
    }

    @Test
    void offsetFloorAndSuccessorSurviveTheRestoreOfAnOlderBackup() {
        ConsensusGroup.Backup backup = fixture.cluster.getConsensus().takeBackup();
        Runnable restoreOldInput = fixture.saveShards(TopicKind.INPUT);
        fixture.produceRecords(TOPIC, 2);
        long consumerOffset = fixture.findEndOffset(TOPIC, 0);
        acceptLoss(restoreOldInput);
        assertThat(fixture.findEndOffset(TOPIC, 0)).isLessThan(consumerOffset);
        fixture.cluster.getConsensus().restoreBackup(backup);
        fixture.cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        fixture.waitUntil(status -> status.waitingFor() != null);
        fixture.acceptDataLoss();
        fixture.runForSeconds(3);
        fixture.produceRecords(TOPIC, 4, new History());
        fixture.awaitJobProgress();

        assertThat(readBaseOffset(TOPIC, consumerOffset).orElseThrow()).isGreaterThan(consumerOffset);
        fixture.checkSuccessors(RecoveryFixture.createSpec(JOB, List.of()));
    }

    @Test
    void lostRowsAreComputedAgain() {
        int rowCount = countRows();
        long consumerOffset = fixture.findEndOffset(OUTPUT, 0);
        fixture.callAdmin((service, id) ->
                service.alterTopic(new AdminRequest.AlterTopic(id, OUTPUT, 3_600_000L, 1L << 30, null)));

        acceptLossOfRows();

        assertThat(countRows()).isEqualTo(rowCount);
        fixture.produceRecords(TOPIC, 2);
        fixture.awaitJobProgress();
        fixture.checkSuccessors(RecoveryFixture.createSpec(JOB, List.of()));
        assertThat(readBaseOffset(OUTPUT, consumerOffset)).isEmpty();
        TopicInfo topic = fixture.cluster.getTopic(OUTPUT + ".successor-1");
        assertThat(List.of(topic.retentionMs(), topic.retentionBytes())).containsExactly(3_600_000L, 1L << 30);
    }

    private void acceptLossOfRows() {
        acceptLoss(restoreOldOutput);
    }

    /** Of the first batch that a fetch from partition 0 returns. */
    private Optional<Long> readBaseOffset(String topicName, long offset) {
        TopicInfo topic = fixture.cluster.getTopic(topicName);
        List<PartitionService.ReadResult> results = new ArrayList<>();
        fixture.cluster
                .getLogEndpoint(fixture.cluster.getShard(topic, 0).leader())
                .<PartitionService.ReadResult>sendRequest(
                        1_000,
                        (service, reply) -> service.readPartition(topic.id(), 0, offset, 1, reply),
                        result -> results.add(result.orElseThrow()));
        fixture.simulator.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(2));
        ByteBuf batches = results.get(0).batches();
        try {
            assertThat(results.get(0).status()).isEqualTo(PartitionService.Status.OK);
            return batches.isReadable() ? Optional.of(batches.readLong()) : Optional.empty();
        } finally {
            batches.release();
        }
    }

    private void acceptLoss(Runnable restoreOldShards) {
        restoreOldShards.run();
        fixture.runForSeconds(5);
        fixture.acceptDataLoss();
        fixture.awaitJobProgress();
    }

    private int countRows() {
        return fixture.readSplicedTopics().listRecords(OUTPUT).size();
    }

    @ParameterizedTest(name = "usesRestoreCommand={0}")
    @ValueSource(booleans = {false, true})
    void backupOfAnAbandonedHistoryMovesNoConsumerGroupPastUnreadRecords(boolean usesRestoreCommand) {
        int topicId = fixture.cluster.getTopic(TOPIC).id();
        long forkOffset = fixture.findEndOffset(TOPIC, 0);
        List<SimulatedHost> logNodes = fixture.cluster.getLogNodes();
        logNodes.forEach(SimulatedHost::killProcess);
        List<SimulatedDisk.Snapshot> disks =
                logNodes.stream().map(host -> host.getDisk().takeSnapshot()).toList();
        ConsensusGroup.Backup coldCopy = fixture.cluster.getConsensus().takeBackup();
        logNodes.forEach(SimulatedHost::restartProcess);
        fixture.produceRecords(TOPIC, 1, new History());
        commitOffsets(List.of(new ConsumerOffset(topicId, 0, fixture.findEndOffset(TOPIC, 0), "")));
        ConsensusGroup.Backup abandoned = fixture.cluster.getConsensus().takeBackup();
        logNodes.forEach(SimulatedHost::killProcess);
        fixture.cluster.getConsensus().restoreBackup(coldCopy);
        for (int index = 0; index < disks.size(); index++) {
            logNodes.get(index).getDisk().restoreSnapshot(disks.get(index));
        }
        if (usesRestoreCommand) {
            fixture.assignClusterId("restored", logNodes);
        }
        fixture.cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        logNodes.forEach(SimulatedHost::restartProcess);
        fixture.awaitReplication();
        fixture.cluster.forgetTopology();
        fixture.produceRecords(TOPIC, 3);

        fixture.cluster.getConsensus().restoreBackup(abandoned);
        fixture.cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        if (usesRestoreCommand) {
            fixture.waitUntil(status -> status.warnings().stream()
                            .filter(warning ->
                                    warning.startsWith("node log-") && warning.contains("clusterId=restored"))
                            .count()
                    == logNodes.size());
            // The operator has no other backup.
            fixture.cluster.getConsensus().restoreBackup(abandoned);
            fixture.assignClusterId("restored", List.of());
            fixture.cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        }
        fixture.runForSeconds(8);
        assertThat(fixture.getStatus().waitingFor()).contains("has forked");
        assertThat(fixture.keepHistory("log-0").losses()).anyMatch(loss -> loss.contains("all consumer offsets"));
        fixture.awaitReplication();

        assertThat(fetchOffsets().offsets())
                .singleElement()
                .satisfies(offset -> assertThat(offset.offset()).isLessThanOrEqualTo(forkOffset));
        fixture.verifyRecords();
    }

    private void commitOffsets(List<ConsumerOffset> offsets) {
        long version = fetchOffsets().version();
        assertThat(requestCoordinator(id -> new NodeMessage.CommitOffsets(
                                id, version, new NodeMessage.Origin(1, 0, true), "group", "", offsets))
                        .status())
                .isEqualTo(Reply.Status.OK);
    }

    private Reply fetchOffsets() {
        return requestCoordinator(id -> new NodeMessage.FetchOffsets(id, "group"));
    }

    private Reply requestCoordinator(LongFunction<NodeMessage> factory) {
        List<Optional<Reply>> replies = new ArrayList<>();
        fixture.cluster
                .getLogEndpoint("log-0")
                .<Reply>sendRequest(
                        1_000, (service, reply) -> service.requestCoordinator(factory, reply), replies::add);
        fixture.simulator.runUntil(() -> !replies.isEmpty(), Duration.ofSeconds(2));
        return replies.get(0).orElseThrow();
    }
}
