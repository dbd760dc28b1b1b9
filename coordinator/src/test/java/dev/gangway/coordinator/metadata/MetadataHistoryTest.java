package dev.gangway.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.cluster.MetadataPosition;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MetadataHistoryTest {
    private static final MetadataHistory COLD_COPY = MetadataHistory.INITIAL.beginTerm(-1);
    private static final MetadataPosition FORK_POSITION =
            COLD_COPY.beginTerm(-2).position();

    @Test
    void restartedHistoryContainsOnlyTheAcceptedTerms() {
        MetadataHistory lost = COLD_COPY.beginTerm(1);

        MetadataHistory restarted = COLD_COPY.beginTerm(2).restartAt(1_000_000, lost.listTerms());

        assertThat(restarted.containsPosition(lost.position())).isTrue();
        assertThat(restarted.containsPosition(lost.countCommand().position())).isFalse();
        assertThat(restarted.containsPosition(COLD_COPY.beginTerm(2).position()))
                .isFalse();
        assertThat(restarted.containsPosition(FORK_POSITION)).isFalse();
    }

    @Test
    void forkBeforeTheOldestRecordedTermIsRecordedOnlyAfterAnApproval() {
        MetadataHistory truncated = COLD_COPY;
        for (long termId = 1; termId <= 1_100; termId++) {
            truncated = truncated.beginTerm(termId);
        }

        for (MetadataHistory history : List.of(truncated, COLD_COPY.restartAt(1_000_000, List.of()))) {
            assertThat(history.recordsPosition(FORK_POSITION)).isFalse();
            List<MetadataPosition> acceptedTerms = new ArrayList<>(history.listTerms());
            acceptedTerms.add(FORK_POSITION);
            assertThat(history.restartAt(2_000_000, acceptedTerms).recordsPosition(FORK_POSITION))
                    .isTrue();
        }
    }
}
