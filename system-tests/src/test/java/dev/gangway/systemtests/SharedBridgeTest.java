package dev.gangway.systemtests;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.KafkaBroker;
import dev.gangway.systemtests.support.KafkaClients;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.Waiting;
import dev.gangway.testsupport.TestPorts;
import dev.gangway.verifier.recount.LogRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Several processes copy one topic from Kafka and back, while they fail and their number changes. */
class SharedBridgeTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--workers=1 --slots=1 --log-nodes=1 --coordinators=1");

    private static final int PARTITION_COUNT = 6;

    private final List<Command> processes = new ArrayList<>();
    private final AtomicInteger sentCount = new AtomicInteger();
    private Path kafkaConfig;
    private KafkaClients kafka;

    /** The import and the export of one process index. */
    private record Bridges(List<Command> commands) {
        void sendSignal(String signal) throws IOException {
            for (Command command : commands) {
                command.requireRunning().sendSignal(signal);
            }
        }

        void waitForMessage(String message) {
            for (Command command : commands) {
                Waiting.waitUntil(() -> command.requireRunning().readStderr(), text -> text.contains(message));
            }
        }
    }

    @AfterEach
    void closeProcesses() throws IOException {
        for (Command process : processes) {
            System.err.println(process.readStderr());
            process.close();
        }
    }

    @Test
    void copiesEachRecordOnceAndInOrder(@TempDir Path directory) throws Exception {
        try (KafkaBroker broker = new KafkaBroker(directory, TestPorts.getBasePort() + 990)) {
            kafkaConfig = broker.writeClientConfig("secret");
            kafka = broker.getClients();
            kafka.createTopic("source", PARTITION_COUNT);
            kafka.createTopic("target", PARTITION_COUNT);
            CLUSTER.getClients().createTopic("copy", PARTITION_COUNT);
            try (EventProducer producer = new EventProducer(kafka, "source")) {
                producer.repeatTask(2, () -> {
                    int number = sentCount.getAndIncrement();
                    producer.sendValue(
                            number % PARTITION_COUNT, Integer.toString(number).getBytes(US_ASCII));
                });
                changeProcesses();
            }
            waitUntilCopied();

            assertThat(readTarget())
                    .isEqualTo(IntStream.range(0, sentCount.get())
                            .boxed()
                            .collect(Collectors.groupingBy(number -> number % PARTITION_COUNT)));
        }
    }

    private void changeProcesses() throws IOException {
        Bridges single = startBridges(0, 1);
        single.waitForMessage("copying");
        waitUntilCopied();

        // A higher count takes over from the running process, and covers the index that has not started.
        Bridges first = startBridges(0, 2);
        first.waitForMessage("task 0-of-2: copying");
        first.waitForMessage("task 1-of-2: copying");
        single.waitForMessage("on standby");
        Bridges second = startBridges(1, 2);
        second.waitForMessage("task 1-of-2: copying");
        first.waitForMessage("task 1-of-2: on standby");
        waitUntilCopied();

        single.sendSignal("STOP");
        first.sendSignal("STOP");
        second.waitForMessage("task 0-of-2: copying");
        waitUntilCopied();
        first.sendSignal("CONT");
        first.waitForMessage("task 0-of-2: retrying");
        waitUntilCopied();

        // The single process continues from the positions of both tasks. One of those only pauses.
        first.sendSignal("KILL");
        second.sendSignal("STOP");
        single.sendSignal("CONT");
        waitUntilCopied();
        second.sendSignal("CONT");
        second.waitForMessage("task 1-of-2: retrying");
        waitUntilCopied();
    }

    @Test
    void refusesAnIndexBeyondTheProcessCount() throws IOException {
        Command.Result result = CLUSTER.runCommand(
                "bridge export", "--kafka-config=unread", "--processes=2", "--process-index=2", "copy", "target");

        assertThat(result.requireExitCode(2).stderr()).contains("--process-index must be from 0 to 1");
    }

    private Bridges startBridges(int processIndex, int processCount) throws IOException {
        List<Command> commands = new ArrayList<>();
        for (String direction : List.of("import source copy", "export copy target")) {
            commands.add(CLUSTER.startCommand(
                    "bridge " + direction,
                    "--kafka-config=" + kafkaConfig,
                    "--threads=2",
                    "--processes=" + processCount,
                    "--process-index=" + processIndex));
        }
        processes.addAll(commands);
        return new Bridges(commands);
    }

    /** Waits until every partition of the target has all numbers that were sent before the call. */
    private void waitUntilCopied() {
        int count = sentCount.get();
        Waiting.waitUntil(
                () -> readTarget().values().stream()
                        .flatMap(List::stream)
                        .filter(number -> number < count)
                        .count(),
                copiedCount -> copiedCount >= count);
    }

    private Map<Integer, List<Integer>> readTarget() {
        return kafka.readTopics(List.of("target"), "read_committed").stream()
                .collect(Collectors.groupingBy(
                        LogRecord::partition,
                        Collectors.mapping(
                                record -> Integer.valueOf(new String(record.value(), US_ASCII)), Collectors.toList())));
    }
}
