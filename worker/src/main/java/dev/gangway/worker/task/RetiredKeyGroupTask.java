package dev.gangway.worker.task;

import dev.gangway.operators.stage.KeyGroupProcessor;
import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.worker.log.PartitionWriter;
import dev.gangway.worker.state.KeyGroupId;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Consumer;

/** A key group of a window stage that has all of its rows. Its changelog still gets the late events that correct them. */
final class RetiredKeyGroupTask implements KeyGroupTask {
    private final KeyGroupProcessor processor;
    private final PartitionWriter changelog;
    private final Consumer<byte[]> batchObserver;

    RetiredKeyGroupTask(
            TaskContext context, KeyGroupId id, KeyGroupProcessor processor, CorrectionScheduler corrections) {
        this.processor = processor;
        Deployment deployment = context.getDeployment();
        changelog = context.getAppender()
                .createWriter(
                        deployment.findStage(id.stageId()).changelogTopicId(),
                        id.keyGroup(),
                        ChangelogBatches::cutRange,
                        deployment.base().watermark(),
                        Watermarks.MIN);
        batchObserver = corrections.addKeyGroup(id, null, changelog::getDurableTime);
    }

    @Override
    public void advanceWatermark(long watermark) {
        // A window operator writes no rows.
        processor.advanceWatermark(watermark, this::writeBatch, this::writeBatch);
        changelog.sealRange(watermark);
    }

    private void writeBatch(int keyGroup, byte[] batch, int offset, int length) {
        byte[] copy = Arrays.copyOfRange(batch, offset, offset + length);
        changelog.addBatch(copy);
        batchObserver.accept(copy);
    }

    @Override
    public long getDurableTime() {
        return changelog.getDurableTime();
    }

    @Override
    public long getVisibleTime() {
        return Watermarks.MAX;
    }

    @Override
    public void markCommitted(long watermark, Map<KeyGroupId, Long> rowPositions) {}
}
