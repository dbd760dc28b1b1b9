package dev.gangway.simulation;

import static dev.gangway.protocol.job.JobSpec.Source.EARLIEST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.Timeliness;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.ExpressionParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lookups and corrections of a stage that starts or ends between two distant window ends. */
class CoarseSlideTest {
    private static final long SLIDE_MS = 60_000;
    private static final long SIZE_MS = 3 * SLIDE_MS;
    private static final String TOPIC = "cards";

    enum Start {
        LATEST,
        ADDED_STAGE,
        READDED_STAGE,
        REPLACED_STAGE,
        REPLACED_TWICE,
        REBUILD,
        REBUILD_AFTER_REPLACEMENT,
        SUCCESSOR
    }

    /** What the job does when it is canceled. */
    enum CanceledPhase {
        RUNNING,
        SUSPENDING,
        SUSPENDED,
        SUSPENDED_WITH_UPDATE,
        SUSPENDED_WITHOUT_STATE,
        UPDATING,
        AWAITING_LOG,
        AWAITING_WORKERS,
        LOSING_WORKERS,
        FAILED
    }

    private CountingFixture fixture = new CountingFixture(new RecoveryFixture(1, 1, 16));
    private RecoveryFixture base = fixture.base;
    private final List<CountingFixture.Event> events = new ArrayList<>();

    /** The stage {@link #TOPIC} is absent if {@code minMerchant} is negative. */
    private static JobSpec createJob(long startFromMs, int minMerchant) {
        JobSpec.Window merchants = CountingFixture.createWindow("merchant", "merchants");
        JobSpec.Window cards = new JobSpec.Window(
                0,
                "card",
                List.of(SIZE_MS),
                List.of("count_3m"),
                SLIDE_MS,
                JobSpec.Emit.ON_EVENT,
                TOPIC,
                new WindowRules(
                        List.of(),
                        ExpressionParser.parseCondition("merchant >= " + minMerchant),
                        List.of(),
                        null,
                        List.of()));
        JobSpec spec = minMerchant < 0
                ? CountingFixture.createJob("job", null, JobSpec.Mode.LIVE, startFromMs, merchants)
                : CountingFixture.createJob("job", null, JobSpec.Mode.LIVE, startFromMs, merchants, cards);
        return spec.replaceStages(
                        "job", Objects.requireNonNull(spec.deduplicate()).replaceRetention(30_000), spec.windows())
                .replaceCorrections(new Corrections("job-corrections", false, 30_000));
    }

    private void startBeforeFinalization() {
        fixture = new CountingFixture(RecoveryFixture.createBeforeFinalization(1, 1, 16));
        base = fixture.base;
    }

    /** Returns the window end, 3 s after it. */
    private long sendUntilWindowEnd(int slideCount) {
        long windowEnd = (fixture.getTimeMs() / SLIDE_MS + slideCount) * SLIDE_MS;
        while (fixture.getTimeMs() < windowEnd + 3_000) {
            events.add(fixture.sendEvent(1, fixture.getTimeMs()));
            base.simulator.runFor(Duration.ofMillis(900));
        }
        return windowEnd;
    }

    private String requestCount(String topic) {
        List<String> responses = new ArrayList<>();
        fixture.requestLookup(
                topic, 1, answer -> responses.add(new String(answer, UTF_8)), error -> responses.add(error.message()));
        base.simulator.runUntil(() -> !responses.isEmpty(), Duration.ofSeconds(10));
        return responses.get(0);
    }

    private long countEvents(long windowEnd, int minMerchant) {
        return events.stream()
                .filter(event -> event.merchant() >= minMerchant)
                .filter(event -> event.timeMs() >= windowEnd - SIZE_MS && event.timeMs() < windowEnd)
                .count();
    }

    private void assertAnswer(String topic, long windowEnd, int minMerchant) {
        assertThat(requestCount(topic))
                .isEqualTo(
                        "{\"card\":1,\"window_end\":%d,\"count_3m\":%d}",
                        windowEnd, countEvents(windowEnd, minMerchant));
    }

