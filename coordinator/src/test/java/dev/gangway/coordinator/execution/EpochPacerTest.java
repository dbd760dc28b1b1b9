package dev.gangway.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class EpochPacerTest {
    @Test
    void givesLargerGroupsLongerEpochs() {
        assertThat(IntStream.of(1, 16, 150, 300)
                        .mapToObj(memberCount -> new EpochPacer(listHosts(memberCount, 10), 0).getIntervalMs()))
                .containsExactly(10L, 10L, 25L, 41L);
    }

    @Test
    void lengthensEpochsOnAnOversubscribedHost() {
        assertThat(new EpochPacer(listHosts(150, 150), 0).getIntervalMs()).isEqualTo(45);
    }

    @Test
    void followsSlowCommitsAndReturns() {
        EpochPacer pacer = new EpochPacer(listHosts(8, 1), 0);
        recordCommits(pacer, 1, 5_000);
        assertThat(pacer.getIntervalMs()).isEqualTo(10);
        recordCommits(pacer, 100, 120);
        assertThat(pacer.getIntervalMs()).isBetween(37L, 43L);
        recordCommits(pacer, 100, 5_000);
        assertThat(pacer.getIntervalMs()).isEqualTo(55);
        recordCommits(pacer, 100, 5);
        assertThat(pacer.getIntervalMs()).isEqualTo(10);
    }

    @Test
    void keepsAFixedInterval() {
        EpochPacer pacer = new EpochPacer(listHosts(150, 1), 7);
        recordCommits(pacer, 100, 500);
        assertThat(pacer.getIntervalMs()).isEqualTo(7);
    }

    private static List<String> listHosts(int memberCount, int membersPerHost) {
        return IntStream.range(0, memberCount)
                .mapToObj(member -> "host-" + member / membersPerHost)
                .toList();
    }

    private static void recordCommits(EpochPacer pacer, int commitCount, long latencyMs) {
        for (int i = 0; i < commitCount; i++) {
            pacer.recordCommit(TimeUnit.MILLISECONDS.toNanos(latencyMs));
        }
    }
}
