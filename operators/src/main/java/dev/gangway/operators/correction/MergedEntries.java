package dev.gangway.operators.correction;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.state.StateEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges a key's changelog entries and moved entries by time, and writes what the windows of a {@link KeyReplay} count, in chunks. */
final class MergedEntries {
    /** A chunk ends at the first change of time after this many entries of any key, or after this many bytes. */
    private static final int CHUNK_ENTRY_COUNT = 1024;

    private static final int CHUNK_BYTES = 16 << 10;

    private final CorrectionRules rules;
    private final LateKey lateKey;
    private final HistoryScan scan;
    private final KeyHistory history;
    private final EntrySource entries;
    private final List<KeyHistory.MovedEntry> movedEntries;
    private final ByteWriter tuple = new ByteWriter(64);
    private final long startTime;
    private int movedIndex;
    private long writtenThrough;
    private long lastEntryTime;
    private int chunkEntryCount;
    private int chunkBytes;

    /** Ignores the entries below {@code fromTime}, and those before the first window. */
    MergedEntries(CorrectionRules rules, LateKey lateKey, HistoryScan scan, EntrySource entries, long fromTime) {
        this.rules = rules;
        this.lateKey = lateKey;
        this.scan = scan;
        this.entries = entries;
        history = scan.getHistory(lateKey);
        movedEntries = history.sortMovedEntries();
        startTime = Math.max(fromTime, rules.findWindowStart(lateKey.firstWindowEnd()));
        writtenThrough = fromTime;
        lastEntryTime = startTime;
    }

    /** The end of the last chunk. */
    long getWrittenThrough() {
        return writtenThrough;
    }

    /**
     * Continues a chunk, which ends at or before {@code toTime}, for the windows that are not null. Returns true at its end, where they
     * have exactly the entries below {@link #getWrittenThrough}.
     */
    boolean writeChunk(
            long toTime, @Nullable ChangelogWriter current, @Nullable ChangelogWriter recounted, WorkBudget work) {
        while (work.isAvailable()) {
            StateEntry entry = entries.peekEntry(work);
            if (entry == null && !entries.isFinished()) {
                return false;
            }
            long entryTime = entry == null ? Long.MAX_VALUE : entry.getTime();
            long movedTime = movedIndex < movedEntries.size()
                    ? movedEntries.get(movedIndex).time()
                    : Long.MAX_VALUE;
            long time = Math.min(Math.min(entryTime, movedTime), toTime);
            boolean isFull = chunkEntryCount >= CHUNK_ENTRY_COUNT || chunkBytes >= CHUNK_BYTES;
            if (time == toTime || (isFull && time > lastEntryTime)) {
                writtenThrough = time;
                chunkEntryCount = 0;
                chunkBytes = 0;
                return true;
            }
            chunkEntryCount++;
            lastEntryTime = Math.max(lastEntryTime, time);
            work.chargeScans(1);
            if (entry != null && entryTime == time) {
                addEntry(entry, current, recounted, work);
                entries.removeEntry();
            } else {
                addMovedEntry(movedEntries.get(movedIndex++), current, recounted, work);
            }
        }
        return false;
    }

    private void addEntry(
            StateEntry entry, @Nullable ChangelogWriter current, @Nullable ChangelogWriter recounted, WorkBudget work) {
        byte[] array = entries.getArray();
        boolean isCorrectable = rules.isCorrectable(entry);
        if (entry.getTime() < startTime
                || (isCorrectable && rules.findRoundEnd(entry.getTime()) < lateKey.roundEnd())
                || !history.hasKey(array, entry.getKeyOffset())
                || scan.isInBase(history, entry)) {
            return;
        }
        work.chargeEntries(1);
        rules.copyTuple(entry, array, tuple);
        chunkBytes += tuple.getLength();
        writeEntry(current, entry.getTime(), entry.getValue(), tuple.getArray(), tuple.getLength());
        if (!isCorrectable) {
            writeEntry(recounted, entry.getTime(), entry.getValue(), tuple.getArray(), tuple.getLength());
        }
    }

    private void addMovedEntry(
            KeyHistory.MovedEntry entry,
            @Nullable ChangelogWriter current,
            @Nullable ChangelogWriter recounted,
            WorkBudget work) {
        if (entry.time() < startTime || entry.roundEnd() > lateKey.roundEnd()) {
            return;
        }
        work.chargeEntries(1);
        chunkBytes += entry.tuple().length;
        writeEntry(recounted, entry.time(), entry.increment(), entry.tuple(), entry.tuple().length);
        if (entry.roundEnd() < lateKey.roundEnd()) {
            writeEntry(current, entry.time(), entry.increment(), entry.tuple(), entry.tuple().length);
        }
    }

    private static void writeEntry(
            @Nullable ChangelogWriter window, long time, long increment, byte[] tuple, int tupleLength) {
        if (window != null) {
            window.appendEntry(time, increment, tuple, 0, tupleLength);
        }
    }
}
