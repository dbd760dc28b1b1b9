package dev.gangway.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.JobSpecs;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.control.NodeMessage.EpochPrepared;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;
import org.junit.jupiter.api.Test;

class EpochCollectorTest {
    private final EpochCollector collector = new EpochCollector(
            new Job(
                    1,
                    0,
                    new JobDefinition(JobSpecs.createSpec("job", 2), 1, 2, 2, List.of(), 2, List.of(), List.of()),
                    new Job.Attempt(1, 0, JobState.RECOVERING, "", null, 1),
                    new Job.Progress(new Deployment.CommittedEpoch(0, 0, Watermarks.MIN, List.of(), List.of()), 0, 0),
                    null),
            2);

    private String addReport(int member, long epoch, long watermark, boolean withCheckpoint) {
        List<SourceCheckpoint> checkpoints =
                withCheckpoint ? List.of(new SourceCheckpoint(member, epoch, new byte[0])) : List.of();
        return collector.addReport(new EpochPrepared(
                1, member, epoch, watermark, checkpoints, List.of(new EmitPosition(1, member, epoch)), new int[0]));
    }

    @Test
    void commitSkipsToTheNewestCompleteEpochAndKeepsOnlyCheckpointsUpToIt() {
        addReport(0, 1, 10, true);
        addReport(0, 1, 10, true);
        addReport(0, 2, 20, true);
        addReport(0, 3, 30, true);
        assertThat(collector.hasCommit()).isFalse();
        addReport(1, 1, 10, true);
        addReport(1, 2, 20, false);
        Change.CommitEpoch commit = collector.takeCommit(0);
        assertThat(commit.epoch()).isEqualTo(2);
        assertThat(commit.watermark()).isEqualTo(20);
        assertThat(commit.checkpoints()).extracting(SourceCheckpoint::offset).containsExactly(2L, 1L);
        assertThat(commit.emitPositions()).containsExactly(new EmitPosition(1, 0, 2), new EmitPosition(1, 1, 2));
        assertThat(collector.hasCommit()).isFalse();
    }

    @Test
    void inconsistentReportsAreNeverCommitted() {
        addReport(0, 1, 10, true);
        assertThat(addReport(1, 1, 11, true)).contains("watermark=11");
        assertThat(addReport(1, 1, 10, false)).contains("no checkpoint of partition=1");
        assertThat(addReport(1, 5, 50, true)).contains("never closed");
        assertThat(collector.hasCommit()).isFalse();
    }
}
