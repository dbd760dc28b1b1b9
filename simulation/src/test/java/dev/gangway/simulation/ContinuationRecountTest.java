package dev.gangway.simulation;

import static dev.gangway.protocol.job.JobSpec.Source.EARLIEST;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.coordinator.metadata.FormerRules;
import dev.gangway.protocol.admin.AdminJson;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.check.JobRun;
import dev.gangway.testsupport.KnownIssue;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.JobReader;
import dev.gangway.verifier.recount.LogRecord;
import dev.gangway.verifier.recount.Recount;
import dev.gangway.verifier.recount.RecountResult;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Rows plus corrections of a continued backfill equal the plain recount of prompt events, however far ahead its rows end. */
class ContinuationRecountTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final JobSpec.Window CARDS = CountingFixture.createWindow("card", "cards");

    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;

    private record RowId(String topic, int key, long windowEnd) {}

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("gangway.continuationSeedCount", 8));
    }

    private static JobSpec.Window createCoarseWindow(long sizeSeconds, long slideSeconds, JobSpec.Emit emit) {
        return new JobSpec.Window(
                0,
                "merchant",
                List.of(sizeSeconds * 1_000),
                List.of("count_" + sizeSeconds + "s"),
                slideSeconds * 1_000,
                emit,
                "merchants");
    }

    private void finishBackfill(JobSpec live) {
        fixture.submitJob(live.replaceSource(live.source().replaceTiming(300, JobSpec.Mode.BACKFILL)));
        fixture.waitForJob("job", status -> status.state() == JobState.FINISHED);
    }

    private void sendEvents(Random random, long durationSeconds) {
        for (long second = 0; second < durationSeconds; second++) {
            fixture.sendEvent(random.nextInt(3), fixture.getTimeMs());
            base.runForSeconds(1);
        }
    }

    /** The longest window exceeds the read-back's other terms. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void promptEventsAreCountedInEveryStage(long seed) throws IOException {
        Random random = new Random(seed * 7_919);
        boolean hasEventTime = seed % 2 == 0;
        long sizeSeconds = seed % 4 == 1 ? 90 : 5L * (1 + random.nextInt(4));
        JobSpec.Window coarse = seed % 4 == 1 || random.nextBoolean()
                ? createCoarseWindow(sizeSeconds, 5, JobSpec.Emit.EVERY_WINDOW)
                : createCoarseWindow(sizeSeconds, sizeSeconds, JobSpec.Emit.ON_EVENT);
        JobSpec job = CountingFixture.createJob("job", null, JobSpec.Mode.LIVE, EARLIEST, CARDS, coarse)
                .replaceCorrections(new Corrections("corrections", true, 1_000L * random.nextInt(4)));
        job = job.replaceSource(new SourceBuilder(job.source())
                .setEventTimeField(hasEventTime ? "time" : null)
                .buildSource());

        sendEvents(random, sizeSeconds);
        finishBackfill(job);
        sendEvents(random, random.nextInt(12));
        fixture.updateJob(job);
        long restartSeconds = random.nextLong(sizeSeconds + 2);
        sendEvents(random, restartSeconds);
        base.cluster.getWorkers().forEach(SimulatedHost::killProcess);
        base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        sendEvents(random, sizeSeconds + 2 - restartSeconds);
        base.runForSeconds((int) sizeSeconds + 2);
        fixture.stopSending("job");

        assertThat(fixture.readRows("job-exceptions")).noneMatch(row -> row.contains("not corrected"));
        assertThat(readCorrectedCounts(job)).isEqualTo(recountEvents(job));
        assertThat(runVerifier(job).describeMismatches()).isEmpty();
    }

    private RecountResult runVerifier(JobSpec spec) {
        JsonNode status = AdminJson.createMapper().valueToTree(base.getJob("job"));
        Job job = JobReader.addCorrections(
                JobReader.addHistory(JobRun.createUnchanged(spec).convertJob(), status.path("history")), status);
        return Recount.checkRecords(
                job,
                Stream.concat(Stream.of(RecoveryFixture.TOPIC, job.exceptionsTopic()), job.listResultTopics().stream())
                        .flatMap(topic -> fixture.readRecords(topic).stream())
                        .toList());
    }

    /** The import has reached another time in each partition. Both are further behind the clock than retention and {@code max_lateness}. */
    @Test
    void bridgedEventsThatFollowTheBackfillAreCounted() throws IOException {
        JobSpec job = CountingFixture.createJob(
                        "job",
                        null,
                        JobSpec.Mode.BRIDGED,
                        EARLIEST,
                        CARDS,
                        createCoarseWindow(60, 5, JobSpec.Emit.EVERY_WINDOW))
                .replaceCorrections(new Corrections("corrections", true, 1_000));
        long startMs = fixture.getTimeMs() - 600_000;
        for (int index = 0; index < 24; index++) {
            long timeMs = startMs + index / 2 * 9_000L + index % 2 * 20_000L;
            fixture.appendValue(
                    index % 2, CountingFixture.encodeEvent(new CountingFixture.Event(index, index % 3, 0, timeMs)));
            base.runForSeconds(1);
            if (index == 5) {
                finishBackfill(job);
                fixture.updateJob(job);
            }
        }
        fixture.sendEventToAllPartitions(fixture.getTimeMs());
        fixture.waitForJob("job", status -> status.committedWatermark() > startMs + 300_000);

        Map<RowId, Long> expected = recountEvents(job);
        expected.keySet().removeIf(id -> id.windowEnd() > startMs + 300_000);
        assertThat(readCorrectedCounts(job)).isEqualTo(expected);
    }

    /** Release 0.6.0 has stored no suspension of {@code max_lateness}. */
    @Test
    void continuationOfAnEarlierReleaseCountsPromptEvents() throws Exception {
        JobSpec job = CountingFixture.createJob(
                        "job",
                        null,
                        JobSpec.Mode.LIVE,
                        EARLIEST,
                        CARDS,
                        createCoarseWindow(20, 5, JobSpec.Emit.EVERY_WINDOW))
                .replaceCorrections(new Corrections("corrections", true, 1_000));
        sendEvents(new Random(1), 1);
        finishBackfill(job);
        fixture.updateJob(job);
        FormerRules.redefineJob(
                base.cluster.getConsensus(),
                "job",
                definition -> definition.replaceSpec(definition.spec().replaceCorrections(job.corrections())));
        sendEvents(new Random(1), 25);
        fixture.stopSending("job");

        KnownIssue.expectFailure(
                "upgraded-continuation",
                "not corrected",
                () -> assertThat(fixture.readRows("job-exceptions")).noneMatch(row -> row.contains("not corrected")));
    }

    @Test
    void planNamesTheEndOfRowsThatIsAhead() {
        JobSpec job = CountingFixture.createJob(
                "job",
                null,
                JobSpec.Mode.LIVE,
                EARLIEST,
                CARDS,
                createCoarseWindow(3_600, 5, JobSpec.Emit.EVERY_WINDOW));
        long eventTimeMs = fixture.getTimeMs();
        sendEvents(new Random(1), 1);
        finishBackfill(job);

        assertThat(fixture.planUpdate(job))
                .singleElement()
                .asString()
                .contains(
                        "merchants",
                        Instant.ofEpochMilli(eventTimeMs / 5_000 * 5_000 + 3_600_000)
                                .toString());
    }

    private Map<RowId, Long> readCorrectedCounts(JobSpec job) throws IOException {
        Map<RowId, Long> counts = new HashMap<>();
        for (JobSpec.Window window : job.windows()) {
            List<JsonNode> rows = new ArrayList<>();
            for (String topic : List.of(window.outputTopic(), "corrections")) {
                for (byte[] value : fixture.readValues(topic)) {
                    rows.add(JSON.readTree(value));
                }
            }
            for (JsonNode row : rows) {
                if (row.has(window.keyField())) {
                    counts.compute(
                            new RowId(
                                    window.outputTopic(),
                                    row.get(window.keyField()).asInt(),
                                    row.get("window_end").asLong()),
                            (id, old) -> row.path("deleted").asBoolean()
                                    ? null
                                    : row.get(window.countFields().get(0)).asLong());
                }
            }
        }
        return counts;
    }

    private Map<RowId, Long> recountEvents(JobSpec job) throws IOException {
        Map<RowId, Long> counts = new HashMap<>();
        Set<RowId> eventRows = new HashSet<>();
        for (LogRecord record : fixture.readRecords(RecoveryFixture.TOPIC)) {
            JsonNode event = JSON.readTree(record.value());
            long timeMs = job.source().eventTimeField() == null
                    ? record.timestampMs()
                    : event.get("time").asLong();
            for (JobSpec.Window window : job.windows()) {
                int key = event.get(window.keyField()).asInt();
                long firstEnd = (timeMs / window.slideMs() + 1) * window.slideMs();
                for (long end = firstEnd; end <= timeMs + window.sizesMs().get(0); end += window.slideMs()) {
                    RowId id = new RowId(window.outputTopic(), key, end);
                    counts.merge(id, 1L, Long::sum);
                    if (end == firstEnd || window.emit() == JobSpec.Emit.EVERY_WINDOW) {
                        eventRows.add(id);
                    }
                }
            }
        }
        counts.keySet().retainAll(eventRows);
        return counts;
    }
}