    @ParameterizedTest
    @EnumSource
    void lastWindowIsAnsweredByItsDefinitionBeforeTheFirstRow(Start start) {
        fixture.requestLookup();
        if (start != Start.LATEST) {
            fixture.submitJob(createJob(EARLIEST, start == Start.ADDED_STAGE ? -1 : 0));
        }
        long windowEnd = sendUntilWindowEnd(5);
        String topic = TOPIC;
        int minMerchant = 0;
        switch (start) {
            case LATEST -> fixture.submitJob(createJob(JobSpec.Source.LATEST, 0));
            case ADDED_STAGE -> fixture.updateJob(createJob(EARLIEST, 0));
            case READDED_STAGE -> {
                fixture.updateJob(createJob(EARLIEST, -1));
                fixture.updateJob(createJob(EARLIEST, 0));
            }
            case REPLACED_STAGE, REBUILD_AFTER_REPLACEMENT -> fixture.updateJob(createJob(EARLIEST, ++minMerchant));
            case REPLACED_TWICE -> {
                fixture.updateJob(createJob(EARLIEST, ++minMerchant));
                fixture.updateJob(createJob(EARLIEST, ++minMerchant));
            }
            case REBUILD -> {}
            case SUCCESSOR -> {
                base.runForSeconds(10);
                Runnable restore = base.saveDirectories(base.listShardDirectories(TopicKind.INPUT));
                fixture.sendEvent(2, fixture.getTimeMs());
                base.runForSeconds(2);
                restore.run();
                base.runForSeconds(5);
                topic = Objects.requireNonNull(
                        base.acceptDataLoss().successions().get(0).topics().get(TOPIC));
            }
        }
        if (start == Start.REBUILD || start == Start.REBUILD_AFTER_REPLACEMENT) {
            fixture.loseChangelogs(TOPIC);
        }
        fixture.stopSending("job");
        base.runForSeconds(6);
        assertAnswer(topic, windowEnd, 0);

        base.cluster.getWorkers().get(1).restartProcess();
        base.runForSeconds(10);
        assertAnswer(topic, windowEnd, 0);

        assertAnswer(topic, sendUntilWindowEnd(1), minMerchant);
        assertThat(fixture.readRows(topic)).doesNotHaveDuplicates().isNotEmpty();
        if (start == Start.LATEST || start == Start.ADDED_STAGE || start == Start.SUCCESSOR) {
            assertThat(fixture.readRows(topic))
                    .singleElement()
                    .asString()
                    .contains("\"window_end\":" + (windowEnd + SLIDE_MS));
        }
    }

    @ParameterizedTest(name = "isFinalized={0}")
    @ValueSource(booleans = {false, true})
    void lastWindowIsAnsweredAfterALatestStart(boolean isFinalized) throws Exception {
        if (!isFinalized) {
            startBeforeFinalization();
        }
        fixture.requestLookup();
        sendUntilWindowEnd(5);
        fixture.submitJob(createJob(JobSpec.Source.LATEST, 0));
        base.runForSeconds(10);

        String response = requestCount(TOPIC);
        KnownIssue.expectFailureIf(
                !isFinalized,
                "unfinalized-recovery",
                "lookup response",
                () -> assertThat(response).as("lookup response").contains("count_3m"));
        assertAnswer(TOPIC, sendUntilWindowEnd(1), 0);
    }

    /** The input of the first row is retained, but not that of the window before it. */
    @ParameterizedTest
    @EnumSource(names = {"LATEST", "ADDED_STAGE"})
    void lastWindowIsAnErrorIfItsInputIsDeleted(Start start) {
        base.callAdmin((service, id) -> service.alterTopic(
                new AdminRequest.AlterTopic(id, RecoveryFixture.TOPIC, SIZE_MS + 125_000, null, null)));
        if (start == Start.ADDED_STAGE) {
            fixture.submitJob(createJob(EARLIEST, -1));
        }
        sendUntilWindowEnd(7);
        base.runForSeconds(45);
        if (start == Start.ADDED_STAGE) {
            fixture.updateJob(createJob(EARLIEST, 0));
        } else {
            fixture.submitJob(createJob(JobSpec.Source.LATEST, 0));
        }
        fixture.stopSending("job");

        assertThat(base.getJob("job").coverage()).isEmpty();
        assertThat(requestCount(TOPIC)).doesNotContain("count_3m");
        long windowEnd = sendUntilWindowEnd(1);
        base.runForSeconds(5);
        assertAnswer(TOPIC, windowEnd, 0);
    }

