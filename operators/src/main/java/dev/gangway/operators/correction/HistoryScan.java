package dev.gangway.operators.correction;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.ChangelogRange;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.StateEntry;
import dev.gangway.operators.window.EntryCombiner;
import dev.gangway.operators.window.Increments;
import dev.gangway.operators.window.TupleLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Reads the changelog once for several {@link LateKey}s, from their first window's start to their last round's end, and
 * keeps the entries of those keys. Beyond its memory budget it leaves the last late keys to another scan.
 */
final class HistoryScan {
    private static final int FILTER_BITS_PER_KEY = 64;
    private static final int MAX_COMBINED_BYTES = 32 << 10;

    private final CorrectionRules rules;
    private final EntrySource entries;
    private final MemoryAccount memory;
    private final long maxBytes;
    private final long firstRoundEnd;
    private final Map<ByteBuffer, KeyHistory> histories = new HashMap<>();

    /** Has the bit of each key's hash, so that most other entries need no lookup. */
    private final BitSet keyFilter;

    private final int filterMask;
    private final EntryCombiner combiner;
    private final ByteWriter tuple = new ByteWriter(64);
    private List<LateKey> lateKeys;
    private long endTime;

    /** The round of the entries in {@link #combiner}. All rounds before the first count as one. */
    private long combinedRoundEnd;

    /** {@code lateKeys} is in {@link LateKey#ORDER}, and not empty. */
    HistoryScan(
            CorrectionRules rules,
            ChangelogRange.Source changelog,
            List<LateKey> lateKeys,
            MemoryAccount memory,
            long maxBytes) {
        this.rules = rules;
        this.lateKeys = lateKeys;
        this.memory = memory;
        this.maxBytes = maxBytes;
        firstRoundEnd = lateKeys.get(0).roundEnd();
        combinedRoundEnd = firstRoundEnd - rules.getIntervalMs();
        combiner = new EntryCombiner(rules.createTupleLayout(), true);
        filterMask = Integer.highestOneBit(2 * FILTER_BITS_PER_KEY * lateKeys.size()) - 1;
        keyFilter = new BitSet(filterMask + 1);

        long startTime = Long.MAX_VALUE;
        for (LateKey merged : lateKeys.stream()
                .collect(Collectors.toMap(LateKey::key, lateKey -> lateKey, LateKey::includeWindowEnds))
                .values()) {
            long windowStart = rules.findWindowStart(merged.firstWindowEnd());
            histories.put(merged.key(), new KeyHistory(windowStart, merged.lastWindowEnd(), memory));
            keyFilter.set(findFilterBit(merged.copyEncoding(), 0));
            startTime = Math.min(startTime, windowStart);
        }
        // Any later entry may be a late event of those windows.
        endTime = lateKeys.get(lateKeys.size() - 1).roundEnd();
        entries = new FetchedEntries(changelog, startTime, endTime);
    }

    /** Returns whether the scan is complete. */
    boolean scanEntries(WorkBudget work) {
        while (work.isAvailable()) {
            StateEntry entry = entries.peekEntry();
            if (entry == null && !entries.isFinished()) {
                return false;
            } else if (entry == null || entry.getTime() >= endTime) {
                addMovedEntries();
                return true;
            }
            work.chargeScan();
            byte[] array = entries.getArray();
            if (keyFilter.get(findFilterBit(array, TupleLayout.findKeyOffset(array, entry.getKeyOffset())))) {
                work.chargeEntries(1);
                addEntry(entry, array);
            }
            entries.removeEntry();
        }
        return false;
    }

    private int findFilterBit(byte[] array, int keyOffset) {
        return (int) Key.computeHash(array, keyOffset, Key.getEncodedLength(array, keyOffset)) & filterMask;
    }

    private void addEntry(StateEntry entry, byte[] array) {
        KeyHistory history = histories.get(CorrectionRules.wrapKey(array, entry.getKeyOffset()));
        if (history == null) {
            return;
        }
        boolean isCorrectable = rules.isCorrectable(entry);
        if (!isCorrectable || entry.getTime() >= firstRoundEnd - rules.getIntervalMs()) {
            history.addEntry(entry, array);
        }
        if (isCorrectable && history.containsTime(rules.findEventSlideStart(entry))) {
            if (entry.getTime() >= combinedRoundEnd || combiner.getByteCount() > MAX_COMBINED_BYTES) {
                addMovedEntries();
                combinedRoundEnd = Math.max(combinedRoundEnd, rules.findRoundEnd(entry.getTime()));
            }
            long slideStart = rules.findEventSlideStart(entry);
            rules.copyTuple(entry, array, tuple);
            combiner.addEntry(slideStart, slideStart, Increments.ONE_ON_TIME, tuple.getArray(), 0, tuple.getLength());
        }
        if (memory.getUsedBytes() > maxBytes) {
            reduceMemory(entry.getTime());
        }
    }

    private void addMovedEntries() {
        for (int index = 0; index < combiner.getEntryCount(); index++) {
            int offset = combiner.getKeyOffset(index);
            KeyHistory history = histories.get(CorrectionRules.wrapKey(combiner.getKeys(), offset));
            if (history != null) {
                history.addMovedEntry(new KeyHistory.MovedEntry(
                        combiner.getTime(index),
                        combiner.getIncrement(index),
                        Arrays.copyOfRange(combiner.getKeys(), offset, offset + combiner.getKeyLength(index)),
                        combinedRoundEnd));
            }
        }
        combiner.clearEntries();
    }

    /** Only the moved entries of a single key can exceed the budget. */
    private void reduceMemory(long scanTime) {
        if (scanTime >= firstRoundEnd) {
            retainKeys((int) lateKeys.stream()
                    .filter(lateKey -> lateKey.roundEnd() <= scanTime)
                    .count());
            return;
        }
        KeyHistory largest = Collections.max(histories.values(), Comparator.comparingInt(KeyHistory::countEntryBytes));
        if (largest.countEntryBytes() > maxBytes / 2) {
            largest.dropEntries();
        } else if (lateKeys.size() > 1) {
            retainKeys(lateKeys.size() / 2);
        }
    }

    private void retainKeys(int count) {
        lateKeys = lateKeys.subList(0, count);
        endTime = lateKeys.get(count - 1).roundEnd();
        Set<ByteBuffer> keys = lateKeys.stream().map(LateKey::key).collect(Collectors.toSet());
        histories.forEach((key, history) -> {
            if (!keys.contains(key)) {
                history.releaseMemory();
            }
        });
        histories.keySet().retainAll(keys);
    }

    /** The late keys whose histories the scan has read: the first of the given ones, and at least one. */
    List<LateKey> listKeys() {
        return lateKeys;
    }

    KeyHistory getHistory(LateKey lateKey) {
        return Objects.requireNonNull(histories.get(lateKey.key()));
    }
}
