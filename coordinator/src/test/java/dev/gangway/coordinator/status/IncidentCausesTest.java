package dev.gangway.coordinator.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IncidentCausesTest {
    private static final List<String> CAUSES = List.of(
            "shards are unavailable, because log-1 is down",
            "shards are unavailable, because log-2 is down",
            "the job is RECOVERING: worker-1 restarted",
            "the job is RECOVERING: worker-2 restarted",
            "the job is SUSPENDED: by the operator",
            "the watermark waits for steady producer 1",
            "the watermark waits for steady producer 12",
            TimelinessReader.CATCHING_UP);

    @Test
    void detailKeepsTheFirstCauseAndEndsWithTheCurrentOne() {
        Random random = new Random(1);
        String detail = CAUSES.get(0);
        for (int round = 0; round < 1_000; round++) {
            String cause = CAUSES.get(random.nextInt(CAUSES.size()));

            detail = IncidentCauses.addCause(detail, cause);

            assertThat(detail).startsWith(CAUSES.get(0)).endsWith(cause);
            assertThat(detail.split("; then ", -1)).hasSizeLessThanOrEqualTo(4);
            assertThat(IncidentCauses.addCause(detail, cause)).isEqualTo(detail);
            assertThat(IncidentCauses.removeCatchUp(detail)).doesNotContain(TimelinessReader.CATCHING_UP);
        }
    }

    @Test
    void causeReplacesAnUnexplainedDelay() {
        assertThat(IncidentCauses.addCause(TimelinessReader.CATCHING_UP, CAUSES.get(2)))
                .isEqualTo(CAUSES.get(2));
        assertThat(IncidentCauses.removeCatchUp(TimelinessReader.CATCHING_UP)).isEqualTo(TimelinessReader.CATCHING_UP);
    }
}
