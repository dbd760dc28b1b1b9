package dev.gangway.operators.pipeline;

import static dev.gangway.protocol.job.JobSpec.Emit.EVERY_WINDOW;
import static dev.gangway.protocol.job.JobSpec.Emit.ON_EVENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.job.WindowRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Memory, work and message bounds, and the refusal of calls that would corrupt state. */
class OperatorLimitsTest {
    private static final long START_TIME = 1_800_000_000_000L;
    private static final long YEAR_MS = 365L * 24 * 3600 * 1000;

    private final Random random = new Random(1);

    @Test
    void memoryLevelsOffAndIsFreedWhenIdle() {
        Pipeline pipeline = new Pipeline(Jobs.createJob(1, 2000, Jobs.createWindow(1, ON_EVENT, 1, 500L, 2000L)));
        KeyGroupState ids = pipeline.deduplicateGroups[0];
        KeyGroupState counts = pipeline.windowStages.get(0).groups[0];
        int eventsPerMs = 25;
        long retainedCount = 2000L * eventsPerMs;
        long time = START_TIME;
        for (; time < START_TIME + 8000; time++) {
            for (int index = 0; index < eventsPerMs; index++) {
                String key = Long.toString(random.nextLong(retainedCount / 4) + time - START_TIME);
                pipeline.sendEvent(Event.createOnTime(generateId(), key, time));
            }
            if (time % 25 == 0) {
                pipeline.completeBarrier(time);
                assertThat(ids.getMemory().getUsedBytes()).isLessThan(40 * retainedCount);
                assertThat(counts.getMemory().getUsedBytes()).isLessThan(24 * retainedCount);
            }
        }
        pipeline.completeBarrier(time + 2001);
        assertThat(ids.getIdCount()).isZero();
        assertThat(ids.getMemory().getUsedBytes()).isZero();
        assertThat(counts.getMemory().getUsedBytes()).isZero();
    }

    @Test
    void tablesShrinkWhenTrafficFalls() {
        Pipeline pipeline = new Pipeline(Jobs.createJob(1, 100, Jobs.createWindow(1, ON_EVENT, 1, 100L)));
        for (int index = 0; index < 50_000; index++) {
            pipeline.sendEvent(Event.createOnTime(generateId(), "key" + index, START_TIME + index % 10));
        }
        for (long time = START_TIME + 10; time < START_TIME + 30_000; time += 25) {
            pipeline.sendEvent(Event.createOnTime(generateId(), "key" + time % 10_000, time));
            pipeline.completeBarrier(time);
        }
        assertThat(pipeline.deduplicateGroups[0].getMemory().getUsedBytes()).isBetween(1L, 20_000L);
        assertThat(pipeline.windowStages.get(0).groups[0].getMemory().getUsedBytes())
                .isBetween(1L, 40_000L);
    }

    @Test
    void hotKeyIsRoutedOncePerStep() {
        Pipeline pipeline = new Pipeline(Jobs.createJob(4, 1000, Jobs.createWindow(1, ON_EVENT, 100, 1000L)));
        for (int index = 0; index < 20_000; index++) {
            pipeline.sendEvent(Event.createOnTime(generateId(), "hot", START_TIME + index % 200));
        }
        pipeline.completeBarrier(START_TIME + 150);
        pipeline.completeBarrier(START_TIME + 200);
        assertThat(pipeline.executor.getRecordCount(1)).isEqualTo(200 / Watermarks.STEP_MS);
        assertThat(pipeline.executor.getOperator(JobSpec.DEDUPLICATE_STAGE_ID).getRowCount())
                .isEqualTo(20_000);
        assertThat(pipeline.windowStages.get(0).listRowsByKey().get("hot"))
                .containsExactly(List.of(START_TIME + 100, 10_000L), List.of(START_TIME + 200, 20_000L));
    }

