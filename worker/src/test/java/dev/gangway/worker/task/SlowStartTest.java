package dev.gangway.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SlowStartTest {
    private static final long SHORT_INTERVAL_NS = SlowStart.STALL_NS - 1;
    private static final long BACKLOG_BYTES = 100_000;

    private final SlowStart slowStart = new SlowStart(1_600, 0);
    private long nowNs;

    @Test
    void limitDoublesWithEachAdvanceOfTheJobWatermark() {
        assertThat(takeLimits(SHORT_INTERVAL_NS, BACKLOG_BYTES, List.of(0, 0, 1, 1, 2, 3, 4, 5)))
                .containsExactly(100L, 100L, 200L, 200L, 400L, 800L, 1_600L, 1_600L);
    }

    @Test
    void stallAfterSmallEpochsResetsTheLimit() {
        takeLimits(SHORT_INTERVAL_NS, 10, List.of(1, 2, 3, 4));

        assertThat(takeLimits(SlowStart.STALL_NS, BACKLOG_BYTES, List.of(5))).containsExactly(100L);
    }

    @Test
    void epochsThatAreAlwaysFarApartReachTheFullSize() {
        assertThat(takeLimits(SlowStart.STALL_NS, BACKLOG_BYTES, List.of(0, 1, 2, 3, 4, 5)))
                .containsExactly(100L, 200L, 400L, 800L, 1_600L, 1_600L);
    }

    private List<Long> takeLimits(long intervalNs, long releasableBytes, List<Integer> jobWatermarks) {
        List<Long> limits = new ArrayList<>();
        for (int jobWatermark : jobWatermarks) {
            nowNs += intervalNs;
            limits.add(slowStart.takeBarrierLimit(jobWatermark, releasableBytes, nowNs));
        }
        return limits;
    }
}
