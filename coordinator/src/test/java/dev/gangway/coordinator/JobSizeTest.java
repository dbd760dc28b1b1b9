package dev.gangway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.JobSpecs;
import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All jobs must fit into the one frame that carries them to a log node. */
class JobSizeTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Event", "doc": "%s", "fields": [{"name": "card_id", "type": "string"}]}
            """.formatted("d".repeat(250_000));

    private final SimulatedCluster cluster = new SimulatedCluster(1, 4, 4, 3);

    @Test
    void definitionBeyondTheTotalIsRefusedAndOthersStayManageable() {
        AdminRequest.CreateTopic creation = new AdminRequest.CreateTopic("create", "avro", 1, null, null, null);
        cluster.callAdmin(admin -> admin.createTopic(creation));

        SimulatedCluster.assertRefused(
                () -> {
                    for (int index = 0; index <= (16 << 20) / SCHEMA.length(); index++) {
                        cluster.submitJob(createLargeSpec("job-" + index));
                        cluster.changeJob("job-" + index, AdminService::suspendJob);
                    }
                },
                AdminError.Kind.INVALID,
                "limit of 16 MiB");

        assertThat(cluster.changeJob("job-0", AdminService::cancelJob).state()).isEqualTo(JobState.CANCELED);
    }

    private static JobSpec createLargeSpec(String name) {
        return new JobSpec(
                name,
                1,
                1,
                1,
                new SourceBuilder("avro", JobSpec.Format.AVRO).setSchema(SCHEMA).buildSource(),
                null,
                List.of(JobSpecs.createWindow(1, name + "-rows")),
                name + "-exceptions");
    }

    @Test
    void jobWhoseCheckpointsExceedTheFrameFailsAndTheClusterContinues() {
        cluster.submitJob("large", 1);

        cluster.behavior.checkpointBytes = (48 << 20) / SimulatedCluster.INPUT_PARTITION_COUNT;
        cluster.waitUntil(() -> cluster.getJob("large").state() == JobState.FAILED, 1);
        cluster.behavior.checkpointBytes = 8;

        assertThat(cluster.getJob("large").reason()).contains("checkpoints", "limit of 44 MiB");
        cluster.submitJob("small", 1);
        cluster.waitUntilRunning("small", job -> true, 1);
    }
}
