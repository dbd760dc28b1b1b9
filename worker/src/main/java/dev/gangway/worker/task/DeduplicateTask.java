package dev.gangway.worker.task;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.deduplicate.DeduplicateOperator;
import dev.gangway.operators.exception.ExceptionKeyGroup;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.worker.state.ChangelogFetcher;
import dev.gangway.worker.state.DeduplicateReplica;
import dev.gangway.worker.state.KeyGroupReplica;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a member's key groups of the first keyed stage: deduplication, if the job has it, and the exception rows, whose
 * key groups have the same owners. It takes one epoch at a time, in slices of one key group.
 */
final class DeduplicateTask {
    static final int ROUND = 1;

    private final TaskContext context;
    private final ChangelogFetcher changelog;
    private final ArrayDeque<Barrier> barriers = new ArrayDeque<>();
    private final int[] keyGroups;
    private final ExceptionKeyGroup[] exceptions;
    private final DeduplicateReplica[] replicas;
    private final @Nullable DeduplicateOperator operator;
    private final BatchSink exceptionRows;
    private final BatchSink uniqueRows;
    private final BatchSink changelogBatches;
    private int restoringCount;
    private int nextPosition;

    DeduplicateTask(TaskContext context, ChangelogFetcher changelog, List<KeyGroupReplica> ownedReplicas) {
        this.context = context;
        this.changelog = changelog;
        Deployment deployment = context.getDeployment();
        Deployment.Stage stage = deployment.stages().get(0);
        keyGroups = IntStream.range(0, stage.keyGroupOwners().length)
                .filter(keyGroup -> stage.keyGroupOwners()[keyGroup] == context.getMemberIndex())
                .toArray();
        exceptions = new ExceptionKeyGroup[stage.keyGroupOwners().length];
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
        LongSupplier currentEpoch = () -> barriers.element().epoch();
        exceptionRows = context.getAppender().createSink(deployment.exceptionsTopicId(), currentEpoch);
        uniqueRows = context.getAppender().createSink(stage.outputTopicId(), currentEpoch);
        changelogBatches = context.getAppender().createSink(stage.changelogTopicId(), currentEpoch);
    }

    /** Restores what the replicas lack. Epochs wait for it, since every decision depends on the retained ids. */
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

    void addBarrier(Barrier barrier) {
        barriers.add(barrier);
    }

    boolean isReady(boolean sendsRecords) {
        return !barriers.isEmpty()
                && restoringCount == 0
                && context.getAppender().isWritable()
                && (!sendsRecords || context.getShuffle().isWritable(ROUND));
    }

    /**
     * Does one slice of work; requires {@link #isReady}. Returns the barrier of the epoch that it has finished, if any.
     */
    @Nullable
    Barrier runSlice() {
        long watermark = barriers.element().watermark();
        if (nextPosition < keyGroups.length) {
            int keyGroup = keyGroups[nextPosition++];
            if (operator != null) {
                operator.advanceWatermark(
                        replicas[keyGroup].getState(), watermark, uniqueRows, changelogBatches, exceptions[keyGroup]);
                replicas[keyGroup].markApplied(watermark);
            }
            exceptions[keyGroup].advanceWatermark(watermark, exceptionRows);
            return null;
        }
        if (operator != null) {
            operator.flushCounts();
        }
        nextPosition = 0;
        return barriers.remove();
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
