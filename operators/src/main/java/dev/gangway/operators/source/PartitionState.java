package dev.gangway.operators.source;

import dev.gangway.operators.format.ByteReader;
import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.watermark.PartitionWatermark;
import dev.gangway.protocol.cluster.GapState;
import dev.gangway.protocol.cluster.InputLoss;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.OffsetGaps;
import java.util.ArrayList;
import java.util.List;

/**
 * The progress of one partition reader.
 *
 * <p>A checkpoint's state is a version byte, the end offset, {@link #maxEventTimeMs} if that offset is finite, the clock, {@link #legacyClassesUntil} and the watermark's state. The metadata log that
 * stores it adds the checksum. {@link InputLoss} and {@link GapState} prefixes may precede it.
 */
final class PartitionState {
    final int partition;
    final boolean readsOutput;
    final long endOffset;
    final long committedWatermark;
    private final JobSpec.Source source;
    private final List<GapState> gapStates = new ArrayList<>();

    /** None is ever removed, because a fill or a rebuild may read any retained record again. */
    final List<InputLoss> losses = new ArrayList<>();

    final BacklogDetector backlogDetector;
    /** In a live job that continues a backfill, the records below this offset may be in any order. Otherwise 0. */
    private final long backfillEndOffset;

    /** The backfill has emitted the rows below it. */
    private final long minWatermark;

    /** Every event time of the backfill that the job continues is below it. */
    private final long backfillEventsEndMs;

    /**
     * Bounds the event times of the valid records before {@link #nextOffset}, and is {@link Watermarks#MAX} if they are
     * unknown. Only the value of a finished backfill is used.
     */
    long maxEventTimeMs;

    PartitionWatermark watermark;
    long nextOffset;
    long clockMs = Watermarks.MIN;

    /**
     * The watermark that release 0.2.0 or an earlier one had committed. Below it, a replay must give records that
     * release's classes: one that lacks a window key is malformed, and one with an empty id is not.
     */
    long legacyClassesUntil = Watermarks.MIN;

    PartitionState(JobSpec.Source source, int partition, long nextOffset, long endOffset, long committedWatermark) {
        this.source = source;
        this.partition = partition;
        readsOutput = source.decoding().readsOutput();
        this.nextOffset = nextOffset;
        Long liveFromMs = source.decoding().updates().liveFromMs();
        boolean continues = liveFromMs != null && endOffset != Long.MAX_VALUE;
        this.endOffset = continues ? Long.MAX_VALUE : endOffset;
        backfillEndOffset = continues ? endOffset : 0;
        minWatermark = liveFromMs == null ? Watermarks.MIN : liveFromMs;
        backfillEventsEndMs = source.decoding().updates().backfillEndMs() + source.maxClockSkewMs() + 1;
        this.committedWatermark = committedWatermark;
        watermark = WatermarkFactory.createForSource(source);
        backlogDetector = new BacklogDetector(source.computeWatermarkHistoryMs());
    }

    static PartitionState restoreState(JobSpec.Source source, SourceCheckpoint checkpoint, long committedWatermark) {
        ByteReader input = openState(checkpoint);
        byte version = input.readByte();
        if (version < 1 || version > PartitionWatermark.STATE_VERSION) {
            throw new IllegalArgumentException(
                    "source checkpoint of partition=" + checkpoint.partition() + " has version=" + version
                            + ", but this build reads versions 1 to " + PartitionWatermark.STATE_VERSION);
        }
        PartitionState state = readHeader(source, checkpoint, input, checkpoint.offset(), committedWatermark);
        state.clockMs = input.readZigzag();
        state.legacyClassesUntil =
                version <= SourceCheckpoint.LAST_LEGACY_VERSION ? committedWatermark : input.readZigzag();
        state.watermark.readState(input, version, committedWatermark);
        return state;
    }

    /** Takes only the end offset, the prefixes and {@link #legacyClassesUntil} from {@code checkpoint}, which may be of another mode. */
    static PartitionState restartState(JobSpec.Source source, SourceCheckpoint checkpoint, long startOffset) {
        ByteReader input = openState(checkpoint);
        byte version = input.readByte();
        PartitionState state = readHeader(source, checkpoint, input, startOffset, Watermarks.MIN);
        if (version <= SourceCheckpoint.LAST_LEGACY_VERSION) {
            // The job has not committed since its upgrade, which has stored the committed watermark.
            state.legacyClassesUntil = source.decoding().rules().outputBatchTimesUntilMs();
        } else {
            input.readZigzag(); // clock
            state.legacyClassesUntil = input.readZigzag();
        }
        state.applyGapState();
        return state;
    }

    /** Continues with the job's watermark and clock if {@link #nextOffset} has just reached a loss. */
    void applyGapState() {
        for (int index = 0; index < gapStates.size(); index++) {
            GapState gapState = gapStates.get(index);
            if (isAtGap(gapState.offset())) {
                PartitionState restored = restoreState(
                        source, new SourceCheckpoint(partition, nextOffset, gapState.state()), committedWatermark);
                // A reader that has started within a hold may be further already, and no watermark may decrease.
                if (restored.watermark.getWatermark() >= watermark.getWatermark()) {
                    watermark = restored.watermark;
                    clockMs = Math.max(clockMs, restored.clockMs);
                }
            }
        }
    }

