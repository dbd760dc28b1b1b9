package dev.gangway.operators.window;

import dev.gangway.operators.RecordRouter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdatedDuration;

/**
 * Routes events to the key groups of one window stage. Combining keeps a hot key from overloading its owner.
 *
 * <p>The shuffle record is the effective time (long), the {@link Increments} value (varint), and the key or its
 * {@link TupleLayout tuple}.
 */
final class WindowRouter {
    static final int INCREMENT_OFFSET = Long.BYTES;
    private static final int MAX_HEADER_BYTES = INCREMENT_OFFSET + Bytes.MAX_VARINT_BYTES;

    private final RecordRouter router;
    private final boolean combine;
    private final int stageId;
    private final int keyGroupCount;
    private final long largestSizeMs;
    private final UpdatedDuration maxLateness;
    private final Slide slide;
    private final CountCombiner combiner;
    private final boolean hasTuples;
    private final CombiningSampler sampler = new CombiningSampler();
    private byte[] record = new byte[MAX_HEADER_BYTES + Key.MAX_ENCODED_BYTES];

    WindowRouter(JobSpec job, JobSpec.Window window, RecordRouter router, boolean combine) {
        this.router = router;
        TupleLayout tuples = new TupleLayout(window.rules());
        this.combine = combine && tuples.canMerge();
        hasTuples = tuples.hasTuples();
        combiner = new CountCombiner(tuples, this::routeIncrement);
        stageId = window.stageId();
        keyGroupCount = job.maxParallelism();
        largestSizeMs = window.findLargestSizeMs();
        maxLateness = job.buildMaxLateness();
        slide = new Slide(window.slideMs());
    }

    /** Drops an event that is too late for every window and for a correction. */
    void routeEvent(byte[] key, int keyOffset, int keyLength, long eventTime, long effectiveTime) {
        long increment = Increments.ONE_ON_TIME;
        if (eventTime < slide.findStart(effectiveTime)) {
            if (slide.isTooLate(eventTime, effectiveTime, largestSizeMs)
                    && eventTime < maxLateness.subtractFrom(effectiveTime)) {
                return;
            }
            increment = Increments.encodeLate(effectiveTime - eventTime);
        }
        if (!combine || sampler.takeBypass()) {
            long keyHash = hasTuples ? 0 : Key.computeHash(key, keyOffset, keyLength);
            routeIncrement(effectiveTime, increment, keyHash, key, keyOffset, keyLength);
        } else {
            long intervalStart = slide.findSummingStart(effectiveTime);
            boolean summed = combiner.addIncrement(intervalStart, effectiveTime, increment, key, keyOffset, keyLength);
            if (sampler.countSample(summed)) {
                combiner.drainIncrements();
            }
        }
    }

    /** Routes the combined events. */
    void flushCounts() {
        combiner.drainIncrements();
        // Every barrier is followed by a sample, so that a key that becomes hot is combined at once.
        sampler.startSample();
    }

    /** {@code keyHash} is ignored for a tuple. */
    private void routeIncrement(long time, long increment, long keyHash, byte[] key, int keyOffset, int keyLength) {
        if (hasTuples) {
            int innerOffset = keyOffset + Key.TUPLE_HEADER_BYTES;
            keyHash = Key.computeHash(key, innerOffset, Key.getEncodedLength(key, innerOffset));
            if (record.length < MAX_HEADER_BYTES + keyLength) {
                record = new byte[MAX_HEADER_BYTES + 2 * keyLength];
            }
        }
        Bytes.putLong(record, 0, time);
        int keyStart = Bytes.putVarint(record, INCREMENT_OFFSET, increment);
        Bytes.copyPadded(key, keyOffset, record, keyStart, keyLength);
        router.routeRecord(stageId, Key.computeKeyGroup(keyHash, keyGroupCount), record, 0, keyStart + keyLength);
    }
}