    @Test
    void hotKeyWithAggregatesIsRoutedOncePerStep() {
        List<WindowRules.Aggregate> aggregates = List.of(
                new WindowRules.Aggregate("sum", WindowRules.Function.SUM, "region", null, null),
                new WindowRules.Aggregate("max", WindowRules.Function.MAX, "payment.amount", 2, null),
                new WindowRules.Aggregate("regions", WindowRules.Function.COUNT_DISTINCT, "region", null, null));
        Pipeline pipeline = new Pipeline(Jobs.createJob(
                1,
                1000,
                Jobs.createWindow(1, ON_EVENT, 100, 1000L)
                        .replaceRules(new WindowRules(List.of(), null, aggregates, null, List.of()))));
        List<Event> events = new ArrayList<>();
        for (int index = 0; index < 20_000; index++) {
            long time = START_TIME + index % 200;
            events.add(new Event(generateId(), "hot", time, time, 0, index, false));
        }
        events.forEach(pipeline::sendEvent);
        pipeline.completeBarrier(START_TIME + 200);

        assertThat(pipeline.executor.getRecordCount(1)).isEqualTo(200 / Watermarks.STEP_MS);
        assertThat(pipeline.windowStages.get(0).listRuleRows())
                .last()
                .asString()
                .endsWith("\"count_0\":20000,\"sum_0\":%d,\"max_0\":92233720368547758.07,\"regions_0\":2}"
                        .formatted(events.stream().mapToInt(Event::getRegion).sum()));
    }

    @Test
    void hotIdIsRetainedOnce() {
        Pipeline pipeline = new Pipeline(Jobs.createJob(1, 1000));
        for (int index = 0; index < 20_000; index++) {
            pipeline.sendEvent(Event.createOnTime("hot", "key", START_TIME + index % 1001));
        }
        pipeline.completeBarrier(START_TIME + 1000);
        assertThat(pipeline.deduplicateGroups[0].getIdCount()).isEqualTo(1);
        pipeline.completeBarrier(START_TIME + 1001);
        assertThat(pipeline.executor.getCounts().sumCountsBelow(Watermarks.MAX).duplicate())
                .isEqualTo(19_999);
    }

    @Test
    void emptyWindowsTakeNoWork() {
        Pipeline pipeline = new Pipeline(Jobs.createJob(1, 10, Jobs.createWindow(1, EVERY_WINDOW, 1, 3L)));
        List<Event> events = List.of(
                Event.createOnTime("a", "key", START_TIME), Event.createOnTime("b", "key", START_TIME + 100 * YEAR_MS));
        events.forEach(pipeline::sendEvent);
        pipeline.advanceInputs(Watermarks.MAX);
        assertThat(pipeline.windowStages.get(0).emitRows(0, Watermarks.MAX, 20)).isTrue();
        pipeline.assertResults(events);
    }

    @Test
    void emitStopsAfterMaxWork() {
        Pipeline pipeline = new Pipeline(Jobs.createJob(1, 10, Jobs.createWindow(1, ON_EVENT, 1, 60_000L)));
        WindowKeyGroups stage = pipeline.windowStages.get(0);
        for (int index = 0; index < 5000; index++) {
            pipeline.sendEvent(Event.createOnTime(generateId(), "key", START_TIME + index));
        }
        pipeline.advanceInputs(START_TIME + 5000);
        long pendingBytes = stage.groups[0].getPendingBytes();
        assertThat(stage.emitRows(0, START_TIME + 5000, 100)).isFalse();
        assertThat(stage.groups[0].getRowCount()).isBetween(1L, 100L);
        assertThat(stage.groups[0].getEmittedThrough()).isEqualTo(START_TIME + stage.groups[0].getRowCount());
        assertThat(stage.groups[0].getPendingBytes()).isBetween(pendingBytes * 9 / 10, pendingBytes - 1);
    }

