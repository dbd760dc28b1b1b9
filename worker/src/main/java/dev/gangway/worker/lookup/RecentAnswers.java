package dev.gangway.worker.lookup;

import static java.util.Objects.requireNonNull;

import dev.gangway.operators.format.value.Key;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the window ends of each key's answers from decreasing, in constant memory. A restart undoes state, and another copy
 * of the job may be behind. A key that was read just before then gets its last answer again, which is still exact, and does not wait.
 *
 * <p>The table is direct-mapped. Invariant: no key of a slot has had an answer above the slot's {@code floors} element,
 * except the key that the slot stores. Slots follow the hash bits of the key groups, so one key group's progress holds up no other.
 *
 * <p>An entry is its key followed by its results. Only an entry above {@link #INLINE_BYTES} has an array of its own, since each stored
 * reference adds a dirty card to the next collection. See journal/decisions/lookups.md.
 */
final class RecentAnswers {
    private static final int INLINE_BYTES = 48;

    private final long[] windowEnds;
    private final long[] floors;

    /** 0 for an empty slot; an encoded key is never empty. */
    private final int[] keyLengths;

    private final int[] entryLengths;
    private final byte[] inlineEntries;
    private final byte[] @Nullable [] largeEntries;
    private long maxWindowEnd;

    /** No answer will be below {@code minWindowEnd}. */
    RecentAnswers(int slotCount, long minWindowEnd) {
        windowEnds = new long[slotCount];
        floors = new long[slotCount];
        keyLengths = new int[slotCount];
        entryLengths = new int[slotCount];
        inlineEntries = new byte[slotCount * INLINE_BYTES];
        largeEntries = new byte[slotCount][];
        Arrays.fill(windowEnds, minWindowEnd);
        Arrays.fill(floors, minWindowEnd);
        maxWindowEnd = minWindowEnd;
    }

    long getMaxWindowEnd() {
        return maxWindowEnd;
    }

    /**
     * Records the answer of {@code lookup}, or replaces it by a newer one. Returns false, and raises the lookup's minimum, if the key may
     * have had a newer answer that the table no longer has.
     */
    boolean admitAnswer(Lookup lookup) {
        int slot = Key.computeKeyGroup(lookup.keyHash, floors.length);
        byte[] array = getArray(slot);
        int offset = getOffset(slot);
        boolean isStored = Arrays.equals(array, offset, offset + keyLengths[slot], lookup.key, 0, lookup.key.length);
        if (!isStored && lookup.windowEnd < floors[slot]) {
            lookup.minWindowEnd = floors[slot];
            return false;
        }
        if (lookup.windowEnd >= windowEnds[slot]) {
            floors[slot] = isStored ? floors[slot] : windowEnds[slot];
            windowEnds[slot] = lookup.windowEnd;
            storeEntry(slot, lookup.key, requireNonNull(lookup.results));
            maxWindowEnd = Math.max(maxWindowEnd, lookup.windowEnd);
        } else if (isStored) {
            lookup.windowEnd = windowEnds[slot];
            lookup.results = Arrays.copyOfRange(array, offset + keyLengths[slot], offset + entryLengths[slot]);
        } else {
            floors[slot] = lookup.windowEnd;
        }
        return true;
    }

    private void storeEntry(int slot, byte[] key, byte[] results) {
        int length = key.length + results.length;
        byte[] largeEntry = largeEntries[slot];
        if (length > INLINE_BYTES && (largeEntry == null || largeEntry.length < length)) {
            largeEntries[slot] = new byte[length];
        }
        keyLengths[slot] = key.length;
        entryLengths[slot] = length;
        System.arraycopy(key, 0, getArray(slot), getOffset(slot), key.length);
        System.arraycopy(results, 0, getArray(slot), getOffset(slot) + key.length, results.length);
    }

    private byte[] getArray(int slot) {
        return entryLengths[slot] > INLINE_BYTES ? requireNonNull(largeEntries[slot]) : inlineEntries;
    }

    private int getOffset(int slot) {
        return entryLengths[slot] > INLINE_BYTES ? 0 : slot * INLINE_BYTES;
    }
}
