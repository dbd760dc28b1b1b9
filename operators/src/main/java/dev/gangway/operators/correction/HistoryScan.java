package dev.gangway.operators.correction;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.StateEntry;
import dev.gangway.operators.window.BaseTotals;
import dev.gangway.operators.window.EntryCombiner;
import dev.gangway.operators.window.Increments;
import dev.gangway.operators.window.WindowKeyGroup;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the history of several {@link LateKey}s once, and
 * keeps the entries of those keys. Beyond its memory budget it leaves the last late keys to another scan.
 */
final class HistoryScan {
    private static final int SLOTS_PER_KEY = 8;
    private static final int MAX_COMBINED_BYTES = 32 << 10;

    private final CorrectionRules rules;
    private final HistoryCache cache;
    private final List<TimeRange> ranges;
    private final @Nullable BaseTotals base;
    private final EntrySource entries;
    private final MemoryAccount memory;
    private final long maxBytes;
    private final long firstRoundEnd;
    private final Map<ByteBuffer, KeyHistory> histories = new HashMap<>();

    /** The histories by their keys' hashes, with linear probing. It finds them faster than {@link #histories}. */
    private final @Nullable KeyHistory[] slots;

    private final EntryCombiner combiner;
    private final ByteWriter tuple = new ByteWriter(64);
    private List<LateKey> lateKeys;
    private long endTime;

    /** The round of the entries in {@link #combiner}. All rounds before the first count as one. */
    private long combinedRoundEnd;

    /** {@code lateKeys} is in {@link LateKey#ORDER}, and not empty. {@code base} has their totals, unless {@code ranges} is their full range. */
    HistoryScan(
            CorrectionRules rules,
            HistoryCache cache,
            List<LateKey> lateKeys,
            List<TimeRange> ranges,
            @Nullable BaseTotals base,
            MemoryAccount memory,
            long maxBytes) {
        this.rules = rules;
        this.cache = cache;
        this.lateKeys = lateKeys;
        this.ranges = ranges;
        this.base = base;
        this.memory = memory;
        this.maxBytes = maxBytes;
        firstRoundEnd = lateKeys.get(0).roundEnd();
        combinedRoundEnd = firstRoundEnd - rules.getIntervalMs();
        combiner = new EntryCombiner(rules.createTupleLayout(), true);
        slots = new KeyHistory[SLOTS_PER_KEY * Integer.highestOneBit(lateKeys.size())];
        IntStream.Builder keyHashes = IntStream.builder();
        for (LateKey merged : lateKeys.stream()
                .collect(Collectors.toMap(LateKey::key, lateKey -> lateKey, LateKey::includeWindowEnds))
                .values()) {
            long windowStart = rules.findWindowStart(merged.firstWindowEnd());
            KeyHistory history = new KeyHistory(merged, windowStart, memory);
            histories.put(merged.key(), history);
            slots[findSlot(merged.copyEncoding(), 0)] = history;
            keyHashes.add(CorrectionRules.hashKey(merged.copyEncoding(), 0));
        }
        endTime = lateKeys.get(lateKeys.size() - 1).roundEnd();
        entries = cache.openEntries(ranges, keyHashes.build().toArray());
    }

    /** Returns whether the scan is complete. */
    boolean scanEntries(WorkBudget work) {
        while (work.isAvailable()) {
            StateEntry entry = entries.peekEntry(work);
            if (entry == null && !entries.isFinished()) {
                return false;
            } else if (entry == null || (entry.getTime() >= endTime && base == null)) {
                addMovedEntries();
                return true;
            }
            work.chargeScans(1);
            byte[] array = entries.getArray();
            KeyHistory history = slots[findSlot(array, entry.getKeyOffset())];
            if (history != null && !history.isReleased()) {
                work.chargeEntries(1);
                addEntry(history, entry, array);
            }
            entries.removeEntry();
        }
        return false;
    }

    /** Returns the slot that has the key of the key or tuple at {@code offset}, or else an empty one. */
    private int findSlot(byte[] array, int offset) {
        for (int hash = CorrectionRules.hashKey(array, offset); ; hash++) {
            KeyHistory history = slots[hash & (slots.length - 1)];
            if (history == null || history.hasKey(array, offset)) {
                return hash & (slots.length - 1);
            }
        }
    }

    private void addEntry(KeyHistory history, StateEntry entry, byte[] array) {
        if (isInBase(history, entry)) {
            return;
        } else if (base != null) {
            rules.copyTuple(entry, array, tuple);
            base.removeEntry(entry.getTime(), entry.getValue(), tuple.getArray());
        }
        if (entry.getTime() >= endTime) {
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

    /** Whether the totals stand for an entry of the key of {@code history}, so that a replay must skip it. */
    boolean isInBase(KeyHistory history, StateEntry entry) {
        return base != null && base.isInner(entry.getTime(), entry.getValue(), history.lateKey.firstWindowEnd());
    }

    /** The entries that the scan has read for {@code lateKey}, and perhaps others. */
    EntrySource openEntries(LateKey lateKey) {
        return Objects.requireNonNullElseGet(
                getHistory(lateKey).openEntries(),
                () -> cache.openEntries(ranges, new int[] {CorrectionRules.hashKey(lateKey.copyEncoding(), 0)}));
    }

    /** Those of {@link #openEntries} from {@code fromTime} up to {@code toTime}, and perhaps others. Both may be read at once. */
    EntrySource reopenEntries(LateKey lateKey, long fromTime, long toTime) {
        return Objects.requireNonNullElseGet(
                getHistory(lateKey).openEntries(), () -> cache.fetchEntries(fromTime, toTime));
    }

    /** A state for the replay of {@code lateKey}, which already counts the entries that the scan has skipped. */
    WindowKeyGroup createWindow(LateKey lateKey, MemoryAccount windowMemory) {
        WindowKeyGroup state = rules.createWindow(lateKey.firstWindowEnd(), windowMemory);
        if (base != null) {
            state.addBaseTotals(base, lateKey.copyEncoding());
        }
        return state;
    }
}
