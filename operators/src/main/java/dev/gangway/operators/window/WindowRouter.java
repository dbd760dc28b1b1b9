package dev.gangway.operators.window;

import dev.gangway.operators.RecordRouter;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.StateEntry;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdatedDuration;
import dev.gangway.protocol.job.Watermarks;
import java.util.Arrays;

/**
 * Routes events to the key groups of one window stage. Combining keeps a hot key from overloading its owner.
 *
 * <p>A shuffle record is a <b>run</b>: entries of one key group and step, in any order, since no barrier divides a step.
 * Layout: the lowest time (long), and then each {@link StateEntry}, with that base time.
 */
final class WindowRouter {
    static final int ENTRIES_OFFSET = Long.BYTES;

    /** Bounds the buffers, and so the number of runs, which a char holds. */
    private static final int MAX_BUFFERED_BYTES = 60 << 10;

    /** The state tables would evict a larger index from the CPU's cache. The receiver sums what it misses. */
    private static final int MAX_COMBINER_SLOT_COUNT = 4096;

    private static final int MAX_RECORD_BYTES = 4000;
    /** The number of consecutive steps whose runs can be open at once. */
    private static final int OPEN_STEP_COUNT = 4;

    private static final int NO_ENTRY = -1;
    private static final int KEY_GROUP_FIELD = 0;
    private static final int FIRST_ENTRY_FIELD = 1;
    private static final int LAST_ENTRY_FIELD = 2;
    private static final int MIN_DELTA_FIELD = 3;
    private static final int RUN_FIELD_COUNT = 4;

    private final RecordRouter router;
    private final int stageId;
    private final int keyGroupCount;
    private final long largestSizeMs;
    private final UpdatedDuration maxLateness;
    private final Slide slide;
    /** Without combining, a run has only one time, so a barrier may be at any time. */
    private final Slide step;

    private final EntryCombiner entries;
    private final ByteWriter record = new ByteWriter(256);

    /** For each entry, the next one of its run. */
    private int[] nextEntries = new int[0];
    /** The start of each run's step, and its other fields. */
    private long[] runSteps = new long[0];

    private int[] runs = new int[0];
    private int runCount;
    /** The index of the last run of a key group and step. It is stale unless that run matches. */
    private final char[] runIndexes;

    WindowRouter(JobSpec job, JobSpec.Window window, RecordRouter router, boolean combine) {
        this.router = router;
        entries = new EntryCombiner(new TupleLayout(window.rules()), combine, MAX_COMBINER_SLOT_COUNT);
        stageId = window.stageId();
        keyGroupCount = job.maxParallelism();
        largestSizeMs = window.findLargestSizeMs();
        maxLateness = job.buildMaxLateness();
        slide = new Slide(window.slideMs());
        step = new Slide(combine ? Watermarks.STEP_MS : 1);
        runIndexes = new char[OPEN_STEP_COUNT * keyGroupCount];
    }

    /** Copies the key or tuple. Drops an event that is too late for every window and for a correction. */
    void routeEvent(byte[] key, int keyOffset, int keyLength, long eventTime, long effectiveTime) {
        long slideStart = slide.findStart(effectiveTime);
        long increment = Increments.ONE_ON_TIME;
        if (eventTime < slideStart) {
            if (slide.isTooLate(eventTime, effectiveTime, largestSizeMs)
                    && eventTime < maxLateness.subtractFrom(effectiveTime)) {
                return;
            }
            increment = Increments.encodeLate(effectiveTime - eventTime);
        }
        long stepStart = step.findStart(effectiveTime);
        int entry =
                entries.addEntry(Math.max(slideStart, stepStart), effectiveTime, increment, key, keyOffset, keyLength);
        if (entry == EntryCombiner.SUMMED) {
            return;
        }
        if (entry == nextEntries.length) {
            growArrays();
        }
        if (key[keyOffset] == Key.TUPLE_TAG) {
            keyOffset += Key.TUPLE_HEADER_BYTES;
            keyLength = Key.getEncodedLength(key, keyOffset);
        }
        int keyGroup = Key.computeKeyGroup(Key.computeHash(key, keyOffset, keyLength), keyGroupCount);
        linkEntry(entry, keyGroup, stepStart, (int) (effectiveTime - stepStart));
        if (entries.getByteCount() > MAX_BUFFERED_BYTES) {
            flushCounts();
        }
    }

    private void growArrays() {
        nextEntries = Arrays.copyOf(nextEntries, 2 * nextEntries.length + 64);
        runSteps = Arrays.copyOf(runSteps, nextEntries.length);
        runs = Arrays.copyOf(runs, RUN_FIELD_COUNT * nextEntries.length);
    }

    private void linkEntry(int entry, int keyGroup, long stepStart, int timeDelta) {
        nextEntries[entry] = NO_ENTRY;
        // Half of a step's start is a multiple of 5, so consecutive steps differ in its low bits.
        int bucket = OPEN_STEP_COUNT * keyGroup + ((int) (stepStart >> 1) & (OPEN_STEP_COUNT - 1));
        int runIndex = runIndexes[bucket];
        int run = RUN_FIELD_COUNT * runIndex;
        if (runIndex < runCount && runSteps[runIndex] == stepStart && runs[run + KEY_GROUP_FIELD] == keyGroup) {
            nextEntries[runs[run + LAST_ENTRY_FIELD]] = entry;
            runs[run + MIN_DELTA_FIELD] = Math.min(runs[run + MIN_DELTA_FIELD], timeDelta);
        } else {
            run = RUN_FIELD_COUNT * runCount;
            runIndexes[bucket] = (char) runCount;
            runSteps[runCount++] = stepStart;
            runs[run + KEY_GROUP_FIELD] = keyGroup;
            runs[run + FIRST_ENTRY_FIELD] = entry;
            runs[run + MIN_DELTA_FIELD] = timeDelta;
        }
        runs[run + LAST_ENTRY_FIELD] = entry;
    }

    /** Routes the buffered events. */
    void flushCounts() {
        for (int runIndex = 0; runIndex < runCount; runIndex++) {
            int run = RUN_FIELD_COUNT * runIndex;
            long baseTime = runSteps[runIndex] + runs[run + MIN_DELTA_FIELD];
            for (int entry = runs[run + FIRST_ENTRY_FIELD]; entry != NO_ENTRY; ) {
                entry = routeRun(runs[run + KEY_GROUP_FIELD], baseTime, entry);
            }
        }
        runCount = 0;
        entries.clearEntries();
    }

    /** Returns the first entry that has not fitted into the record. */
    private int routeRun(int keyGroup, long baseTime, int entry) {
        record.clear();
        record.writeLong(baseTime);
        do {
            StateEntry.writeEntry(
                    record,
                    entries.getTime(entry) - baseTime,
                    entries.getIncrement(entry),
                    entries.getKeys(),
                    entries.getKeyOffset(entry),
                    entries.getKeyLength(entry));
            entry = nextEntries[entry];
        } while (entry != NO_ENTRY && record.getLength() < MAX_RECORD_BYTES);
        router.routeRecord(stageId, keyGroup, record.getArray(), 0, record.getLength());
        return entry;
    }
}
