package dev.gangway.operators.correction;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.StateEntry;
import dev.gangway.protocol.job.Watermarks;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Computes the corrections of one {@link LateKey}, by increasing window end. It replays the key's entries through two
 * window states, and writes the rows in which they differ.
 *
 * <p>Both get the correctable events of earlier rounds at their event times. The first gets those of this round as the
 * late events that they were, so its rows are the current values: the earlier rounds' result before this round's start,
 * and the first rows after it. The second gets them at their event times too, so its rows are the plain recount.
 */
final class KeyReplay {
    /** About the work of creating the window states. */
    private static final int SETUP_WORK = 64;

    /** The windows count their entries, and free the expired ones, after about this many. */
    private static final int CHUNK_ENTRY_COUNT = 1024;

    private final CorrectionRules rules;
    private final LateKey lateKey;
    private final HistoryScan scan;
    private final KeyHistory history;
    private final long startTime;
    private final EntrySource entries;
    private final List<KeyHistory.MovedEntry> movedEntries;
    private final ReplayedWindow current;
    private final ReplayedWindow recounted;
    private final ByteWriter tuple = new ByteWriter(64);
    private int movedIndex;

    /** The windows have exactly the entries below this time, while they write rows. */
    private long inputWatermark = Watermarks.MIN;

    private long lastEntryTime;
    private int chunkEntryCount;

    KeyReplay(CorrectionRules rules, LateKey lateKey, HistoryScan scan, MemoryAccount memory, WorkBudget work) {
        this.rules = rules;
        this.lateKey = lateKey;
        startTime = rules.findWindowStart(lateKey.firstWindowEnd());
        entries = scan.openEntries(lateKey);
        this.scan = scan;
        history = scan.getHistory(lateKey);
        movedEntries = history.sortMovedEntries();
        current = scan.createWindow(lateKey, memory);
        recounted = scan.createWindow(lateKey, memory);
        work.chargeEntries(SETUP_WORK);
    }

    /** Returns whether all corrections are written. */
    boolean writeCorrections(WorkBudget work, CorrectionWriter corrections) {
        while (work.isAvailable()) {
            ReplayedWindow lagging = current.getEmittedThrough() <= recounted.getEmittedThrough() ? current : recounted;
            if (lagging.getEmittedThrough() < inputWatermark) {
                lagging.emitRows(inputWatermark, work);
                compareRows(corrections);
            } else if (inputWatermark == lateKey.lastWindowEnd()) {
                current.releaseMemory();
                recounted.releaseMemory();
                return true;
            } else if (!addEntries(work)) {
                break;
            }
        }
        return false;
    }

    /** Merges the next entries into the windows. Returns false unless it has raised {@link #inputWatermark}. */
    private boolean addEntries(WorkBudget work) {
        while (work.isAvailable()) {
            StateEntry entry = entries.peekEntry(work);
            if (entry == null && !entries.isFinished()) {
                return false;
            }
            long entryTime = entry == null ? Long.MAX_VALUE : entry.getTime();
            long movedTime = movedIndex < movedEntries.size()
                    ? movedEntries.get(movedIndex).time()
                    : Long.MAX_VALUE;
            long time = Math.min(Math.min(entryTime, movedTime), lateKey.lastWindowEnd());
            if (time == lateKey.lastWindowEnd() || (chunkEntryCount >= CHUNK_ENTRY_COUNT && time > lastEntryTime)) {
                inputWatermark = time;
                chunkEntryCount = 0;
                return true;
            }
            chunkEntryCount++;
            lastEntryTime = time;
            work.chargeScans(1);
            if (entry != null && entryTime == time) {
                addEntry(entry, work);
                entries.removeEntry();
            } else {
                addMovedEntry(movedEntries.get(movedIndex++), work);
            }
        }
        return false;
    }

    private void addEntry(StateEntry entry, WorkBudget work) {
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
        current.addEntry(entry.getTime(), entry.getValue(), tuple.getArray(), tuple.getLength());
        if (!isCorrectable) {
            recounted.addEntry(entry.getTime(), entry.getValue(), tuple.getArray(), tuple.getLength());
        }
    }

    private void addMovedEntry(KeyHistory.MovedEntry entry, WorkBudget work) {
        if (entry.time() < startTime || entry.roundEnd() > lateKey.roundEnd()) {
            return;
        }
        work.chargeEntries(1);
        recounted.addEntry(entry.time(), entry.increment(), entry.tuple(), entry.tuple().length);
        if (entry.roundEnd() < lateKey.roundEnd()) {
            current.addEntry(entry.time(), entry.increment(), entry.tuple(), entry.tuple().length);
        }
    }

    private void compareRows(CorrectionWriter corrections) {
        long emittedThrough = Math.min(current.getEmittedThrough(), recounted.getEmittedThrough());
        while (true) {
            long windowEnd = Math.min(current.peekWindowEnd(), recounted.peekWindowEnd());
            if (windowEnd > emittedThrough) {
                return;
            }
            SortedMap<ByteBuffer, byte[]> currentRows = pollRows(current, windowEnd);
            pollRows(recounted, windowEnd).forEach((identity, row) -> {
                if (!Arrays.equals(currentRows.remove(identity), row)) {
                    corrections.writeCorrection(lateKey, row, false);
                }
            });
            currentRows.values().forEach(row -> corrections.writeCorrection(lateKey, row, true));
        }
    }

    /** The rows of {@code windowEnd} by their identity. Those with one identity are equal. */
    private SortedMap<ByteBuffer, byte[]> pollRows(ReplayedWindow window, long windowEnd) {
        SortedMap<ByteBuffer, byte[]> rows = new TreeMap<>();
        for (byte[] row; (row = window.pollRow(windowEnd)) != null; ) {
            byte[] trimmed = rules.trimRow(row, windowEnd);
            rows.put(rules.findIdentity(trimmed), trimmed);
        }
        return rows;
    }
}
