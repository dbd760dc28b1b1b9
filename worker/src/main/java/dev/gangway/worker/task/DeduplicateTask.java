package dev.gangway.worker.task;

import dev.gangway.operators.deduplicate.DeduplicateOperator;
import dev.gangway.operators.exception.ExceptionKeyGroup;
import dev.gangway.operators.output.RowCutter;
import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.worker.log.OutputAppender;
import dev.gangway.worker.log.PartitionWriter;
import dev.gangway.worker.state.ChangelogFetcher;
import dev.gangway.worker.state.DeduplicateReplica;
import dev.gangway.worker.state.KeyGroupReplica;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a member's key groups of the first keyed stage: deduplication, if the job has it, and the exception rows, whose
 * key groups have the same owners. It advances them to the newest barrier, in slices of one key group.
 */
final class DeduplicateTask {
    static final int ROUND = 1;

    private final TaskContext context;
    private final ChangelogFetcher changelog;
    private final BarrierPass pass;
    private final int[] keyGroups;
    private final ExceptionKeyGroup[] exceptions;
    private final DeduplicateReplica[] replicas;
    private final @Nullable DeduplicateOperator operator;
    private final List<Writers> writers = new ArrayList<>();
    private int restoringCount;

    private record Writers(PartitionWriter uniqueRows, PartitionWriter changelog, PartitionWriter exceptionRows) {}

    DeduplicateTask(TaskContext context, ChangelogFetcher changelog, List<KeyGroupReplica> ownedReplicas) {
        this.context = context;
        this.changelog = changelog;
        Deployment deployment = context.getDeployment();
        int[] owners = deployment.exceptionOwners();
        keyGroups = IntStream.range(0, owners.length)
                .filter(keyGroup -> owners[keyGroup] == context.getMemberIndex())
                .toArray();
        exceptions = new ExceptionKeyGroup[owners.length];
        for (int keyGroup : keyGroups) {
            exceptions[keyGroup] = new ExceptionKeyGroup(keyGroup, context.getMemory());
        }
        replicas = new DeduplicateReplica[exceptions.length];
        for (KeyGroupReplica replica : ownedReplicas) {
            if (replica instanceof DeduplicateReplica deduplicateReplica) {
                replicas[replica.getId().keyGroup()] = deduplicateReplica;
            }
        }
        operator = deployment.spec().deduplicate() == null
                ? null
                : new DeduplicateOperator(
                        deployment.spec(),
                        new ShuffleRouter(context, ROUND),
                        context.getServices().experiments().combineCounts());
        long watermark = deployment.base().watermark();
        long startMs = deployment.bounds().startMs();
        if (operator != null) {
            operator.getCounts().setStartMs(startMs);
        }
        pass = new BarrierPass(keyGroups.length, watermark);
        OutputAppender appender = context.getAppender();
        Deployment.Stage stage = operator == null ? null : deployment.findStage(JobSpec.DEDUPLICATE_STAGE_ID);
        int outputTopicId = stage == null ? Deployment.NO_TOPIC : stage.outputTopicId();
        int changelogTopicId = stage == null ? Deployment.NO_TOPIC : stage.changelogTopicId();
        for (int keyGroup : keyGroups) {

            writers.add(new Writers(
                    appender.createWriter(outputTopicId, keyGroup, RowCutter.EVENTS, watermark, startMs),
                    appender.createWriter(
                            changelogTopicId, keyGroup, ChangelogBatches::cutRange, watermark, Watermarks.MIN),
                    appender.createWriter(
                            deployment.exceptionsTopicId(), keyGroup, RowCutter.EVENTS, watermark, startMs)));
        }
    }

    /** Restores what the replicas lack. Barriers wait for it, since every decision depends on the retained ids. */
    void start() {
        for (DeduplicateReplica replica : listReplicas()) {
            if (replica.getAppliedThrough() < context.getDeployment().base().watermark()) {
                restoringCount++;
                restoreReplica(replica);
            }
        }
    }

    void acceptEvent(int keyGroup, byte[] record, int offset, int length) {
        replicas[keyGroup].getState().acceptRecord(record, offset, length);
    }

    void acceptException(int keyGroup, byte[] record, int offset, int length) {
        exceptions[keyGroup].acceptRecord(record, offset, length);
    }

    void addBarrier(long watermark) {
        pass.addBarrier(watermark);
    }

    boolean isReady(boolean sendsRecords) {
        return pass.hasWork()
                && restoringCount == 0
                && context.getAppender().isWritable()
                && (!sendsRecords || context.getShuffle().isWritable(ROUND));
    }

    /** Does one slice of work; requires {@link #isReady}. Returns whether {@link #getWatermark} has advanced. */
    boolean runSlice() {
        int index = pass.takeNextIndex();
        if (index == BarrierPass.FINISHED) {
            if (operator != null) {
                operator.flushCounts();
            }
            return true;
        }
        int keyGroup = keyGroups[index];
        long watermark = pass.getTargetWatermark();
        Writers output = writers.get(index);
        if (operator != null) {
            operator.advanceWatermark(
                    replicas[keyGroup].getState(),
                    watermark,
                    output.uniqueRows,
                    output.changelog,
                    exceptions[keyGroup]);
            replicas[keyGroup].markApplied(watermark);
        }
        exceptions[keyGroup].advanceWatermark(watermark, output.exceptionRows);
        output.uniqueRows.sealRange(watermark);
        output.changelog.sealRange(watermark);
        output.exceptionRows.sealRange(watermark);
        return false;
    }

    long getWatermark() {
        return pass.getWatermark();
    }

    /** The log has synced everything below the returned time. */
    long findDurableTime() {
        long time = getWatermark();
        for (Writers output : writers) {
            time = Math.min(
                    Math.min(time, output.uniqueRows.getDurableTime()),
                    Math.min(output.changelog.getDurableTime(), output.exceptionRows.getDurableTime()));
        }
        return time;
    }

    void markCommitted(long watermark) {
        for (int keyGroup : keyGroups) {
            if (replicas[keyGroup] != null) {
                replicas[keyGroup].markCommitted(watermark, watermark);
            }
        }
    }

    boolean isRestoring() {
        return restoringCount > 0;
    }

    @Nullable
    DeduplicateOperator getOperator() {
        return operator;
    }

    List<DeduplicateReplica> listReplicas() {
        return Arrays.stream(replicas).filter(Objects::nonNull).toList();
    }

    private void restoreReplica(DeduplicateReplica replica) {
        Deployment.CommittedEpoch base = context.getDeployment().base();
        changelog.restoreReplica(replica, result -> {
            switch (result) {
                case PARTIAL -> {}
                case COMPLETE -> {
                    replica.markApplied(base.watermark());
                    if (--restoringCount == 0) {
                        context.reportRestored();
                    }
                }
                case DELETED -> context.failForDeletedChangelog(replica.getId());
            }
            replica.markCommitted(base.watermark(), base.watermark());
            context.schedulePoll();
        });
    }
}
