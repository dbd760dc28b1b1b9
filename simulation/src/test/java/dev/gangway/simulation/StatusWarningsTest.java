package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.admin.Incident;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.Timeliness.State;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.ExpressionParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.simulatedruntime.SimulatedHost;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks that the status of a job and of the cluster names each unhealthy condition while it lasts, and no other. */
class StatusWarningsTest {
    private final Random random = new Random(1);
    private RecoveryFixture base = new RecoveryFixture(3);
    private CountingFixture fixture = new CountingFixture(base);
    private long latenessMs;

    private static JobSpec createJob(@Nullable String where, @Nullable String having) {
        WindowRules rules = new WindowRules(
                List.of(),
                where == null ? null : ExpressionParser.parseCondition(where),
                List.of(),
                having == null ? null : ExpressionParser.parseCondition(having),
                List.of());
        return CountingFixture.createJob(
                JOB,
                null,
                JobSpec.Mode.LIVE,
                JobSpec.Source.EARLIEST,
                CountingFixture.createWindow("card", "counts").replaceRules(rules));
    }

    private void startJob(JobSpec spec) {
        fixture.submitJob(spec);
        fixture.startSending(() -> fixture.sendEvent(
                random.nextInt(10), fixture.getTimeMs() - (random.nextInt(10) == 0 ? 0 : latenessMs)));
        base.runForSeconds(5);
    }

    private JobStatus getJob() {
        return base.getJob(JOB);
    }

    private List<String> listDegradations() {
        return base.getStatus().degradations().stream()
                .map(ClusterStatus.Degradation::formatDetail)
                .toList();
    }

    @Test
    void lateRecordsAreAWarningUntilAMinuteAfterTheirEnd() {
        startJob(createJob(null, null));
        assertThat(getJob().warnings()).isEmpty();
        assertThat(listDegradations()).isEmpty();
        assertThat(getJob().correctionCount()).isZero();

        latenessMs = 2_000;
        base.runForSeconds(10);
        Corrections corrections = getJob().corrections();
        assertThat(getJob().timeliness().state()).isEqualTo(State.ON_TIME);
        assertThat(getJob().warnings())
                .singleElement()
                .asString()
                .matches("\\d+ late of \\d+ records in the last minute; .* topic " + corrections.outputTopic() + " .*");
        assertThat(listDegradations()).singleElement().asString().startsWith("job " + JOB + ": ");

        latenessMs = 0;
        base.runForSeconds(62);
        assertThat(getJob().warnings()).isEmpty();
        fixture.stopSending(JOB);
        assertThat(getJob().correctionCount())
                .isPositive()
                .isEqualTo(fixture.readRecords(corrections.outputTopic()).size());
    }

    @Test
    void majorityOfMalformedRecordsOutlastsAFailover() {
        fixture.submitJob(createJob(null, null));
        fixture.sendEvent(0, fixture.getTimeMs());
        fixture.appendValue(0, "{".getBytes(UTF_8), "[".getBytes(UTF_8));
        base.runForSeconds(4);

        base.cluster.getCoordinators().forEach(SimulatedHost::killProcess);
        base.runForSeconds(20);
        base.cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        base.runForSeconds(6);

        assertThat(getJob().warnings()).singleElement().asString().startsWith("2 malformed of 3 records since");
        assertThat(base.getStatus().incidents())
                .extracting(Incident::detail)
                .anyMatch(detail -> detail.matches(".*, 2\\d s after the last commit of a job"));
    }

    /** A {@code having} that selects no row is a rule without alerts. */
    @ParameterizedTest
    @CsvSource({"card > 10,, true", "card > 10, count_4s > 0, true", "card > 5,, false", ", count_4s > 1000, false"})
    void stageWithoutEventsIsAWarning(@Nullable String where, @Nullable String having, boolean expectsWarning) {
        startJob(createJob(where, having));
        base.runForSeconds(8);

        assertThat(getJob().warnings())
                .hasSize(expectsWarning ? 1 : 0)
                .allMatch(warning -> warning.startsWith("topic counts has had no row for"));
    }