    private boolean isAtGap(long gapOffset) {
        return OffsetGaps.canFollow(gapOffset, nextOffset)
                && losses.stream()
                        .noneMatch(loss -> loss.offset() > gapOffset
                                && loss.offset() < nextOffset
                                && !OffsetGaps.isPossibleFloor(loss.offset()));
    }

    private static ByteReader openState(SourceCheckpoint checkpoint) {
        byte[] bytes = checkpoint.removePrefixes();
        return new ByteReader().wrapArray(bytes, 0, bytes.length);
    }

    /** Advances {@code input} from the end offset to the clock. */
    private static PartitionState readHeader(
            JobSpec.Source source,
            SourceCheckpoint checkpoint,
            ByteReader input,
            long nextOffset,
            long committedWatermark) {
        List<InputLoss> losses = checkpoint.listLosses();
        long storedEndOffset = input.readZigzag();
        // The records that replace lost ones were appended after a backfill's submission, so they are no part of it.
        long endOffset = storedEndOffset == Long.MAX_VALUE
                ? storedEndOffset
                : losses.stream().mapToLong(InputLoss::offset).reduce(storedEndOffset, Math::min);
        PartitionState state =
                new PartitionState(source, checkpoint.partition(), nextOffset, endOffset, committedWatermark);
        state.losses.addAll(losses);
        state.gapStates.addAll(checkpoint.listGapStates());
        long maxEventTimeMs = checkpoint.hasMaxEventTime() ? input.readZigzag() : Watermarks.MAX;
        // Lost records after the checkpoint may have rows.
        state.maxEventTimeMs = endOffset < storedEndOffset ? Watermarks.MAX : maxEventTimeMs;
        return state;
    }

    /** Valid between two batches. */
    SourceCheckpoint createCheckpoint() {
        ByteWriter output = new ByteWriter(128);
        output.writeByte(PartitionWatermark.STATE_VERSION);
        long storedEndOffset = backfillEndOffset > 0 ? backfillEndOffset : endOffset;
        output.writeZigzag(storedEndOffset);
        if (storedEndOffset != Long.MAX_VALUE) {
            output.writeZigzag(maxEventTimeMs);
        }
        output.writeZigzag(clockMs);
        output.writeZigzag(legacyClassesUntil);
        watermark.writeState(output);
        byte[] state = output.toByteArray();
        for (GapState gapState : gapStates) {
            state = gapState.addPrefix(state);
        }
        for (InputLoss loss : losses) {
            state = loss.addPrefix(state);
        }
        return new SourceCheckpoint(partition, nextOffset, state);
    }

    /** The watermark against which the record at {@code offset} is classified. */
    long findWatermark(long offset) {
        if (isBackfilled(offset)) {
            return Watermarks.MIN;
        }
        long result = getPartitionWatermark();
        for (int index = 0; index < losses.size(); index++) {
            InputLoss loss = losses.get(index);
            result = offset >= loss.offset() ? Math.max(result, loss.minWatermark()) : result;
        }
        return result;
    }

    /**
     * Whether the record at {@code offset} may repeat a lost one with rows for an event at {@code eventTimeMs}. The losses of
     * releases before 0.5.0 left no gap, and the records after them keep their classes. No job writes a lost row again.
     */
    boolean mayRepeatLostRecord(long offset, long eventTimeMs) {
        for (InputLoss loss : losses) {
            // In an intact partition, records with a lower watermark may have rows, so a replay keeps their classes.
            boolean followsLoss = loss.offset() == InputLoss.NO_LOST_OFFSET
                    ? findWatermark(offset) >= loss.minWatermark()
                    : OffsetGaps.spansGap(loss.offset(), offset);
            // If the rows end where the backfill's did, only its events have rows. They may precede that end by a
            // window size.
            boolean mayHaveRows = eventTimeMs < loss.minWatermark()
                    && (loss.minWatermark() > minWatermark || eventTimeMs < backfillEventsEndMs);
            if (mayHaveRows && followsLoss) {
                return !readsOutput;
            }
        }
        return false;
    }

    /** Whether producers can hold the watermark of the record at {@code offset}. */
    boolean hasLiveWatermark(long offset) {
        return !readsOutput && endOffset == Long.MAX_VALUE && !isBackfilled(offset);
    }

    boolean isBackfilled(long offset) {
        return offset < backfillEndOffset;
    }

    /** The watermark at {@link #nextOffset}, without the effect of {@link #losses}. */
    long getPartitionWatermark() {
        return isBackfilled(nextOffset) ? Watermarks.MIN : Math.max(minWatermark, watermark.getWatermark());
    }

    boolean isFinished() {
        return nextOffset >= endOffset;
    }
}
