package dev.gangway.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.source.InputHistogram;
import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.simulatedruntime.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** One of 15 readers of 150 members pushes 6 MB of input for each second of event time. */
class BarrierPacerTest {
    private static final int BYTES_PER_MS = 6_000;
    private static final long START_MS = Simulator.START_TIME_MS;

    private final InputHistogram histogram = new InputHistogram(1_000, Long.MAX_VALUE);
    private final BarrierPacer pacer = new BarrierPacer(
            MemberFixture.buildWindowDeployment(MemberFixture.NO_COMMIT),
            histogram,
            new MemberBudget(1 << 30, 150, 10));
    private long pushedMs = START_MS;
    private long nowNs;

    @Test
    void backlogHasFewBarriersAtTimesThatOtherReadersChooseToo() {
        pushInput(10_000, 0, true, true);

        assertThat(pushInput(10_000, 0, true, true)).hasSizeBetween(20, 40).allMatch(timeMs -> timeMs % 320 == 0);
    }

    @Test
    void firstBarriersAndThoseOfLiveInputWaitForNothing() {
        assertThat(pushInput(1_000, 0, true, true)).hasSize(100);
        pushInput(10_000, 0, true, true);
        assertThat(pushInput(1_000, 0, false, true)).hasSize(100);
    }

    @Test
    void slowBacklogStillHasSeveralBarriersInASecond() {
        pushInput(10_000, 0, true, true);

        assertThat(pushInput(200, 50, true, true)).hasSizeBetween(6, 7);
    }

    @Test
    void barriersLeadTheJobsWatermarkByAWindowOfEachServedMember() {
        pushInput(20_000, 0, true, true);
        long jobWatermark = pacer.getSentBarrier().getWatermark();
        pushInput(20_000, 0, true, false);

        assertThat((pacer.getSentBarrier().getWatermark() - jobWatermark) * BYTES_PER_MS)
                .isBetween(20L << 20, 40L << 20);
    }

    /** Returns the barriers. Each step takes {@code stepDurationMs}, and the job {@code follows} each barrier at once. */
    private List<Long> pushInput(int durationMs, int stepDurationMs, boolean hasBacklog, boolean follows) {
        List<Long> barriers = new ArrayList<>();
        pacer.markCommitted(pacer.getSentBarrier().getWatermark());
        for (long endMs = pushedMs + durationMs; pushedMs < endMs; ) {
            histogram.addRecord(pushedMs, 0, 10 * BYTES_PER_MS);
            pushedMs += 10;
            nowNs += TimeUnit.MILLISECONDS.toNanos(stepDurationMs);
            if (pacer.takeBarrier(CanonicalPosition.atTime(pushedMs), hasBacklog, nowNs)) {
                barriers.add(pacer.getSentBarrier().getWatermark());
                if (follows) {
                    pacer.advanceJobPosition(pacer.getSentBarrier());
                }
            }
        }
        return barriers;
    }
}
