package dev.gangway.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.node.PartitionService.ProducedBatch;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.client.AdminSession;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.client.ModelConsumers;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.scenario.ClusterShape;
import dev.gangway.simulation.scenario.Experiments;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each job has a backlog of several times its workers' memory, which must stay in the log. */
class BacklogTest {
    private static final String TOPIC = "events";
    private static final int PARTITION_COUNT = 3;
    private static final long LOOP_MEMORY_BYTES = 2 << 20;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final Simulator simulator = new Simulator(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            simulator,
            new ClusterShape(1, 1, 2, 1, 8, LOOP_MEMORY_BYTES, 1 << 20, 1 << 20, 50, 5_000, true, Experiments.NONE));
    private final AdminSession admin = new AdminSession(cluster, "request");
    private final List<String> sentValues = new ArrayList<>();
    private int nextId;

    enum Order {
        SORTED,
        REVERSED,
        SHUFFLED
    }

    @BeforeEach
    void createTopic() {
        simulator.runFor(Duration.ofSeconds(3));
        admin.awaitResult(
                (service, requestId) -> service.createTopic(
                        new AdminRequest.CreateTopic(requestId, TOPIC, PARTITION_COUNT, null, null, null)),
                TIMEOUT);
    }

    /** Like a hold, the disorder keeps the watermark below all input until the input has ended. */
    @Test
    void inputAboveTheWatermarkSurvivesARestartAndIsEmittedOnce() {
        submitJob(JobSpec.Mode.LIVE, 10_000);
        for (int tick = 0; tick < 400; tick++) {
            long nowMs = simulator.getCurrentTimeMs();
            appendBatch(
                    tick,
                    Compression.NONE,
                    IntStream.range(0, 60)
                            .mapToObj(index -> formatEvent(nowMs - index, 650))
                            .toList());
        }
        long endMs = simulator.getCurrentTimeMs();
        awaitJob(job -> job.committedWatermark() > endMs - 6_000);
        cluster.getWorkers().get(0).killProcess();

        assertThat(awaitJob(job -> job.committedWatermark() > endMs).restartCount())
                .isEqualTo(1);
        assertUniqueRows();
    }

    @Test
    void budgetsCountDecompressedBytes() {
        for (int tick = 0; tick < 300; tick++) {
            appendBatch(tick, Compression.gzip().build(), List.of(formatEvent(simulator.getCurrentTimeMs(), 60_000)));
        }
        long endMs = simulator.getCurrentTimeMs();
        simulator.runFor(Duration.ofSeconds(3));
        submitJob(JobSpec.Mode.LIVE, 50);

        assertThat(awaitJob(job -> job.committedWatermark() > endMs).restartCount())
                .isZero();
        assertUniqueRows();
    }

    /** Every id has a copy in another batch, and one event in each batch is a day later than the others. */
    @ParameterizedTest
    @EnumSource
    void backfillInAnyOrderSurvivesARestartAndIsEmittedOnce(Order order) {
        List<String> values = new ArrayList<>();
        for (int index = 0; index < 15_000; index++) {
            values.add(formatEvent(1_000_000 + 500L * index + (index % 200 == 1 ? 86_400_000 : 0), 400));
        }
        List<String> events = List.copyOf(values);
        values.addAll(events);
        switch (order) {
            case SORTED -> values.sort(Comparator.comparingInt(value -> Integer.parseInt(value.split("[:,]", 3)[1])));
            case REVERSED -> Collections.reverse(values);
            case SHUFFLED -> Collections.shuffle(values, new Random(1));
        }
        for (int index = 0; index < values.size() / 200; index++) {
            appendBatch(index, Compression.NONE, values.subList(200 * index, 200 * index + 200));
        }
        sentValues.clear();
        sentValues.addAll(events);
        submitJob(JobSpec.Mode.BACKFILL, 50);
        awaitJob(job -> job.committedWatermark() > 4_000_000);
        cluster.getWorkers().get(0).killProcess();

        assertThat(awaitJob(job -> job.state() == JobState.FINISHED).restartCount())
                .isEqualTo(1);
        assertUniqueRows();
        assertThat(readValues("exceptions")).isEmpty();
    }

