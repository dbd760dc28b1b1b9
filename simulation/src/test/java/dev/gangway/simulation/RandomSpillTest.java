package dev.gangway.simulation;

import static dev.gangway.simulation.MemoryLimitFixture.createAggregates;
import static dev.gangway.simulation.MemoryLimitFixture.createJob;
import static dev.gangway.simulation.MemoryLimitFixture.createWindow;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.simulatedruntime.SimulatedHost;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Jobs whose state is several times the memory limit, with the spill thresholds of a real worker. They lose workers, restart
 * and move to smaller workers. No attempt may fail for memory, and the rows must equal a recount.
 */
class RandomSpillTest {
    private static final int PHASE_COUNT = 3;
    private static final int KEY_COUNT = 3;
    private static final long SLIDE_MS = 1_000;

    /** Of the input, for all jobs together. */
    private static final int PHASE_BYTES = 2 << 20;

    /** What an event takes besides the text in its id. */
    private static final int EVENT_BYTES = 40;

    /** About three times the least memory of the most ids, which leaves room for whole input batches. */
    private static final long LOOP_MEMORY_BYTES = 3 << 19;

    private final List<String> ids = new ArrayList<>();

    /** By key, the number of canonical copies in each slide, by its end. */
    private final Map<Integer, TreeMap<Long, Integer>> countsByKey = new HashMap<>();

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("gangway.spillFirstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("gangway.spillSeedCount", 6));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void jobsSpillInsteadOfFailing(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        int workerCount = random.nextInt(1, 5);
        int jobCount = random.nextInt(1, 4);
        boolean hasShortHistory = random.nextInt(3) == 0;
        long windowSeconds = hasShortHistory ? 100 : 400;
        long phaseMs = hasShortHistory ? 60_000 : 300_000;
        MemoryLimitFixture fixture =
                new MemoryLimitFixture(workerCount, random.nextBoolean() ? LOOP_MEMORY_BYTES : 64 << 20);
        List<String> jobNames =
                IntStream.range(0, jobCount).mapToObj(index -> "job" + index).toList();
        for (String name : jobNames) {
            JobSpec.Deduplicate deduplicate =
                    new JobSpec.Deduplicate("id", hasShortHistory ? 280_000 : 86_400_000, "unique");
            JobSpec.Window window =
                    createWindow(1, createAggregates(WindowRules.Function.SUM, random.nextInt(5)), windowSeconds);
            JobSpec job = createJob(
                    4 << random.nextInt(3),
                    deduplicate,
                    window.replaceRules(window.rules().replaceHaving(null)));
            fixture.counting.submitJob(new JobSpec(
                            name,
                            workerCount,
                            1,
                            job.maxParallelism(),
                            job.source(),
                            deduplicate,
                            job.windows(),
                            "exceptions")
                    .replaceNames(name, topic -> topic.equals(TOPIC) ? topic : name + "-" + topic));
        }

        for (int phase = 0; phase < PHASE_COUNT; phase++) {
            int textLength = new int[] {0, 30, 240}[random.nextInt(3)];
            int eventCount = PHASE_BYTES / jobCount / (EVENT_BYTES + textLength);
            fixture.importEvents(
                    eventCount,
                    phaseMs / eventCount,
                    index -> createEvent(random, textLength, fixture.getEventTimeMs()));
            if (random.nextBoolean()) {
                fixture.assertJobsCatchUp("before the fault of phase=" + phase, jobNames);
            }
            List<SimulatedHost> workers = fixture.base.cluster.getWorkers();
            if (phase == PHASE_COUNT - 1 || random.nextInt(3) == 0) {
                fixture.base.cluster.setMemoryLimit(LOOP_MEMORY_BYTES);
            } else if (random.nextBoolean()) {
                workers.get(0).restartProcess();
            } else {
                workers.stream().skip(1).filter(SimulatedHost::isRunning).forEach(SimulatedHost::killProcess);
            }
            fixture.assertJobsCatchUp("after the fault of phase=" + phase, jobNames);
        }
        // Repeats old ids after the last restore, and lets all rows become due.
        fixture.importEvents(500, 1, index -> createEvent(random, 0, fixture.getEventTimeMs()));
        fixture.advanceEventTime(2 * SLIDE_MS);
        fixture.assertJobsCatchUp("at the end", jobNames);

        for (String name : jobNames) {
            assertThat(fixture.base.getJob(name).recentRestarts())
                    .noneMatch(restart -> restart.cause().contains("memory"));
            // The id of advanceEventTime is the additional one.
            assertThat(fixture.counting.readValues(name + "-unique").size()).isEqualTo(ids.size() + 1);
            assertThat(readCounts(fixture, name + "-rows-0", windowSeconds)).isEqualTo(recountWindows(windowSeconds));
        }
    }

    /** One event in fifty repeats any earlier id. */
    private String createEvent(SplittableRandom random, int textLength, long timeMs) {
        int key = 1 + random.nextInt(KEY_COUNT);
        String id;
        if (!ids.isEmpty() && random.nextInt(50) == 0) {
            id = ids.get(random.nextInt(ids.size()));
        } else {
            id = textLength == 0 ? Integer.toString(ids.size()) : "\"" + "x".repeat(textLength) + ids.size() + "\"";
            ids.add(id);
            countsByKey
                    .computeIfAbsent(key, unused -> new TreeMap<>())
                    .merge(timeMs / SLIDE_MS * SLIDE_MS + SLIDE_MS, 1, Integer::sum);
        }
        return "\"id\":" + id + ",\"key\":" + key + ",\"value\":" + random.nextInt(1_000);
    }

    private Map<String, Integer> recountWindows(long windowSeconds) {
        Map<String, Integer> counts = new HashMap<>();
        countsByKey.forEach((key, slides) -> slides.keySet()
                .forEach(end -> counts.put(
                        key + "@" + end,
                        slides.subMap(end - windowSeconds * 1_000, false, end, true).values().stream()
                                .reduce(0, Integer::sum))));
        return counts;
    }

    private static Map<String, Integer> readCounts(MemoryLimitFixture fixture, String topic, long windowSeconds)
            throws IOException {
        Map<String, Integer> counts = new HashMap<>();
        ObjectMapper mapper = new ObjectMapper();
        for (byte[] value : fixture.counting.readValues(topic)) {
            JsonNode row = mapper.readTree(value);
            if (row.path("key").asInt() != 0) {
                String name =
                        row.path("key").asInt() + "@" + row.path("window_end").asLong();
                assertThat(counts.put(
                                name, row.path("count_" + windowSeconds + "s").asInt()))
                        .isNull();
            }
        }
        return counts;
    }
}
