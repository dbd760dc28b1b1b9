package dev.gangway.worker.task;

import dev.gangway.operators.stage.KeyGroupProcessor;
import dev.gangway.operators.stage.Stage;
import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.worker.log.OutputAppender;
import dev.gangway.worker.log.PartitionWriter;
import dev.gangway.worker.state.KeyGroupId;
import dev.gangway.worker.state.VersionedKeyGroup;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A key group whose operator updates the state, if it has one, and writes the rows at each barrier. */
final class DirectKeyGroupTask implements KeyGroupTask {
    private final KeyGroupProcessor processor;
    private final @Nullable VersionedKeyGroup replica;
    private final PartitionWriter rows;
    private final PartitionWriter changelog;
    private final MemoryAccount memory;

    /** The changelog of an incomplete step. */
    private long heldBytes;

    DirectKeyGroupTask(
            TaskContext context,
            Stage stage,
            int keyGroup,
            KeyGroupProcessor processor,
            @Nullable VersionedKeyGroup replica) {
        this.processor = processor;
        this.replica = replica;
        memory = context.getMemory();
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
        accountHeldBytes();
    }

    /** Follows the {@link #advanceWatermark} to the start of the step. The rows are sent, but the changelog waits for its end. */
    void advanceWithinStep(CanonicalPosition barrier) {
        if (replica != null) {
            replica.markIncomplete();
        }
        processor.advanceWatermark(barrier.time(), changelog, rows);
        rows.sealRange(barrier.time());
        processor.advanceToBarrier(barrier, changelog, rows);
        rows.sealPart();
        accountHeldBytes();
    }

    private void accountHeldBytes() {
        memory.addBytes(changelog.getOpenBytes() - heldBytes);
        heldBytes = changelog.getOpenBytes();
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
