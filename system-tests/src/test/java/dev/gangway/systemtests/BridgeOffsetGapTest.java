package dev.gangway.systemtests;

import static dev.gangway.systemtests.support.TestJob.CARD_COUNTS;
import static dev.gangway.systemtests.support.TestJob.INPUT;
import static dev.gangway.systemtests.support.TestJob.UNIQUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.CountRow;
import dev.gangway.systemtests.support.Event;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.KafkaBroker;
import dev.gangway.systemtests.support.KafkaClients;
import dev.gangway.systemtests.support.ShardBackup;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import dev.gangway.systemtests.support.Waiting;
import dev.gangway.testsupport.TestPorts;
import dev.gangway.verifier.recount.LogRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Bridges and a chained job continue across the offset gap of an accepted loss. All events have one card. */
class BridgeOffsetGapTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--workers=1 --slots=24 --log-nodes=1 --coordinators=1");

    private static final String SOURCE = "payments";
    private static final String RUNNING_TARGET = "running-export";
    private static final String RESTARTED_TARGET = "restarted-export";
    private static final String SUCCESSOR_TARGET = "successor-export";
    private static final int EVENT_COUNT = 100;

    private final Map<String, Command> bridgesByTarget = new HashMap<>();
    private final List<ByteBuffer> sentValues = new ArrayList<>();
    private final List<TestJob> jobs = new ArrayList<>();
    private Path kafkaConfig;

    @Test
    void copiesAndCountsEachEventOnce(@TempDir Path directory) throws Exception {
        try (KafkaBroker broker = new KafkaBroker(directory, TestPorts.getBasePort() + 990)) {
            KafkaClients kafka = broker.getClients();
            kafka.createTopic(SOURCE, 2);
            kafkaConfig = broker.writeClientConfig("secret");
            TestJob writer = submitJob(CLUSTER.createJob("writer", 2).setField("/source/mode", "bridged"));
            submitJob(defineJobWithoutDeduplication("reader", writer.getTopic(UNIQUE)));
            submitJob(defineJobWithoutDeduplication("counter", writer.getTopic(INPUT))
                    .setField("/source/mode", "bridged"));
            restartBridge("import", SOURCE, writer.getTopic(INPUT));
            restartBridge("export", writer.getTopic(UNIQUE), RUNNING_TARGET);
            restartBridge("export", writer.getTopic(UNIQUE), RESTARTED_TARGET);

            ShardBackup backup = new ShardBackup(CLUSTER, directory.resolve("shards"));
            sendAndExportEvents(kafka);
            backup.saveShards();
            sendAndExportEvents(kafka);
            backup.restoreShards();
            jobs.forEach(TestJob::switchToSuccessor);
            // The position of the old topic's export is in the gap, above the end of each partition.
            restartBridge("export", "writer-" + UNIQUE, RESTARTED_TARGET);
            restartBridge("export", writer.getTopic(UNIQUE), SUCCESSOR_TARGET);
            sendEvents(kafka);
            restartBridge("import", SOURCE, writer.getTopic(INPUT));
            sendEvents(kafka);

            assertThat(writer.readTopic(INPUT)).anyMatch(record -> record.offset() > Integer.MAX_VALUE);
            assertSentValues(writer.readTopic(INPUT));
            // A reader's windows of one hour make the successors start with the first event.
            assertSentValues(writer.readTopic(UNIQUE));
            assertExportedValues(kafka, SUCCESSOR_TARGET);
            for (String target : List.of(RUNNING_TARGET, RESTARTED_TARGET)) {
                bridgesByTarget.get(target).requireRunning();
                assertThat(kafka.readTopics(List.of(target), "read_committed")).hasSize(2 * EVENT_COUNT);
            }
            jobs.forEach(BridgeOffsetGapTest::assertCountsOfAllEvents);
        } finally {
            for (Command bridge : bridgesByTarget.values()) {
                System.err.print(bridge.readStderr());
                bridge.close();
            }
        }
    }

    private static TestJob defineJobWithoutDeduplication(String name, String topic) throws IOException {
        return CLUSTER.defineJob(name).setField("/source/topic", topic).removeDeduplication();
    }

    private TestJob submitJob(TestJob job) throws IOException {
        jobs.add(job);
        return job.setField("/source/max_out_of_orderness", "2s")
                .setField("/windows/0/sizes", "[10s, 1h]")
                .submitJob();
    }

    private void restartBridge(String direction, String source, String target) throws Exception {
        if (bridgesByTarget.containsKey(target)) {
            bridgesByTarget.remove(target).requireRunning().close();
        }
        List<String> arguments = new ArrayList<>(List.of(source, target, "--kafka-config=" + kafkaConfig));
        if (direction.equals("import")) {
            arguments.add("--retry-timeout=1s");
        }
        Command bridge = CLUSTER.startCommand("bridge " + direction, arguments.toArray());
        bridgesByTarget.put(target, bridge);
        Waiting.waitUntil(() -> bridge.requireRunning().readStderr(), text -> text.contains("copying"));
    }

    private void sendAndExportEvents(KafkaClients kafka) throws InterruptedException {
        sendEvents(kafka);
        assertExportedValues(kafka, RUNNING_TARGET);
        assertExportedValues(kafka, RESTARTED_TARGET);
    }

    private void sendEvents(KafkaClients kafka) throws InterruptedException {
        try (EventProducer producer = new EventProducer(kafka, SOURCE)) {
            for (int index = 0; index < EVENT_COUNT; index++) {
                Event event = new Event(sentValues.size(), 1, System.currentTimeMillis());
                sentValues.add(ByteBuffer.wrap(event.encodeAvro()));
                producer.sendValue(index % 2, event.encodeAvro());
            }
        }
        long endMs = System.currentTimeMillis();
        for (TestJob job : jobs) {
            job.waitForCommit(endMs);
        }
    }

    private void assertExportedValues(KafkaClients kafka, String target) {
        assertSentValues(Waiting.waitUntil(
                () -> kafka.readTopics(List.of(target), "read_committed"),
                records -> records.size() >= sentValues.size()));
    }

    private void assertSentValues(List<LogRecord> records) {
        assertThat(records.stream()
                        .filter(record -> !record.isOnlyProgress())
                        .map(record -> ByteBuffer.wrap(record.value())))
                .hasSameSizeAs(sentValues)
                .containsExactlyInAnyOrderElementsOf(sentValues);
    }

    /** The import has copied the lost events again, and each successor counts them once. */
    private static void assertCountsOfAllEvents(TestJob job) {
        assertThat(job.readCountRows(CARD_COUNTS).stream()
                        .mapToLong(CountRow::largeWindowCount)
                        .max())
                .as(job.getName())
                .hasValue(4 * EVENT_COUNT);
    }
}
