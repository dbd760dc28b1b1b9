package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.coordinator.metadata.FormerRules;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.Succession;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.DecodingRules;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job reads the output of another one. */
class ChainedJobsTest {
    private static final long EARLIEST = JobSpec.Source.EARLIEST;
    private static final JobSpec.Window CARDS = CountingFixture.createWindow("card", "cards");

    private final CountingFixture fixture = new CountingFixture(3);
    private final RecoveryFixture base = fixture.base;

    private static JobSpec createWriter(JobSpec.Mode mode, JobSpec.Window... windows) {
        return CountingFixture.createJob("writer", null, mode, EARLIEST, windows);
    }

    static JobSpec createReader(String topic, @Nullable String eventTimeField, String keyField) {
        JobSpec.Source source = new SourceBuilder(topic, JobSpec.Format.JSON)
                .setEventTimeField(eventTimeField)
                .setMaxOutOfOrdernessMs(0)
                .setMaxClockSkewMs(400)
                .setProducerTimeoutMs(500)
                .setFailoverTimeoutMs(5_000)
                .setStartFromMs(EARLIEST)
                .buildSource();
        JobSpec.Window window =
                CountingFixture.createWindow(keyField, "chained").replaceStageId(1);
        return new JobSpec("reader", 2, 1, 4, source, null, List.of(window), "reader-exceptions");
    }

    @Test
    void rowsEqualThePlainRecountThroughFaultsAndASuspendedWriter() {
        fixture.submitJob(createWriter(JobSpec.Mode.LIVE, CARDS));
        fixture.startTraffic();
        base.runForSeconds(2);
        fixture.submitJob(createReader("writer-unique", "time", "merchant"));
        for (SimulatedHost worker : base.cluster.getWorkers()) {
            base.runForSeconds(2);
            worker.killProcess();
            worker.restartProcess();
        }
        base.runForSeconds(2);
        base.callAdmin((service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, "writer")));
        base.runForSeconds(15);
        assertThat(base.getJob("reader").committedWatermark())
                .isLessThanOrEqualTo(base.getJob("writer").committedWatermark());
        base.callAdmin((service, requestId) -> service.resumeJob(new AdminRequest.ChangeJob(requestId, "writer")));
        fixture.stopSending("reader");

