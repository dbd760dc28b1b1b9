package dev.gangway.coordinator.scheduling;

import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.SizeLimits;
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
        if (minWatermark != InputLoss.PENDING && hasLostBackfillInput(job, endOffsets)) {
            // It changes no class, and only tells continueBackfill that lost records may have rows.
            transaction.addChange(new Change.RewindInput(job.id(), createRepeatLosses(job, Watermarks.MIN)));
        }
        Map<Integer, InputLoss> losses = new TreeMap<>();
        if (minWatermark == InputLoss.PENDING) {
            losses.putAll(createRepeatLosses(job, minWatermark));
        }
        endOffsets.forEach((partition, offset) -> losses.put(partition, new InputLoss(offset, minWatermark)));
        listReaders(transaction, job)
                .forEach(reader -> transaction.addChange(new Change.RewindInput(reader.id(), losses)));
        if (hasWatermarkHolds(job) && SizeLimits.canDoubleCheckpoints(transaction.getMetadata())) {
            transaction.addChange(new Change.RecordGapStates(job.id()));
        }
    }

    /** Whether the job's checkpoints may have holds. Those of a discarded commit are never restored. */
    private static boolean hasWatermarkHolds(Job job) {
        JobSpec.Source source = job.spec().source();
        return job.committed().epoch() > 0
                && source.mode() != JobSpec.Mode.BACKFILL
                && source.eventTimeField() != null
                && !source.decoding().readsOutput();
    }

    /** A backfill that may have rows of lost records continues as a live job. The caller fences it. */
    public static void continueBackfill(Transaction transaction, Job job) {
        if (job.committed().checkpoints().stream()
                .flatMap(checkpoint -> checkpoint.listLosses().stream())
                .anyMatch(loss -> !loss.hasLostOffset())) {
            transaction.addChange(new Change.RewindInput(job.id(), createRepeatLosses(job, InputLoss.PENDING)));
        }
    }

    private static boolean hasLostBackfillInput(Job job, Map<Integer, Long> endOffsets) {
        return job.committed().checkpoints().stream()
                .anyMatch(checkpoint ->
                        checkpoint.readEndOffset() > endOffsets.getOrDefault(checkpoint.partition(), Long.MAX_VALUE));
    }

    /** A producer may send a lost event again to any partition. */
    private static Map<Integer, InputLoss> createRepeatLosses(Job job, long minWatermark) {
        Map<Integer, InputLoss> losses = new TreeMap<>();
        for (SourceCheckpoint checkpoint : job.committed().checkpoints()) {
            losses.put(checkpoint.partition(), new InputLoss(InputLoss.NO_LOST_OFFSET, minWatermark));
        }
        return losses;
    }

    /** The fence of {@code job} has shown that it has no row at or after {@code endWatermark}. */
    static void completeLosses(Transaction transaction, Job job, long endWatermark) {
        long minWatermark = Math.max(endWatermark, job.progress().visibleWatermark());
        for (Job reader : listReaders(transaction, job)) {
            // After the loss of two shards, a partition has one pending loss with an offset, and one without.
            Map<Boolean, Map<Integer, InputLoss>> lossesByKind = new TreeMap<>();
            for (SourceCheckpoint checkpoint : reader.committed().checkpoints()) {
                for (InputLoss loss : checkpoint.listLosses()) {
                    if (loss.minWatermark() == InputLoss.PENDING) {
                        lossesByKind
                                .computeIfAbsent(loss.hasLostOffset(), kind -> new TreeMap<>())
                                .put(checkpoint.partition(), new InputLoss(loss.offset(), minWatermark));
                    }
                }
            }
            lossesByKind.values().forEach(losses -> transaction.addChange(new Change.RewindInput(reader.id(), losses)));
        }
    }

    private static List<Job> listReaders(Transaction transaction, Job job) {
        return Stream.concat(Stream.of(job), transaction.getMetadata().listFills(job).stream())
                .toList();
    }
}
