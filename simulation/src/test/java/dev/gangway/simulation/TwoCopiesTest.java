package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.check.OutputCheck;
import dev.gangway.simulation.check.VisibilityCheck;
import dev.gangway.simulation.client.AdminSession;
import dev.gangway.simulation.client.EventSource;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.client.ModelConsumers;
import dev.gangway.simulation.client.ModelProducer;
import dev.gangway.simulation.client.ProducerSettings;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.scenario.ClusterShape;
import dev.gangway.simulation.scenario.Experiments;
import dev.gangway.simulation.scenario.JobShapes;
import dev.gangway.simulation.scenario.Scenario;
import dev.gangway.verifier.recount.LogRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A job with {@code replicas: 2} on four hosts. Latencies are in simulated time, from a row's timestamp to its commit. */
class TwoCopiesTest {
    private static final Logger LOG = LoggerFactory.getLogger(TwoCopiesTest.class);
    private static final int WORKERS_PER_HOST = 3;
    private static final long MAX_LATENCY_MS = 250;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(5);
    private static final JobSpec JOB = new JobSpec(
                    "job",
                    4,
                    2,
                    8,
                    new SourceBuilder(Scenario.LIVE_TOPIC, JobSpec.Format.JSON)
                            .setEventTimeField("event_time")
                            .setMaxOutOfOrdernessMs(JobShapes.MAX_OUT_OF_ORDERNESS_MS)
                            .setMaxClockSkewMs(JobShapes.MAX_CLOCK_SKEW_MS)
                            .setFailoverTimeoutMs(45_000)
                            .buildSource(),
                    new JobSpec.Deduplicate("event_id", 2_000, "job-unique"),
                    List.of(new JobSpec.Window(
                            1,
                            "card_id",
                            List.of(500L),
                            List.of("count_500ms"),
                            10,
                            JobSpec.Emit.ON_EVENT,
                            "job-counts")),
                    "job-exceptions")
            .replaceReplicas(2);

    private final Simulator simulator = new Simulator(Long.getLong("copies.seed", 1));
    private final History history = new History();
    private final SimulatedCluster cluster;
    private final AdminSession admin;
    private final ModelProducer producer;
    private final List<OffsetSample> samples = new ArrayList<>();

    private record OffsetSample(String topic, int partition, long endOffset, long timeMs) {}

    TwoCopiesTest() {
        simulator.getNetwork().setLatency(Duration.ofMillis(1), Duration.ofMillis(3));
        ClusterShape shape = new ClusterShape(
                3,
                3,
                4 * WORKERS_PER_HOST,
                1,
                JOB.countStages(),
                ClusterShape.AMPLE_MEMORY_BYTES,
                1 << 20,
                1 << 20,
                0,
                30_000,
                true,
                Experiments.NONE);
        cluster = new SimulatedCluster(simulator, shape, WORKERS_PER_HOST);
        admin = new AdminSession(cluster, "request");
        simulator.runFor(Duration.ofSeconds(3));
        callAdmin((service, id) ->
                service.createTopic(new AdminRequest.CreateTopic(id, Scenario.LIVE_TOPIC, 4, null, null, null)));
        JobStatus job = callAdmin((service, id) -> service.submitJob(new AdminRequest.SubmitJob(id, JOB)));
        assertThat(job.runningTasks()).isEqualTo(2 * JOB.parallelism() * JOB.countStages());
        var settings = new ProducerSettings(1, Scenario.LIVE_TOPIC, ProducerSettings.Traffic.STEADY, 1_000);
        producer = new ModelProducer(
                cluster, history, settings, new EventSource(simulator.getRandom(), JobSpec.Format.JSON, true));
        simulator.runFor(ModelProducer.WARM_UP);
        awaitStatus(status -> status.committedWatermark() > simulator.getCurrentTimeMs() - MAX_LATENCY_MS);
        sampleEndOffsets();
    }

    @Test
    void killedPausedAndPartitionedWorkersDelayNoRow() {
        assertThat(listHostIndexes(0)).doesNotContainAnyElementsOf(listHostIndexes(1));
        failWorker(0, SimulatedHost::killProcess);
        failWorker(1, SimulatedHost::pauseProcess);
        failWorker(0, worker -> simulator.getNetwork().partitionHosts(List.of(worker)));
        assertThat(verifyRows()).isLessThanOrEqualTo(MAX_LATENCY_MS);
    }

    @Test
    void drainsAndRescalingRestartOneCopyAtATime() {
        for (SimulatedHost worker :
                List.of(listWorkers(0).get(0), listWorkers(1).get(0))) {
            callAdmin((service, id) -> service.drainNode(new AdminRequest.ChangeNode(id, worker.getName())));
        }
        awaitStatus(job -> job.restartCount() == 2 && hasCurrentCopies(job));
        JobSpec update = JobShapes.createUpdate(JOB, 5, false);
        JobStatus job = callAdmin((service, id) -> service.updateJob(new AdminRequest.UpdateJob(id, update)));

        assertThat(job.copies()).extracting(JobStatus.Copy::parallelism).containsExactly(5, 5);
        assertThat(job.copies()).extracting(JobStatus.Copy::restartCount).containsExactly(2L, 2L);
        assertThat(verifyRows()).isLessThanOrEqualTo(MAX_LATENCY_MS);
    }

    @Test
    void rowsAreExactAfterTheLossOfOneCopyAndOfAWorkerOfTheOther() {
        List<SimulatedHost> killed = listWorkers(0);
        SimulatedHost last = listWorkers(1).get(0);
        killed.forEach(SimulatedHost::killProcess);
        simulator.runFor(Duration.ofMillis(100));
        last.killProcess();
        JobStatus job = awaitStatus(status -> status.restartCount() >= 2 && hasCurrentCopies(status));

        assertThat(job.workers()).hasSize(7);
        verifyRows();
    }

