package dev.gangway.verifier.recount;

import dev.gangway.verifier.job.DurationHistory;
import java.util.stream.Stream;

/**
 * The effective time of each retained id's canonical copy, in 20 to 27 bytes per id.
 *
 * <p>Layout: 64 segments with linear probing, two longs per entry: the id hash's high word; then 16 more hash bits
 * above a 48-bit biased time. A second word of 0 marks an empty entry. A full segment is rebuilt without expired ids.
 */
final class IdTable {
    private static final int SEGMENT_COUNT = 64;
    private static final int TIME_BITS = 48;
    private static final long TIME_MASK = (1L << TIME_BITS) - 1;
    private static final long TIME_BIAS = 1L << (TIME_BITS - 1);
    private static final double LOAD_AFTER_REBUILD = 0.6;
    private static final double MAX_LOAD = 0.8;
    private static final int MIN_CAPACITY = 8;

    private static final class Segment {
        long[] words = new long[2 * MIN_CAPACITY];
        int entryCount;
    }

    private final Segment[] segments =
            Stream.generate(Segment::new).limit(SEGMENT_COUNT).toArray(Segment[]::new);
    private final DurationHistory retention;
    private final DurationHistory ownRetention;
    private final DurationHistory backfillRetention;
    private final long liveFromMs;

    IdTable(DurationHistory retention, long liveFromMs) {
        this.liveFromMs = liveFromMs;
        ownRetention = retention.removeJumps();
        backfillRetention = ownRetention.removeSuspension(liveFromMs);
        this.retention = retention;
    }

    /** See {@link CountTable#prefetchEntry}. */
    long prefetchEntry(long idHigh, long idLow) {
        long[] words = selectSegment(idLow).words;
        return words[findHomeIndex(words, idHigh)];
    }

    /** Whether the id has a canonical copy at most the retention before {@code timeMs}. */
    boolean isRetained(long idHigh, long idLow, long timeMs) {
        long[] words = selectSegment(idLow).words;
        DurationHistory selected =
                retention.isJumpEnd(timeMs) ? retention : timeMs < liveFromMs ? backfillRetention : ownRetention;
        long oldestMs = selected.subtractFrom(timeMs);
        return isLive(words[findIndex(words, idHigh, idLow) + 1], biasTime(oldestMs));
    }

    /** {@code timeMs} never decreases between calls. */
    void putCanonical(long idHigh, long idLow, long timeMs) {
        Segment segment = selectSegment(idLow);
        int index = findIndex(segment.words, idHigh, idLow);
        if (segment.words[index + 1] == 0) {
            segment.entryCount++;
        }
        segment.words[index] = idHigh;
        segment.words[index + 1] = (idLow & ~TIME_MASK) | biasTime(timeMs);
        if (2.0 * segment.entryCount > MAX_LOAD * segment.words.length) {
            rebuildSegment(segment, biasTime(retention.subtractFrom(timeMs)));
        }
    }

    private Segment selectSegment(long idLow) {
        return segments[(int) (idLow >>> 16) & (SEGMENT_COUNT - 1)];
    }

    private void rebuildSegment(Segment segment, long biasedOldestTime) {
        long[] oldWords = segment.words;
        int liveCount = 0;
        for (int index = 0; index < oldWords.length; index += 2) {
            liveCount += isLive(oldWords[index + 1], biasedOldestTime) ? 1 : 0;
        }
        long[] words = new long[2 * (MIN_CAPACITY + (int) (liveCount / LOAD_AFTER_REBUILD))];
        for (int index = 0; index < oldWords.length; index += 2) {
            if (isLive(oldWords[index + 1], biasedOldestTime)) {
                int target = findIndex(words, oldWords[index], oldWords[index + 1]);
                words[target] = oldWords[index];
                words[target + 1] = oldWords[index + 1];
            }
        }
        segment.words = words;
        segment.entryCount = liveCount;
    }

    private boolean isLive(long secondWord, long biasedOldestTime) {
        return secondWord != 0 && (secondWord & TIME_MASK) >= biasedOldestTime;
    }

    /** Returns the index of the id's entry, or of the empty entry that ends its probe sequence. */
    private static int findIndex(long[] words, long idHigh, long idLow) {
        int index = findHomeIndex(words, idHigh);
        while (words[index + 1] != 0 && (words[index] != idHigh || (words[index + 1] ^ idLow) >>> TIME_BITS != 0)) {
            index = index + 2 == words.length ? 0 : index + 2;
        }
        return index;
    }

    private static int findHomeIndex(long[] words, long idHigh) {
        return 2 * (int) (((idHigh >>> 32) * (words.length / 2)) >>> 32);
    }

    /** Clamps to about 4,400 years around 1970; the result is never 0. */
    private static long biasTime(long timeMs) {
        return Math.max(1 - TIME_BIAS, Math.min(timeMs, TIME_BIAS - 1)) + TIME_BIAS;
    }
}
