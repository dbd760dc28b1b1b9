package dev.gangway.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.LookupCounts;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.runtime.Permissions;
import dev.gangway.runtime.Role;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.check.OutputCheck;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.cluster.Endpoint;
import dev.gangway.verifier.recount.LookupAnswer;
import dev.gangway.worker.lookup.LookupError;
import dev.gangway.worker.lookup.LookupRequest;
import dev.gangway.worker.lookup.LookupRouter;
import dev.gangway.worker.lookup.LookupSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lookups of one connection, beside a job on two workers. Durations are in simulated time. */
class LookupTest {
    private static final String TOPIC = "card-counts";
    private static final int CARD_COUNT = 10;
    private static final JobSpec JOB = createJob(CountingFixture.createWindow("card", TOPIC));

    /** Has either {@code answer} or {@code error}. */
    private record Outcome(int card, long endMs, long durationMs, LookupAnswer answer, LookupError error) {}

    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;
    private final List<Outcome> outcomes = new ArrayList<>();
    private Endpoint<LookupRouter> server;
    private LookupSession session;

    @Test
    void survivingKeysAnswerThroughoutARestartAndTheOthersWithinOneSecond() {
        startJob(JOB, 0);
        // A new worker has a longer failure timeout.
        base.runForSeconds(20);
        pollCards(1_000);
        long killMs = fixture.getTimeMs();
        List<Outcome> duringFault = pollCardsAfter(getWorker(1)::cutPower);

        Map<Integer, Long> longestWaitsMs = duringFault.stream()
                .collect(Collectors.toMap(
                        Outcome::card,
                        outcome -> outcome.error == null ? outcome.durationMs : Long.MAX_VALUE,
                        Math::max));
        assertThat(longestWaitsMs.values()).anyMatch(waitMs -> waitMs < 5).anyMatch(waitMs -> waitMs > 5);

        assertThat(duringFault)
                .filteredOn(outcome -> outcome.endMs >= killMs + 1_000)
                .allMatch(outcome -> outcome.error == null && outcome.durationMs < 5);
        assertThat(base.getJob("job").restartCount()).isPositive();
        checkAnswers(JOB);
    }

