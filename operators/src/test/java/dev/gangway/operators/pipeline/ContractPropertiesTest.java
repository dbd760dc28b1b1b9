package dev.gangway.operators.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** The rows equal those of a naive model, for any arrival order, barrier cuts, emission lag, undo and restore. */
class ContractPropertiesTest {
    @Property(tries = 600, seed = "1", shrinking = ShrinkingMode.OFF)
    void matchesModelWithFewKeys(@ForAll Random random) {
        verifyWorkload(Workload.generateWorkload(random, 1 + random.nextInt(300), 12, 40), random);
    }

    /** Large enough for segments to split, be rebuilt and shrink, and for pages to be recycled. */
    @Property(tries = 8, seed = "2", shrinking = ShrinkingMode.OFF)
    void matchesModelWithLargeTables(@ForAll Random random) {
        verifyWorkload(Workload.generateWorkload(random, 30_000, 20_000, 5000), random);
    }

    @Property(tries = 600, seed = "3", shrinking = ShrinkingMode.OFF)
    void rulesMatchModelWithFewKeys(@ForAll Random random) {
        verifyWorkload(
                Workload.generateWorkload(random, 1 + random.nextInt(300), 12, 40)
                        .addRules(random),
                random);
    }

    @Property(tries = 3, seed = "4", shrinking = ShrinkingMode.OFF)
    void rulesMatchModelWithLargeTables(@ForAll Random random) {
        verifyWorkload(Workload.generateWorkload(random, 15_000, 10_000, 5000).addRules(random), random);
    }

    private static void verifyWorkload(Workload workload, Random random) {
        verifyWorkload(workload, workload.chooseHistoryStart(random), random);
    }

    /** Returns the pipeline, which has processed all events. */
    static Pipeline verifyWorkload(Workload workload, long historyStart, Random random) {
        List<Event> events = workload.events();
        Pipeline pipeline = new Pipeline(workload.job(), random.nextBoolean(), historyStart);
        int maxBarrierEvents = 2 + random.nextInt(events.size() / 8 + 1) + events.size() / 100;
        long watermark = Watermarks.MIN;
        int sentCount = 0;
        while (watermark < Watermarks.MAX) {
            int index = countEventsBelow(events, watermark) + random.nextInt(maxBarrierEvents);
            watermark = index >= events.size()
                    ? Watermarks.MAX
                    : Math.max(
                            watermark,
                            Watermarks.roundDownToStep(
                                    events.get(index).effectiveTime() + random.nextInt(2 * Watermarks.STEP_MS)));
            int endIndex =
                    Math.min(events.size(), countEventsBelow(events, watermark) + random.nextInt(maxBarrierEvents));
            if (endIndex > sentCount) {
                List<Event> arrivals = new ArrayList<>(events.subList(sentCount, endIndex));
                Collections.shuffle(arrivals, random);
                arrivals.forEach(pipeline::sendEvent);
                sentCount = endIndex;
            }
            runBarrier(pipeline, watermark, maxBarrierEvents, random);
            if (random.nextInt(6) == 0) {
                watermark = pipeline.restartAttempt(random);
                sentCount = countEventsBelow(events, watermark);
            }
        }
        pipeline.completeBarrier(Watermarks.MAX);
        pipeline.assertResults(events);
        for (WindowKeyGroups stage : pipeline.windowStages) {
            assertThat(stage.groups)
                    .allSatisfy(group ->
                            assertThat(group.getMemory().getUsedBytes()).isZero());
        }
        return pipeline;
    }

    private static void runBarrier(Pipeline pipeline, long watermark, int maxBarrierEvents, Random random) {
        pipeline.advanceInputs(watermark);
        for (WindowKeyGroups stage : pipeline.windowStages) {
            for (int keyGroup = 0; keyGroup < stage.groups.length; keyGroup++) {
                for (int callCount = random.nextInt(3); callCount > 0; callCount--) {
                    stage.emitRows(keyGroup, watermark, 1 + random.nextInt(4 * maxBarrierEvents));
                }
            }
        }
        if (random.nextInt(3) == 0) {
            pipeline.commitEpoch();
        }
        if (random.nextBoolean()) {
            pipeline.releaseCommittedState();
        }
    }

    private static int countEventsBelow(List<Event> events, long watermark) {
        return (int) events.stream()
                .takeWhile(event -> event.effectiveTime() < watermark)
                .count();
    }
}
