package dev.gangway.coordinator.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job of release 0.2.0 keeps its defaults, unless its file states today's. */
class JobUpdatesTest {
    private static JobSpec createSpec(int maxParallelism, SourceBuilder source) {
        return new JobSpec("job", 1, 1, maxParallelism, source.buildSource(), null, List.of(), "exceptions");
    }

    private static JobSpec mergeDefaults(String... explicitFields) {
        ObjectMapper mapper = new ObjectMapper();
        Decoding legacy = mapper.convertValue(
                mapper.<ObjectNode>valueToTree(Decoding.CURRENT).put("legacyRules", true), Decoding.class);
        JobSpec old = createSpec(
                7,
                new SourceBuilder("events", JobSpec.Format.JSON)
                        .setMaxOutOfOrdernessMs(50)
                        .setFailoverTimeoutMs(45_000)
                        .setDecoding(legacy));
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
                        JobDefinition.ReadBack.CHECKED),
                new AdminRequest.UpdateJob("request", update, List.of(explicitFields)));
    }

    @Test
    void onlyAnExplicitOutOfOrdernessReplacesTheFormerDefault() {
        assertThat(mergeDefaults().source().maxOutOfOrdernessMs()).isEqualTo(50);
        assertThat(mergeDefaults("source.max_out_of_orderness").source().maxOutOfOrdernessMs())
                .isEqualTo(500);
    }

    @ParameterizedTest
    @ValueSource(strings = {"max_parallelism", "source.failover_timeout"})
    void explicitDefaultOfAFixedFieldIsRefused(String field) {
        assertThatThrownBy(() -> mergeDefaults(field)).hasMessageContaining(field + " cannot be updated");
    }
}
