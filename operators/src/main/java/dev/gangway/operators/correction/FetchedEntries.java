package dev.gangway.operators.correction;

import dev.gangway.operators.state.ChangelogRange;
import dev.gangway.operators.state.ChangelogReader;
import dev.gangway.operators.state.StateEntry;
import org.jspecify.annotations.Nullable;

/** The entries of all keys in a time range of the changelog. */
final class FetchedEntries implements EntrySource {
    private final ChangelogReader entry = new ChangelogReader();
    private final ChangelogRange range;
    private final long fromTime;
    private final long toTime;
    private byte[] array = new byte[0];
    private boolean hasEntry;

    FetchedEntries(ChangelogRange.Source changelog, long fromTime, long toTime) {
        this.fromTime = fromTime;
        this.toTime = toTime;
        range = changelog.openRange(fromTime, toTime);
    }

    @Override
    public @Nullable StateEntry peekEntry(WorkBudget work) {
        while (!hasEntry) {
            if (entry.readNextEntry()) {
                hasEntry = entry.getTime() >= fromTime && entry.getTime() < toTime;
                continue;
            }
            byte[] batch = range.pollBatch();
            if (batch == null) {
                return null;
            }
            array = batch;
            entry.wrapBatch(batch, 0, batch.length, Long.MIN_VALUE);
        }
        return entry;
    }

    @Override
    public byte[] getArray() {
        return array;
    }

    @Override
    public void removeEntry() {
        hasEntry = false;
    }

    @Override
    public boolean isFinished() {
        return range.isFinished();
    }
}
