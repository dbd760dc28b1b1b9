package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.cluster.RecoveryReport.Wait;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.testsupport.KnownIssue;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An approval covers the loss that it reports, and every other loss of that shard needs its own.
 * {@code -Dgangway.approvalSeedCount=N} runs more seeds.
 */
@Execution(ExecutionMode.CONCURRENT)
class RandomApprovalTest {
    enum FirstLoss {
        ABANDONED_REPLICA,
        END,
        SEGMENT
    }

    enum SecondLoss {
        SEGMENT_BEFORE_APPROVAL,
        SEGMENT_AFTER_APPROVAL,
        /** Occurs before the approval reaches the log nodes. */
        END
    }

    static Stream<Arguments> listCases() {
        return LongStream.range(0, Long.getLong("gangway.approvalSeedCount", 1))
                .boxed()
                .flatMap(seed -> Stream.of(FirstLoss.values())
                        .flatMap(first -> Stream.of(SecondLoss.values())
                                // One report covers all the damaged segments that are known.
                                .filter(second ->
                                        first != FirstLoss.SEGMENT || second != SecondLoss.SEGMENT_BEFORE_APPROVAL)
                                .flatMap(second ->
                                        Stream.of(7, 8).map(version -> Arguments.of(seed, first, second, version)))));
    }

    @ParameterizedTest(name = "seed={0}, first={1}, second={2}, clusterVersion={3}")
    @MethodSource("listCases")
    void secondLossNeedsItsOwnApproval(long seed, FirstLoss first, SecondLoss second, int clusterVersion)
            throws Exception {
        RecoveryFixture fixture = clusterVersion == 7
                ? RecoveryFixture.createBeforeFinalization(3, seed)
                : new RecoveryFixture(3, seed, 8);
        SimulatedCluster cluster = fixture.cluster;
        Random random = new Random(fixture.simulator.getRandom().nextLong());
        String directory = "shards/" + cluster.getTopic(TOPIC).shardIds().get(0);
        fixture.produceRecords(TOPIC, 1);
        Runnable restoreOldestFiles = fixture.saveDirectories(List.of(directory));
        fixture.produceRecords(TOPIC, 4);
        fixture.runForSeconds(1);
        List<String> segments = fixture.getLogNode(0).getDisk().listFiles().stream()
                .filter(path -> path.startsWith(directory + "/") && path.endsWith("/log"))
                .sorted()
                .toList();
        int firstIndex = random.nextInt(segments.size() / 2 - 1);
        String secondSegment = segments.get(firstIndex + 1 + random.nextInt(2));

        if (second == SecondLoss.SEGMENT_BEFORE_APPROVAL) {
            damageSegment(cluster, secondSegment);
        }
        Runnable restoreFiles = fixture.saveDirectories(List.of(directory));
        switch (first) {
            case ABANDONED_REPLICA -> {
                cluster.getLogNodes().forEach(SimulatedHost::killProcess);
                fixture.getLogNode(1).getDisk().eraseFiles();
                cluster.getLogNodes().subList(0, 2).forEach(SimulatedHost::restartProcess);
            }
            case END -> {
                fixture.produceRecords(TOPIC, 1, new History());
                restoreFiles.run();
            }
            case SEGMENT -> {
                damageSegment(cluster, segments.get(firstIndex));
                cluster.getLogNodes().forEach(SimulatedHost::restartProcess);
            }
        }
        fixture.runForSeconds(4);
        readRecords(fixture);
        if (second == SecondLoss.END) {
            cluster.getCoordinators()
                    .forEach(coordinator -> cluster.getLogNodes()
                            .forEach(host -> fixture.simulator.getNetwork().cutOneWay(coordinator, host)));
        }
        if (first == FirstLoss.ABANDONED_REPLICA) {
            fixture.callAdmin((service, id) -> service.abandonReplicas(new AdminRequest.ChangeNode(id, "log-2")));
        } else {
            fixture.acceptDataLoss();
        }
        assertThat(fixture.getStatus().lastDataLoss().losses())
                .singleElement()
                .matches(loss -> loss.contains("older records") == (first == FirstLoss.SEGMENT));

        if (second == SecondLoss.END) {
            restoreOldestFiles.run();
            fixture.simulator.getNetwork().healAllLinks();
        } else if (second == SecondLoss.SEGMENT_AFTER_APPROVAL) {
            fixture.runForSeconds(1);
            damageSegment(cluster, secondSegment);
        }
        fixture.runForSeconds(4);
        readRecords(fixture);

        // Cluster version 7 stores no approved end.
        KnownIssue.expectFailureIf(
                clusterVersion == 7 && second == SecondLoss.END,
                "unfinalized-recovery",
                "but was: NONE",
                () -> assertShardWaitsForApproval(fixture, second));
    }

    private static void assertShardWaitsForApproval(RecoveryFixture fixture, SecondLoss second) {
        assertThat(fixture.getStatus().shards().get(0).waitsFor())
                .isEqualTo(second == SecondLoss.END ? Wait.RECORDED_POSITION : Wait.SEALED_SEGMENTS);
        assertThat(fixture.acceptDataLoss().losses())
                .singleElement()
                .asString()
                .contains(second == SecondLoss.END ? "bytes at the end" : "older records");
        fixture.runForSeconds(3);
        fixture.waitUntil(status ->
                status.shards().get(0).available() && status.shards().get(0).waitsFor() == Wait.NONE);
    }

    /** A read finds damage before the scrubber does. Each read starts at its own offset, so none depends on a damaged entry before it. */
    private static void readRecords(RecoveryFixture fixture) {
        TopicInfo topic = fixture.cluster.getTopic(TOPIC);
        PartitionService service = fixture.cluster
                .getLogEndpoint(fixture.cluster.getShard(topic, 0).leader())
                .service();
        for (int partition = 0; partition < topic.partitionCount(); partition++) {
            PartitionService.OffsetRange range = service.getOffsetRange(topic.id(), partition);
            for (long offset = range.startOffset(); offset < range.endOffset(); offset += 10) {
                service.readPartition(
                        topic.id(),
                        partition,
                        offset,
                        1 << 20,
                        result -> result.batches().release());
            }
        }
        fixture.runForSeconds(2);
    }

    /** Damages the same entry in every copy. */
    private static void damageSegment(SimulatedCluster cluster, String path) {
        cluster.getLogNodes().stream()
                .map(SimulatedHost::getDisk)
                .filter(disk -> disk.listFiles().contains(path))
                .forEach(disk -> disk.corruptFile(path, disk.readFile(path).length / 2));
    }
}
