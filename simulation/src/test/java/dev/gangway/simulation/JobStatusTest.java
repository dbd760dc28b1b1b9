package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.Incident;
import dev.gangway.protocol.admin.Incident.Kind;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.Timeliness.State;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks that the status of a job says whether its results are on time, and what the job has been through. */
class JobStatusTest {
    private RecoveryFixture fixture;

    /** The window's slide is long, and the input has become idle: neither delays results. */
    private void startJob() {
        fixture = new RecoveryFixture(3);
        fixture.produceRecords(RecoveryFixture.TOPIC, 3);
        fixture.runForSeconds(3);
        fixture.submitJob(RecoveryFixture.createSpec(
                JOB,
                List.of(new JobSpec.Window(
                        1,
                        "card_id",
                        List.of(60_000L),
                        List.of("count_60s"),
                        30_000,
                        JobSpec.Emit.ON_EVENT,
                        "counts"))));
        fixture.runForSeconds(3);
    }

    private JobStatus waitForJob(Predicate<JobStatus> condition) {
        fixture.waitUntil(cluster -> condition.test(fixture.getJob(JOB)));
        return fixture.getJob(JOB);
    }

    private static SimulatedHost findHost(List<SimulatedHost> hosts, String nodeId) {
        return hosts.stream()
                .filter(host -> host.getName().equals(nodeId))
                .findFirst()
                .orElseThrow();
    }

    private SimulatedHost findActiveCoordinator() {
        return findHost(fixture.cluster.getCoordinators(), fixture.getStatus().leaderId());
    }

