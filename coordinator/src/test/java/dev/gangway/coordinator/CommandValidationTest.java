package dev.gangway.coordinator;

import static dev.gangway.coordinator.fixtures.SimulatedCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.JobSpecs;
import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.coordinator.topic.TopicLimit;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.TopicStatus;
import dev.gangway.protocol.job.JobSpec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Requests and job steps that must not halt a coordinator. */
class CommandValidationTest {
    private static final String UNPAIRED_SURROGATE = "\ud83d";

    /** The input topic, and the 7 topics and changelogs of one default job, leave room for one added stage. */
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3, 4, 3, new TopicLimit(10));

    @Test
    void updateReplacesTheOnlyStageBeforeTheFirstCommit() {
        cluster.behavior.prepareDelayMs = 500;
        var unused = startSubmission(JobSpecs.createWindowSpec("job", 1, JobSpecs.INPUT_TOPIC, "first"));
        assertThat(cluster.getJob("job").committedEpoch()).isZero();

        cluster.updateJob(JobSpecs.createWindowSpec("job", 1, JobSpecs.INPUT_TOPIC, "second"));

        assertThat(cluster.waitUntilRunning("job", job -> true, 5).stages())
                .extracting(JobStatus.Stage::outputTopic)
                .containsExactly("second");
    }

    @Test
    void withdrawalOfAWriterCancelsItsRunningReader() {
        cluster.behavior.prepareDelayMs = 3_000;
        CompletableFuture<JobStatus> writer =
                startSubmission(JobSpecs.createWindowSpec("writer", 5, JobSpecs.INPUT_TOPIC, "counts"));
        cluster.behavior.prepareDelayMs = 0;
        cluster.submitJob(JobSpecs.createWindowSpec("reader", 1, "counts", "totals"));

        killWorkerOfWriter();

        assertThat(writer).isCompletedExceptionally();
        assertThat(cluster.getJob("reader").state()).isEqualTo(JobState.CANCELED);
        assertThat(cluster.getJob("reader").reason()).contains("the writer of input topic counts was withdrawn");
    }

    @Test
    void withdrawalOfAWriterWithdrawsItsStartingReader() {
        cluster.behavior.prepareDelayMs = 3_000;
        CompletableFuture<JobStatus> writer =
                startSubmission(JobSpecs.createWindowSpec("writer", 5, JobSpecs.INPUT_TOPIC, "counts"));
        CompletableFuture<JobStatus> reader =
                startSubmission(JobSpecs.createWindowSpec("reader", 1, "counts", "totals"));

        killWorkerOfWriter();

        assertThat(List.of(writer, reader)).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(cluster.callAdmin(AdminService::listJobs)).isEmpty();
        assertThat(cluster.callAdmin(AdminService::listTopics))
                .extracting(TopicStatus::name)
                .containsExactly(JobSpecs.INPUT_TOPIC);
    }

    @Test
    void stageThatReachesTheTopicLimitIsBootstrapped() {
        cluster.submitJob("job", 1);
        cluster.updateJob(JobSpecs.createSpec(
                "job",
                1,
                List.of(
                        JobSpecs.createWindow(1, "job-cards"),
                        JobSpecs.createWindow(2, "job-merchants"),
                        JobSpecs.createWindow(3, "job-added"))));

        cluster.waitUntilRunning("job", job -> job.stages().size() == 4, 5);
        assertRefused(() -> createTopic("request", "other"), Kind.INVALID, "limit of 10 topics");
    }

    @Test
    void commandThatCannotBeEncodedIsRefusedAndChangesNothing() {
        JobSpec spec = JobSpecs.createSpec(
                "job",
                1,
                List.of(new JobSpec.Window(
                        1, UNPAIRED_SURROGATE, List.of(100L), List.of("count_1"), 100, JobSpec.Emit.ON_EVENT, "rows")));
        assertRefused(() -> cluster.submitJob(spec), Kind.INVALID, "surrogate");
        assertRefused(() -> createTopic(UNPAIRED_SURROGATE, "other"), Kind.INVALID, "surrogate");
        assertRefused(
                () -> cluster.callAdmin(admin ->
                        admin.submitJob(new AdminRequest.SubmitJob(UNPAIRED_SURROGATE, JobSpecs.createSpec("job", 1)))),
                Kind.INVALID,
                "surrogate");

        createTopic("request", "other");
        assertThat(cluster.submitJob("job", 1).state()).isEqualTo(JobState.RUNNING);
    }

    @Test
    void retriesOfAWaitingSubmissionDoNotBlockItsCancellation() {
        cluster.behavior.prepareDelayMs = 60_000;
        AdminRequest.SubmitJob request = new AdminRequest.SubmitJob("request", JobSpecs.createSpec("job", 1));
        for (int retry = 0; retry < 300; retry++) {
            var unused = cluster.getLeaderService().submitJob(request);
            cluster.runForMs(1);
        }
        CompletableFuture<JobStatus> cancellation =
                cluster.getLeaderService().cancelJob(new AdminRequest.ChangeJob("cancel", "job"));
        cluster.runForMs(200);
        assertThat(cancellation).isCompletedWithValueMatching(job -> job.state() == JobState.CANCELED);
    }

    private void createTopic(String requestId, String name) {
        cluster.callAdmin(
                admin -> admin.createTopic(new AdminRequest.CreateTopic(requestId, name, 1, null, null, null)));
    }

    private CompletableFuture<JobStatus> startSubmission(JobSpec spec) {
        CompletableFuture<JobStatus> result =
                cluster.getLeaderService().submitJob(new AdminRequest.SubmitJob(cluster.createRequestId(), spec));
        cluster.runForMs(100);
        return result;
    }

    private void killWorkerOfWriter() {
        List<String> readerWorkers = cluster.getJob("reader").workers();
        cluster.getHost(cluster.getJob("writer").workers().stream()
                        .filter(id -> !readerWorkers.contains(id))
                        .findFirst()
                        .orElseThrow())
                .killProcess();
        cluster.runForMs(2_000);
    }
}
