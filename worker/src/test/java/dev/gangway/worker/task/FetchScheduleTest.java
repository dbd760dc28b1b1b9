package dev.gangway.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FetchScheduleTest {
    private static final long OUT_OF_ORDERNESS_MS = 50;

    private final FetchSchedule schedule = new FetchSchedule(OUT_OF_ORDERNESS_MS);
    private long clockMs = 1_050;

    private FetchSchedule.Tick chooseTick(long holdMs, int barrierIntervalMs) {
        return schedule.chooseTick(clockMs, clockMs, clockMs - OUT_OF_ORDERNESS_MS - holdMs, barrierIntervalMs, false);
    }

    /** Returns the tick that follows each hold. */
    private List<Long> listTicksMs(int barrierIntervalMs, long... holdsMs) {
        List<Long> ticksMs = new ArrayList<>();
        for (long holdMs : holdsMs) {
            clockMs = chooseTick(holdMs, barrierIntervalMs).clockMs();
            ticksMs.add(clockMs);
        }
        return ticksMs;
    }

    @ParameterizedTest(name = "barrierIntervalMs={0} holdMs={1}")
    @CsvSource({
        "20, 0, 1070, 1090",
        "20, 6, 1060, 1080",
        "20, 15, 1070, 1090",
        "20, 25, 1060, 1080",
        "60, 15, 1070, 1090",
        "10, 15, 1060, 1070",
        "30, 15, 1060, 1090"
    })
    void constantHoldNeedsOneFetchForEachInterval(int barrierIntervalMs, long holdMs, long firstMs, long secondMs) {
        assertThat(listTicksMs(barrierIntervalMs, holdMs, holdMs)).containsExactly(firstMs, secondMs);
    }

    @Test
    void missedBarrierIsFetchedOneStepLater() {
        assertThat(listTicksMs(20, 15, 22, 14, 15)).containsExactly(1_070L, 1_080L, 1_090L, 1_110L);
    }

    @Test
    void announcesTheUsualTickAfterOneLongHoldAndTheShiftedOneAfterTwo() {
        listTicksMs(20, 15);
        assertThat(chooseTick(22, 20)).isEqualTo(new FetchSchedule.Tick(1_080, 1_060, List.of(1_090L, 1_110L, 1_130L)));
        clockMs = 1_080;
        assertThat(chooseTick(22, 20)).isEqualTo(new FetchSchedule.Tick(1_100, 1_080, List.of(1_120L, 1_140L)));
    }

    @Test
    void readClockThatTrailsTheTickIsNoHold() {
        listTicksMs(20, 8);
        for (int index = 0; index < 60; index++) {
            long readClockMs = clockMs - 5;
            FetchSchedule.Tick tick =
                    schedule.chooseTick(clockMs, readClockMs, readClockMs - OUT_OF_ORDERNESS_MS, 20, false);
            assertThat(tick.clockMs()).isGreaterThan(clockMs);
            clockMs = tick.clockMs();
        }
        FetchSchedule.Tick tick = chooseTick(0, 20);
        assertThat(tick.minReadClockMs()).isEqualTo(tick.clockMs());
    }

    @Test
    void everyStepIsATickWhileLongHoldsAreFrequent() {
        for (int index = 0; index < 20; index++) {
            listTicksMs(20, 25, 15);
        }
        assertThat(chooseTick(15, 20).laterTicksMs())
                .containsExactly(clockMs + 20, clockMs + 30, clockMs + 40, clockMs + 50, clockMs + 60);
        for (int index = 0; index < 100; index++) {
            listTicksMs(20, 15);
        }
        assertThat(chooseTick(15, 20).laterTicksMs()).containsExactly(clockMs + 40, clockMs + 60);
    }

    @Test
    void noTickIsPredictedDuringALongHold() {
        assertThat(chooseTick(100, 20).laterTicksMs()).isNotEmpty();
        assertThat(chooseTick(110, 20).laterTicksMs()).isEmpty();
    }

    @Test
    void shortHoldChangesTheTicksOnlyOnceItLasts() {
        assertThat(listTicksMs(20, 15, 8, 15, 8)).containsExactly(1_070L, 1_090L, 1_110L, 1_130L);
        for (int index = 0; index < 60; index++) {
            listTicksMs(20, 8);
        }
        assertThat(clockMs % 20).isZero();
    }

    /** A job without {@code event_time} keeps the default of that field, which has no effect. */
    @Test
    void watermarkAtTheClockIsFetchedAtEachBarrier() {
        assertThat(listTicksMs(20, -50, -50)).containsExactly(1_060L, 1_080L);
    }

    @ParameterizedTest(name = "barrierIntervalMs={0}")
    @CsvSource({"20, false", "250, true"})
    void stoppedWatermarkIsSoonFetchedOncePerInterval(int barrierIntervalMs, boolean isJobIdle) {
        long previousMs = clockMs;
        for (int index = 0; index < 10; index++) {
            previousMs = clockMs;
            clockMs = schedule.chooseTick(clockMs, clockMs, 999, barrierIntervalMs, isJobIdle)
                    .clockMs();
        }
        assertThat(clockMs - previousMs).isEqualTo(barrierIntervalMs);
    }
}
