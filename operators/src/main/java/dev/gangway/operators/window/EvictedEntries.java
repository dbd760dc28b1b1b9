package dev.gangway.operators.window;

import dev.gangway.operators.cold.ColdStore;
import dev.gangway.operators.state.MemoryAccount;

/**
 * The on-time entries around the start of one size's window, read back from the changelog after they have left the key
 * group's log. They reach from the oldest start that an undo may need up to {@link #getLoadedThrough}.
 */
final class EvictedEntries {
    final long sizeMs;
    final WindowLog.Cursor cursor;
    private final WindowLog log;
    private long loadedThrough = Long.MIN_VALUE;

    EvictedEntries(long sizeMs, boolean inlinesKeys, EntryBlock block, MemoryAccount memory) {
        this.sizeMs = sizeMs;
        log = new WindowLog(inlinesKeys, memory);
        cursor = log.createCursor(block);
    }

    long getLoadedThrough() {
        return loadedThrough;
    }

    /** The size of the entries that are kept only for an undo. */
    long countExpiredBytes() {
        return log.getByteCount() - cursor.countRemainingBytes();
    }

    /** Drops the entries, and continues with those from {@code time} on. */
    void restartAt(long time) {
        log.releaseBefore(Long.MAX_VALUE);
        loadedThrough = time;
    }

    void appendChangelog(ColdStore.Changelog changelog, WindowEntries entries) {
        changelog.batches().forEach(batch -> entries.copyOnTimeEntries(batch, log));
        loadedThrough = changelog.endTime();
    }

    void releaseBefore(long minHorizon) {
        log.releaseBefore(minHorizon - sizeMs);
    }
}
