package dev.gangway.verifier.recount;

import dev.gangway.verifier.job.Job;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Computes the rows of one key in a range of window ends, as if some of its late copies had been on time. It is used once. */
final class KeyRecount {
    /**
     * {@code count} canonical copies with the same times and {@link RuleInput} values.
     *
     * @param plainEnd the first window end after the event time
     * @param lateEnd the first window end after the effective time
     * @param roundMs the round of corrections from which they count as on time
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Duplicates(long plainEnd, long lateEnd, long roundMs, int count, long[] values) {}

    /** {@code includedHash} is 0 unless {@code having} reads included fields. */
    record RowId(long windowEnd, long includedHash) {
        static final Comparator<RowId> ORDER =
                Comparator.comparingLong(RowId::windowEnd).thenComparingLong(RowId::includedHash);
    }

    private record Change(long windowEnd, Duplicates copies, int sizeIndex, int sign) {}

    private static final long KEY = 0;

    private final Job.Window window;
    private final @Nullable RuleTable ruleTable;
    private final long[] row;

    KeyRecount(Job job, Job.Window window, ValueTable valueTable) {
        this.window = window;
        ruleTable = window.hasRules() ? new RuleTable(job, window, valueTable) : null;
        row = new long[RowMatcher.COUNTS + window.sizesMs().size() + RuleTable.countRowLongs(window)];
    }

    /** Returns the rows after the round at {@code roundMs}, in the layout of {@link RowMatcher}. */
    Map<RowId, long[]> computeRows(List<Duplicates> allCopies, long roundMs, long firstEnd, long lastEnd) {
        List<Change> changes = new ArrayList<>();
        NavigableSet<Long> windowEnds = new TreeSet<>();
        int largestIndex = window.sizesMs().indexOf(window.findLargestSizeMs());
        for (Duplicates copies : allCopies) {
            long startEnd = copies.roundMs() <= roundMs ? copies.plainEnd() : copies.lateEnd();
            for (int sizeIndex = 0; sizeIndex < window.sizesMs().size(); sizeIndex++) {
                long expiryEnd = copies.plainEnd() + window.sizesMs().get(sizeIndex);
                if (expiryEnd <= Math.max(startEnd, firstEnd) || startEnd > lastEnd) {
                    continue;
                }
                if (startEnd < firstEnd) {
                    applyChange(new Change(startEnd, copies, sizeIndex, 1));
                } else {
                    changes.add(new Change(startEnd, copies, sizeIndex, 1));
                    windowEnds.add(startEnd);
                }
                if (expiryEnd <= lastEnd) {
                    changes.add(new Change(expiryEnd, copies, sizeIndex, -1));
                }
            }
        }
        if (window.emitsEveryWindow()) {
            LongStream.iterate(firstEnd, end -> end <= lastEnd, end -> end + window.slideMs())
                    .forEach(windowEnds::add);
        }
        changes.sort(Comparator.comparingLong(Change::windowEnd));

        Map<RowId, long[]> rows = new HashMap<>();
        boolean selectsEvents = !window.rules().listHavingFields().isEmpty();
        int appliedCount = 0;
        for (long windowEnd : windowEnds) {
            if (ruleTable != null) {
                ruleTable.finishSlide();
            }
            List<long[]> events = new ArrayList<>();
            while (appliedCount < changes.size() && changes.get(appliedCount).windowEnd() <= windowEnd) {
                Change change = changes.get(appliedCount++);
                applyChange(change);
                if (selectsEvents && change.sign() > 0 && change.sizeIndex() == largestIndex) {
                    events.add(change.copies().values());
                }
            }
            if (row[RowMatcher.COUNTS + largestIndex] > 0) {
                addRows(windowEnd, selectsEvents ? events : List.of(new long[RuleInput.VALUES]), rows);
            }
        }
        return rows;
    }

    /** {@code events} has the {@link RuleInput} longs of each row's event. */
    private void addRows(long windowEnd, List<long[]> events, Map<RowId, long[]> rows) {
        Map<String, @Nullable Object> results =
                ruleTable == null ? Map.of() : ruleTable.completeRow(KEY, windowEnd, row);
        for (long[] event : events) {
            if (ruleTable == null || ruleTable.satisfiesHaving(results, event[RuleInput.HAVING_HASH])) {
                rows.put(new RowId(windowEnd, event[RuleInput.INCLUDED_HASH]), row.clone());
            }
        }
    }

    private void applyChange(Change change) {
        row[RowMatcher.COUNTS + change.sizeIndex()] +=
                (long) change.sign() * change.copies().count();
        if (ruleTable != null) {
            ruleTable.addValues(KEY, change.sizeIndex(), change.copies().values(), 0, change.sign());
        }
    }
}
