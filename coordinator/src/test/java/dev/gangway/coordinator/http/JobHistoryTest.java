package dev.gangway.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JobHistoryTest {
    @Test
    void jobWithAReusedNameHasNoSamplesOfItsPredecessor() {
        JobHistory history = new JobHistory();
        history.recordSample(StatusFixtures.createJob("job", 1_000_000, 0), 1);

        history.recordSample(StatusFixtures.createJob("job", 2_000_000, 0), 2);
        history.recordSample(StatusFixtures.createJob("job", 2_000_000, 1), 3);

        assertThat(history.getSamples()).extracting(JobHistory.Sample::timeMs).containsExactly(2L, 3L);
    }
}
