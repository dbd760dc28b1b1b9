package dev.gangway.log.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.memory.IndexBudget;
import dev.gangway.log.memory.MemoryPool;
import dev.gangway.log.partition.ProducerTable.Verdict;
import dev.gangway.runtime.EventLoop;
import dev.gangway.simulatedruntime.Simulator;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MissingSequencesTest {
    private Duration elapsed = Duration.ZERO;
    private final MissingSequences gaps = new MissingSequences(() -> elapsed.toNanos());
    private long connectionId;

    private List<Boolean> checkBatches(Verdict verdict, int... sequences) {
        return Arrays.stream(sequences)
                .mapToObj(sequence -> gaps.requiresRetry(
                        connectionId, 0, TestBatches.createBatch(5, 0, sequence, 1, 0, 0, 0), verdict))
                .toList();
    }

    @Test
    void decidesOnlyOnRetryOfLowestSequence() {
        assertThat(checkBatches(Verdict.UNKNOWN_PRODUCER, 8, 7, 8, 9)).containsOnly(true);
        assertThat(checkBatches(Verdict.UNKNOWN_PRODUCER, 7)).containsExactly(false);
    }

    @Test
    void entriesStayWithinThePoolAndAForgottenBatchIsRefusedAgain() {
        EventLoop loop =
                new Simulator(1).addHost("log").start().createEnvironment().loop();
        MemoryPool.Account account =
                new IndexBudget(loop, 100_000).createReplicaMemory().sequenceGaps();
        assertThat(checkBatches(Verdict.EVICTED_PRODUCER, 4)).containsExactly(true);
        elapsed = Duration.ofMinutes(6);

        for (int partition = 1; partition < 1_000; partition++) {
            gaps.requiresRetry(0, partition, TestBatches.createBatch(6, 0, 1, 1, 0, 0, 0), Verdict.UNKNOWN_PRODUCER);
            gaps.limitMemory(account);
        }

        assertThat(account.getBytes()).isBetween(10_000L, 22_000L);
        assertThat(checkBatches(Verdict.EVICTED_PRODUCER, 4)).containsExactly(true);
    }

    @ParameterizedTest
    @ValueSource(strings = {"gap", "unseen", "full"})
    void evictedProducerRetriesOnlyAfterARefusal(String cause) {
        checkBatches(cause.equals("gap") ? Verdict.EVICTED_PRODUCER : Verdict.NEXT, 3);
        elapsed = Duration.ofMinutes(6);
        if (cause.equals("unseen")) {
            gaps.forgetRefusals();
        } else if (cause.equals("full")) {
            checkBatches(Verdict.TABLE_FULL, 3);
        }

        assertThat(checkBatches(Verdict.EVICTED_PRODUCER, 4)).containsExactly(true);

        checkBatches(Verdict.EVICTED_PRODUCER, 3);
        checkBatches(Verdict.NEXT, 4);
        elapsed = Duration.ofMinutes(20);
        assertThat(checkBatches(Verdict.EVICTED_PRODUCER, 5)).containsExactly(false);
    }

    @Test
    void copyOnAnotherConnectionIsNoRetry() {
        checkBatches(Verdict.EVICTED_PRODUCER, 4);
        connectionId++;

        assertThat(checkBatches(Verdict.EVICTED_PRODUCER, 4, 4)).containsExactly(true, false);
    }

    @Test
    void refusesRetryThatMayFollowUnseenBatch() {
        checkBatches(Verdict.OUT_OF_ORDER, 1);
        gaps.forgetRefusals();

        assertThat(checkBatches(Verdict.OUT_OF_ORDER, 1)).containsExactly(true);
    }

    @Test
    void filledGapDoesNotDelayTheDecisionOnALaterOne() {
        checkBatches(Verdict.OUT_OF_ORDER, 2);
        assertThat(checkBatches(Verdict.NEXT, 1, 2)).containsOnly(false);

        assertThat(checkBatches(Verdict.OUT_OF_ORDER, 9, 9)).containsExactly(true, false);
    }
}
