package dev.gangway.operators.correction;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.JsonRowEncoder;
import dev.gangway.operators.format.encoder.RowEncoder;
import dev.gangway.operators.format.json.JsonText;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.StateEntry;
import dev.gangway.operators.window.EntryCombiner;
import dev.gangway.operators.window.Increments;
import dev.gangway.operators.window.TupleLayout;
import dev.gangway.operators.window.WindowKeyGroup;
import dev.gangway.protocol.job.FormerWindow;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.job.UpdatedDuration;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.job.WindowRules;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What the corrections of one window stage depend on besides its changelog. The key groups of a member share it.
 *
 * <p>A <b>round</b> covers the effective times between two multiples of the stage's correction interval, and is named by
 * its end. Its corrections have the row time {@code roundEnd - 1}.
 */
public final class CorrectionRules {
    private static final int MIN_ROUNDS_PER_RUN = 32;
    private static final String TOPIC_FIELD = "topic";
    private static final String DELETED_FIELD = "deleted";

    /**
     * The stage without its included fields, since one correction applies to all rows of a key and window end. It keeps them if
     * the {@code having} of any definition reads them, since they identify the rows of that definition too.
     */
    private final JobSpec.Window window;

    private final TupleLayout storedTuples;
    private final UpdatedDuration maxLateness;
    private final JsonRowEncoder encoder;
    private final long intervalMs;
    private final long largestSizeMs;
    private final List<FormerWindow> formerWindows;
    private final long minWindowEnd;
    private final long maxWindowEnd;
    private final byte[] valuePrefix;
    private final byte[] deletionPrefix;

    /** No row of a window that starts before {@code minWindowStart} is corrected. */
    public CorrectionRules(JobSpec job, JobSpec.Window stage, long minWindowStart) {
        this(job, stage, minWindowStart, Watermarks.MAX);
    }

    /** Nor is any row after {@code maxEndMs}. */
    public CorrectionRules(JobSpec job, JobSpec.Window stage, long minWindowStart, long maxEndMs) {
        WindowRules rules = stage.rules();
        formerWindows = job.listFormerWindows(stage.stageId());
        boolean selectsEvents = rules.selectsEvents()
                || formerWindows.stream()
                        .anyMatch(former -> former.window().rules().selectsEvents());
        window = selectsEvents ? stage : stage.replaceRules(rules.removeIncludedFields());
        storedTuples = new TupleLayout(rules);
        maxLateness = job.buildMaxLateness();
        encoder =
                RowEncoder.createJsonEncoder(RowLayout.createLayout(job, window), List.of(TOPIC_FIELD, DELETED_FIELD));
        intervalMs = window.computeCorrectionIntervalMs();
        largestSizeMs = window.findLargestSizeMs();
        minWindowEnd = findSlideEnd(window.findRowTime(minWindowStart));

        FormerWindow end = job.findStageEnd(stage.stageId());
        maxWindowEnd = Watermarks.roundDown(end == null ? maxEndMs : Math.min(end.endMs(), maxEndMs), window.slideMs());
        valuePrefix = encodePrefix(false);
        deletionPrefix = encodePrefix(true);
    }

    private byte[] encodePrefix(boolean deleted) {
        ByteWriter prefix = new ByteWriter(64);
        prefix.writeBytes(JsonText.encodeFieldPrefix('{', TOPIC_FIELD));
        byte[] topic = window.outputTopic().getBytes(UTF_8);
        JsonText.writeString(topic, 0, topic.length, prefix);
        prefix.writeBytes(JsonText.encodeFieldPrefix(',', DELETED_FIELD));
        prefix.writeBytes((deleted + ",").getBytes(UTF_8));
        return prefix.toByteArray();
    }

    long getIntervalMs() {
        return intervalMs;
    }

    /**
     * Bounds the work that is wasted if only the first keys' histories fit into memory. A run reads the whole largest window, so
     * with a long one it must cover many rounds, or it would take longer than they last.
     */
    long countRoundsPerRun() {
        return Math.max(MIN_ROUNDS_PER_RUN, largestSizeMs / intervalMs / 2);
    }

    long findRoundStart(long effectiveTime) {
        return Watermarks.roundDown(effectiveTime, intervalMs);
    }

    public long findRoundEnd(long effectiveTime) {
        return effectiveTime - Math.floorMod(effectiveTime, intervalMs) + intervalMs;
    }

    /** Whether {@code entry} is a late event within {@code corrections.max_lateness}. */
    boolean isCorrectable(StateEntry entry) {
        return Increments.isLate(entry.getValue())
                && entry.getTime() - Increments.getLatenessMs(entry.getValue())
                        >= maxLateness.subtractFrom(entry.getTime());
    }

    /** The start of the slide that contains the event time of a late entry. */
    long findEventSlideStart(StateEntry lateEntry) {
        return findSlideEnd(lateEntry.getTime() - Increments.getLatenessMs(lateEntry.getValue())) - window.slideMs();
    }

    /** The first window end whose row a late entry may have made wrong. */
    long findFirstWindowEnd(StateEntry lateEntry) {
        return Math.max(minWindowEnd, findEventSlideStart(lateEntry) + window.slideMs());
    }

