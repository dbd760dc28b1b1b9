package dev.gangway.coordinator;

import static dev.gangway.coordinator.fixtures.SimulatedCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.gangway.coordinator.fixtures.FakeWorker;
import dev.gangway.coordinator.fixtures.JobSpecs;
import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.ShardStatus;
import dev.gangway.protocol.admin.TopicStatus;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.cluster.RetentionPin;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.JobFileParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.WatermarkHold;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobLifecycleTest {
    private static final long MAX_LATENESS_MS = 2_000;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 4, 4, 3);

    private CoordinatorMessage.LogAssignment getAssignment() {
        return cluster.logNodes.get("log-0").getAssignment();
    }

    @Test
    void committedWatermarkFollowsTheSlowestKeyGroup() {
        cluster.behavior.emitLagMs = 35;
        cluster.submitJob("job", 2);
        cluster.runForMs(500);
        JobStatus job = cluster.changeJob("job", AdminService::suspendJob);
        assertThat(job.reason()).contains("some partitions may have rows beyond committed_watermark");
        cluster.changeJob("job", AdminService::resumeJob);
        assertThat(job.committedWatermark()).isEqualTo(getBase().watermark() - 35);
    }

    @Test
    void newOutOfOrdernessWaitsForTheLogTime() {
        SimulatedCluster.COORDINATOR_IDS.forEach(id -> cluster.getHost(id).setClockOffset(Duration.ofMinutes(-1)));
        JobSpec spec = JobSpecs.createSpec("job", 2);
        cluster.submitJob(spec);
        cluster.runForMs(500);
        // The log time becomes unknown between the confirmation of the fence and the end of the switch.
        cluster.behavior.emitLagMs = 35;
        cluster.runForMs(500);
        JobSpec update = JobSpecs.createSpec("job", 2, List.of());
        long updateMs = cluster.simulator.getCurrentTimeMs();
        var response = cluster.getLeaderService()
                .updateJob(new AdminRequest.UpdateJob(
                        cluster.createRequestId(),
                        update.replaceSource(update.source().replaceTiming(1, JobSpec.Mode.LIVE))));
        cluster.runForMs(500);
        cluster.logNodes.values().forEach(node -> node.clockErrorMs = NodeMessage.LogHeartbeat.CLOCK_NOT_READY);
        cluster.runForMs(500);
        cluster.behavior.emitLagMs = 0;
        cluster.runForMs(1_000);
        cluster.logNodes.values().forEach(node -> node.clockErrorMs = 0);
        cluster.runForMs(1_000);

        assertThat(response).isCompleted();
        assertThat(cluster.getJob("job").history().maxOutOfOrderness().get(0).untilMs())
                .isBetween(updateMs, cluster.simulator.getCurrentTimeMs());
    }

    @Test
    void stoppedJobEndsAtTheHighestWrittenWatermarkAndKeepsItsTotals() {
        cluster.submitJob("job", 2);
        cluster.runForMs(500);
        JobStatus job = cluster.changeJob("job", AdminService::suspendJob);
        assertThat(job.state()).isEqualTo(JobState.SUSPENDED);
        assertThat(job.reason()).doesNotContain("beyond");
        Deployment last = cluster.checker.getLastDeployment("job");
        assertThat(job.committedWatermark()).isEqualTo(cluster.checker.findEndWatermark(last.jobId()));

        job = cluster.changeJob("job", AdminService::resumeJob);
        assertThat(job.metrics().onTimeCount()).isEqualTo(last.members().size() * job.committedWatermark());
    }

    @Test
    void jobThatStopsDuringABootstrapSaysThatItsPartitionsEndApart() {
        cluster.submitJob("job", 2);
        cluster.behavior.bootstrapsPaused = true;
        cluster.updateJob(JobSpecs.createSpec("job", 2, List.of(JobSpecs.createWindow(1, "job-new"))));
        cluster.runForMs(500);
        assertThat(cluster.changeJob("job", AdminService::suspendJob).reason())
                .contains("rows beyond committed_watermark");
    }

    @Test
    void readerOfAnOutputMayLagAsFarAsItsWriter() {
        JobSpec writer = JobSpecs.createWindowSpec("writer", 1, JobSpecs.INPUT_TOPIC, "counts");
        cluster.submitJob(writer.replaceSource(
                writer.source().replaceTiming(20_000, writer.source().mode())));
        assertThat(cluster.submitJob(JobSpecs.createWindowSpec("reader", 1, "counts", "totals"))
                        .timeliness()
                        .allowedLagMs())
                .isGreaterThan(cluster.getJob("writer").timeliness().allowedLagMs());
    }

    private Deployment.CommittedEpoch getBase() {
        return cluster.checker.getLastDeployment("job").base();
    }

    @Test
    void backfillFinishesOnlyWhenItsLastRowsAreVisible() {
        cluster.behavior.inputEnded = true;
        cluster.behavior.emitLagMs = 35;
        cluster.submitJob("job", 2);
        cluster.runForMs(1_000);
        assertThat(cluster.getJob("job").state()).isEqualTo(JobState.RUNNING);
        cluster.behavior.emitLagMs = 0;
        cluster.waitUntil(() -> cluster.getJob("job").state() == JobState.FINISHED, 1);
        cluster.runForMs(10);
        assertThat(cluster.getJob("job").committedWatermark()).isEqualTo(Watermarks.MAX);
        assertThat(cluster.workers.values()).noneMatch(FakeWorker::hasState);
        assertThat(getAssignment().pins()).isEmpty();
        assertThat(getAssignment().topology().shards()).noneMatch(shard -> shard.kind() == TopicKind.CHANGELOG);
        assertThat(getAssignment().fences()).hasSize(1);
    }

    @Test
    void suspendedJobPinsWhatItNeedsAndResumesFromItsLastCommit() {
        cluster.behavior.emitLagMs = 35;
        cluster.submitJob("job", 2);
        cluster.waitUntilRunning("job", job -> job.committedEpoch() >= 23, 5);
        JobStatus suspended = cluster.changeJob("job", AdminService::suspendJob);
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
        long restoreWatermark = suspended.committedWatermark();
        assertThat(pins.get(0).offsets())
                .containsOnly(restoreWatermark + 35)
                .hasSize(SimulatedCluster.INPUT_PARTITION_COUNT);
        assertThat(pins.subList(1, 4))
                .extracting(pin -> restoreWatermark - pin.afterTimestampMs())
                .containsExactly(JobSpecs.RETENTION_MS + 5_000, 366_000L, 366_000L);

        cluster.submitJob("other", 4);
        assertRefused(() -> cluster.changeJob("job", AdminService::resumeJob), Kind.REFUSED_FOR_SLOTS, "at least 4");
        cluster.changeJob("other", AdminService::cancelJob);
        assertThat(cluster.changeJob("job", AdminService::resumeJob).state()).isEqualTo(JobState.RUNNING);
        Deployment.CommittedEpoch base =
                cluster.checker.getLastDeployment("job").base();
        assertThat(base.epoch()).isEqualTo(suspended.committedEpoch());
        assertThat(base.emitPositions()).containsExactly(new EmitPosition(1, 0, restoreWatermark));
        assertRefused(() -> cluster.changeJob("other", AdminService::resumeJob), Kind.CONFLICT, "CANCELED");
    }

    @Test
    void statusNamesTheCorrectionsThatHoldTheCommittedWatermark() {
        cluster.behavior.emitLagMs = 34_000;
        cluster.behavior.correctionsLag = true;
        cluster.submitJob("job", 4);

        cluster.runForMs(2_000);

        assertThat(cluster.getJob("job").warnings())
                .containsExactly(
                        "the committed watermark is 34 s behind the rows; it waits for the corrections of late records");
    }

    @Test
    void fatalErrorFailsTheJobUntilItIsResumed() {
        String workerId = cluster.submitJob("job", 2).workers().get(0);
        cluster.workers.get(workerId).exceedMemoryLimit();
        cluster.runForMs(5_000);
        JobStatus job = cluster.getJob("job");
        assertThat(job.state()).isEqualTo(JobState.FAILED);
        assertThat(job.reason()).contains(workerId, "state exceeds the memory limit");
        assertThat(cluster.workers.values()).noneMatch(FakeWorker::hasState);
        assertThat(cluster.changeJob("job", AdminService::resumeJob).attempt()).isEqualTo(2);
    }

    /** The canceled job is resumed for its corrections. The other one reaches the limit during that attempt or just after it. */
    @ParameterizedTest(name = "hasEnded={0}")
    @ValueSource(booleans = {false, true})
    void memoryOfACanceledJobFailsNoOtherJob(boolean hasEnded) {
        cluster.behavior.lateCount = 1;
        cluster.submitJob("job", 2);
        String workerId = cluster.submitJob("other", 2).workers().get(0);
        cluster.runForMs(500);
        cluster.changeJob("job", AdminService::suspendJob);
        cluster.behavior.prepareDelayMs = 1_000;
        var unused = cluster.getLeaderService().cancelJob(new AdminRequest.ChangeJob("cancel", "job"));
        cluster.runForMs(hasEnded ? 2_000 : 100);
        assertThat(cluster.getJob("job").state()).isEqualTo(hasEnded ? JobState.CANCELED : JobState.RECOVERING);

        cluster.workers.get(workerId).exceedMemoryLimit("other");
        JobStatus other = cluster.waitUntilRunning("other", status -> status.restartCount() == 1, 15);

        assertThat(cluster.getJob("job").state()).isEqualTo(JobState.CANCELED);
        cluster.workers.get(other.workers().get(0)).exceedMemoryLimit("other");
        cluster.runForMs(1_000);
        assertThat(cluster.getJob("other").state()).isEqualTo(JobState.FAILED);
    }

    @Test
    void updateChangesParallelismAndWindowStages() {
        Corrections corrections = new Corrections("job-corrections", false, MAX_LATENESS_MS);
        cluster.submitJob(JobSpecs.createSpec("job", 2).replaceCorrections(corrections));
        cluster.runForMs(500);
        List<JobSpec.Window> windows =
                List.of(JobSpecs.createWindow(1, "job-new"), JobSpecs.createWindow(2, "job-cards"));
        cluster.behavior.bootstrapsPaused = true;
        long updateWatermark =
                cluster.changeJob("job", AdminService::suspendJob).committedWatermark();
        cluster.updateJob(JobSpecs.createSpec("job", 4, windows).replaceCorrections(corrections));
        cluster.changeJob("job", AdminService::resumeJob);
        cluster.runForMs(500);
        JobStatus job = cluster.getJob("job");
        assertThat(job.runningTasks()).isEqualTo(16);
        assertThat(job.maxParallelism()).isEqualTo(32);
        assertThat(cluster.checker.getLastDeployment("job").stages())
                .extracting(Deployment.Stage::stageId, Deployment.Stage::isRetired)
                .containsExactly(tuple(0, false), tuple(1, false), tuple(2, true));
        assertThat(job.coverage()).singleElement().returns("job-new", JobStatus.Coverage::outputTopic);
        assertThat(job.committedWatermark()).isEqualTo(updateWatermark);

        cluster.behavior.bootstrapsPaused = false;
        cluster.waitUntilRunning("job", status -> status.coverage().isEmpty(), 2);
        cluster.runForMs(MAX_LATENESS_MS + 1_000);
        Deployment deployment = cluster.checker.getLastDeployment("job");
        assertThat(deployment.stages()).extracting(Deployment.Stage::stageId).containsExactly(0, 3, 1);
        assertThat(deployment.stages())
                .extracting(Deployment.Stage::historyStart)
                .containsExactly(Watermarks.MIN, windows.get(0).findWindowStart(updateWatermark), Watermarks.MIN);
        assertThat(getAssignment().topology().topics())
                .extracting(TopicInfo::name)
                .contains("job-merchants", "job-new")
                .noneMatch(name -> name.endsWith("changelog-2"));
    }

    @Test
    void addedStageWithoutRetainedInputSaysWhenItsFirstRowComes() {
        cluster.submitJob("job", 2);
        cluster.runForMs(500);
        cluster.behavior.inputDeletedThroughMs = 100;
        JobSpec.Window window = JobSpecs.createWindow(1, "job-new");
        JobStatus job = cluster.updateJob(JobSpecs.createSpec("job", 2, List.of(window)));
        assertThat(job.coverage())
                .singleElement()
                .returns(getBase().watermark() + window.findLargestSizeMs(), JobStatus.Coverage::untilMs);
        assertThat(job.coverage().get(0).detail()).startsWith("job-new gets its first row at");
    }

    /** Only the bootstrap finds the deletion, as it does if a former stage still writes the topic at the update. */
    @Test
    void laggingJobThatCatchesUpDuringAnUpdateSkipsNoWindowWhoseInputIsRetained() {
        JobSpec.Window window = JobSpecs.createWindow(1, "job-new");
        JobSpec update = JobSpecs.createSpec("job", 2, List.of(window));
        long retentionMs = update.buildRetention().currentMs();
        long firstExactRowMs = 101
                + retentionMs
                + Math.max(retentionMs, window.findLargestSizeMs())
                + update.source().maxClockSkewMs()
                + update.source().computeWatermarkHistoryMs();
        for (int delayMs = 0; delayMs <= 60; delayMs += 5) {
            SimulatedCluster lagging = new SimulatedCluster(1, 4, 4, 3);
            lagging.submitJob("job", 2);
            lagging.runForMs(500);
            lagging.behavior.inputDeletedThroughMs = 100;
            lagging.simulator.scheduleAction(
                    Duration.ofMillis(delayMs), () -> lagging.behavior.watermarkOffsetMs = 2 * firstExactRowMs);
            lagging.updateJob(update);
            lagging.runForMs(1_000);

            assertThat(lagging.checker.getLastDeployment("job").stages())
                    .as("delayMs=%d", delayMs)
                    .filteredOn(stage -> stage.stageId() == 3)
                    .singleElement()
                    .satisfies(stage -> assertThat(window.findRowTime(stage.historyStart()))
                            .isLessThanOrEqualTo(firstExactRowMs + window.slideMs()));
        }
    }

    @Test
    void jobWhoseEarlierInputIsDeletedSaysUntilWhenItsRowsAreIncomplete() {
        cluster.behavior.inputDeletedThroughMs = 100;
        JobSpec spec = JobSpecs.createSpec("job", 2);
        long retentionMs = spec.buildRetention().currentMs();
        long windowMs = spec.windows().stream()
                .mapToLong(JobSpec.Window::findLargestSizeMs)
                .max()
                .orElseThrow();
        long untilMs = 101
                + retentionMs
                + Math.max(retentionMs, windowMs)
                + spec.source().maxClockSkewMs()
                + spec.source().computeWatermarkHistoryMs();
        assertThat(cluster.submitJob("job", 2).coverage())
                .singleElement()
                .returns(untilMs, JobStatus.Coverage::untilMs);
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
    void updateMustStateAFailoverTimeoutThatIsNotTheDefault(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("job.yaml"), """
                name: job
                source: {topic: input, format: json, event_time: event_time}
                deduplicate: {key: event_id, retention: 5m, output: job-unique}
                """);
        cluster.submitJob("job", 1);
        cluster.runForMs(1_000);

        assertThatThrownBy(() -> cluster.updateJob(JobFileParser.parseJobFile(file)))
                .hasMessageContaining("source.failover_timeout, which is 45000ms, cannot be updated");

        Files.writeString(file, Files.readString(file).replace("json,", "json, failover_timeout: 45s,"));
        assertThat(cluster.updateJob(JobFileParser.parseJobFile(file)).stages()).hasSize(1);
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
        assertThat(job.metrics().coveringOutOfOrdernessMs()).isEqualTo(50 + 71);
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
        assertThat(listTopicNames()).containsExactlyInAnyOrder(JobSpecs.INPUT_TOPIC, "job1599-corrections");

        // A submission deletes the corrections topic of an ended job without row topics, and its shards.
        List<Integer> obsoleteShardIds = cluster.getClusterStatus().shards().stream()
                .filter(shard -> shard.kind() != TopicKind.INPUT)
                .map(ShardStatus::id)
                .toList();
        // Only those of the last job's corrections topic remain.
        assertThat(obsoleteShardIds).hasSize(3);
        cluster.submitJob("next", 1);
        assertThat(listTopicNames())
                .filteredOn(name -> !name.startsWith("next-"))
                .containsExactly(JobSpecs.INPUT_TOPIC);
        assertThat(cluster.getClusterStatus().shards())
                .extracting(ShardStatus::id)
                .doesNotContainAnyElementsOf(obsoleteShardIds);
    }

    private List<String> listTopicNames() {
        return cluster.callAdmin(AdminService::listTopics).stream()
                .map(TopicStatus::name)
                .toList();
    }
}
