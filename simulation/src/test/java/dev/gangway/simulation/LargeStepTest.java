package dev.gangway.simulation;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulation.scenario.Experiments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A backfill has three times, two of them in one step, each with more input than a worker's memory. Its changelog steps
 * have many parts. Workers are killed while they write the rows of one time, and return with other memory limits.
 */
class LargeStepTest {
    private static final long[] TIMES_MS = {1_000_001, 1_000_005, 1_002_000};
    private static final int BATCH_COUNT = 120;
    private static final int EVENTS_PER_BATCH = 50;
    private static final int CARD_COUNT = 50;

    private record Copy(int id, int card, long timeMs, int partition, String value) {}

    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;
    private final List<Copy> copies = new ArrayList<>();

    @ParameterizedTest(name = "seed={0} killCount={1}")
    @CsvSource({"1,0", "2,2", "3,4"})
    void rowsEqualTheRecount(long seed, int killCount) {
        Random random = new Random(seed);
        base.cluster.setWorkerPolicy(Experiments.NONE.replaceMaxRangeBytes(4_000));
        base.cluster.setMemoryLimit(1 << 20);
        appendEvents(random);
        base.runForSeconds(3);
        fixture.submitJob(createBackfill());
        List<Copy> canonicalCopies = listCanonicalCopies();

        for (int index = 1; index <= killCount; index++) {
            long rowCount = (long) index * canonicalCopies.size() / (killCount + 2L) + random.nextInt(300);
            base.simulator.runUntil(() -> countUniqueRows() > rowCount, Duration.ofSeconds(60));
            assertThat(countUniqueRows()).isLessThan(canonicalCopies.size());
            if (index % 2 == 0) {
                base.cluster.setMemoryLimit(index == 4 ? 64 << 20 : 3 << 19);
            } else {
                base.cluster.getWorkers().get(index / 2).killProcess();
                base.cluster.getWorkers().get(index / 2).restartProcess();
            }
        }
        fixture.waitForJob("job", job -> job.state() == JobState.FAILED || job.state() == JobState.FINISHED);

        assertThat(base.getJob("job").state()).as(base.getJob("job").reason()).isEqualTo(JobState.FINISHED);
        assertThat(base.getJob("job").restartCount() > 0).isEqualTo(killCount > 0);
        assertThat(fixture.readRows("unique")
                        .equals(canonicalCopies.stream()
                                .map(Copy::value)
                                .sorted()
                                .toList()))
                .isTrue();
        assertThat(fixture.readRows("counts")).isEqualTo(recountRows(canonicalCopies));
        assertThat(fixture.readRows("exceptions"))
                .hasSize((int) canonicalCopies.stream()
                        .filter(copy -> copy.card() == CARD_COUNT)
                        .count())
                .doesNotHaveDuplicates();
    }

    /** A third of the events repeat an id with another value. One in 51 lacks its card. */
    private void appendEvents(Random random) {
        for (int batch = 0; batch < BATCH_COUNT; batch++) {
            byte[][] values = new byte[EVENTS_PER_BATCH][];
            for (int index = 0; index < values.length; index++) {
                int id = random.nextInt(3) == 0 ? random.nextInt(copies.size() + 1) : copies.size();
                int card = random.nextInt(CARD_COUNT + 1);
                long timeMs = TIMES_MS[random.nextInt(TIMES_MS.length)];
                String value = "{\"id\":%d,\"%s\":%d,\"time\":%d,\"padding\":\"%s\"}"
                        .formatted(
                                id,
                                card == CARD_COUNT ? "other" : "card",
                                card,
                                timeMs,
                                "x".repeat(1_000 + random.nextInt(200)));
                copies.add(new Copy(id, card, timeMs, batch % 2, value));
                values[index] = value.getBytes(US_ASCII);
            }
            fixture.appendValue(batch % 2, values);
            base.simulator.runFor(Duration.ofMillis(10));
        }
    }

    private List<Copy> listCanonicalCopies() {
        Map<Integer, Copy> copiesById = new HashMap<>();
        for (Copy copy : copies) {
            copiesById.merge(
                    copy.id(),
                    copy,
                    (earlier, later) -> later.timeMs() < earlier.timeMs()
                                    || (later.timeMs() == earlier.timeMs() && later.partition() < earlier.partition())
                            ? later
                            : earlier);
        }
        return List.copyOf(copiesById.values());
    }

    private static List<String> recountRows(List<Copy> events) {
        return events.stream()
                .filter(event -> event.card() < CARD_COUNT)
                .map(event -> List.of((long) event.card(), event.timeMs()))
                .distinct()
                .map(row -> "{\"card\":%d,\"window_end\":%d,\"count_4s\":%d}"
                        .formatted(
                                row.get(0),
                                row.get(1) + 1,
                                events.stream()
                                        .filter(other -> other.card() == row.get(0) && other.timeMs() <= row.get(1))
                                        .count()))
                .sorted()
                .toList();
    }

    private long countUniqueRows() {
        return IntStream.range(0, 4)
                .mapToLong(partition -> base.findEndOffset("unique", partition))
                .sum();
    }

    private static JobSpec createBackfill() {
        JobSpec.Source source = new SourceBuilder(RecoveryFixture.TOPIC, JobSpec.Format.JSON)
                .setEventTimeField("time")
                .setMode(JobSpec.Mode.BACKFILL)
                .setStartFromMs(JobSpec.Source.EARLIEST)
                .buildSource();
        JobSpec.Window window = CountingFixture.createWindow("card", "counts").replaceStageId(1);
        return new JobSpec(
                "job", 2, 1, 4, source, new JobSpec.Deduplicate("id", 3_000, "unique"), List.of(window), "exceptions");
    }
}
