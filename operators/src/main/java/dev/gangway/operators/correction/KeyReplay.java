package dev.gangway.operators.correction;

import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.window.WindowKeyGroup;
import dev.gangway.protocol.job.Watermarks;
import java.nio.ByteBuffer;
import java.util.Arrays;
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

    private final CorrectionRules rules;
    private final LateKey lateKey;
    private final MergedEntries entries;
    private final ReplayedWindow current;
    private final ReplayedWindow recounted;

    /** The windows have exactly the entries below this time, while they write rows. */
    private long inputWatermark = Watermarks.MIN;

    /** Each window keeps about {@code maxHotBytes} of its newest entries, and as much of those that expire. */
    KeyReplay(
            CorrectionRules rules,
            LateKey lateKey,
            HistoryScan scan,
            MemoryAccount memory,
            long maxHotBytes,
            WorkBudget work) {
        this.rules = rules;
        this.lateKey = lateKey;
        entries = new MergedEntries(rules, lateKey, scan, scan.openEntries(lateKey), Watermarks.MIN);
        current = createWindow(scan, false, memory, maxHotBytes);
        recounted = createWindow(scan, true, memory, maxHotBytes);
        work.chargeEntries(SETUP_WORK);
    }

    private ReplayedWindow createWindow(HistoryScan scan, boolean isRecount, MemoryAccount memory, long maxHotBytes) {
        WindowKeyGroup state = scan.createWindow(lateKey, memory);
        return new ReplayedWindow(
                state, maxHotBytes, readAhead -> new ReplayEviction(rules, lateKey, scan, isRecount, readAhead));
    }

    /** Returns whether all corrections are written. */
    boolean writeCorrections(WorkBudget work, CorrectionWriter corrections) {
        while (work.isAvailable()) {
            ReplayedWindow lagging = current.getEmittedThrough() <= recounted.getEmittedThrough() ? current : recounted;
            if (lagging.getEmittedThrough() < inputWatermark) {
                if (!lagging.emitRows(inputWatermark, work)) {
                    break;
                }
                compareRows(corrections);
            } else if (inputWatermark == lateKey.lastWindowEnd()) {
                current.releaseMemory();
                recounted.releaseMemory();
                return true;
            } else if (entries.writeChunk(lateKey.lastWindowEnd(), current.entries, recounted.entries, work)) {
                inputWatermark = entries.getWrittenThrough();
            } else {
                break;
            }
        }
        return false;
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