    /** The limit suffices for the current stages of all jobs, but not for the replaced stage as well. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keptStateIsDroppedAtTheMemoryLimit(boolean hasOtherJob) {
        fixture.requestLookup();
        fixture.submitJob(createJob(EARLIEST, 0));
        if (hasOtherJob) {
            fixture.submitJob(ChainedJobsTest.createReader("merchants", "window_end", "merchant"));
        }
        sendUntilWindowEnd(1);
        for (int card = 2; card < 20_000; card++) {
            fixture.sendEvent(card, fixture.getTimeMs());
            base.simulator.runFor(Duration.ofMillis(card % 20 == 0 ? 20 : 0));
        }
        long windowEnd = sendUntilWindowEnd(1);
        fixture.updateJob(createJob(EARLIEST, Integer.MAX_VALUE));
        base.runForSeconds(6);
        assertAnswer(TOPIC, windowEnd, 0);

        base.cluster.setMemoryLimit(128 << 10);
        base.runForSeconds(20);

        assertThat(requestCount(TOPIC)).doesNotContain("count_3m");
        assertThat(base.getJob(hasOtherJob ? "reader" : "job").state()).isEqualTo(JobState.RUNNING);
        assertThat(base.getJob("job").timeliness().state()).isEqualTo(Timeliness.State.ON_TIME);
    }

    /** Returns the last window end. Its row lacks two events, and their round is open. */
    private long sendLateEvents() {
        fixture.submitJob(createJob(EARLIEST, 0));
        return sendLateEventsAfterWindowEnd(2);
    }

    private long sendLateEventsAfterWindowEnd(int slideCount) {
        long windowEnd = sendUntilWindowEnd(slideCount);
        events.add(fixture.sendEvent(1, windowEnd - 10));
        fixture.sendEvent(2, windowEnd - 10);
        base.runForSeconds(5);
        return windowEnd;
    }

    private JobStatus cancelJob() {
        base.callAdmin((service, id) -> service.cancelJob(new AdminRequest.ChangeJob(id, "job")));
        fixture.waitForJob("job", status -> status.state() == JobState.CANCELED);
        return base.getJob("job");
    }

    private void pauseHost(SimulatedHost host, long durationMs) {
        host.pauseProcess();
        base.simulator.scheduleAction(Duration.ofMillis(durationMs), host::resumeProcess);
    }

    private void stopWorkers(long durationMs) {
        base.cluster.getWorkers().forEach(SimulatedHost::killProcess);
        base.simulator.scheduleAction(
                Duration.ofMillis(durationMs), () -> base.cluster.getWorkers().forEach(SimulatedHost::restartProcess));
    }

    private void failJobForMemory() {
        base.cluster.setMemoryLimit(1 << 10);
        fixture.waitForJob("job", status -> status.state() == JobState.FAILED);
    }

