package dev.gangway.operators.correction;

import dev.gangway.operators.state.ChangelogRange;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.StateEntry;
import dev.gangway.operators.window.EntryCombiner;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the parts of a key group's changelog that recent runs have read. While records keep arriving late, a run then fetches
 * only what is new, and visits only the entries of its keys.
 *
 * <p>A full cache admits nothing: runs read in cycles, so an eviction would remove what the next one needs first.
 */
final class HistoryCache {
    /** The caches of a member take this part of its memory limit. */
    private static final int LIMIT_DIVISOR = 16;

    /** They are freed when less than this part of the limit is free, so that they fail no job. */
    private static final int RESERVE_DIVISOR = 4;

    /** A segment is freed when no run has read it for this many rounds. */
    private static final int MAX_UNUSED_ROUNDS = 10;

    /** A segment ends at the first change of time after this size. */
    private static final int TARGET_SEGMENT_BYTES = 48 << 10;

    /** What the time and the value of an entry usually add to {@link EntryCombiner#getByteCount} in a segment. */
    private static final int MAX_EXTRA_ENTRY_BYTES = 4;

    private final CorrectionRules rules;
    private final ChangelogRange.Source changelog;
    private final MemoryAccount memory;
    private final long intervalMs;

    /** Disjoint, by their start. */
    private final TreeMap<Long, HistorySegment> segments = new TreeMap<>();

    private long durableTime = Long.MIN_VALUE;
    private long nextReleaseTime = Long.MIN_VALUE;

    /** The caches of a member share {@code memory}. */
    HistoryCache(CorrectionRules rules, ChangelogRange.Source changelog, MemoryAccount memory) {
        this.rules = rules;
        this.changelog = changelog;
        this.memory = memory;
        intervalMs = rules.getIntervalMs();
    }

    /** Frees the segments that are no longer in use at {@code newDurableTime}. Returns whether any remains. */
    boolean releaseSegments(long newDurableTime) {
        durableTime = newDurableTime;
        if (durableTime >= nextReleaseTime || !hasReserve()) {
            nextReleaseTime = durableTime + intervalMs;
            long minUsedTime = hasReserve() ? durableTime - MAX_UNUSED_ROUNDS * intervalMs : Long.MAX_VALUE;
            segments.values().removeIf(segment -> {
                memory.addBytes(segment.usedTime < minUsedTime ? -segment.countMemoryBytes() : 0);
                return segment.usedTime < minUsedTime;
            });
        }
        return !segments.isEmpty();
    }

    private boolean hasReserve() {
        return memory.countFreeBytes() > memory.getLimitBytes() / RESERVE_DIVISOR;
    }

    private boolean hasSpace() {
        return memory.getUsedBytes() < memory.getLimitBytes() / LIMIT_DIVISOR && hasReserve();
    }

    /**
     * Returns at least those entries of the durable {@code ranges} whose keys have {@code keyHashes}. An earlier result is
     * not used afterwards.
     */
    EntrySource openEntries(List<TimeRange> ranges, int[] keyHashes) {
        return new Reader(ranges, keyHashes);
    }

    /** Reads all entries of a durable range from the changelog, without the cache. */
    EntrySource fetchEntries(long fromTime, long toTime) {
        return new FetchedEntries(changelog, fromTime, toTime);
    }

    /** Reads one <b>piece</b> after another: the part of a range that is in one segment, or between two. */
    private final class Reader implements EntrySource {
        private final ArrayDeque<TimeRange> remainingRanges;
        private final int[] keyHashes;
        private final StateEntry storedEntry = new StateEntry();
        private final BitSet markedOffsets = new BitSet();
        private final EntryCombiner sums = rules.createStoredCombiner();
        private TimeRange piece = new TimeRange(0, 0);
        private @Nullable HistorySegment segment;
        private int nextOffset;
        private @Nullable EntrySource fetched;
        private boolean isBuilding;
        private long segmentStart;
        private long lastTime;
        private @Nullable StateEntry entry;

        Reader(List<TimeRange> ranges, int[] keyHashes) {
            remainingRanges = new ArrayDeque<>(ranges);
            this.keyHashes = keyHashes;
        }

