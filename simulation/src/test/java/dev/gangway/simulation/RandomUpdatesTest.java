package dev.gangway.simulation;

import static dev.gangway.protocol.job.JobSpec.Source.EARLIEST;
import static dev.gangway.simulation.CountingFixture.createWindow;
import static dev.gangway.simulation.CountingFixture.findFirstRowTime;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulation.scenario.Experiments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Stages are added, resized and removed in random order, during slow bootstraps, suspensions and crashes. */
class RandomUpdatesTest {
    private static final int STEP_COUNT = 14;
    private static final int TOPIC_COUNT = 3;
    /** A worker that restarts more often is excluded, and updates are then refused for slots. */
    private static final int MAX_RESTART_COUNT = 2;

    private final CountingFixture fixture = new CountingFixture(new RecoveryFixture(1, 1, 24));
    private final RecoveryFixture base = fixture.base;
    private final Map<String, Integer> sizeSecondsByTopic = new TreeMap<>();
    private final Map<String, TopicHistory> historiesByTopic = new TreeMap<>();
    private int lastStageId = 1;
    private int replicaCount;
    private int restartCount;

    /** The topic must have the row of each event from {@code startMs} to {@code endMs}. */
    private static final class TopicHistory {
        private final List<Integer> sizesSeconds = new ArrayList<>();
        private long startMs = Long.MAX_VALUE;
        private long endMs;
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("updates.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("updates.seedCount", 8));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void topicHasEachRowFromItsFirstAdditionToItsLastRemoval(long seed) {
        Random random = new Random(seed);
        replicaCount = seed % 4 == 0 ? 2 : 1;
        fixture.submitJob(createJob());
        fixture.startTraffic();
        base.runForSeconds(5);
        for (int step = 0; step < STEP_COUNT; step++) {
            switch (random.nextInt(14)) {
                case 0 -> base.callAdmin((service, id) -> service.suspendJob(new AdminRequest.ChangeJob(id, "job")));
                case 1, 2 -> resumeJob();
                case 3 -> {
                    if (++restartCount <= MAX_RESTART_COUNT) {
                        base.cluster.getWorkers().get(random.nextInt(2)).restartProcess();
                        base.runForSeconds(2);
                    }
                }
                case 4 -> base.cluster.getCoordinators().get(random.nextInt(3)).restartProcess();
                case 5 -> sendRecurringId();
                default -> updateStages(random);
            }
            base.simulator.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 200 : 5_000)));
        }
        resumeJob();
        base.cluster.removeSlowKeyGroup();
        base.runForSeconds(5);
        fixture.stopSending("job");
        fixture.waitForJob("job", status -> status.coverage().isEmpty());

        fixture.assertRows("merchants", "merchant", EARLIEST);
        historiesByTopic.forEach(this::assertRows);
    }

    /** A bootstrap that starts near this copy reads all input. */
    private void sendRecurringId() {
        CountingFixture.Event event = fixture.getLastEvent();
        base.simulator.runFor(Duration.ofMillis(700));
        fixture.sendCopy(new CountingFixture.Event(event.id(), event.card(), event.merchant(), fixture.getTimeMs()));
    }

    private void resumeJob() {
        base.callAdmin((service, id) -> service.resumeJob(new AdminRequest.ChangeJob(id, "job")));
    }

    private JobSpec createJob() {
        List<JobSpec.Window> windows = new ArrayList<>(List.of(createWindow("merchant", "merchants")));
        sizeSecondsByTopic.forEach((topic, sizeSeconds) -> windows.add(createWindow("card", sizeSeconds, topic)));
        return CountingFixture.createJob(
                        "job", null, JobSpec.Mode.LIVE, EARLIEST, windows.toArray(JobSpec.Window[]::new))
                .replaceReplicas(replicaCount);
    }

    private void updateStages(Random random) {
        if (random.nextInt(3) == 0 && ++restartCount <= MAX_RESTART_COUNT) {
            base.cluster.setSlowKeyGroup(new Experiments.SlowKeyGroup(lastStageId + 1, 0, 4));
            base.runForSeconds(2);
        }
        JobStatus status = base.getJob("job");
        int topicMask = random.nextInt(1, 1 << TOPIC_COUNT);
        for (int index = 0; index < TOPIC_COUNT; index++) {
            if ((topicMask & (1 << index)) == 0) {
                continue;
            }
            String topic = "cards-" + index;
            TopicHistory history = historiesByTopic.computeIfAbsent(topic, unused -> new TopicHistory());
            if (sizeSecondsByTopic.containsKey(topic) && random.nextInt(3) > 0) {
                sizeSecondsByTopic.remove(topic);
                history.endMs = status.copies().get(0).emittedWatermark() - 1_000;
            } else {
                int sizeSeconds = history.sizesSeconds.size() + 1;
                sizeSecondsByTopic.put(topic, sizeSeconds);
                history.sizesSeconds.add(sizeSeconds);
                history.startMs = Math.min(history.startMs, fixture.getTimeMs());
                history.endMs = Long.MAX_VALUE;
                lastStageId++;
            }
        }
        fixture.updateJob(createJob());
    }

    /** Each change of a topic increases its window size, so all partitions have switched together if the sizes are sorted. */
    private void assertRows(String topic, TopicHistory history) {
        List<String> rows = fixture.readRows(topic).stream()
                .sorted(Comparator.comparingLong(RandomUpdatesTest::parseRowTime))
                .toList();
        List<Long> rowTimes = rows.stream().map(RandomUpdatesTest::parseRowTime).toList();
        long startMs = rowTimes.stream().reduce(history.startMs, Math::min);
        long endMs = rowTimes.stream().reduce(history.endMs, Math::max);

        assertThat(rowTimes)
                .as("row times of %s", topic)
                .containsExactlyElementsOf(fixture.recountRows("card", startMs).stream()
                        .map(RandomUpdatesTest::parseRowTime)
                        .filter(timeMs -> timeMs <= endMs)
                        .sorted()
                        .toList());
        assertThat(rows)
                .isSubsetOf(history.sizesSeconds.stream()
                        .flatMap(sizeSeconds -> fixture.recountRows("card", sizeSeconds, startMs).stream())
                        .toList());
        assertThat(rows.stream().map(row -> Integer.valueOf(row.replaceAll(".*count_|s\".*", ""))))
                .as("window sizes of %s", topic)
                .isSorted();
    }

    private static long parseRowTime(String row) {
        return findFirstRowTime(List.of(row));
    }
}
