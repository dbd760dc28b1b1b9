package dev.gangway.operators.window;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.operators.stage.StageOperator;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.state.ReleasedRecords;
import dev.gangway.operators.state.StageInput;
import dev.gangway.operators.state.StateEntry;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns the runs of {@link WindowRouter} into changelog batches, in time order, summed for each key, slide and step. {@link
 * WindowKeyGroup} counts them, possibly later.
 */
final class WindowOperator implements StageOperator {
    /** A larger step is written in parts, as far as its order allows. */
    private static final int MAX_BUFFERED_BYTES = 60 << 10;

    private static final int NO_ENTRY = -1;

    private final ReleasedRecords released = new ReleasedRecords();
    private final ChangelogWriter changelogWriter = new ChangelogWriter();
    private final StateEntry entry = new StateEntry();
    private final Slide slide;
    private final Slide step = new Slide(Watermarks.STEP_MS);

    /** The entries of one step, with a list for each millisecond. */
    private EntryCombiner entries;

    private EntryCombiner spareEntries;
    private final int[] firstEntries = new int[Watermarks.STEP_MS];
    private int[] nextEntries = new int[0];
    private long stepStart;
    private long eventCount;
    private long[] eventCountsByKeyGroup = new long[0];
    private long maxBytes = MAX_BUFFERED_BYTES;

    WindowOperator(JobSpec.Window window) {
        TupleLayout tuples = new TupleLayout(window.rules());
        entries = new EntryCombiner(tuples, true);
        spareEntries = new EntryCombiner(tuples, true);
        slide = new Slide(window.slideMs());
        Arrays.fill(firstEntries, NO_ENTRY);
    }

    @Override
    public void processRecords(
            int keyGroup, StageInput input, @Nullable KeyGroupState state, BatchSink changelog, BatchSink rows) {
        changelogWriter.start(changelog, keyGroup);
        while (input.releaseNext(released)) {
            for (int index = 0; index < released.getRecordCount(); index++) {
                addRun(released.getArray(), released.getOffset(index), released.getEndOffset(index));
            }
        }
        writeEntries(Watermarks.STEP_MS);
        changelogWriter.finishBatch();
        if (keyGroup >= eventCountsByKeyGroup.length) {
            eventCountsByKeyGroup = Arrays.copyOf(eventCountsByKeyGroup, keyGroup + 1);
        }
        eventCountsByKeyGroup[keyGroup] += eventCount;
        eventCount = 0;
    }

    @Override
    public Map<Integer, Long> copyEventCounts() {
        Map<Integer, Long> counts = new TreeMap<>();
        for (int keyGroup = 0; keyGroup < eventCountsByKeyGroup.length; keyGroup++) {
            if (eventCountsByKeyGroup[keyGroup] > 0) {
                counts.put(keyGroup, eventCountsByKeyGroup[keyGroup]);
            }
        }
        return counts;
    }

    private void addRun(byte[] array, int record, int end) {
        long baseTime = Bytes.getLong(array, record);
        if (step.findStart(baseTime) != stepStart) {
            writeEntries(Watermarks.STEP_MS);
            stepStart = step.findStart(baseTime);
        } else if (entries.getByteCount() > maxBytes) {
            // No later run has an entry below its own base time.
            writeEntries((int) (baseTime - stepStart) + 1);
        }
        for (int offset = record + WindowRouter.ENTRIES_OFFSET; offset < end; ) {
            offset = entry.decodeEntry(array, offset, baseTime);
            eventCount += Increments.isLate(entry.getValue()) ? 1 : Increments.getOnTimeCount(entry.getValue());
            addEntry(entry.getTime(), entry.getValue(), array, entry.getKeyOffset(), entry.getKeyLength());
        }
    }

    private void addEntry(long time, long increment, byte[] key, int keyOffset, int keyLength) {
        int index = entries.addEntry(slide.findStart(time), time, increment, key, keyOffset, keyLength);
        if (index != EntryCombiner.SUMMED) {
            if (index == nextEntries.length) {
                nextEntries = Arrays.copyOf(nextEntries, 2 * index + 64);
            }
            nextEntries[index] = firstEntries[(int) (time - stepStart)];
            firstEntries[(int) (time - stepStart)] = index;
        }
    }

    /** Writes the entries of the step's first {@code msCount} milliseconds, and keeps the others. */
    private void writeEntries(int msCount) {
        EntryCombiner written = entries;
        if (written.getEntryCount() == 0) {
            return;
        }
        for (int ms = 0; ms < msCount; ms++) {
            for (int index = firstEntries[ms]; index != NO_ENTRY; index = nextEntries[index]) {
                changelogWriter.appendEntry(
                        stepStart + ms,
                        written.getIncrement(index),
                        written.getKeys(),
                        written.getKeyOffset(index),
                        written.getKeyLength(index));
            }
            firstEntries[ms] = NO_ENTRY;
        }
        if (msCount < Watermarks.STEP_MS) {
            keepEntries(stepStart + msCount);
        }
        written.clearEntries();
        maxBytes = MAX_BUFFERED_BYTES + 2L * entries.getByteCount();
    }

    /** Copies the entries from {@code fromTime} on to the spare columns, and swaps the two. */
    private void keepEntries(long fromTime) {
        EntryCombiner old = entries;
        entries = spareEntries;
        spareEntries = old;
        Arrays.fill(firstEntries, NO_ENTRY);
        for (int index = 0; index < old.getEntryCount(); index++) {
            if (old.getTime(index) >= fromTime) {
                addEntry(
                        old.getTime(index),
                        old.getIncrement(index),
                        old.getKeys(),
                        old.getKeyOffset(index),
                        old.getKeyLength(index));
            }
        }
    }
}
