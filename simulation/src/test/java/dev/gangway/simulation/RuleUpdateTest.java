package dev.gangway.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.metadata.FormerRules;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.WindowEntry;
import dev.gangway.protocol.job.ExpressionParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.check.JobRun;
import dev.gangway.simulation.check.OutputCheck;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.client.LookupClients;
import dev.gangway.simulation.client.ModelConsumers;
import dev.gangway.simulation.scenario.Experiments;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An update changes the rules of a stage in its topic. Rows, corrections and lookups all switch at the reported watermark. */
@Execution(ExecutionMode.CONCURRENT)
class RuleUpdateTest {
    private static final String TOPIC = "cards";
    private static final WindowRules.Aggregate MERCHANTS =
            new WindowRules.Aggregate("merchants", WindowRules.Function.COUNT_DISTINCT, "merchant", null, null);

    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;
    private final History history = new History();

    private static JobSpec createJob(
            @Nullable String where, @Nullable String having, WindowRules.Aggregate... aggregates) {
        WindowRules rules = new WindowRules(
                List.of(),
                where == null ? null : ExpressionParser.parseCondition(where),
                List.of(aggregates),
                having == null ? null : ExpressionParser.parseCondition(having),
                List.of());
        return CountingFixture.createJob(
                "job",
                null,
                JobSpec.Mode.LIVE,
                JobSpec.Source.EARLIEST,
                CountingFixture.createWindow("card", TOPIC).replaceRules(rules));
    }

    /** Every fifth event is up to 2.5 s late. */
    private void startJob(JobSpec job) {
        fixture.submitJob(job);
        Random random = new Random(1);
        fixture.startSending(() -> fixture.sendEvent(
                random.nextInt(10), fixture.getTimeMs() - (random.nextInt(5) == 0 ? random.nextInt(2_500) : 0)));
        base.runForSeconds(4);
    }

    private void startLookups() {
        new ModelConsumers(base.cluster, history, TOPIC::equals);
        new LookupClients(base.cluster, history, TOPIC::equals);
        base.runForSeconds(3);
    }

    private List<JobStatus.FormerWindow> listFormerWindows() {
        return base.getJob("job").history().formerWindows();
    }

    /** Compares everything with the recount, and requires that the former definitions are those of {@code files} but the last. */
    private void checkOutput(JobSpec... files) {
        base.runForSeconds(4);
        fixture.stopSending("job");
        base.runForSeconds(2);
        JobStatus status = base.getJob("job");
        base.readTopics(history);
        assertThat(status.history().formerWindows())
                .map(JobStatus.FormerWindow::window)
                .isEqualTo(Stream.of(files)
                        .limit(files.length - 1)
                        .map(file -> WindowEntry.createEntry(file.windows().get(0)))
                        .toList());
        new OutputCheck(JobRun.createUpdated(files[files.length - 1], status), history).checkRecount();
    }

    private void assertCorrectsEarlierRowsAfter(long switchMs) {
        assertThat(history.listRecords("job-corrections"))
                .anyMatch(correction -> correction.timestampMs() > switchMs + 1_000
                        && findWindowEnd(new String(correction.value(), UTF_8)) <= switchMs);
    }