    /** The last such window end. With {@code on_event} it may be that of the entry's own row, which the plain recount lacks. */
    long findLastWindowEnd(StateEntry lateEntry) {
        long ownWindowEnd = findSlideEnd(lateEntry.getTime());
        long lastEnd = window.emit() == JobSpec.Emit.ON_EVENT ? ownWindowEnd : ownWindowEnd - window.slideMs();
        return Math.min(Math.min(lastEnd, maxWindowEnd), findEventSlideStart(lateEntry) + largestSizeMs);
    }

    long getSizeMs(int sizeIndex) {
        return window.sizesMs().get(sizeIndex);
    }

    long findWindowStart(long windowEnd) {
        return windowEnd - largestSizeMs;
    }

    long findSlideEnd(long time) {
        return time - Math.floorMod(time, window.slideMs()) + window.slideMs();
    }

    /** A view of the key of the key or tuple at {@code offset}. */
    static ByteBuffer wrapKey(byte[] array, int offset) {
        int keyOffset = TupleLayout.findKeyOffset(array, offset);
        return ByteBuffer.wrap(array, keyOffset, Key.getEncodedLength(array, keyOffset));
    }

    /** The hash of the key of the key or tuple at {@code offset}. All of its bits vary within a key group. */
    static int hashKey(byte[] array, int offset) {
        int keyOffset = TupleLayout.findKeyOffset(array, offset);
        return (int) Key.computeHash(array, keyOffset, Key.getEncodedLength(array, keyOffset));
    }

    /** What the windows of {@code lateKeys} count, and any later entry of their rounds, which may be a late event of those windows. */
    TimeRange findFullRange(List<LateKey> lateKeys) {
        return new TimeRange(
                findWindowStart(findFirstWindowEnd(lateKeys)),
                lateKeys.get(lateKeys.size() - 1).roundEnd());
    }

    /**
     * The entries that are in some, but not all windows of one size, from the first of {@code lateKeys} up to {@code windowEnd}.
     * The totals at that window end can replace the others.
     *
     * @param maxLatenessMs bounds how far a late event's entry is after its event time
     */
    List<TimeRange> listEdgeRanges(List<LateKey> lateKeys, long windowEnd, long maxLatenessMs) {
        long firstWindowEnd = findFirstWindowEnd(lateKeys);
        long firstRoundStart = findSlideEnd(lateKeys.get(0).roundEnd() - intervalMs) - window.slideMs();
        long endTime = Math.max(windowEnd, findFullRange(lateKeys).toTime());
        List<TimeRange> ranges = new ArrayList<>();
        ranges.add(new TimeRange(
                Math.max(findWindowStart(firstWindowEnd), Math.min(firstWindowEnd - window.slideMs(), firstRoundStart)),
                endTime));
        for (long sizeMs : window.sizesMs()) {
            ranges.add(new TimeRange(
                    firstWindowEnd - sizeMs, Math.min(endTime, findSlideEnd(windowEnd - sizeMs + maxLatenessMs - 1))));
        }
        return TimeRange.mergeRanges(ranges);
    }

    private static long findFirstWindowEnd(List<LateKey> lateKeys) {
        return lateKeys.stream().mapToLong(LateKey::firstWindowEnd).min().orElseThrow();
    }

    /** Replaces the content of {@code target} with what {@link #createWindow} expects as the key of {@code entry}. */
    void copyTuple(StateEntry entry, byte[] array, ByteWriter target) {
        target.clear();
        if (window.rules().includedFields().isEmpty()) {
            storedTuples.copyWithoutIncludedFields(array, entry.getKeyOffset(), target);
        } else {
            target.writeBytes(array, entry.getKeyOffset(), entry.getKeyLength());
        }
    }

    /** Sums entries as the changelog has them. */
    EntryCombiner createStoredCombiner() {
        return new EntryCombiner(storedTuples, true);
    }

    /** The layout of the results of {@link #copyTuple}. */
    TupleLayout createTupleLayout() {
        return new TupleLayout(window.rules());
    }

    /** An empty window state, which writes JSON rows from {@code firstWindowEnd} on. */
    WindowKeyGroup createWindow(long firstWindowEnd, MemoryAccount memory) {
        return new WindowKeyGroup(formerWindows, window, encoder, 0, findWindowStart(firstWindowEnd), memory);
    }

    /** Removes the included fields of {@code row}, unless its {@code having} reads any. */
    byte[] trimRow(byte[] row, long windowEnd) {
        if (window.rules().includedFields().isEmpty()
                || FormerWindow.findRules(formerWindows, window, windowEnd).selectsEvents()) {
            return row;
        }
        byte[] trimmed = Arrays.copyOf(row, encoder.findIncludedOffset(row) + 1);
        trimmed[trimmed.length - 1] = '}';
        return trimmed;
    }

    /** What identifies a trimmed {@code row} among those of its key and window end: its included fields, if it has any. */
    ByteBuffer findIdentity(byte[] row) {
        int start = encoder.findIncludedOffset(row);
        return ByteBuffer.wrap(row, start, row.length - start);
    }

    void writeRecordKey(Key key, ByteWriter output) {
        encoder.writeRecordKey(key, output);
    }

    /** {@code row} is a value that a state of {@link #createWindow} has written. */
    void writeValue(byte[] row, boolean deleted, ByteWriter output) {
        output.writeBytes(deleted ? deletionPrefix : valuePrefix);
        output.writeBytes(row, 1, row.length - 1);
    }
}
