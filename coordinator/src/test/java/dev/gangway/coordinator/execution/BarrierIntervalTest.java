package dev.gangway.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

final class BarrierIntervalTest {
    @Test
    void followsTheLoadWithHysteresis() {
        assertThat(listIntervals(new BarrierInterval(10, false))).containsExactly(10, 20, 20, 10);
    }

    @Test
    void loadChangesNeitherAFixedNorALongerInterval() {
        assertThat(listIntervals(new BarrierInterval(10, true))).containsOnly(10);
        assertThat(listIntervals(new BarrierInterval(60, false))).containsOnly(60);
    }

    private static List<Integer> listIntervals(BarrierInterval interval) {
        return DoubleStream.of(70_000, 100_000, 70_000, 40_000)
                .mapToObj(recordsPerSecond -> {
                    interval.recordRate(recordsPerSecond);
                    return interval.getIntervalMs();
                })
                .toList();
    }
}
