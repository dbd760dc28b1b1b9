package dev.gangway.log.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.cluster.TopicKind;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AppendRoundsTest {
    /** Returns the flush delay of each append, in milliseconds. */
    private static List<Long> appendRound(AppendRounds rounds, int writerCount, long timeMs) {
        List<Long> delaysMs = IntStream.range(0, writerCount)
                .mapToObj(writer -> rounds.recordAppend(writer, TimeUnit.MILLISECONDS.toNanos(timeMs)))
                .map(TimeUnit.NANOSECONDS::toMillis)
                .toList();
        rounds.recordFlush();
        return delaysMs;
    }

    @Test
    void flushesAtTheLastRecentWriter() {
        AppendRounds rounds = new AppendRounds(TopicKind.OUTPUT);
        appendRound(rounds, 4, 0);
        assertThat(appendRound(rounds, 4, 20)).containsExactly(2L, 2L, 2L, 0L);
        assertThat(appendRound(rounds, 2, 40)).containsExactly(2L, 2L);
        assertThat(appendRound(rounds, 1, 1_000)).containsExactly(0L);
    }

    @Test
    void limitsTheWaitForManyWriters() {
        for (TopicKind kind : List.of(TopicKind.OUTPUT, TopicKind.CHANGELOG)) {
            AppendRounds rounds = new AppendRounds(kind);
            appendRound(rounds, 50, 0);
            assertThat(appendRound(rounds, 49, 20)).containsOnly(kind == TopicKind.OUTPUT ? 8L : 32L);
        }
    }
}
