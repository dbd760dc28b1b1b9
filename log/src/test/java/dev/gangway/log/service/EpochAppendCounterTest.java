package dev.gangway.log.service;

import static dev.gangway.log.replication.FlushPolicy.AFTER_INTERVAL;
import static dev.gangway.log.replication.FlushPolicy.AFTER_MAX_INTERVAL;
import static dev.gangway.log.replication.FlushPolicy.IMMEDIATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.replication.FlushPolicy;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EpochAppendCounterTest {
    private final EpochAppendCounter counter = new EpochAppendCounter();
    private long epoch;

    @BeforeEach
    void commitEqualEpochs() {
        for (int index = 0; index < EpochAppendCounter.MIN_STABLE_COMMIT_COUNT; index++) {
            assertThat(commitEpoch(3)).containsOnly(AFTER_INTERVAL);
        }
    }

    @Test
    void onlyTheLastExpectedAppendFlushesImmediately() {
        assertThat(commitEpoch(4)).containsExactly(AFTER_MAX_INTERVAL, AFTER_MAX_INTERVAL, IMMEDIATE, AFTER_INTERVAL);
    }

    @Test
    void overlappingEpochsAreCountedSeparately() {
        assertThat(counter.recordAppend(epoch + 2)).isEqualTo(AFTER_MAX_INTERVAL);

        assertThat(commitEpoch(3)).containsExactly(AFTER_MAX_INTERVAL, AFTER_MAX_INTERVAL, IMMEDIATE);
        assertThat(commitEpoch(2)).containsExactly(AFTER_MAX_INTERVAL, IMMEDIATE);
    }

    @Test
    void changedCountEndsThePrediction() {
        assertThat(commitEpoch(2)).containsOnly(AFTER_MAX_INTERVAL);
        assertThat(commitEpoch(2)).containsOnly(AFTER_INTERVAL);
    }

    private List<FlushPolicy> commitEpoch(int appendCount) {
        epoch++;
        List<FlushPolicy> policies = Stream.generate(() -> counter.recordAppend(epoch))
                .limit(appendCount)
                .toList();
        counter.recordCommit(epoch);
        return policies;
    }
}