    private void suspendJob() {
        base.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, "job")));
    }

    /** Returns when the coordinator has taken the command, which has not taken effect yet. */
    private void startCommand(Function<AdminService, CompletableFuture<?>> command) {
        var endpoint = base.cluster.chooseAdminEndpoint();
        endpoint.loop().executeTask(() -> {
            var unused = command.apply(endpoint.service());
        });
        base.simulator.runFor(Duration.ofMillis(1));
    }

    @ParameterizedTest
    @EnumSource
    void cancellationWritesTheCorrectionsOfTheOpenRound(CanceledPhase phase) {
        fixture.submitJob(createJob(EARLIEST, 0));
        long windowEnd = sendLateEventsAfterWindowEnd(phase == CanceledPhase.RUNNING ? 2 : 1);
        switch (phase) {
            case RUNNING -> {}
            case SUSPENDED -> suspendJob();
            case SUSPENDING -> {
                pauseHost(base.cluster.getWorkers().get(1), 400);
                startCommand(service -> service.suspendJob(new AdminRequest.ChangeJob("suspend", "job")));
                base.simulator.runFor(Duration.ofMillis(300));
            }
            case SUSPENDED_WITH_UPDATE -> {
                suspendJob();
                fixture.updateJob(createJob(EARLIEST, 1));
            }
            case SUSPENDED_WITHOUT_STATE -> {
                suspendJob();
                fixture.loseChangelogs(TOPIC);
            }
            case UPDATING -> {
                fixture.requestLookup();
                startCommand(
                        service -> service.updateJob(new AdminRequest.UpdateJob("update", createJob(EARLIEST, -1))));
            }
            case AWAITING_LOG -> pauseHost(base.getLogNode(0), 6_000);
            case AWAITING_WORKERS -> {
                stopWorkers(6_000);
                base.runForSeconds(2);
            }
            case LOSING_WORKERS -> {
                base.cluster.getWorkers().forEach(SimulatedHost::pauseProcess);
                base.simulator.scheduleAction(Duration.ofMillis(100), () -> stopWorkers(6_000));
            }
            case FAILED -> {
                failJobForMemory();
                base.cluster.setMemoryLimit(64 << 20);
                base.runForSeconds(2);
            }
        }

        assertThat(cancelJob().reason()).isEqualTo("canceled by the operator");
        assertCorrections(windowEnd);
    }

    private void assertCorrections(long windowEnd) {
        String format = "{\"topic\":\"cards\",\"deleted\":false,\"card\":%d,\"window_end\":%d,\"count_3m\":%d}";
        assertThat(fixture.readRows("job-corrections"))
                .filteredOn(row -> row.contains(TOPIC))
                .containsExactly(
                        format.formatted(1, windowEnd, countEvents(windowEnd, 0)), format.formatted(2, windowEnd, 1));
    }

    @Test
    void cancellationBeforeTheFinalizationWritesTheCorrectionsOfTheOpenRound() throws Exception {
        startBeforeFinalization();
        sendLateEvents();
        cancelJob();

        expectMissingCorrections("unfinalized-recovery");
    }

    /** The stage is added again after its removal, so its bootstrap writes the row and has the late events. */
    @Test
    void cancellationWritesTheCorrectionsOfABootstrap() {
        fixture.submitJob(createJob(EARLIEST, 0));
        sendUntilWindowEnd(1);
        fixture.updateJob(createJob(EARLIEST, -1));
        long windowEnd = sendLateEventsAfterWindowEnd(1);
        startCommand(service -> service.updateJob(new AdminRequest.UpdateJob("update", createJob(EARLIEST, 0))));
        base.simulator.runUntil(() -> countRecords(TOPIC) == 2, Duration.ofSeconds(30));

        assertThat(cancelJob().reason()).isEqualTo("canceled by the operator");
        assertCorrections(windowEnd);
    }

    private long countRecords(String topic) {
        return IntStream.range(0, 4)
                .mapToLong(partition -> base.findEndOffset(topic, partition))
                .sum();
    }

    /** The job gets no tasks that could write them. */
    @Test
    void cancellationWithoutFreeSlotsNamesTheOpenRound() throws Exception {
        long windowEnd = sendLateEvents();
        suspendJob();
        base.cluster.getWorkers().forEach(SimulatedHost::killProcess);
        base.runForSeconds(2);

        assertThat(cancelJob().reason()).contains(Instant.ofEpochMilli(windowEnd) + " on may not be corrected");
        expectMissingCorrections("stopped-cancel");
    }

    @Test
    void cancellationOfAJobThatFailsAgainNamesTheOpenRound() throws Exception {
        long windowEnd = sendLateEvents();
        failJobForMemory();

        assertThat(cancelJob().reason()).contains(Instant.ofEpochMilli(windowEnd) + " on may not be corrected");
        expectMissingCorrections("stopped-cancel");
    }

    private void expectMissingCorrections(String issueId) throws Exception {
        List<String> corrections = fixture.readRows("job-corrections");
        KnownIssue.expectFailure(
                issueId,
                "corrections of the open round",
                () -> assertThat(corrections)
                        .as("corrections of the open round")
                        .anyMatch(row -> row.contains(TOPIC)));
    }
}