    @Test
    void backfillOfOnlyMalformedRecordsReportsEach() {
        for (int index = 0; index < 150; index++) {
            appendBatch(index, Compression.NONE, Collections.nCopies(400, "x"));
        }
        submitJob(JobSpec.Mode.BACKFILL, 50);
        awaitJob(job -> job.state() == JobState.FINISHED);

        List<String> rows = readValues("exceptions");
        assertThat(rows.size())
                .isEqualTo(sentValues.size())
                .isEqualTo(Set.copyOf(rows).size());
        assertThat(rows).allMatch(row -> row.contains("\"watermark\":" + Watermarks.MIN));
    }

    @Test
    void lateCountOmitsDroppedCopies() {
        submitJob(JobSpec.Mode.LIVE, 50);
        // The watermark of a topic that has never had a record trails the clock by producer_timeout.
        appendBatch(1, Compression.NONE, List.of(formatEvent(simulator.getCurrentTimeMs(), 0)));
        simulator.runFor(Duration.ofSeconds(20));
        String onTime = formatEvent(simulator.getCurrentTimeMs(), 0);
        String late = formatEvent(simulator.getCurrentTimeMs(), 0);
        appendBatch(0, Compression.NONE, List.of(onTime));
        simulator.runFor(Duration.ofMillis(500));
        appendBatch(1, Compression.NONE, List.of(onTime, onTime, late, late));
        simulator.runFor(Duration.ofSeconds(5));

        JobStatus job = awaitJob(status -> status.metrics() != null);
        assertThat(job.metrics().lateCount()).isEqualTo(1);
        assertThat(job.metrics().duplicateCount()).isEqualTo(3);
    }

    private String formatEvent(long timeMs, int paddingBytes) {
        return "{\"id\":" + nextId++ + ",\"time\":" + timeMs + ",\"padding\":\"" + "x".repeat(paddingBytes) + "\"}";
    }

    /** Takes 20 ms. */
    private void appendBatch(int batchIndex, Compression compression, List<String> values) {
        sentValues.addAll(values);
        SimpleRecord[] records = values.stream()
                .map(value -> new SimpleRecord(0, value.getBytes(UTF_8)))
                .toArray(SimpleRecord[]::new);
        var batch = new ProducedBatch(
                batchIndex % PARTITION_COUNT,
                Unpooled.wrappedBuffer(
                        MemoryRecords.withRecords(compression, records).buffer()),
                result -> {});
        int topicId = cluster.getTopic(TOPIC).id();
        var log = cluster.getLogEndpoint("log-0");
        log.loop().executeTask(() -> log.service().appendBatches(1, topicId, List.of(batch)));
        simulator.runFor(Duration.ofMillis(20));
    }

    private void submitJob(JobSpec.Mode mode, long disorderMs) {
        JobSpec.Source source = new SourceBuilder(TOPIC, JobSpec.Format.JSON)
                .setEventTimeField("time")
                .setMaxOutOfOrdernessMs(disorderMs)
                .setMaxClockSkewMs(1_000)
                .setFailoverTimeoutMs(45_000)
                .setMode(mode)
                .buildSource();
        JobSpec job = new JobSpec(
                "job", 2, 1, 4, source, new JobSpec.Deduplicate("id", 1_000, "unique"), List.of(), "exceptions");
        admin.awaitResult(
                (service, requestId) -> service.submitJob(new AdminRequest.SubmitJob(requestId, job)), TIMEOUT);
    }

    private JobStatus awaitJob(Predicate<JobStatus> condition) {
        long deadlineMs = simulator.getCurrentTimeMs() + TIMEOUT.toMillis();
        while (true) {
            JobStatus job = admin.awaitResult((service, requestId) -> service.getJobStatus("job"), TIMEOUT);
            assertThat(job.state()).as(job.reason()).isNotEqualTo(JobState.FAILED);
            if (condition.test(job)) {
                return job;
            }
            assertThat(simulator.getCurrentTimeMs()).as(job.toString()).isLessThan(deadlineMs);
            simulator.runFor(Duration.ofMillis(100));
        }
    }

    private List<String> readValues(String topic) {
        History history = new History();
        ModelConsumers consumers = new ModelConsumers(cluster, history);
        consumers.finishReading();
        simulator.runUntil(consumers::isFinished, TIMEOUT);
        return history.listRecords(topic).stream()
                .map(record -> new String(record.value(), UTF_8))
                .sorted()
                .toList();
    }

    private void assertUniqueRows() {
        List<String> rows = readValues("unique");
        assertThat(rows.size()).isEqualTo(sentValues.size());
        assertThat(rows.equals(sentValues.stream().sorted().toList())).isTrue();
    }
}
