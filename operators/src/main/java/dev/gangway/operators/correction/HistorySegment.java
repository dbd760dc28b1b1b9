package dev.gangway.operators.correction;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.state.StateEntry;
import dev.gangway.operators.window.EntryCombiner;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** All entries of a time range, in the changelog's encoding and order but summed for each key and slide, with an index by {@link CorrectionRules#hashKey}. */
final class HistorySegment {
    static final int MAX_BYTES = Character.MAX_VALUE;

    /** This object, the headers of its arrays, and its tree node. */
    private static final int OVERHEAD_BYTES = 176;

    private static final int ENTRIES_PER_BUCKET = 2;

    final TimeRange range;

    /** Their base time is the start of {@link #range}. */
    final byte[] entries;

    /** The durable time at which a run has last read it. */
    long usedTime;

    /** The offsets of the entries, grouped by bucket. */
    private final char[] offsets;

    /** Where each bucket starts in {@link #offsets}; the end of the last follows. */
    private final char[] bucketStarts;

    private HistorySegment(TimeRange range, byte[] entries, char[] entryOffsets, int[] hashes) {
        this.range = range;
        this.entries = entries;
        offsets = new char[hashes.length];
        bucketStarts = new char[hashes.length / ENTRIES_PER_BUCKET + 2];
        for (int hash : hashes) {
            bucketStarts[findBucket(hash)]++;
        }
        for (int bucket = 1; bucket < bucketStarts.length; bucket++) {
            bucketStarts[bucket] += bucketStarts[bucket - 1];
        }
        for (int index = 0; index < hashes.length; index++) {
            offsets[--bucketStarts[findBucket(hashes[index])]] = entryOffsets[index];
        }
    }

    /** Returns null if {@code sums} exceed what an offset can address. They are in time order. */
    static @Nullable HistorySegment createSegment(TimeRange range, EntryCombiner sums) {
        ByteWriter entries = new ByteWriter(2 * sums.getByteCount());
        char[] offsets = new char[sums.getEntryCount()];
        int[] hashes = new int[offsets.length];
        for (int index = 0; index < offsets.length; index++) {
            hashes[index] = CorrectionRules.hashKey(sums.getKeys(), sums.getKeyOffset(index));
            offsets[index] = (char) entries.getLength();
            StateEntry.writeEntry(
                    entries,
                    sums.getTime(index) - range.fromTime(),
                    sums.getIncrement(index),
                    sums.getKeys(),
                    sums.getKeyOffset(index),
                    sums.getKeyLength(index));
        }
        return entries.getLength() > MAX_BYTES
                ? null
                : new HistorySegment(range, entries.toByteArray(), offsets, hashes);
    }

    private int findBucket(int hash) {
        return (int) (((hash & 0xFFFFFFFFL) * (bucketStarts.length - 1)) >>> Integer.SIZE);
    }

    /** Sets the bit at the offset of each entry with one of the hashes, and of a few others. */
    void markEntries(int[] keyHashes, BitSet markedOffsets) {
        for (int hash : keyHashes) {
            int bucket = findBucket(hash);
            for (int index = bucketStarts[bucket]; index < bucketStarts[bucket + 1]; index++) {
                markedOffsets.set(offsets[index]);
            }
        }
    }

    long countMemoryBytes() {
        return OVERHEAD_BYTES + entries.length + (long) Character.BYTES * (offsets.length + bucketStarts.length);
    }
}
