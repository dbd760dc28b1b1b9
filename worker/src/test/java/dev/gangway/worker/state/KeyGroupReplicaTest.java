package dev.gangway.worker.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyGroupReplicaTest {
    static final JobSpec JOB = new JobSpec(
            "job",
            1,
            1,
            1,
            new JobSpec.Source(
                    "input",
                    JobSpec.Format.JSON,
                    null,
                    "time",
                    50,
                    1_000,
                    2_000,
                    45_000,
                    JobSpec.Mode.LIVE,
                    JobSpec.Source.EARLIEST),
            null,
            List.of(new JobSpec.Window(
                    1, "key", List.of(500L), List.of("count"), 100, JobSpec.Emit.ON_EVENT, "counts")),
            "exceptions");

    @Test
    void preloadCannotContinueFromAnEarlierEmitPosition() {
        WindowReplica replica = new WindowReplica(new KeyGroupId(1, 0), JOB, Watermarks.MIN);
        replica.startAt(2_000, 1);
        var base = new Deployment.CommittedEpoch(1, 10, 2_000, List.of(), List.of());

        assertThat(replica.undoTo(base, 1_700, 2)).isFalse();
        assertThat(replica.undoTo(base, 2_000, 2)).isTrue();
    }
}
