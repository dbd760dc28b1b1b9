package dev.gangway.log.service;

import static dev.gangway.log.partition.ProducerTable.Verdict.NEXT;
import static dev.gangway.log.partition.ProducerTable.Verdict.UNKNOWN_PRODUCER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.partition.ProducerTable.Verdict;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnknownProducersTest {
    private final UnknownProducers producers = new UnknownProducers(() -> true);

    private List<Verdict> classifyBatches(int... sequences) {
        return Arrays.stream(sequences)
                .mapToObj(sequence -> producers.classifyBatch(0, TestBatches.createBatch(5, 0, sequence, 1, 0, 0, 0)))
                .toList();
    }

    @Test
    void acceptsOnlyRetryOfLowestSequence() {
        assertThat(classifyBatches(8, 7, 8, 9)).containsOnly(UNKNOWN_PRODUCER);
        assertThat(classifyBatches(7)).containsExactly(NEXT);
    }

    @Test
    void refusesRetryThatMayFollowUnseenBatch() {
        classifyBatches(1);
        producers.forgetRefusals();

        assertThat(classifyBatches(1)).containsExactly(UNKNOWN_PRODUCER);
    }
}