    @Test
    void backlogOfBatchesIsUndoneAndEmittedInSlices() {
        Pipeline pipeline = new Pipeline(Jobs.createJob(1, 10, Jobs.createWindow(1, ON_EVENT, 1, 50L, 3000L)));
        WindowKeyGroups stage = pipeline.windowStages.get(0);
        List<Event> events = new ArrayList<>();
        for (int index = 0; index < 12_000; index++) {
            Event event = Event.createOnTime(generateId(), "key" + random.nextInt(500), START_TIME + index);
            events.add(event);
            pipeline.sendEvent(event);
            if (index % 100 == 99) {
                pipeline.advanceInputs(event.effectiveTime() + 1);
            }
            if (index == 9999) {
                pipeline.commitEpoch();
            }
        }
        long watermark = pipeline.restartAttempt(new Random(1) {
            @Override
            public int nextInt(int bound) {
                return 1; // Selects an undo, not a restore.
            }
        });
        for (long rowCount = 0; !stage.emitRows(0, watermark, 300); rowCount = stage.groups[0].getRowCount()) {
            assertThat(stage.groups[0].getRowCount() - rowCount).isBetween(1L, 300L);
        }
        pipeline.completeBarrier(Watermarks.MAX);
        pipeline.assertResults(events.subList(0, 10_000));
    }

    @Test
    void retentionOfAYearIsExactToTheMillisecond() {
        Pipeline pipeline = new Pipeline(Jobs.createJob(1, YEAR_MS, Jobs.createWindow(1, ON_EVENT, 1, 2 * YEAR_MS)));
        List<Event> events = new ArrayList<>();
        for (long delayMs : new long[] {0, 1L << 31, 1L << 32, YEAR_MS, YEAR_MS + 1, 2 * YEAR_MS + 2}) {
            Event event = new Event("id", "key", START_TIME + delayMs, START_TIME + delayMs, 0, delayMs, false);
            events.add(event);
            pipeline.sendEvent(event);
            pipeline.completeBarrier(event.effectiveTime() + 1);
        }
        assertThat(pipeline.executor.getOperator(JobSpec.DEDUPLICATE_STAGE_ID).getRowCount())
                .isEqualTo(3);
        pipeline.assertResults(events);
    }

    @Test
    void largeReleaseIsSplitAtTimeBoundaries() {
        JobSpec job = Jobs.createJob(1, 1000);
        Pipeline pipeline = new Pipeline(job);
        for (int index = 0; index < 100_000; index++) {
            pipeline.sendEvent(Event.createOnTime(generateId(), "key", START_TIME + index % 100));
        }
        pipeline.completeBarrier(START_TIME + 100);
        KeyGroupState restored = pipeline.createDeduplicateGroup(0);
        assertThat(pipeline.idChangelog.getBatches()).hasSizeGreaterThan(2);
        for (RecordedTopic.Batch batch : pipeline.idChangelog.getBatches()) {
            restored.applyChangelog(batch.bytes(), 0, batch.bytes().length);
            assertThat(batch.bytes().length).isLessThan(1 << 20);
            assertThat(restored.getIdCount()).isEqualTo(1000 * (batch.getTimestamp() - START_TIME));
        }
    }

    @Test
    void callsBehindTheWatermarkAreRefused() {
        Pipeline pipeline = new Pipeline(Jobs.createJob(1, 10, Jobs.createWindow(1, ON_EVENT, 1, 10L)));
        pipeline.completeBarrier(100);
        pipeline.sendEvent(Event.createOnTime("id", "key", 99));
        assertThatThrownBy(() -> pipeline.executor.getSourceEdges().flushRecords())
                .hasMessageContaining("effectiveTime=99");
        assertThatThrownBy(() -> pipeline.deduplicateGroups[0].undoToWatermark(99, 99))
                .hasMessageContaining("watermark=99");
        assertThatThrownBy(() -> pipeline.windowStages.get(0).groups[0].undoToWatermark(99, 99))
                .hasMessageContaining("emittedThrough=99");
    }

    private String generateId() {
        return new UUID(random.nextLong(), random.nextLong()).toString();
    }
}