        fixture.assertRows("chained", "merchant", EARLIEST);
        assertThat(fixture.readRows("reader-exceptions")).isEmpty();
    }

    @Test
    void onlyABackfillMayReadByAnotherEventTime() {
        submitWriterWithoutEventTime();
        fixture.startSending(() -> fixture.sendEvent(1, fixture.getTimeMs() - 20));
        base.runForSeconds(1);
        fixture.stopSending("writer");
        JobSpec reader = createReader("writer-unique", "time", "merchant");

        assertThat(base.readRefusal((service, id) -> service.submitJob(new AdminRequest.SubmitJob(id, reader))))
                .contains("writer has no event_time");

        fixture.submitJob(reader.replaceSource(reader.source().replaceTiming(0, JobSpec.Mode.BACKFILL)));
        fixture.waitForJob("reader", status -> status.state() == JobState.FINISHED);
        fixture.assertRows("chained", "merchant", EARLIEST);
        assertThatThrownBy(() -> fixture.updateJob(reader)).hasMessageContaining("writer has no event_time");
    }

    @ParameterizedTest(name = "inputDelayMs={0}")
    @ValueSource(ints = {300, 0})
    void storedReaderWithAnotherEventTimeKeepsItsDelayAndRefusesAnother(int inputDelayMs) throws Exception {
        submitWriterWithoutEventTime();
        fixture.submitJob(createReader("writer-unique", null, "merchant"));
        JobSpec reader = createReader("writer-unique", "time", "merchant");
        FormerRules.redefineJob(base.cluster.getConsensus(), "reader", old -> {
            Decoding decoding = old.spec().source().decoding();
            JobSpec spec = old.spec()
                    .replaceSource(reader.source())
                    .replaceDecoding(decoding.replaceRules(
                            new DecodingRules(Watermarks.MIN, Watermarks.MIN, Watermarks.MIN, inputDelayMs, null)));
            return old.replaceStages(spec, stage -> stage);
        });
        base.runForSeconds(3);
        base.callAdmin((service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, "reader")));
        base.callAdmin((service, requestId) -> service.resumeJob(new AdminRequest.ChangeJob(requestId, "reader")));
        fixture.startSending(() -> fixture.sendEvent(1, fixture.getTimeMs() - 20));
        base.runForSeconds(1);
        fixture.stopSending("reader");

        // A reader of a release before 0.5.0 has no delay.
        KnownIssue.expectFailureIf(inputDelayMs == 0, "reader-event-time", "late", () -> {
            assertThat(fixture.readRows("reader-exceptions")).isEmpty();
            fixture.assertRows("chained", "merchant", EARLIEST);
        });
        assertThatThrownBy(() ->
                        fixture.updateJob(reader.replaceSource(reader.source().replaceTiming(900, JobSpec.Mode.LIVE))))
                .hasMessageContaining("writer has no event_time");
    }

    private void submitWriterWithoutEventTime() {
        JobSpec writer = createWriter(JobSpec.Mode.LIVE);
        fixture.submitJob(writer.replaceSource(
                new SourceBuilder(writer.source()).setEventTimeField(null).buildSource()));
    }

    @Test
    void readerContinuesAtTheNewLeaderOfTheOutput() {
        fixture.submitJob(createWriter(JobSpec.Mode.LIVE, CARDS));
        fixture.submitJob(createReader("writer-unique", null, "merchant"));
        IntStream.range(0, 300).forEach(index -> fixture.sendEvent(1, fixture.getTimeMs() + index));
        base.simulator.runFor(Duration.ofMillis(450));
        String leaderId =
                base.cluster.getShard(base.cluster.getTopic("writer-unique"), 0).leader();
        base.simulator.getHost(leaderId).killProcess();
        base.runForSeconds(3);
        base.simulator.getHost(leaderId).restartProcess();
        fixture.stopSending("reader");

        fixture.assertRows("chained", "merchant", EARLIEST);
    }

    @Test
    void readerKeepsItsInputAndTheStageThatWritesIt() {
        fixture.submitJob(createWriter(JobSpec.Mode.LIVE, CARDS));
        fixture.submitJob(createReader("cards", "window_end", "card"));
        base.callAdmin((service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, "reader")));
        base.callAdmin((service, requestId) ->
                service.alterTopic(new AdminRequest.AlterTopic(requestId, "cards", 1_000L, null, null)));
        IntStream.range(0, 20).forEach(index -> fixture.sendEvent(1, fixture.getTimeMs() + index));
        base.runForSeconds(20);
        base.callAdmin((service, requestId) -> service.resumeJob(new AdminRequest.ChangeJob(requestId, "reader")));
        fixture.stopSending("reader");

        assertThat(fixture.readRows("chained")).hasSize(20).last().asString().contains("\"count_4s\":20");
        assertThat(base.readRefusal((service, requestId) ->
                        service.updateJob(new AdminRequest.UpdateJob(requestId, createWriter(JobSpec.Mode.LIVE)))))
                .contains("while job reader reads that topic");
    }

    /** The rows that the reader has read are gone from all replicas. */
    @Test
    void readerGetsASuccessorAfterAnApprovalToLostRows() {
        fixture.submitJob(createWriter(JobSpec.Mode.LIVE, CARDS));
        fixture.submitJob(createReader("writer-unique", "time", "merchant"));
        fixture.startTraffic();
        base.runForSeconds(1);
        base.getLogNode(2).killProcess();
        base.runForSeconds(6);
        base.cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        for (int shardId : base.cluster.getTopic("writer-unique").shardIds()) {
            base.getLogNode(0).getDisk().deletePath("shards/" + shardId);
            base.getLogNode(1).getDisk().deletePath("shards/" + shardId);
        }
        base.cluster.getLogNodes().forEach(SimulatedHost::restartProcess);
        base.runForSeconds(5);

        assertThat(base.acceptDataLoss().successions())
                .extracting(Succession::successor)
                .containsExactly("writer.successor-1", "reader.successor-1");

        base.runForSeconds(2);
        fixture.stopSending("reader");
        assertThat(fixture.readSplicedRows("chained")).isNotEmpty().isEqualTo(fixture.recountRows("merchant", 0));
    }

    @Test
    void readerFinishesWithABackfill() {
        IntStream.range(0, 100).forEach(index -> fixture.sendEvent(1, 1_000_000 - index * 100L));
        base.runForSeconds(1);
        fixture.submitJob(createWriter(JobSpec.Mode.BACKFILL));
        fixture.submitJob(createReader("writer-unique", "time", "merchant"));
        fixture.waitForJob("reader", status -> status.state() == JobState.FINISHED);

        fixture.assertRows("chained", "merchant", EARLIEST);
    }

    @Test
    void includedEventTimeIsOnTimeInTheReader() {
        WindowRules rules = new WindowRules(List.of(), null, List.of(), null, List.of("time", "merchant"));
        fixture.submitJob(createWriter(
                JobSpec.Mode.LIVE,
                new JobSpec.Window(
                        0,
                        "card",
                        List.of(4_000L),
                        List.of("count_4s"),
                        1_000,
                        JobSpec.Emit.ON_EVENT,
                        "cards",
                        rules)));
        fixture.submitJob(createReader("cards", "time", "merchant"));
        fixture.startTraffic();
        base.runForSeconds(4);
        fixture.stopSending("reader");

        assertThat(fixture.readRows("reader-exceptions")).isEmpty();
        fixture.assertRows("chained", "merchant", EARLIEST);
    }
}
