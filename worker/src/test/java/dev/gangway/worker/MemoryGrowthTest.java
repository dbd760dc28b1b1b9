package dev.gangway.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class MemoryGrowthTest {
    private final MemoryGrowth growth = new MemoryGrowth(100);

    @Test
    void smallerJobThatGrowsIsChosen() {
        growth.recordUsage(Map.of(1L, 10L, 2L, 10L));
        growth.recordUsage(Map.of(1L, 60L, 2L, 10L));
        growth.recordUsage(Map.of(1L, 60L, 2L, 40L));

        assertThat(growth.findGrowingJob(Map.of(1L, 61L, 2L, 40L))).isEqualTo(2);
    }

    @Test
    void jobThatArrivesOnAFullLoopIsChosen() {
        growth.recordUsage(Map.of(1L, 10L, 2L, 10L));
        growth.recordUsage(Map.of(1L, 85L, 2L, 10L));
        growth.recordUsage(Map.of(1L, 85L, 2L, 10L, 3L, 0L));

        assertThat(growth.findGrowingJob(Map.of(1L, 85L, 2L, 10L, 3L, 6L))).isEqualTo(3);
    }

    @Test
    void olderJobThatGrowsIsChosen() {
        growth.recordUsage(Map.of(1L, 10L, 2L, 60L));

        assertThat(growth.findGrowingJob(Map.of(1L, 41L, 2L, 60L))).isEqualTo(1);
    }
}