    private static long findWindowEnd(String row) {
        return Long.parseLong(row.replaceAll(".*\"window_end\":(\\d+).*", "$1"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void newHavingAppliesAtOnceAndKeepsTheStateAndTheReader(int replicaCount) {
        JobSpec[] files = Stream.of("count_4s > 10", "count_4s > 16", null)
                .map(having -> createJob(null, having).replaceReplicas(replicaCount))
                .toArray(JobSpec[]::new);
        startJob(files[0]);
        fixture.submitJob(ChainedJobsTest.createReader(TOPIC, "window_end", "card"));
        startLookups();
        assertThat(fixture.planUpdate(files[1]))
                .singleElement()
                .asString()
                .startsWith("change having of")
                .endsWith("keeps its topic and its state");

        long startMs = fixture.getTimeMs();
        JobStatus status = fixture.updateJob(files[1]);
        long switchMs = status.history().rowsAfterMs().get(TOPIC);
        assertThat(fixture.getTimeMs() - startMs)
                .as("simulated duration of the update")
                .isLessThan(500);
        assertThat(switchMs).isBetween(startMs - 1_000, startMs);
        assertThat(status.coverage()).isEmpty();
        base.runForSeconds(1);
        fixture.updateJob(files[2]);

        checkOutput(files);
        assertCorrectsEarlierRowsAfter(switchMs);
        assertThat(listFormerWindows().get(0).throughMs()).isEqualTo(switchMs);
        assertThat(fixture.readRows("chained")).hasSameSizeAs(fixture.readRows(TOPIC));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void newWhereAndAggregateContinueTheTopic(int replicaCount) {
        JobSpec[] files = Stream.of(
                        createJob(null, "count_4s > 3"),
                        createJob("merchant > 0", "count_4s > 3"),
                        createJob("merchant > 0", "merchants_4s > 1", MERCHANTS))
                .map(file -> file.replaceReplicas(replicaCount))
                .toArray(JobSpec[]::new);
        startJob(files[0]);
        startLookups();
        fixture.updateJob(files[1]);
        base.runForSeconds(3);
        fixture.updateJob(files[2]);

        checkOutput(files);
        listFormerWindows().forEach(former -> assertCorrectsEarlierRowsAfter(former.throughMs()));
        assertThat(history.getLookupAnswers()).anyMatch(answer -> answer.json().contains("merchants_4s"));
    }

    static Stream<Arguments> listFaults() {
        return Stream.of("worker", "coordinators", "log", "all")
                .flatMap(fault -> IntStream.of(4, 40).mapToObj(delayMs -> Arguments.of(fault, delayMs)));
    }

    /** The fault comes {@code delayMs} after each request. */
    @ParameterizedTest
    @MethodSource("listFaults")
    void faultDuringAnUpdateRepeatsAndSkipsNoRow(String fault, int delayMs) {
        JobSpec[] files = {
            createJob(null, "count_4s > 10"),
            createJob(null, "count_4s > 16"),
            createJob("merchant > 0", "count_4s > 5")
        };
        List<SimulatedHost> hosts =
                switch (fault) {
                    case "worker" -> base.cluster.getWorkers().subList(0, 1);
                    case "coordinators" -> base.cluster.getCoordinators();
                    case "log" -> base.cluster.getLogNodes().subList(0, 1);
                    default -> base.simulator.getHosts();
                };
        startJob(files[0]);
        startLookups();
        for (JobSpec file : List.of(files[1], files[2])) {
            base.simulator.scheduleAction(
                    Duration.ofMillis(delayMs), () -> hosts.forEach(SimulatedHost::restartProcess));
            fixture.updateJob(file);
            base.runForSeconds(1);
            long timeMs = fixture.getTimeMs();
            fixture.waitForJob(
                    "job",
                    status -> status.committedWatermark() > timeMs
                            && status.coverage().isEmpty());
        }

        checkOutput(files);
    }

    /** The old attempt has its only member on the worker that is cut off, so it keeps answering by the former {@code where}. */
    @Test
    void newWhereContradictsNoAnswerOfAWorkerThatIsCutOff() {
        JobSpec[] files = Stream.of(createJob(null, null), createJob("merchant > 0", null))
                .map(file -> new JobSpec(
                        "job", 1, 1, 4, file.source(), file.deduplicate(), file.windows(), file.exceptionsTopic()))
                .toArray(JobSpec[]::new);
        startJob(files[0]);
        startLookups();
        SimulatedHost owner =
                base.simulator.getHost(base.getJob("job").workers().get(0));
        base.cluster
                .getCoordinators()
                .forEach(coordinator -> base.simulator.getNetwork().cutLink(coordinator, owner));
        long cutMs = fixture.getTimeMs();
        fixture.updateJob(files[1]);
        base.runForSeconds(3);
        base.simulator.getNetwork().healAllLinks();

        checkOutput(files);
        assertThat(history.getLookupAnswers())
                .anyMatch(answer -> answer.readWindowEnd() > cutMs + 1_000 && answer.readWindowEnd() < cutMs + 3_000);
    }

    @Test
    void formerDefinitionsCorrectTheirRowsAfterALossOfState() {

        JobSpec[] files = {
            createJob(null, "count_4s > 10"),
            createJob(null, "count_4s > 16"),
            createJob("merchant > 0", "count_4s > 5")
        };
        startJob(files[0]);
        fixture.updateJob(files[1]);
        base.simulator.runFor(Duration.ofMillis(500));
        fixture.updateJob(files[2]);
        base.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, "job")));
        base.runForSeconds(3);
        fixture.loseChangelogs(TOPIC);
        base.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, "job")));

        checkOutput(files);
        listFormerWindows().forEach(former -> assertCorrectsEarlierRowsAfter(former.throughMs()));
    }

    @Test
    void definitionThatIsReplacedDuringItsSwitchNeverApplies() {
        JobSpec[] files = {createJob(null, "count_4s > 10"), createJob("merchant > 1", "count_4s > 2")};
        startJob(files[0]);
        base.cluster.getWorkers().forEach(SimulatedHost::killProcess);
        fixture.waitForJob("job", status -> status.state() == JobState.WAITING_FOR_SLOTS);
        base.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, "job")));
        fixture.updateJob(createJob(null, "count_4s > 16"));
        fixture.updateJob(createJob("merchant > 0", null));
        fixture.updateJob(files[1]);
        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        base.runForSeconds(2);
        base.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, "job")));

        checkOutput(files);
    }

    /** Release 0.5.0 let the previous definition run without a bound, until the bootstrap of a removed stage had caught up. */
    @Test
    void unboundedSwitchOfAnEarlierReleaseEnds() {
        JobSpec[] files = {createJob(null, null), createJob("merchant > 0", null), createJob("merchant > 1", null)};
        base.cluster.setSlowKeyGroup(new Experiments.SlowKeyGroup(2, 0, 4));
        startJob(files[0]);
        fixture.updateJob(files[1]);
        base.runForSeconds(5);
        base.cluster.getWorkers().forEach(SimulatedHost::killProcess);
        fixture.waitForJob("job", status -> status.state() == JobState.WAITING_FOR_SLOTS);
        FormerRules.addUnboundedSwitch(base.cluster.getConsensus(), files[2]);
        base.cluster.removeSlowKeyGroup();
        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);

        checkOutput(files);
    }

    @Test
    void statusKeepsABoundedNumberOfFormerDefinitions() {
        startJob(createJob(null, "count_4s > 0"));
        for (int count = 1; count <= 80; count++) {
            fixture.updateJob(createJob(null, "count_4s > " + count));
            base.simulator.runFor(Duration.ofMillis(200));
        }

        assertThat(listFormerWindows()).hasSize(64).allMatch(former -> former.afterMs() > former.throughMs() - 1_000);
    }
}
