package dev.gangway.operators.correction;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.cold.ColdStore;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.window.ReadAhead;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Bounds the entries that one window of a {@link KeyReplay} keeps. It reads an evicted entry again only if that expires during the replay. */
final class ReplayEviction {
    private final CorrectionRules rules;
    private final LateKey lateKey;
    private final HistoryScan scan;
    private final boolean isRecount;
    private final ReadAhead readAhead;
    private final Map<Integer, MergedEntries> entriesBySizeIndex = new HashMap<>();
    private final ChangelogWriter writer = new ChangelogWriter();
    private final List<byte[]> batches = new ArrayList<>();

    ReplayEviction(CorrectionRules rules, LateKey lateKey, HistoryScan scan, boolean isRecount, ReadAhead readAhead) {
        this.rules = rules;
        this.lateKey = lateKey;
        this.scan = scan;
        this.isRecount = isRecount;
        this.readAhead = readAhead;
        writer.start(BatchSink.collectInto(batches), 0);
    }

    void evictEntries() {
        readAhead.releaseEntries(Long.MAX_VALUE);
        readAhead.evictExcessEntries(lateKey.lastWindowEnd());
    }

    /** Continues with the chunk that the window waits for, if any. Returns whether the window can move. */
    boolean loadEntries(WorkBudget work) {
        if (!readAhead.awaitsEntries()) {
            return true;
        }
        int sizeIndex = 0;
        while (!readAhead.lacksNextSlide(sizeIndex)) {
            sizeIndex++;
        }
        long fromTime = readAhead.getLoadedThrough(sizeIndex);
        long lastStart = lateKey.lastWindowEnd() - rules.getSizeMs(sizeIndex);
        MergedEntries entries = entriesBySizeIndex.get(sizeIndex);
        if (entries == null || entries.getWrittenThrough() != fromTime) {
            entries =
                    new MergedEntries(rules, lateKey, scan, scan.reopenEntries(lateKey, fromTime, lastStart), fromTime);
            entriesBySizeIndex.put(sizeIndex, entries);
        }
        long toTime = Math.min(lastStart, readAhead.getResidentFrom());
        if (!entries.writeChunk(toTime, isRecount ? null : writer, isRecount ? writer : null, work)) {
            return false;
        }
        writer.finishBatch();
        readAhead.appendChangelog(sizeIndex, new ColdStore.Changelog(batches, entries.getWrittenThrough()));
        batches.clear();
        return true;
    }
}
