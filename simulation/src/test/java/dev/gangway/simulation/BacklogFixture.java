package dev.gangway.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.node.PartitionService.ProducedBatch;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.client.AdminSession;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.client.ModelConsumers;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.scenario.ClusterShape;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;

/** A topic whose batches the test appends, and a job that only deduplicates them. */
final class BacklogFixture {
    private static final String TOPIC = "events";
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    final Simulator simulator;
    final SimulatedCluster cluster;
    final List<String> sentValues = new ArrayList<>();

    private final AdminSession admin;
    private final int workerCount;
    private final int partitionCount;
    private int nextId;

    BacklogFixture(long seed, ClusterShape shape, int partitionCount) {
        this.partitionCount = partitionCount;
        workerCount = shape.workerCount();
        simulator = new Simulator(seed);
        cluster = new SimulatedCluster(simulator, shape);
        admin = new AdminSession(cluster, "request");
        simulator.runFor(Duration.ofSeconds(3));
        admin.awaitResult(
                (service, requestId) -> service.createTopic(
                        new AdminRequest.CreateTopic(requestId, TOPIC, partitionCount, null, null, null)),
                TIMEOUT);
    }

    String formatEvent(long timeMs, int paddingBytes) {
        return "{\"id\":" + nextId++ + ",\"time\":" + timeMs + ",\"padding\":\"" + "x".repeat(paddingBytes) + "\"}";
    }

    /** Takes 20 ms. */
    void appendBatch(int batchIndex, Compression compression, List<String> values) {
        sentValues.addAll(values);
        SimpleRecord[] records = values.stream()
                .map(value -> new SimpleRecord(0, value.getBytes(UTF_8)))
                .toArray(SimpleRecord[]::new);
        var batch = new ProducedBatch(
                batchIndex % partitionCount,
                Unpooled.wrappedBuffer(
                        MemoryRecords.withRecords(compression, records).buffer()),
                result -> {});
        TopicInfo topic = cluster.getTopic(TOPIC);
        var log = cluster.getLogEndpoint(
                cluster.getShard(topic, batchIndex % partitionCount).leader());
        log.loop().executeTask(() -> log.service().appendBatches(1, topic.id(), List.of(batch)));
        simulator.runFor(Duration.ofMillis(20));
    }

    void submitJob(JobSpec.Mode mode, long disorderMs) {
        JobSpec.Source source = new SourceBuilder(TOPIC, JobSpec.Format.JSON)
                .setEventTimeField("time")
                .setMaxOutOfOrdernessMs(disorderMs)
                .setMaxClockSkewMs(1_000)
                .setFailoverTimeoutMs(45_000)
                .setMode(mode)
                .buildSource();
        JobSpec job = new JobSpec(
                "job",
                workerCount,
                1,
                2 * workerCount,
                source,
                new JobSpec.Deduplicate("id", 1_000, "unique"),
                List.of(),
                "exceptions");
        admin.awaitResult(
                (service, requestId) -> service.submitJob(new AdminRequest.SubmitJob(requestId, job)), TIMEOUT);
    }

    JobStatus awaitJob(Predicate<JobStatus> condition) {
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

    List<String> readValues(String topic) {
        History history = new History();
        ModelConsumers consumers = new ModelConsumers(cluster, history);
        consumers.finishReading();
        simulator.runUntil(consumers::isFinished, TIMEOUT);
        return history.listRecords(topic).stream()
                .map(record -> new String(record.value(), UTF_8))
                .sorted()
                .toList();
    }

    void assertUniqueRows() {
        List<String> rows = readValues("unique");
        assertThat(rows.size()).isEqualTo(sentValues.size());
        assertThat(rows.equals(sentValues.stream().sorted().toList())).isTrue();
    }
}