    @Test
    void stageThatStopsEmittingIsAWarningButIdleInputIsNone() {
        fixture.submitJob(createJob("card = 1", null));
        fixture.startSending(() -> fixture.sendEvent(1, fixture.getTimeMs()));
        base.runForSeconds(5);
        fixture.stopSending(JOB);
        base.runForSeconds(70);
        assertThat(getJob().warnings()).isEmpty();

        fixture.startSending(() -> fixture.sendEvent(2, fixture.getTimeMs()));
        base.runForSeconds(66);
        assertThat(getJob().warnings()).singleElement().asString().startsWith("topic counts has had no row");

        fixture.sendEvent(1, fixture.getTimeMs());
        base.runForSeconds(3);
        assertThat(getJob().warnings()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"3, true", "8, false"})
    void lostWorkersAreAWarningUntilTheyReturn(int slotsPerWorker, boolean losesParallelism) {
        base = new RecoveryFixture(3, 1, 3, slotsPerWorker);
        fixture = new CountingFixture(base);
        startJob(createJob(null, null));
        List<SimulatedHost> lost = base.cluster.getWorkers().subList(0, 2);

        lost.forEach(SimulatedHost::killProcess);
        base.runForSeconds(8);

        assertThat(getJob().timeliness().state()).isEqualTo(State.ON_TIME);
        assertThat(getJob().warnings()).contains("2 of 3 workers are down");
        assertThat(getJob().warnings().contains("the job runs with parallelism 1 of 2"))
                .isEqualTo(losesParallelism);
        assertThat(listDegradations()).contains("worker-0, worker-1 are down");
        assertThat(getJob().recentRestarts())
                .isNotEmpty()
                .noneMatch(restart -> restart.cause().contains("worker worker"));

        lost.forEach(SimulatedHost::restartProcess);
        base.runForSeconds(60);
        assertThat(getJob().warnings()).isEmpty();
    }

    @Test
    void deadLogNodeWithoutShardsIsADegradation() {
        base = new RecoveryFixture(5);
        NodeStatus spare = base.getStatus().nodes().stream()
                .filter(node -> node.role() == NodeStatus.NodeRole.LOG)
                .min(Comparator.comparingInt(NodeStatus::replicaCount))
                .orElseThrow();

        base.cluster.getLogNodes().stream()
                .filter(host -> host.getName().equals(spare.id()))
                .forEach(SimulatedHost::killProcess);
        base.waitUntil(status -> !status.degradations().isEmpty() && status.underReplicatedShardCount() == 0);

        assertThat(listDegradations()).containsExactly(spare.id() + " is down");
    }

    @Test
    void underReplicatedShardsAreADegradation() {
        base.submitJob(JOB);

        base.getLogNode(0).killProcess();
        int shardCount =
                base.waitUntil(status -> status.underReplicatedShardCount() > 1).underReplicatedShardCount();

        assertThat(listDegradations()).contains(shardCount + " shards are under-replicated");
    }

    @Test
    void refusedProducersAreNamedAsSuch() {
        base.submitJob(JOB);
        base.startProducer(RecoveryFixture.TOPIC, base.history);
        base.runForSeconds(15);

        base.cluster.getLogNodes().stream()
                .map(SimulatedHost::getDisk)
                .forEach(disk -> disk.setTotalBytes(disk.getUsedBytes() * 9 / 8));
        base.waitUntil(status -> status.warnings().stream()
                        .filter(warning -> warning.contains("no space for producers"))
                        .count()
                == 3);
        base.runForSeconds(3);

        assertThat(getJob().timeliness().cause()).contains("no disk space").doesNotContain("steady");
        assertThat(getJob().timeliness().cause() + getJob().warnings())
                .containsOnlyOnce("no disk space for producers of " + RecoveryFixture.TOPIC);
    }