    @Test
    void oneCopyKeepsTheJobRunningUntilTheOtherGetsSlotsAgain() {
        List<SimulatedHost> killed = new ArrayList<>(cluster.getWorkers());
        killed.removeAll(listWorkers(1));
        killed.forEach(SimulatedHost::killProcess);
        simulator.runFor(Duration.ofSeconds(5));
        JobStatus job = readStatus();
        assertThat(job.state()).isEqualTo(JobState.RUNNING);
        assertThat(job.committedWatermark()).isGreaterThan(simulator.getCurrentTimeMs() - 500);
        assertThat(job.copies())
                .extracting(JobStatus.Copy::state)
                .containsExactly(JobState.WAITING_FOR_SLOTS, JobState.RUNNING);

        killed.forEach(SimulatedHost::restartProcess);
        job = awaitStatus(
                status -> hasCurrentCopies(status) && status.copies().get(0).parallelism() == JOB.parallelism());
        assertThat(job.copies().get(1).restartCount()).isZero();
        assertThat(verifyRows()).isLessThanOrEqualTo(MAX_LATENCY_MS);
    }

    private void failWorker(int copyIndex, Consumer<SimulatedHost> fault) {
        List<JobStatus.Copy> before = readStatus().copies();
        long faultMs = simulator.getCurrentTimeMs();
        fault.accept(listWorkers(copyIndex).get(0));
        JobStatus job = awaitStatus(status -> {
            assertThat(status.state()).isEqualTo(JobState.RUNNING);
            return status.copies().get(copyIndex).restartCount()
                            > before.get(copyIndex).restartCount()
                    && hasCurrentCopies(status);
        });
        LOG.warn("Both copies are current {} ms after the fault", simulator.getCurrentTimeMs() - faultMs);
        assertThat(job.copies().get(1 - copyIndex).restartCount())
                .isEqualTo(before.get(1 - copyIndex).restartCount());
    }

    private static boolean hasCurrentCopies(JobStatus job) {
        return job.copies().stream().allMatch(JobStatus.Copy::current);
    }

    private List<SimulatedHost> listWorkers(int copyIndex) {
        List<String> workerIds = readStatus().copies().get(copyIndex).workers();
        return cluster.getWorkers().stream()
                .filter(worker -> workerIds.contains(worker.getName()))
                .toList();
    }

    private List<Integer> listHostIndexes(int copyIndex) {
        return listWorkers(copyIndex).stream()
                .map(worker -> cluster.getWorkers().indexOf(worker) / WORKERS_PER_HOST)
                .toList();
    }

    private void sampleEndOffsets() {
        for (String name : List.of("job-unique", "job-counts")) {
            TopicInfo topic = cluster.getTopic(name);
            for (int partition = 0; partition < topic.partitionCount(); partition++) {
                long endOffset = cluster.getLogEndpoint(
                                cluster.getShard(topic, partition).leader())
                        .service()
                        .getOffsetRange(topic.id(), partition)
                        .endOffset();
                samples.add(new OffsetSample(name, partition, endOffset, simulator.getCurrentTimeMs()));
            }
        }
        simulator.scheduleAction(SAMPLE_INTERVAL, this::sampleEndOffsets);
    }

    /** Ends the input, and recounts every row. Returns the largest latency of a row while the input was running. */
    private long verifyRows() {
        simulator.runFor(Duration.ofSeconds(1));
        List<OffsetSample> loadedSamples = List.copyOf(samples);
        producer.endSchedule();
        simulator.runUntil(producer::isClosed, TIMEOUT);
        long endMs = simulator.getCurrentTimeMs() + JobShapes.MAX_WINDOW_MS;
        JobStatus job = awaitStatus(status -> status.committedWatermark() >= endMs);
        ModelConsumers consumers = new ModelConsumers(cluster, history);
        consumers.finishReading();
        simulator.runUntil(consumers::isFinished, TIMEOUT);
        new OutputCheck(JOB, history).checkOutput(job, new VisibilityCheck(cluster));

        long maxLatencyMs = 0;
        for (OffsetSample sample : loadedSamples) {
            LogRecord nextRow =
                    history.getPartition(sample.topic(), sample.partition()).get(sample.endOffset());
            if (nextRow != null) {
                maxLatencyMs =
                        Math.max(maxLatencyMs, sample.timeMs() + SAMPLE_INTERVAL.toMillis() - nextRow.timestampMs());
            }
        }
        LOG.warn("The largest latency is {} ms", maxLatencyMs);
        assertThat(maxLatencyMs).isGreaterThan(JobShapes.MAX_OUT_OF_ORDERNESS_MS);
        return maxLatencyMs;
    }

    private JobStatus awaitStatus(Predicate<JobStatus> condition) {
        long deadlineNs = simulator.getElapsedNs() + TIMEOUT.toNanos();
        JobStatus job = readStatus();
        while (!condition.test(job)) {
            assertThat(simulator.getElapsedNs())
                    .as("timeout with %s", job.copies())
                    .isLessThan(deadlineNs);
            simulator.runFor(Duration.ofMillis(50));
            job = readStatus();
        }
        return job;
    }

    private JobStatus readStatus() {
        return callAdmin((service, id) -> service.getJobStatus(JOB.name()));
    }

    private <T> T callAdmin(BiFunction<AdminService, String, CompletableFuture<T>> call) {
        return admin.awaitResult(call, TIMEOUT);
    }
}
