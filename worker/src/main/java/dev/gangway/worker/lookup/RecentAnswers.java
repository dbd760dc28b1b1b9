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
 */
final class RecentAnswers {
    private final long[] windowEnds;
    private final long[] floors;
    private final byte[] @Nullable [] keys;
    private final byte[] @Nullable [] results;
    private long maxWindowEnd;

    /** No answer will be below {@code minWindowEnd}. */
    RecentAnswers(int slotCount, long minWindowEnd) {
        windowEnds = new long[slotCount];
        floors = new long[slotCount];
        keys = new byte[slotCount][];
        results = new byte[slotCount][];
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
        boolean isStored = Arrays.equals(keys[slot], lookup.key);
        if (!isStored && lookup.windowEnd < floors[slot]) {
            lookup.minWindowEnd = floors[slot];
            return false;
        }
        if (lookup.windowEnd >= windowEnds[slot]) {
            floors[slot] = isStored ? floors[slot] : windowEnds[slot];
            windowEnds[slot] = lookup.windowEnd;
            keys[slot] = copyInto(keys[slot], lookup.key);
            results[slot] = copyInto(results[slot], requireNonNull(lookup.results));
            maxWindowEnd = Math.max(maxWindowEnd, lookup.windowEnd);
        } else if (isStored) {
            lookup.windowEnd = windowEnds[slot];
            lookup.results = requireNonNull(results[slot]).clone();
        } else {
            floors[slot] = lookup.windowEnd;
        }
        return true;
    }

    /** Reuses {@code target}, since each new array in the table would lengthen the next collection. */
    private static byte[] copyInto(byte @Nullable [] target, byte[] source) {
        if (target == null || target.length != source.length) {
            return source.clone();
        }
        System.arraycopy(source, 0, target, 0, source.length);
        return target;
    }
}
