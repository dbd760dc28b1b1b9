package dev.gangway.worker.task;

import dev.gangway.operators.correction.CorrectionRules;
import dev.gangway.operators.correction.KeyGroupCorrector;
import dev.gangway.operators.output.RowCutter;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.window.WindowKeyGroup;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.worker.log.PartitionWriter;
import dev.gangway.worker.state.ChangelogFetcher;
import dev.gangway.worker.state.ChangelogRangeReader;
import dev.gangway.worker.state.KeyGroupId;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Connects the corrector of one window key group to its changelog, and to its stage's stream of the corrections topic. */
final class CorrectionTask {
    /** A few hundred microseconds. */
    private static final int SLICE_WORK = 1 << 11;

    private final KeyGroupId id;
    private final LongSupplier durableTime;

    /** The round that is open at this time has all of its entries then. */
    private final long endMs;

    private final PartitionWriter writer;
    private final KeyGroupCorrector corrector;

    /**
     * @param committedPosition the row time below which the corrections are committed
     * @param startMs the rounds up to it are not this stage's
     * @param durableTime the changelog has every entry below it
     */
    CorrectionTask(
            TaskContext context,
            ChangelogFetcher changelog,
            CorrectionRules rules,
            KeyGroupId id,
            long committedPosition,
            long startMs,
            LongSupplier durableTime,
            long maxBytes,
            @Nullable WindowKeyGroup state,
            MemoryAccount cacheMemory) {
        this.id = id;
        Deployment deployment = context.getDeployment();
        endMs = deployment.bounds().findRoundsEndMs();
        this.durableTime = () -> {
            long time = durableTime.getAsLong();
            return time >= endMs && endMs < Watermarks.MAX ? rules.findRoundEnd(endMs - 1) : time;
        };
        writer = context.getAppender()
                .createWriter(
                        deployment.correctionsTopicId(),
                        id.keyGroup(),
                        id.stageId(),
                        RowCutter.CORRECTIONS,
                        committedPosition,
                        Watermarks.MIN);
        corrector = new KeyGroupCorrector(
                rules,
                id.keyGroup(),
                Math.max(committedPosition, startMs),
                deployment.base().watermark(),
                (fromTime, toTime) -> new ChangelogRangeReader(
                        changelog, id, Math.min(fromTime, endMs), Math.min(toTime, endMs), result -> {
                            if (result == ChangelogFetcher.Result.DELETED) {
                                context.failForDeletedChangelog(id);
                            }
                            context.scheduleDecoding();
                        }),
                writer,
                context.getMemory(),
                maxBytes,
                state,
                cacheMemory);
    }

    KeyGroupCorrector getCorrector() {
        return corrector;
    }

    /** See {@link KeyGroupCorrector#releaseHistory}. */
    boolean releaseHistory() {
        return corrector.releaseHistory(durableTime.getAsLong());
    }

    boolean isDue() {
        return corrector.isDue(durableTime.getAsLong());
    }

    /** Requires {@link #isDue}. Returns false if it could only wait for the changelog. */
    boolean runSlice() {
        writer.sealRange(corrector.getPosition());
        boolean hasAdvanced = corrector.writeCorrections(durableTime.getAsLong(), SLICE_WORK);
        writer.sealRange(corrector.getWrittenPosition());
        return hasAdvanced;
    }

    /** The size of the corrections that are written, but not durable. */
    long countPendingBytes() {
        return writer.countPendingBytes();
    }

    /** The log has every correction below the returned position that the observed entries need. */
    EmitPosition findDurablePosition() {
        long time = corrector.hasPendingRounds() ? corrector.getPosition().time() : Watermarks.MAX;
        long position = countPendingBytes() > 0 ? writer.getDurableTime() : time;
        // The last round may end after endMs, and is pending all the same.
        return new EmitPosition(
                id.stageId(),
                id.keyGroup(),
                position == Watermarks.MAX ? position : Math.min(position, endMs - 1),
                true);
    }
}
