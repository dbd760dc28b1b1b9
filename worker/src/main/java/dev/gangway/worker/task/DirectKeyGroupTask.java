package dev.gangway.worker.task;

import dev.gangway.operators.stage.KeyGroupProcessor;
import dev.gangway.operators.stage.Stage;
import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.worker.log.OutputAppender;
import dev.gangway.worker.log.PartitionWriter;
import dev.gangway.worker.state.KeyGroupId;
import dev.gangway.worker.state.KeyGroupReplica;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A key group whose operator updates the state, if it has one, and writes the rows at each barrier. */
final class DirectKeyGroupTask implements KeyGroupTask {
    private final KeyGroupProcessor processor;
    private final @Nullable KeyGroupReplica replica;
    private final PartitionWriter rows;
    private final PartitionWriter changelog;

    DirectKeyGroupTask(
            TaskContext context,
            Stage stage,
            int keyGroup,
            KeyGroupProcessor processor,
            @Nullable KeyGroupReplica replica) {
        this.processor = processor;
        this.replica = replica;
        Deployment deployment = context.getDeployment();
        Deployment.Stage placement = deployment.findStage(stage.getStageId());
        long watermark = deployment.base().watermark();
        OutputAppender appender = context.getAppender();
        rows = appender.createWriter(
                placement.outputTopicId(),
                keyGroup,
                stage.getRowCutter(),
                watermark,
                deployment.bounds().startMs());
        changelog = appender.createWriter(
                placement.changelogTopicId(), keyGroup, ChangelogBatches::cutRange, watermark, Watermarks.MIN);
    }

    @Override
    public void advanceWatermark(long watermark) {
        processor.advanceWatermark(watermark, changelog, rows);
        if (replica != null) {
            replica.markApplied(watermark);
        }
        rows.sealRange(watermark);
        changelog.sealRange(watermark);
    }

    @Override
    public long getDurableTime() {
        return Math.min(rows.getDurableTime(), changelog.getDurableTime());
    }

    @Override
    public long getVisibleTime() {
        return rows.getDurableTime();
    }

    @Override
    public void markCommitted(long watermark, Map<KeyGroupId, Long> rowPositions) {
        if (replica != null) {
            replica.markCommitted(watermark, watermark);
        }
    }
}