    /** The rows of a backlog need no commit, so with a slow log the state would stay over 5 s ahead of the last one. */
    @Test
    void lookupsAnswerThroughoutADrainThatWaitsForTheLog() {
        base.cluster.setMemoryLimit(1 << 20);
        startJob(JOB, 0);
        pollCards(100);
        base.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, "job")));
        base.runForSeconds(200);
        base.getLogNode(0).getDisk().setLatency(Duration.ofMillis(100), Duration.ofMillis(150));
        long startWatermark = base.getJob("job").committedWatermark();
        base.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, "job")));
        while (base.getJob("job").committedWatermark() < startWatermark + 10_000) {
            pollCards(200);
        }

        List<Outcome> duringDrain = pollCardsAfter(() -> {});

        assertThat(base.getJob("job").committedWatermark()).isLessThan(fixture.getTimeMs() - 30_000);
        assertThat(duringDrain).map(Outcome::error).containsOnlyNulls();
        assertThat(duringDrain).hasSizeGreaterThan(200);
        base.getLogNode(0).getDisk().setLatency(Duration.ofMillis(1), Duration.ofMillis(2));
        checkAnswers(JOB);
    }

    @Test
    void statusCountsAnswersAndErrorsAcrossACoordinatorRestart() {
        startJob(JOB, 0);
        pollCards(100);
        assertThat(lookUp(1, Long.MAX_VALUE, 0).error.kind()).isEqualTo(LookupError.Kind.UNAVAILABLE);
        LookupCounts expected = new LookupCounts(
                outcomes.size() - 1,
                Map.of("unavailable", 1L, "overloaded", 0L, "invalid", 0L, "not_found", 0L, "forbidden", 0L));

        base.runForSeconds(2);
        assertThat(base.getStatus().nodes()).map(NodeStatus::lookups).containsOnlyOnce(expected);

        base.cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        base.runForSeconds(10);
        assertThat(base.getStatus().nodes()).map(NodeStatus::lookups).containsOnlyOnce(expected);
    }

    @Test
    void undoNeitherLowersAWindowEndNorDelaysAnAnswer() {
        startJob(JOB, 0);
        pollCards(500);
        base.cluster.getCoordinators().forEach(SimulatedHost::pauseProcess);
        pollCards(500);
        base.getLogNode(0).pauseProcess();
        getWorker(1).killProcess();
        base.cluster.getCoordinators().forEach(SimulatedHost::resumeProcess);
        fixture.waitForJob("job", status -> status.restartCount() > 0);

        // Without the log, the survivor stays at the committed watermark.
        long watermark = base.getJob("job").committedWatermark();
        assertThat(pollCardsAfter(() -> {}))
                .filteredOn(outcome -> outcome.error == null)
                .anyMatch(outcome -> outcome.answer.readWindowEnd() > watermark)
                .allMatch(outcome -> outcome.durationMs < 5);
        base.getLogNode(0).resumeProcess();
        checkAnswers(JOB);
    }

    @ParameterizedTest
    @CsvSource({"0,kill", "1,kill", "0,pause", "1,pause", "0,cut", "1,cut", "0,power", "1,power"})
    void noLookupFailsWithTwoCopies(int serverIndex, String fault) {
        startJob(JOB.replaceReplicas(2), serverIndex);
        pollCards(1_000);
        SimulatedHost other = getWorker(1 - serverIndex);
        List<Outcome> duringFault = pollCardsAfter(
                switch (fault) {
                    case "kill" -> other::killProcess;
                    case "pause" -> other::pauseProcess;
                    case "power" -> other::cutPower;
                    default -> () -> base.simulator.getNetwork().isolateHost(other);
                });

        assertThat(duringFault).allMatch(outcome -> outcome.error == null && outcome.durationMs < 50);
        assertThat(duringFault).allMatch(outcome -> outcome.answer.readWindowEnd() > outcome.endMs - 500);
        checkAnswers(JOB);
    }

    @Test
    void restoredStateAnswersForTheLastWindowOfALongSlide() {
        JobSpec job = createJob(new JobSpec.Window(
                0, "card", List.of(20_000L), List.of("count_20s"), 20_000, JobSpec.Emit.ON_EVENT, TOPIC));
        startJob(job, 0);
        base.simulator.runFor(Duration.ofMillis(32_000 - fixture.getTimeMs() % 20_000 + 20_000));
        LookupAnswer before = lookUp(1, LookupRequest.ANY_WINDOW_END, 0).answer;

        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        openSession(0);
        pollCards(3_000);

        assertThat(before.json()).doesNotContain("\"count_20s\":0");
        assertThat(lookUp(1, LookupRequest.ANY_WINDOW_END, 0).answer).isEqualTo(before);
        checkAnswers(job);
    }

    @Test
    void scorerWaitsForItsEventAndForItsRetry() {
        fixture.submitJob(JOB);
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        base.runForSeconds(5);
        openSession(0);

        CountingFixture.Event event = fixture.sendEvent(7, fixture.getTimeMs());
        assertThat(lookUp(7, event.timeMs() + 1, 0).error.message())
                .contains("has not reached min_window_end=" + (event.timeMs() + 1));
        assertThat(lookUp(7, event.timeMs() + 1, 50).durationMs).isBetween(50L, 60L);
        assertThat(lookUp(7, event.timeMs() + 1, 2_000).answer.json()).endsWith("\"count_4s\":1}");
        fixture.sendCopy(event);
        assertThat(lookUp(7, fixture.getTimeMs() + 1, 2_000).answer.json()).endsWith("\"count_4s\":1}");

        base.runForSeconds(5);
        for (int count = 0; count < 20; count++) {
            base.simulator.runFor(Duration.ofMillis(37));
            Outcome idle = lookUp(7, LookupRequest.ANY_WINDOW_END, 0);
            assertThat(idle.answer.json()).endsWith("\"count_4s\":0}");
            assertThat(idle.answer.readWindowEnd())
                    .isGreaterThan(idle.endMs - JOB.source().maxOutOfOrdernessMs() - 301);
        }
    }

    /** The restamped copy causes no row, and no commit covers it. So only the answer shows that the old retention has dropped it. */
    @Test
    void shorterRetentionContradictsNoAnswerOfALostWorker() {
        fixture.submitJob(JOB);
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        base.runForSeconds(5);
        openSession(0);
        CountingFixture.Event event = fixture.sendEvent(7, fixture.getTimeMs());
        lookUp(7, event.timeMs() + 1_500, 5_000);
        base.cluster.getCoordinators().forEach(SimulatedHost::pauseProcess);
        long copyTimeMs = fixture.getTimeMs();
        fixture.sendCopy(new CountingFixture.Event(event.id(), 7, event.merchant(), copyTimeMs));
        assertThat(lookUp(7, copyTimeMs + 1, 2_000).answer.json()).endsWith("\"count_4s\":1}");

        base.cluster.getWorkers().forEach(SimulatedHost::killProcess);
        base.cluster.getCoordinators().forEach(SimulatedHost::resumeProcess);
        fixture.waitForJob("job", status -> status.state() == JobState.WAITING_FOR_SLOTS);
        assertThat(base.getJob("job").committedWatermark()).isLessThan(copyTimeMs);
        base.simulator.scheduleAction(
                Duration.ofSeconds(1), () -> base.cluster.getWorkers().forEach(SimulatedHost::restartProcess));
        fixture.updateJob(JOB.replaceStages("job", new JobSpec.Deduplicate("id", 500, "job-unique"), JOB.windows()));
        fixture.stopSending("job");

        assertThat(fixture.readRows(TOPIC))
                .filteredOn(row -> row.startsWith("{\"card\":7,"))
                .hasSize(1);
    }

    @Test
    void answersOutlastAnElectionButNotTheirLeadOverTheLastCommit() {
        startJob(JOB, 0);
        pollCards(1_000);
        List<Outcome> withoutCommits =
                pollCardsAfter(() -> base.cluster.getCoordinators().forEach(SimulatedHost::pauseProcess));
        assertThat(withoutCommits).allMatch(outcome -> outcome.error == null);

        base.runForSeconds(2);
        assertThat(lookUp(1, LookupRequest.ANY_WINDOW_END, 0).error.kind()).isEqualTo(LookupError.Kind.UNAVAILABLE);
        base.cluster.getCoordinators().forEach(SimulatedHost::resumeProcess);
        assertThat(lookUp(1, fixture.getTimeMs(), 10_000).error).isNull();
    }

    /** Whatever separates a server from the cluster while the job continues, it gives no outdated answer, and recovers. */
    @ParameterizedTest
    @CsvSource({"0,drop", "1,drop", "0,reset", "1,reset", "0,pause", "1,pause", "0,pause-drop", "1,pause-drop"})
    void serverWithoutACoordinatorGivesNoOutdatedAnswer(int serverIndex, String fault) {
        startJob(JOB, serverIndex);
        pollCards(500);
        SimulatedHost host = getWorker(serverIndex);
        if (fault.startsWith("pause")) {
            host.pauseProcess();
        } else if (fault.equals("reset")) {
            base.simulator.getNetwork().resetConnections(host, getWorker(1 - serverIndex));
            base.simulator.runFor(Duration.ofMillis(1));
        }
        // The socket of a paused worker receives further messages of the coordinator.
        base.simulator.runFor(Duration.ofMillis(fault.startsWith("pause") ? 200 : 0));
        if (!fault.equals("pause")) {
            base.simulator.getNetwork().isolateHost(host);
        }
        base.runForSeconds(8);
        int firstIndex = outcomes.size();
        if (host.isPaused()) {
            host.resumeProcess();
        }
        // These requests are the first work after a pause.
        IntStream.range(0, CARD_COUNT).forEach(card -> submitLookup(card, LookupRequest.ANY_WINDOW_END, 0));
        base.runForSeconds(2);
        pollCards(2_000);

        assertThat(base.getJob("job").committedWatermark()).isGreaterThan(fixture.getTimeMs() - 1_000);
        assertThat(outcomes.subList(firstIndex, outcomes.size()))
                .allMatch(outcome -> outcome.error == null
                        ? outcome.answer.readWindowEnd() > outcome.endMs - 1_000
                        : outcome.error.kind() == LookupError.Kind.UNAVAILABLE);
        base.simulator.getNetwork().healAllLinks();
        assertThat(lookUp(1, fixture.getTimeMs(), 10_000).error).isNull();
    }

    @Test
    void noLookupFailsWhileTheWatermarkIsHeldOrWhenItJumps() {
        fixture.submitJob(JOB.replaceSource(
                new SourceBuilder(JOB.source()).setFailoverTimeoutMs(60_000).buildSource()));
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        base.runForSeconds(5);
        openSession(0);
        base.getLogNode(0).pauseProcess();
        pollCards(8_000, 50);
        assertThat(outcomes.get(outcomes.size() - 1).answer.readWindowEnd()).isLessThan(fixture.getTimeMs() - 8_000);

        base.getLogNode(0).resumeProcess();
        pollCards(20_000, 50);
        assertThat(outcomes).allMatch(outcome -> outcome.error == null);
        assertThat(outcomes.get(outcomes.size() - 1).answer.readWindowEnd()).isGreaterThan(fixture.getTimeMs() - 1_000);
    }

    /** The old attempt has its only member on the worker that is cut off, so it keeps running. Under it the event is late. */
    @Test
    void longerOutOfOrdernessContradictsNoAnswerOfAWorkerThatIsCutOff() {
        JobSpec job =
                new JobSpec("job", 1, 1, 4, JOB.source(), JOB.deduplicate(), JOB.windows(), JOB.exceptionsTopic());
        fixture.submitJob(job);
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        base.runForSeconds(6);
        SimulatedHost owner =
                base.simulator.getHost(base.getJob("job").workers().get(0));
        openSession(base.cluster.getWorkers().indexOf(owner));
        pollCards(1_000);

        base.cluster
                .getCoordinators()
                .forEach(coordinator -> base.simulator.getNetwork().cutLink(coordinator, owner));
        base.simulator.scheduleAction(Duration.ofSeconds(2), () -> fixture.sendEvent(7, fixture.getTimeMs() - 1_000));
        var update = new AdminRequest.UpdateJob(
                "update", job.replaceSource(job.source().replaceTiming(3_000, JobSpec.Mode.LIVE)));
        Endpoint<AdminService> admin = base.cluster.chooseAdminEndpoint();
        admin.loop().executeTask(() -> {
            var unused = admin.service().updateJob(update);
        });
        pollCards(8_000);

        base.simulator.getNetwork().healAllLinks();
        fixture.stopSending("job");
        long rowTime = CountingFixture.findFirstRowTime(fixture.readRows(TOPIC).stream()
                .filter(row -> row.startsWith("{\"card\":7,"))
                .toList());
        assertThat(outcomes)
                .filteredOn(outcome ->
                        outcome.card == 7 && outcome.error == null && outcome.answer.readWindowEnd() > rowTime)
                .allMatch(outcome ->
                        outcome.answer.json().endsWith(":1}") || outcome.answer.readWindowEnd() > rowTime + 3_000);
        assertThat(outcomes).anyMatch(outcome -> outcome.error == null && outcome.endMs > rowTime - 1_000);
    }

    /** The only member keeps running with the former schema, under which the record is malformed. */
    @ParameterizedTest
    @CsvSource({"true,true,false", "false,true,false", "true,false,false", "true,false,true"})
    void extendedSchemaContradictsNoAnswerOfAWorkerThatIsCutOff(
            boolean altersTopic, boolean hasEarlierLookups, boolean forcesElection) {
        JobSpec job = createAvroJob(SchemaChangeTest.SCHEMA);
        fixture.submitJob(job);
        fixture.appendValue(0, SchemaChangeTest.encodeEvent(0, 1, fixture.getTimeMs(), false));
        base.runForSeconds(6);
        SimulatedHost owner =
                base.simulator.getHost(base.getJob("job").workers().get(0));
        openSession(1 - base.cluster.getWorkers().indexOf(owner));
        pollCards(hasEarlierLookups ? 1_000 : 0);

        base.cluster
                .getCoordinators()
                .forEach(coordinator -> base.simulator.getNetwork().cutLink(coordinator, owner));
        long earlyTimeMs = fixture.getTimeMs();
        fixture.appendValue(0, SchemaChangeTest.encodeEvent(1, 7, earlyTimeMs, true));
        Endpoint<AdminService> admin = base.cluster.chooseAdminEndpoint();
        List<CompletableFuture<?>> command = new ArrayList<>();
        admin.loop()
                .executeTask(() -> command.add(
                        altersTopic
                                ? admin.service()
                                        .alterTopic(SchemaChangeTest.createAlteration("id", SchemaChangeTest.EXTENDED))
                                : admin.service()
                                        .updateJob(new AdminRequest.UpdateJob(
                                                "id", createAvroJob(SchemaChangeTest.EXTENDED)))));
        base.simulator.runFor(Duration.ofMillis(50));
        if (forcesElection) {
            base.simulator.scheduleAction(Duration.ofMillis(30), base.cluster.getConsensus()::forceElection);
            // The command's response ends with the term.
            command.set(0, new CompletableFuture<>());
            base.simulator.scheduleAction(
                    Duration.ofSeconds(8), () -> command.get(0).complete(null));
        }
        do {
            lookUp(7, LookupRequest.ANY_WINDOW_END, 0);
            base.simulator.runFor(Duration.ofMillis(2));
        } while (!command.get(0).isDone());
        assertThat(command.get(0)).isCompleted();
        fixture.appendValue(0, SchemaChangeTest.encodeEvent(2, 8, fixture.getTimeMs(), true));
        pollCards(3_000);
        base.simulator.getNetwork().healAllLinks();
        fixture.stopSending("job");

        List<Long> countedCards = SchemaChangeTest.readFirstFields(fixture, TOPIC);
        assertThat(countedCards).contains(8L);
        assertThat(outcomes)
                .filteredOn(outcome -> outcome.card == 7
                        && outcome.error == null
                        && outcome.answer.readWindowEnd() > earlyTimeMs
                        && outcome.answer.readWindowEnd() <= earlyTimeMs + 4_000)
                .hasSizeGreaterThanOrEqualTo(hasEarlierLookups ? 1 : 0)
                .allMatch(outcome -> outcome.answer.json().endsWith(countedCards.contains(7L) ? ":1}" : ":0}"));
    }

    /** The new leader's epoch numbers begin far below those that its predecessor has requested. */
    @Test
    void membersLearnOfCommitsAfterAnElectionDuringAHold() {
        startJob(JOB, 0);
        fixture.stopSending("job");
        fixture.updateJob(JOB.replaceSource(JOB.source().replaceTiming(15_000, JobSpec.Mode.LIVE)));
        fixture.sendEvent(1, fixture.getTimeMs());
        base.simulator.runFor(Duration.ofMillis(14_800));
        base.cluster.getConsensus().forceElection();

        pollCards(12_000, 50);
        assertThat(outcomes).allMatch(outcome -> outcome.error == null);
        assertThat(outcomes.get(outcomes.size() - 1).answer.readWindowEnd())
                .isGreaterThan(fixture.getTimeMs() - 16_000);
    }

    @Test
    void suspendedAndCanceledJobsGiveErrorsAndNoZeros() {
        startJob(JOB, 0);
        base.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, "job")));
        assertThat(lookUp(1, LookupRequest.ANY_WINDOW_END, 0).error)
                .isEqualTo(new LookupError(LookupError.Kind.UNAVAILABLE, "card-counts: job job is SUSPENDED"));

        List<Outcome> resumed = pollCardsAfter(
                () -> base.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, "job"))));
        assertThat(resumed.get(resumed.size() - 1).error).isNull();
        checkAnswers(JOB);

        base.callAdmin((service, id) -> service.cancelJob(new AdminRequest.ChangeJob(id, "job")));
        assertThat(lookUp(1, LookupRequest.ANY_WINDOW_END, 0).error.kind()).isEqualTo(LookupError.Kind.NOT_FOUND);
    }

    @Test
    void permissionIsThatForReadingTheOutputTopic() {
        startJob(JOB, 0);
        for (String pattern : List.of("card-*", "job-unique")) {
            var permissions = new Permissions(Set.of(Role.CONSUME), List.of("*"), List.of(pattern), List.of());
            server.loop().executeTask(() -> session = server.service().openSession(permissions));
            lookUp(1, LookupRequest.ANY_WINDOW_END, 0);
        }
        assertThat(outcomes)
                .map(outcome -> outcome.error == null ? null : outcome.error.kind())
                .containsExactly(null, LookupError.Kind.FORBIDDEN);
    }

    @Test
    void floodIsRefusedAndDelaysNoCommit() {
        startJob(JOB, 0);
        var request = new LookupRequest(Collections.nCopies(LookupRequest.MAX_KEY_COUNT, createKey(1)));
        List<LookupError.Kind> errors = new ArrayList<>();
        long[] answerCount = {0};
        server.loop().executeTask(() -> {
            for (int count = 0; count < 100; count++) {
                server.service()
                        .openSession(Permissions.ALL)
                        .submitRequest(request, answers -> answerCount[0]++, error -> errors.add(error.kind()));
            }
        });

        assertThat(base.measureStallMs(1_000, 10)).isLessThan(100);
        assertThat(errors).hasSize(100 - (int) answerCount[0]).containsOnly(LookupError.Kind.OVERLOADED);
        assertThat(answerCount[0]).isPositive();
        assertThat(lookUp(1, LookupRequest.ANY_WINDOW_END, 0).error).isNull();
    }

    private static JobSpec createJob(JobSpec.Window window) {
        return CountingFixture.createJob("job", null, JobSpec.Mode.LIVE, JobSpec.Source.EARLIEST, window);
    }

    private static JobSpec createAvroJob(String schema) {
        JobSpec job = CountingFixture.createJob(
                "job", schema, JobSpec.Mode.LIVE, JobSpec.Source.EARLIEST, CountingFixture.createWindow("card", TOPIC));
        return new JobSpec("job", 1, 1, 4, job.source(), job.deduplicate(), job.windows(), job.exceptionsTopic());
    }

    private static LookupRequest.StageKey createKey(int card) {
        return new LookupRequest.StageKey(TOPIC, String.valueOf(card).getBytes(UTF_8));
    }

    private SimulatedHost getWorker(int index) {
        return base.cluster.getWorkers().get(index);
    }

    private void startJob(JobSpec job, int serverIndex) {
        fixture.submitJob(job);
        fixture.startTraffic();
        base.runForSeconds(3);
        openSession(serverIndex);
    }

    private void openSession(int serverIndex) {
        server = base.cluster.getLookupEndpoint(getWorker(serverIndex));
        server.loop().executeTask(() -> session = server.service().openSession(Permissions.ALL));
    }

    private Outcome lookUp(int card, long minWindowEnd, long timeoutMs) {
        int index = outcomes.size();
        submitLookup(card, minWindowEnd, timeoutMs);
        base.simulator.runUntil(() -> outcomes.size() > index, Duration.ofSeconds(20));
        return outcomes.get(index);
    }

    private void submitLookup(int card, long minWindowEnd, long timeoutMs) {
        long startMs = fixture.getTimeMs();
        BiConsumer<LookupAnswer, LookupError> recorder = (answer, error) ->
                outcomes.add(new Outcome(card, fixture.getTimeMs(), fixture.getTimeMs() - startMs, answer, error));
        server.loop()
                .executeTask(() -> session.submitRequest(
                        new LookupRequest(List.of(createKey(card)), minWindowEnd, timeoutMs),
                        answers -> recorder.accept(
                                new LookupAnswer(TOPIC, String.valueOf(card), new String(answers.get(0), UTF_8)), null),
                        error -> recorder.accept(null, error)));
    }

    private void pollCards(long durationMs) {
        pollCards(durationMs, 2);
    }

    private void pollCards(long durationMs, long intervalMs) {
        for (long endMs = fixture.getTimeMs() + durationMs; fixture.getTimeMs() < endMs; ) {
            lookUp(outcomes.size() % CARD_COUNT, LookupRequest.ANY_WINDOW_END, 0);
            base.simulator.runFor(Duration.ofMillis(intervalMs));
        }
    }

    /** Returns the outcomes of the 4 s after {@code action}. */
    private List<Outcome> pollCardsAfter(Runnable action) {
        action.run();
        int firstIndex = outcomes.size();
        pollCards(4_000);
        return List.copyOf(outcomes.subList(firstIndex, outcomes.size()));
    }

    private void checkAnswers(JobSpec job) {
        List<LookupAnswer> answers =
                outcomes.stream().map(Outcome::answer).filter(Objects::nonNull).toList();
        answers.stream()
                .collect(Collectors.groupingBy(
                        LookupAnswer::key, Collectors.mapping(LookupAnswer::readWindowEnd, Collectors.toList())))
                .values()
                .forEach(windowEnds -> assertThat(windowEnds).isSorted());
        fixture.stopSending("job");
        base.simulator.runFor(Duration.ofMillis(job.windows().get(0).slideMs() + 1_000));
        History history = new History();
        history.getLookupAnswers().addAll(answers);
        base.readTopics(history);
        new OutputCheck(job, history).checkRecount();
    }
}
