package dev.gangway.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.CountingFixture.Event;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** With default settings, a backfill of 45 days has several times more state than its workers have memory. */
class LongStateTest {
    private static final long MEMORY_LIMIT_BYTES = 1 << 20;
    private static final long RETENTION_MS = Duration.ofDays(20).toMillis();
    private static final long WINDOW_MS = Duration.ofDays(30).toMillis();
    private static final int EVENT_COUNT = 100_000;
    private static final long INTERVAL_MS = Duration.ofDays(45).toMillis() / EVENT_COUNT;
    private static final int BATCH_SIZE = 200;

    private final CountingFixture fixture = new CountingFixture();
    private final RecoveryFixture base = fixture.base;
    private final List<Event> canonicalEvents = new ArrayList<>();

    /** One event in 50 repeats an earlier id with a new time, within the retention or after it. */
    @BeforeEach
    void appendEvents() {
        base.cluster.setMemoryLimit(MEMORY_LIMIT_BYTES);
        Random random = new Random(1);
        Map<Integer, Long> timesById = new HashMap<>();
        for (int first = 0; first < EVENT_COUNT; first += BATCH_SIZE) {
            byte[][] values = new byte[BATCH_SIZE][];
            for (int index = first; index < first + BATCH_SIZE; index++) {
                int id = random.nextInt(50) == 0 ? random.nextInt(index + 1) : index;
                Event event = new Event(id, random.nextInt(100), 0, index * INTERVAL_MS);
                if (!timesById.containsKey(id) || timesById.get(id) < event.timeMs() - RETENTION_MS) {
                    timesById.put(id, event.timeMs());
                    canonicalEvents.add(event);
                }
                values[index - first] = formatEvent(event).getBytes(UTF_8);
            }
            fixture.appendValue(first / BATCH_SIZE % 2, values);
            base.simulator.runFor(Duration.ofMillis(2));
        }
        base.runForSeconds(3);
    }

    @Test
    void rowsAreExactThroughAFullDiskAndTheLossOfWorkers() {
        fixture.submitJob(createBackfill());
        waitForUniqueRows(EVENT_COUNT * 3 / 10);
        SimulatedDisk disk = base.getLogNode(0).getDisk();
        disk.setTotalBytes(disk.getUsedBytes() * 11 / 10);
        base.runForSeconds(30);
        JobStatus job = base.getJob("job");
        assertThat(job.state()).isEqualTo(JobState.RUNNING);
        assertThat(job.restartCount()).isZero();
        assertThat(job.timeliness().cause()).contains("the log has no disk space");
        disk.setTotalBytes(1L << 30);

        List<SimulatedHost> workers = base.cluster.getWorkers();
        for (int tenth = 5; tenth <= 9; tenth += 2) {
            waitForUniqueRows(EVENT_COUNT * tenth / 10);
            for (SimulatedHost worker : tenth == 7 ? workers : workers.subList(0, 1)) {
                worker.killProcess();
                worker.restartProcess();
            }
        }
        assertExactRows();
    }

    /** A worker's ids of one retention have about 2.5 MB. */
    private static String formatEvent(Event event) {
        return "{\"id\":\"" + "x".repeat(90) + event.id() + "\",\"card\":" + event.card() + ",\"time\":"
                + event.timeMs() + "}";
    }

    private void waitForUniqueRows(int rowCount) {
        fixture.waitForJob("job", job -> job.state() == JobState.FAILED || countUniqueRows() > rowCount);
        assertThat(base.getJob("job").state()).as(base.getJob("job").reason()).isNotEqualTo(JobState.FAILED);
    }

    private long countUniqueRows() {
        return IntStream.range(0, 4)
                .mapToLong(partition -> base.findEndOffset("unique", partition))
                .sum();
    }

    private void assertExactRows() {
        waitForUniqueRows(canonicalEvents.size() - 1);
        fixture.waitForJob("job", job -> job.state() == JobState.FAILED || job.state() == JobState.FINISHED);
        JobStatus job = base.getJob("job");
        assertThat(job.state()).as(job.reason()).isEqualTo(JobState.FINISHED);
        List<String> expectedUnique = canonicalEvents.stream()
                .map(LongStateTest::formatEvent)
                .sorted()
                .toList();
        assertThat(fixture.readRows("unique").equals(expectedUnique)).isTrue();
        assertThat(fixture.readRows("counts").equals(recountRows())).isTrue();
    }

    private List<String> recountRows() {
        Map<Integer, ArrayDeque<Long>> timesByCard = new HashMap<>();
        List<String> rows = new ArrayList<>();
        for (Event event : canonicalEvents) {
            ArrayDeque<Long> times = timesByCard.computeIfAbsent(event.card(), card -> new ArrayDeque<>());
            times.add(event.timeMs());
            while (times.element() <= event.timeMs() - WINDOW_MS) {
                times.remove();
            }
            rows.add("{\"card\":%d,\"window_end\":%d,\"count_%ds\":%d}"
                    .formatted(event.card(), event.timeMs() + 1, WINDOW_MS / 1_000, times.size()));
        }
        return rows.stream().sorted().toList();
    }

    private static JobSpec createBackfill() {
        JobSpec.Source source = new SourceBuilder(RecoveryFixture.TOPIC, JobSpec.Format.JSON)
                .setEventTimeField("time")
                .setMode(JobSpec.Mode.BACKFILL)
                .setStartFromMs(JobSpec.Source.EARLIEST)
                .buildSource();
        JobSpec.Window window = CountingFixture.createWindow("card", WINDOW_MS / 1_000, "counts")
                .replaceStageId(1);
        JobSpec.Deduplicate deduplicate = new JobSpec.Deduplicate("id", RETENTION_MS, "unique");
        return new JobSpec("job", 2, 1, 4, source, deduplicate, List.of(window), "exceptions");
    }
}
