package dev.gangway.coordinator.scheduling;

import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.protocol.cluster.InputLoss;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Builds the changes by which a job reads the records that follow lost ones. The job's rows may be any
 * distance ahead of its commit, and its partitions refuse earlier rows. So these records are late up to the end of the
 * rows, which only the next fence shows.
 */
public final class InputLosses {
    private InputLosses() {}

    /** The caller fences a live job. A backfill ends at {@code endOffsets} instead. */
    public static void rewindInput(Transaction transaction, Job job, Map<Integer, Long> endOffsets) {
        long minWatermark = job.spec().source().mode() == JobSpec.Mode.BACKFILL ? Watermarks.MIN : InputLoss.PENDING;
        Map<Integer, InputLoss> losses = new TreeMap<>();
        if (minWatermark == InputLoss.PENDING) {
            // A producer may send a lost event again to any partition.
            for (SourceCheckpoint checkpoint : job.committed().checkpoints()) {
                losses.put(checkpoint.partition(), new InputLoss(InputLoss.NO_LOST_OFFSET, minWatermark));
            }
        }
        endOffsets.forEach((partition, offset) -> losses.put(partition, new InputLoss(offset, minWatermark)));
        listReaders(transaction, job)
                .forEach(reader -> transaction.addChange(new Change.RewindInput(reader.id(), losses)));
    }

    /** The fence of {@code job} has shown that it has no row at or after {@code endWatermark}. */
    static void completeLosses(Transaction transaction, Job job, long endWatermark) {
        long minWatermark = Math.max(endWatermark, job.progress().visibleWatermark());
        for (Job reader : listReaders(transaction, job)) {
            Map<Integer, InputLoss> losses = new TreeMap<>();
            for (SourceCheckpoint checkpoint : reader.committed().checkpoints()) {
                InputLoss pending = checkpoint.findPendingLoss();
                if (pending != null) {
                    losses.put(checkpoint.partition(), new InputLoss(pending.offset(), minWatermark));
                }
            }
            if (!losses.isEmpty()) {
                transaction.addChange(new Change.RewindInput(reader.id(), losses));
            }
        }
    }

    private static List<Job> listReaders(Transaction transaction, Job job) {
        return Stream.concat(Stream.of(job), transaction.getMetadata().listFills(job).stream())
                .toList();
    }
}