    /** The suspension is the last of more than four causes of one delay. */
    @Test
    void openIncidentNamesItsCurrentCause() throws Exception {
        startJob();
        List<SimulatedHost> logNodes = fixture.cluster.getLogNodes().subList(0, 2);
        logNodes.forEach(SimulatedHost::killProcess);
        fixture.runForSeconds(5);
        fixture.cluster.getWorkers().forEach(SimulatedHost::killProcess);
        logNodes.forEach(SimulatedHost::restartProcess);
        fixture.runForSeconds(5);
        for (SimulatedHost worker : fixture.cluster.getWorkers()) {
            fixture.cluster
                    .getLogNodes()
                    .forEach(logNode -> fixture.simulator.getNetwork().cutLink(worker, logNode));
            worker.restartProcess();
        }
        fixture.runForSeconds(5);
        fixture.simulator.getNetwork().healAllLinks();
        fixture.getLogNode(0).pauseProcess();
        fixture.runForSeconds(4);
        fixture.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, JOB)));
        fixture.runForSeconds(10);

        JobStatus job = fixture.getJob(JOB);
        assertThat(job.timeliness().cause()).contains("SUSPENDED");
        String detail = job.incidents().stream()
                .filter(incident -> incident.kind() == Kind.DELAYED_RESULTS && incident.endMs() == null)
                .findFirst()
                .orElseThrow()
                .detail();
        assertThat(detail).contains("SUSPENDED").endsWith(job.timeliness().cause());
        assertThat(detail).startsWith("shards of the log are unavailable");
    }

    @Test
    void healthyJobIsOnTimeAndNamesNoSlowWorker() {
        startJob();
        fixture.startProducer(RecoveryFixture.TOPIC, fixture.history);
        fixture.runForSeconds(5);

        JobStatus job = fixture.getJob(JOB);

        assertThat(job.timeliness().state()).isEqualTo(State.ON_TIME);
        assertThat(job.metrics().outputLatency()).isNotNull();
        assertThat(job.metrics().inputLag()).isNotNull();
        assertThat(job.metrics().slowestWorker()).isNull();
        assertThat(job.stages().get(0).rowsPerSecond()).isPositive();
        assertThat(job.incidents()).isEmpty();
    }

    @Test
    void topicWithoutRecordsIsNoDelay() {
        fixture = new RecoveryFixture(3);
        fixture.submitJob(JOB);
        fixture.runForSeconds(8);
        assertThat(fixture.getJob(JOB).timeliness().state()).isEqualTo(State.ON_TIME);

        fixture.produceRecords(RecoveryFixture.TOPIC, 5);

        assertThat(fixture.getJob(JOB).incidents()).isEmpty();
    }

    @Test
    void logOutageIsADelayThatOutlastsACoordinatorFailover() {
        startJob();
        fixture.getLogNode(1).killProcess();
        fixture.getLogNode(2).killProcess();
        fixture.runForSeconds(8);

        JobStatus job = fixture.getJob(JOB);
        assertThat(job.timeliness().state()).isEqualTo(State.DELAYED);
        assertThat(job.timeliness().delayedForMs()).isBetween(5_500L, 8_000L);
        assertThat(job.timeliness().cause()).contains("log-1, log-2 are down");
        assertThat(job.metrics().outputLatency()).isNull();
        assertThat(job.metrics().stepLatencies()).isEmpty();
        assertThat(job.metrics().inputLag()).isNull();

        SimulatedHost formerLeader = findActiveCoordinator();
        formerLeader.killProcess();
        fixture.runForSeconds(6);
        assertThat(fixture.getJob(JOB).timeliness().delayedForMs()).isGreaterThan(12_000);
        fixture.getLogNode(1).restartProcess();
        fixture.getLogNode(2).restartProcess();

        job = waitForJob(status -> status.incidents().stream().allMatch(incident -> incident.endMs() != null));
        assertThat(job.timeliness().state()).isEqualTo(State.ON_TIME);
        assertThat(job.incidents())
                .extracting(Incident::kind)
                .containsExactlyInAnyOrder(
                        Kind.LOG_NODE_DOWN,
                        Kind.LOG_NODE_DOWN,
                        Kind.LOG_OUTAGE,
                        Kind.DELAYED_RESULTS,
                        Kind.COORDINATOR_FAILOVER);
        for (Incident incident : job.incidents()) {
            if (incident.kind() == Kind.COORDINATOR_FAILOVER) {
                assertThat(incident.detail())
                        .matches(".* took over from " + formerLeader.getName()
                                + ", \\d+ s after the last commit of a job");
            } else {
                assertThat(incident.endMs() - incident.startMs())
                        .as("%s", incident)
                        .isGreaterThan(12_000);
                assertThat(incident.detail()).contains("down");
            }
        }
    }

    @Test
    void coordinatorFailoverAloneIsNoDelayAndNoOutage() {
        startJob();
        findActiveCoordinator().pauseProcess();
        fixture.runForSeconds(8);

        assertThat(fixture.getJob(JOB).incidents())
                .extracting(Incident::kind)
                .containsExactly(Kind.COORDINATOR_FAILOVER);
    }

    @Test
    void lossOfTheCoordinatorsMajorityIsNoDelay() {
        startJob();
        fixture.startProducer(RecoveryFixture.TOPIC, fixture.history);
        fixture.runForSeconds(3);
        SimulatedHost active = findActiveCoordinator();
        List<SimulatedHost> standbys = fixture.cluster.getCoordinators().stream()
                .filter(host -> !host.equals(active))
                .toList();
        standbys.forEach(SimulatedHost::pauseProcess);
        fixture.runForSeconds(15);
        standbys.forEach(SimulatedHost::resumeProcess);
        fixture.runForSeconds(8);

        assertThat(fixture.getJob(JOB).incidents()).extracting(Incident::kind).doesNotContain(Kind.DELAYED_RESULTS);
    }

    @ParameterizedTest
    @EnumSource(names = {"ON_TIME", "DELAYED"})
    void slowCommitsOfTheCoordinatorsNeitherHideNorInventADelay(State expected) {
        startJob();
        fixture.startProducer(RecoveryFixture.TOPIC, fixture.history);
        fixture.runForSeconds(3);
        fixture.cluster.getConsensus().setSyncIntervalMs(5_000);
        if (expected == State.DELAYED) {
            for (SimulatedHost worker : fixture.cluster.getWorkers()) {
                fixture.cluster
                        .getLogNodes()
                        .forEach(log -> fixture.simulator.getNetwork().cutLink(worker, log));
            }
        }

        fixture.runForSeconds(3);

        assertThat(fixture.getJob(JOB).timeliness().state()).isEqualTo(expected);
    }

    @Test
    void wrongClockOfTheCoordinatorNeitherHidesNorInventsADelay() {
        startJob();
        SimulatedHost coordinator = findActiveCoordinator();
        coordinator.setClockOffset(Duration.ofMinutes(5));
        fixture.runForSeconds(2);
        assertThat(fixture.getJob(JOB).timeliness().state()).isEqualTo(State.ON_TIME);

        coordinator.setClockOffset(Duration.ofMinutes(-5));
        fixture.runForSeconds(1);
        fixture.cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        fixture.runForSeconds(4);
        assertThat(fixture.getJob(JOB).timeliness().state()).isEqualTo(State.DELAYED);
    }

    @Test
    void totalsOutlastRestartsAFailoverAndASuspension() {
        CountingFixture counting = new CountingFixture();
        fixture = counting.base;
        counting.submitJob(CountingFixture.createJob(JOB, null, JobSpec.Mode.LIVE, JobSpec.Source.EARLIEST));
        counting.sendEvent(0, counting.getTimeMs());
        fixture.runForSeconds(3);
        for (int round = 1; round <= 2; round++) {
            counting.sendCopy(counting.sendEvent(1, counting.getTimeMs()));
            counting.sendEvent(2, counting.getTimeMs() - 2_000);
            counting.appendValue(0, "{".getBytes(UTF_8));
            fixture.runForSeconds(3);
            JobStatus before = fixture.getJob(JOB);
            assertThat(before.totals()).isEqualTo(new RecordCounts(1 + 3L * round, round, round, 0, 0, round));

            SimulatedHost worker =
                    findHost(fixture.cluster.getWorkers(), before.workers().get(0));
            worker.restartProcess();
            findActiveCoordinator().restartProcess();
            fixture.runForSeconds(5);
            JobStatus after = waitForJob(job -> job.state() == JobState.RUNNING && job.attempt() > before.attempt());
            assertThat(after.totals()).isEqualTo(before.totals());
            assertThat(after.metrics().lateCount()).isEqualTo(round);
        }

        fixture.callAdmin((service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, JOB)));
        fixture.runForSeconds(3);
        JobStatus suspended = fixture.getJob(JOB);
        assertThat(suspended.totals()).isEqualTo(new RecordCounts(7, 2, 2, 0, 0, 2));
        assertThat(suspended.timeliness().cause()).startsWith("the job is SUSPENDED");
    }
}