    @Test
    void slowCommitsExplainTheCommittedWatermark() {
        startJob(createJob(null, null));

        base.cluster.getConsensus().setSyncIntervalMs(20_000);
        fixture.waitForJob(JOB, job -> !job.warnings().isEmpty());

        assertThat(getJob().timeliness().state()).isEqualTo(State.ON_TIME);
        assertThat(getJob().warnings())
                .singleElement()
                .asString()
                .matches("the committed watermark is \\d+ s behind the rows; it waits for the coordinators' commits");
    }

    /** The workers' links to the log are slow, so the first rows take several seconds. */
    @Test
    void slowStartIsNoDelayUntilItsTimeout() {
        fixture.submitJob(createJob(null, null));
        fixture.startSending(() -> {
            fixture.sendEvent(random.nextInt(10), fixture.getTimeMs());
            for (SimulatedHost worker : base.cluster.getWorkers()) {
                base.cluster
                        .getLogNodes()
                        .forEach(log ->
                                base.simulator.getNetwork().stallConnections(worker, log, Duration.ofMillis(900)));
            }
        });

        base.runForSeconds(4);
        assertThat(getJob().timeliness().state())
                .as("%s", getJob().timeliness())
                .isEqualTo(State.UNKNOWN);
        assertThat(getJob().incidents()).isEmpty();

        base.runForSeconds(7);
        assertThat(getJob().timeliness().state()).isEqualTo(State.DELAYED);
    }

    /** The producer sends 43 records/s. */
    @Test
    void queuedReportsGiveNoFalseRate() {
        startJob(createJob(null, null));
        SimulatedHost coordinator = base.simulator.getHost(base.getStatus().leaderId());

        base.simulator
                .getNetwork()
                .stallConnections(base.cluster.getWorkers().get(0), coordinator, Duration.ofMillis(2_100));

        for (int index = 0; index < 30; index++) {
            base.simulator.runFor(Duration.ofMillis(100));
            assertThat(getJob().metrics().recordsPerSecond()).matches(rate -> rate == null || rate < 500);
        }
    }

    @Test
    void briefDelayLeavesNoIncident() {
        startJob(createJob(null, null));

        base.cluster.getLogNodes().subList(0, 2).forEach(SimulatedHost::killProcess);
        fixture.waitForJob(JOB, job -> job.timeliness().state() == State.DELAYED);
        base.simulator.runFor(Duration.ofMillis(300));
        assertThat(getJob().incidents()).extracting(Incident::kind).doesNotContain(Incident.Kind.DELAYED_RESULTS);

        base.runForSeconds(2);
        assertThat(getJob().incidents()).extracting(Incident::kind).contains(Incident.Kind.DELAYED_RESULTS);
    }

    @Test
    void stoppedBackfillKeepsItsPercentage() {
        for (int index = 0; index < 2_000; index++) {
            fixture.sendEvent(index, fixture.getTimeMs() - 1_000_000 + index * 100L);
        }
        base.runForSeconds(3);
        // The backfill waits for disk space.
        base.cluster.getLogNodes().stream()
                .map(SimulatedHost::getDisk)
                .forEach(disk -> disk.setTotalBytes(disk.getUsedBytes() + (1 << 20)));
        JobSpec.Window window = new JobSpec.Window(
                1, "card", List.of(10_000L), List.of("count_10s"), 100, JobSpec.Emit.EVERY_WINDOW, "counts");
        fixture.submitJob(CountingFixture.createJob(JOB, null, JobSpec.Mode.BACKFILL, JobSpec.Source.EARLIEST, window));
        fixture.waitForJob(JOB, job -> job.backfillRatio() != null);
        base.simulator.runFor(Duration.ofMillis(300));

        base.callAdmin((service, id) -> service.cancelJob(new AdminRequest.ChangeJob(id, JOB)));

        assertThat(getJob().state()).isEqualTo(JobState.CANCELED);
        assertThat(getJob().metrics()).isNull();
        assertThat(getJob().backfillRatio()).isBetween(0.0, 1.0);
    }
}
