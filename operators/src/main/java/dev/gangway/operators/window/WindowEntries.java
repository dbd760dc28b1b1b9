package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.state.ChangelogReader;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.StateEntry;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import org.jspecify.annotations.Nullable;

/** The logs of a key group's entries. A batch without late entries or included fields is only copied. */
final class WindowEntries {
    /** The on-time entries of the largest window, without included fields. */
    final WindowLog onTimeLog;
    /** The late entries that a window counts, until they are committed: {@link LateEntryIndex} expires them. */
    final WindowLog lateLog;
    /** If the stage includes fields, all entries whose rows are not committed. */
    final @Nullable WindowLog eventLog;

    /** Of the entries that a window has counted. */
    final LatenessBound lateness = new LatenessBound();

    private final WindowScratch scratch = WindowScratch.getCurrent();
    private final TupleLayout tuples;
    private final Slide slide;
    private final long largestSizeMs;

    WindowEntries(JobSpec.Window window, MemoryAccount memory) {
        boolean inlinesKeys = window.rules().aggregates().isEmpty();
        long distinctCount = window.rules().aggregates().stream()
                .filter(aggregate -> aggregate.function() == WindowRules.Function.COUNT_DISTINCT)
                .count();
        onTimeLog = new WindowLog(inlinesKeys, 1 + (int) distinctCount, memory);
        lateLog = new WindowLog(inlinesKeys, memory);
        eventLog = window.rules().includedFields().isEmpty() ? null : new WindowLog(inlinesKeys, memory);
        tuples = new TupleLayout(window.rules());
        slide = new Slide(window.slideMs());
        largestSizeMs = window.findLargestSizeMs();
    }

    /** Above the time of every entry. */
    long getEndTime() {
        return onTimeLog.getEndTime();
    }

    /** Throws {@link IllegalStateException} if the batch has an entry below {@code minTime} or {@link #getEndTime}. */
    void appendBatch(byte[] batch, int offset, int length, long minTime) {
        ChangelogReader reader = scratch.reader;
        reader.wrapBatch(batch, offset, length, Math.max(minTime, getEndTime()));
        if (eventLog != null) {
            copyEntries(batch, reader, eventLog);
            reader.wrapBatch(batch, offset, length, Long.MIN_VALUE);
        }
        distributeEntries(batch, reader, onTimeLog, lateLog);
    }

    /** Appends to {@code log} what {@link #appendBatch} appends to {@link #onTimeLog}. */
    void copyOnTimeEntries(byte[] batch, WindowLog log) {
        scratch.reader.wrapBatch(batch, 0, batch.length, Long.MIN_VALUE);
        distributeEntries(batch, scratch.reader, log, null);
    }

    private void distributeEntries(byte[] batch, ChangelogReader reader, WindowLog onTime, @Nullable WindowLog late) {
        if (eventLog == null && reader.hasOnlyEvenValues()) {
            copyEntries(batch, reader, onTime);
        } else {
            splitEntries(batch, reader, onTime, late);
        }
    }

    private static void copyEntries(byte[] batch, ChangelogReader reader, WindowLog log) {
        do {
            log.appendEntries(
                    batch, reader.getNextOffset(), reader.getLimit(), reader.getBaseTime(), reader.getRunEndTime());
        } while (reader.moveToNextRun());
    }

    private void splitEntries(byte[] batch, ChangelogReader reader, WindowLog onTime, @Nullable WindowLog late) {
        ByteWriter onTimeEntries = scratch.onTimeEntries;
        ByteWriter lateEntries = scratch.lateEntries;
        ByteWriter tuple = scratch.tuple;
        onTimeEntries.clear();
        lateEntries.clear();
        long baseTime = reader.getBaseTime();
        while (reader.readNextEntry()) {
            long increment = reader.getValue();
            if (!isTooLate(reader.getTime(), increment)) {
                if (Increments.isLate(increment)) {
                    lateness.addEntry(reader.getTime(), Increments.getLatenessMs(increment));
                }
                tuple.clear();
                tuples.copyWithoutIncludedFields(batch, reader.getKeyOffset(), tuple);
                ByteWriter target = Increments.isLate(increment) ? lateEntries : onTimeEntries;
                StateEntry.writeEntry(
                        target, reader.getTime() - baseTime, increment, tuple.getArray(), 0, tuple.getLength());
            }
        }
        onTime.appendEntries(onTimeEntries.getArray(), 0, onTimeEntries.getLength(), baseTime, reader.getTimestamp());
        if (late != null) {
            late.appendEntries(lateEntries.getArray(), 0, lateEntries.getLength(), baseTime, reader.getTimestamp());
        }
    }

    /** Whether no window counts an entry. Only corrections need it. */
    boolean isTooLate(long time, long increment) {
        return Increments.isLate(increment)
                && slide.isTooLate(time - Increments.getLatenessMs(increment), time, largestSizeMs);
    }

    /** See {@link WindowLog#truncateFrom}. */
    void truncateFrom(long time) {
        onTimeLog.truncateFrom(time);
        lateLog.truncateFrom(time);
        if (eventLog != null) {
            eventLog.truncateFrom(time);
        }
    }

    /**
     * Frees the entries that no window from {@code minWindowEnd} on needs.
     *
     * @param addedThrough the entries below it have been counted
     */
    void releaseBefore(long minWindowEnd, long addedThrough) {
        onTimeLog.releaseBefore(minWindowEnd - largestSizeMs);
        lateLog.releaseBefore(Math.max(minWindowEnd - largestSizeMs, Math.min(minWindowEnd, addedThrough)));
        if (eventLog != null) {
            eventLog.releaseBefore(minWindowEnd);
        }
    }
}