        @Override
        public @Nullable StateEntry peekEntry(WorkBudget work) {
            while (entry == null && !isFinished()) {
                if (segment != null) {
                    readStoredEntry(segment, work);
                } else if (fetched != null) {
                    if (!readFetchedEntry(fetched, work)) {
                        break;
                    }
                } else if (work.isAvailable()) {
                    openPiece(work);
                } else {
                    break;
                }
            }
            return entry;
        }

        private void openPiece(WorkBudget work) {
            TimeRange range = remainingRanges.remove();
            Map.Entry<Long, HistorySegment> floor = segments.floorEntry(range.fromTime());
            long endTime;
            if (floor != null && floor.getValue().range.toTime() > range.fromTime()) {
                segment = floor.getValue();
                segment.usedTime = durableTime;
                markedOffsets.clear();
                segment.markEntries(keyHashes, markedOffsets);
                nextOffset = 0;
                work.chargeScans(keyHashes.length);
                endTime = Math.min(range.toTime(), segment.range.toTime());
            } else {
                Long nextStart = segments.ceilingKey(range.fromTime());
                endTime = nextStart == null ? range.toTime() : Math.min(range.toTime(), nextStart);
                fetched = fetchEntries(range.fromTime(), endTime);
                startSegment(range.fromTime());
            }
            work.chargeEntries(1);
            piece = new TimeRange(range.fromTime(), endTime);
            if (endTime < range.toTime()) {
                remainingRanges.push(new TimeRange(endTime, range.toTime()));
            }
        }

        private void readStoredEntry(HistorySegment source, WorkBudget work) {
            int offset = markedOffsets.nextSetBit(nextOffset);
            if (offset >= 0) {
                nextOffset = storedEntry.decodeEntry(source.entries, offset, source.range.fromTime());
            }
            if (offset < 0 || storedEntry.getTime() >= piece.toTime()) {
                segment = null;
            } else if (storedEntry.getTime() >= piece.fromTime()) {
                entry = storedEntry;
            } else {
                work.chargeScans(1);
            }
        }

        /** Returns false if it waits for the changelog. */
        private boolean readFetchedEntry(EntrySource source, WorkBudget work) {
            StateEntry next = source.peekEntry(work);
            if (next == null) {
                if (source.isFinished()) {
                    finishSegment(piece.toTime());
                    fetched = null;
                }
                return fetched == null;
            }
            if (isBuilding) {
                addToSegment(next, source.getArray());
                work.chargeScans(2);
            }
            entry = next;
            return true;
        }

        private void addToSegment(StateEntry next, byte[] array) {
            long time = next.getTime();
            if (sums.getByteCount() + (long) MAX_EXTRA_ENTRY_BYTES * sums.getEntryCount() > TARGET_SEGMENT_BYTES
                    && time > lastTime) {
                finishSegment(time);
                startSegment(time);
            }
            lastTime = time;
            if (sums.getByteCount() <= HistorySegment.MAX_BYTES) {
                sums.addEntry(
                        rules.findSlideEnd(time),
                        time,
                        next.getValue(),
                        array,
                        next.getKeyOffset(),
                        next.getKeyLength());
            }
        }

        private void startSegment(long time) {
            isBuilding = hasSpace();
            segmentStart = time;
            sums.clearEntries();
        }

        private void finishSegment(long toTime) {
            HistorySegment built =
                    isBuilding ? HistorySegment.createSegment(new TimeRange(segmentStart, toTime), sums) : null;
            if (built != null) {
                built.usedTime = durableTime;
                segments.put(built.range.fromTime(), built);
                memory.addBytes(built.countMemoryBytes());
            }
        }

        @Override
        public byte[] getArray() {
            return segment != null
                    ? segment.entries
                    : Objects.requireNonNull(fetched).getArray();
        }

        @Override
        public void removeEntry() {
            entry = null;
            if (fetched != null) {
                fetched.removeEntry();
            }
        }

        @Override
        public boolean isFinished() {
            return segment == null && fetched == null && remainingRanges.isEmpty();
        }
    }
}
