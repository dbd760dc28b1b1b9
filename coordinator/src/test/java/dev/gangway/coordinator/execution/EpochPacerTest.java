package dev.gangway.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class EpochPacerTest {
    @Test
    void givesLargerGroupsLongerEpochs() {
        assertThat(IntStream.of(1, 16, 150, 300)
                        .mapToObj(memberCount -> new EpochPacer(memberCount, 0).getIntervalMs()))
                .containsExactly(10L, 10L, 25L, 41L);
    }

    @Test
    void followsSlowCommitsAndReturns() {
        EpochPacer pacer = new EpochPacer(8, 0);
        recordCommits(pacer, 1, 5_000);
        assertThat(pacer.getIntervalMs()).isEqualTo(10);
        recordCommits(pacer, 100, 80);
        assertThat(pacer.getIntervalMs()).isBetween(37L, 43L);
        recordCommits(pacer, 100, 5_000);
        assertThat(pacer.getIntervalMs()).isEqualTo(60);
        recordCommits(pacer, 100, 5);
        assertThat(pacer.getIntervalMs()).isEqualTo(10);
    }

    @Test
    void keepsAFixedInterval() {
        EpochPacer pacer = new EpochPacer(150, 7);
        recordCommits(pacer, 100, 500);
        assertThat(pacer.getIntervalMs()).isEqualTo(7);
    }

    private static void recordCommits(EpochPacer pacer, int commitCount, long latencyMs) {
        for (int i = 0; i < commitCount; i++) {
            pacer.recordCommit(TimeUnit.MILLISECONDS.toNanos(latencyMs));
        }
    }
}
