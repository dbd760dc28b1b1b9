package dev.gangway.coordinator.update;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobUpdatesTest {
    private static JobSpec createSpec(int maxParallelism, SourceBuilder source) {
        return new JobSpec("job", 1, 1, maxParallelism, source.buildSource(), null, List.of(), "exceptions");
    }

    private static JobSpec mergeDefaults(String... explicitFields) {
        JobSpec old = createSpec(7, new SourceBuilder("events", JobSpec.Format.JSON).setMaxOutOfOrdernessMs(50));
        JobSpec update =
                createSpec(JobSpec.computeDefaultMaxParallelism(1), new SourceBuilder("events", JobSpec.Format.JSON));
        return JobUpdates.mergeUpdate(
                new JobDefinition(
                        old,
                        1,
                        1,
                        2,
                        List.of(),
                        0,
                        List.of(),
                        List.of(),
                        0,
                        0,
                        List.of(),
                        false,
                        JobDefinition.ReadBack.CHECKED,
                        false,
                        false),
                new AdminRequest.UpdateJob("request", update, List.of(explicitFields)));
    }

    @Test
    void todaysDefaultReplacesAFormerOutOfOrderness() {
        assertThat(mergeDefaults().source().maxOutOfOrdernessMs()).isEqualTo(500);
    }

    @Test
    void onlyAnExplicitMaxParallelismMustEqualTheJobs() {
        assertThat(mergeDefaults().maxParallelism()).isEqualTo(7);
        assertThatThrownBy(() -> mergeDefaults("max_parallelism"))
                .hasMessageContaining("max_parallelism cannot be updated");
    }
}
