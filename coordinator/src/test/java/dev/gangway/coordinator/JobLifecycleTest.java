package dev.gangway.coordinator;

import static dev.gangway.coordinator.fixtures.SimulatedCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.FakeWorker;
import dev.gangway.coordinator.fixtures.JobSpecs;
import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.coordinator.fixtures.WorkerBehavior;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.cluster.RetentionPin;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WatermarkHold;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobLifecycleTest {
    private static final long STEP_MS = WorkerBehavior.WATERMARK_STEP_MS;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 4, 4, 3);

    private CoordinatorMessage.LogAssignment getAssignment() {
        return cluster.logNodes.get("log-0").getAssignment();
    }

    @Test
    void committedWatermarkFollowsTheSlowestOutputShardAndKeyGroup() {
        cluster.behavior.emitLagMs = 35;
        cluster.logNodes.get("log-2").maxVisibleEpoch = 20;
        cluster.submitJob("job", 2);
        JobStatus job = cluster.waitUntilRunning("job", status -> status.committedEpoch() > 40, 5);
        assertThat(job.committedWatermark()).isEqualTo(20 * STEP_MS - 35);

        cluster.logNodes.get("log-2").maxVisibleEpoch = Long.MAX_VALUE;
        long lastEpoch = cluster.changeJob("job", AdminService::cancelJob).committedEpoch();
        cluster.waitUntil(() -> cluster.getJob("job").committedWatermark() == lastEpoch * STEP_MS - 35, 1);
    }

    @Test
    void backfillFinishesOnlyWhenItsLastRowsAreVisible() {
        cluster.behavior.finalEpoch = 5;
        cluster.logNodes.get("log-1").maxVisibleEpoch = 4;
        cluster.submitJob("job", 2);
        cluster.waitUntilRunning("job", job -> job.committedEpoch() > 20, 5);
        cluster.logNodes.get("log-1").maxVisibleEpoch = Long.MAX_VALUE;
        cluster.waitUntil(() -> cluster.getJob("job").state() == JobState.FINISHED, 1);
        cluster.runForMs(10);
        assertThat(cluster.getJob("job").committedWatermark()).isEqualTo(Watermarks.MAX);
        assertThat(cluster.workers.values()).noneMatch(FakeWorker::holdsState);
        assertThat(getAssignment().pins()).isEmpty();
        assertThat(getAssignment().topology().shards()).noneMatch(shard -> shard.kind() == TopicKind.CHANGELOG);
        assertThat(getAssignment().jobs()).hasSize(1);
    }

    @Test
    void suspendedJobPinsWhatItNeedsAndResumesFromItsLastCommit() {
        cluster.behavior.emitLagMs = 35;
        cluster.submitJob("job", 2);
        cluster.waitUntilRunning("job", job -> job.committedEpoch() >= 23, 5);
        long epoch = cluster.changeJob("job", AdminService::suspendJob).committedEpoch();
        cluster.runForMs(1_500);
        assertThat(cluster.getClusterStatus().freeSlots()).isEqualTo(16);
        assertThat(cluster.countRunningTasks()).isZero();
        assertThat(cluster.callAdmin(admin -> admin.describeTopic(JobSpecs.INPUT_TOPIC))
                        .pinnedBy())
                .containsExactly("job");
        assertRefused(
                () -> cluster.callAdmin(
                        admin -> admin.deleteTopic(new AdminRequest.DeleteTopic("id", JobSpecs.INPUT_TOPIC))),
                Kind.CONFLICT,
                "job job");
        List<RetentionPin> pins = getAssignment().pins();
        long restoreWatermark = epoch * STEP_MS - 35;
        assertThat(pins.get(0).offsets()).containsOnly(20).hasSize(SimulatedCluster.INPUT_PARTITION_COUNT);
        assertThat(pins.subList(1, 4))
                .extracting(pin -> restoreWatermark - pin.afterTimestampMs())
                .containsExactly(JobSpecs.RETENTION_MS + 5_000, 65_100L, 65_100L);

        cluster.submitJob("other", 4);
        assertRefused(() -> cluster.changeJob("job", AdminService::resumeJob), Kind.REFUSED_FOR_SLOTS, "at least 4");
        cluster.changeJob("other", AdminService::cancelJob);
        assertThat(cluster.changeJob("job", AdminService::resumeJob).state()).isEqualTo(JobState.RUNNING);
        Deployment.CommittedEpoch base =
                cluster.checker.getLastDeployment("job").base();
        assertThat(base.epoch()).isEqualTo(epoch);
        assertThat(base.emitPositions()).containsExactly(new EmitPosition(1, 0, restoreWatermark));
        assertRefused(() -> cluster.changeJob("other", AdminService::resumeJob), Kind.CONFLICT, "CANCELED");
    }

    @Test
    void fatalErrorFailsTheJobUntilItIsResumed() {
        String workerId = cluster.submitJob("job", 2).workers().get(0);
        cluster.workers.get(workerId).failAttempts("state exceeds the memory limit", null, true);
        cluster.runForMs(5_000);
        JobStatus job = cluster.getJob("job");
        assertThat(job.state()).isEqualTo(JobState.FAILED);
        assertThat(job.reason()).contains(workerId, "state exceeds the memory limit");
        assertThat(cluster.workers.values()).noneMatch(FakeWorker::holdsState);
        assertThat(cluster.changeJob("job", AdminService::resumeJob).attempt()).isEqualTo(2);
    }

    @Test
    void updateChangesParallelismAndWindowStages() {
        cluster.submitJob("job", 2);
        cluster.runForMs(500);
        List<JobSpec.Window> windows =
                List.of(JobSpecs.createWindow(1, "job-new"), JobSpecs.createWindow(2, "job-cards"));
        JobStatus job = cluster.updateJob(JobSpecs.createSpec("job", 4, windows));
        assertThat(job.runningTasks()).isEqualTo(16);
        assertThat(job.maxParallelism()).isEqualTo(32);
        Deployment deployment = cluster.checker.getLastDeployment("job");
        assertThat(deployment.stages()).extracting(Deployment.Stage::stageId).containsExactly(0, 3, 1);
        assertThat(deployment.stages())
                .extracting(Deployment.Stage::historyStart)
                .containsExactly(Watermarks.MIN, deployment.base().watermark(), Watermarks.MIN);
        assertThat(getAssignment().topology().topics())
                .extracting(TopicInfo::name)
                .contains("job-merchants", "job-new")
                .noneMatch(name -> name.endsWith("changelog-2"));
    }

    @Test
    void refusedUpdateLeavesTheJobRunning() {
        cluster.submitJob("job", 2);
        assertRefused(
                () -> cluster.updateJob(JobSpecs.createSpec("job", 5)), Kind.REFUSED_FOR_SLOTS, "another 12 slots");
        JobSpec.Window otherSlide = new JobSpec.Window(
                1, "card_id", List.of(60_000L), List.of("count_60s"), 200, JobSpec.Emit.ON_EVENT, "job-cards");
        assertRefused(
                () -> cluster.updateJob(JobSpecs.createSpec("job", 2, List.of(otherSlide))),
                Kind.INVALID,
                "windows[0].slide");
        assertRefused(() -> cluster.updateJob(JobSpecs.createSpec("job", 33)), Kind.INVALID, "max_parallelism=32");
        cluster.updateJob(JobSpecs.createSpec("job", 2));
        cluster.waitUntilRunning("job", job -> job.attempt() == 1, 1);
    }

    @Test
    void statusAggregatesTheMembersMetrics() {
        cluster.submitJob("job", 2);
        cluster.runForMs(3_000);
        JobStatus job = cluster.getJob("job");
        assertThat(job.metrics().recordsPerSecond()).isBetween(1_990.0, 2_010.0);
        assertThat(job.metrics().stateBytes()).isEqualTo(2_000);
        assertThat(job.metrics().commitLatency().p50Ms()).isBetween(0.1, 5.0);
        assertThat(job.stages()).extracting(JobStatus.Stage::rowCount).containsExactly(0L, 14L, 0L);
        assertThat(job.watermarkHolder())
                .isEqualTo(new JobStatus.WatermarkHolder(
                        0, 500, job.workers().get(0), 42L, new WatermarkHold(WatermarkHold.STEADY_PRODUCER, 550, 42L)));
    }

    @Test
    void metadataStopsGrowingAsJobsComeAndGo() {
        List<Integer> snapshotBytes = new ArrayList<>();
        for (int index = 0; index < 600; index++) {
            String name = "job" + (1000 + index);
            cluster.submitJob(name, 1);
            cluster.changeJob(name, AdminService::cancelJob);
            for (String suffix : List.of("-unique", "-cards", "-merchants", "-exceptions")) {
                AdminRequest.DeleteTopic request = new AdminRequest.DeleteTopic(name + suffix, name + suffix);
                cluster.callAdmin(admin -> admin.deleteTopic(request));
            }
            snapshotBytes.add(cluster.consensus.getSnapshotBytes());
        }
        assertThat(snapshotBytes.get(599)).isLessThan(snapshotBytes.get(300) * 11 / 10);
        assertThat(cluster.getClusterStatus().shards()).allMatch(shard -> shard.kind() == TopicKind.INPUT);
    }
}
