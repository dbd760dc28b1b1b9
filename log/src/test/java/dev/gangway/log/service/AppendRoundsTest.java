package dev.gangway.log.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.cluster.TopicKind;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AppendRoundsTest {
    /** Returns the flush delay of each append, in microseconds. */
    private static List<Long> appendRound(AppendRounds rounds, int writerCount, long timeMs) {
        return IntStream.range(0, writerCount)
                .mapToObj(writer -> rounds.recordAppend(writer, timeMs, TimeUnit.MILLISECONDS.toNanos(timeMs)))
                .map(TimeUnit.NANOSECONDS::toMicros)
                .toList();
    }

    @Test
    void flushesAtTheLastRecentWriter() {
        AppendRounds rounds = new AppendRounds(TopicKind.OUTPUT);
        appendRound(rounds, 4, 0);
        assertThat(appendRound(rounds, 4, 20)).containsExactly(2_000L, 1_500L, 1_000L, 0L);
        assertThat(appendRound(rounds, 2, 40)).containsExactly(2_000L, 1_500L);
        assertThat(appendRound(rounds, 1, 1_000)).containsExactly(0L);
    }

    @Test
    void limitsTheWaitForManyWriters() {
        for (TopicKind kind : List.of(TopicKind.OUTPUT, TopicKind.CHANGELOG)) {
            AppendRounds rounds = new AppendRounds(kind);
            appendRound(rounds, 50, 0);
            assertThat(appendRound(rounds, 35, 20)).containsOnly(kind == TopicKind.OUTPUT ? 8_000L : 32_000L);
        }
    }

    @Test
    void slowestWriterWaitsForNobodyAfterTheOthersBeganLaterRounds() {
        AppendRounds rounds = new AppendRounds(TopicKind.OUTPUT);
        appendRound(rounds, 50, 0);
        appendRound(rounds, 49, 20);
        appendRound(rounds, 10, 40);

        assertThat(rounds.recordAppend(49, 20, TimeUnit.MILLISECONDS.toNanos(41)))
                .isZero();
    }
}
