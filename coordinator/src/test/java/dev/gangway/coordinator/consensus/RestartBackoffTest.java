package dev.gangway.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RestartBackoffTest {
    private final RestartBackoff backoff = new RestartBackoff();
    private long nowMs;

    @Test
    void delayDoublesWhileTheOthersHaveALeader() {
        assertThat(LongStream.range(0, 12).map(unused -> measureDelayMs(true)))
                .containsExactly(
                        500L, 1000L, 2000L, 4000L, 8000L, 16_000L, 32_000L, 64_000L, 128_000L, 256_000L, 300_000L,
                        300_000L);

        nowMs += 300_000;
        assertThat(measureDelayMs(true)).isEqualTo(500);
    }

    @Test
    void replicaReturnsWhenTheOthersElectNoLeader() {
        LongStream.range(0, 10).forEach(unused -> measureDelayMs(true));

        assertThat(measureDelayMs(false)).isEqualTo(5100);
        assertThat(measureDelayMs(false)).isEqualTo(500);
    }

    private long measureDelayMs(boolean hasLeader) {
        long failureMs = nowMs;
        backoff.recordFailure(TimeUnit.MILLISECONDS.toNanos(nowMs));
        while (!backoff.isRestartDue(TimeUnit.MILLISECONDS.toNanos(nowMs), hasLeader)) {
            nowMs += 100;
        }
        return nowMs - failureMs;
    }
}
