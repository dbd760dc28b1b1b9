package dev.gangway.operators.pipeline;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** The documented corrections of one stage. It recounts all events after each round, and shares no code with the operators. */
final class CorrectionModel {
    private static final String WINDOW_END = " \"window_end\":";

    private final JobSpec.Window window;
    private final List<Event> copies;
    private final Predicate<Event> isCorrectable;
    private final long historyStart;

    private record RowId(String key, long windowEnd) {}

    CorrectionModel(JobSpec.Window stage, List<Event> copies, Predicate<Event> isCorrectable, long historyStart) {
        WindowRules rules = stage.rules();
        window = stage.replaceRules(
                new WindowRules(rules.extraKeyFields(), rules.where(), rules.aggregates(), rules.having(), List.of()));
        this.copies = copies;
        this.isCorrectable = isCorrectable;
        this.historyStart = historyStart;
    }

    /** Each as its round's end, whether it is a deletion, and a row of {@link RuleModel#listRows}. Unordered. */
    List<String> listCorrections() {
        boolean hasLateRows = window.emit() == JobSpec.Emit.ON_EVENT && window.findLargestSizeMs() > window.slideMs();
        long intervalMs = hasLateRows ? window.slideMs() * (long) Math.ceil(1000.0 / window.slideMs()) : 1000;
        Map<RowId, String> values = recountRows(Long.MIN_VALUE);
        List<String> corrections = new ArrayList<>();
        for (long roundEnd : copies.stream()
                .filter(Event::isLate)
                .mapToLong(copy -> (Math.floorDiv(copy.effectiveTime(), intervalMs) + 1) * intervalMs)
                .distinct()
                .toArray()) {
            Map<RowId, String> recounted = recountRows(roundEnd);
            Set<RowId> ids = new HashSet<>(values.keySet());
            ids.addAll(recounted.keySet());
            for (RowId id : ids) {
                String row = recounted.get(id);
                if (!Objects.equals(values.get(id), row)) {
                    corrections.add(roundEnd + " " + (row == null ? "true " + values.get(id) : "false " + row));
                }
            }
            values = recounted;
        }
        return corrections;
    }

    /** The rows of a job in which no correctable event before {@code effectiveTime} was late. */
    private Map<RowId, String> recountRows(long effectiveTime) {
        List<Event> events = copies.stream()
                .map(copy -> copy.effectiveTime() < effectiveTime && isCorrectable.test(copy)
                        ? new Event(copy.id(), copy.key(), copy.eventTime(), copy.eventTime(), 0, copy.offset(), false)
                        : copy)
                .toList();
        Map<RowId, String> rows = new HashMap<>();
        for (String row : RuleModel.listRows(window, events, historyStart)) {
            int keyEnd = row.indexOf(WINDOW_END);
            long windowEnd = Long.parseLong(row, keyEnd + WINDOW_END.length(), row.indexOf(',', keyEnd), 10);
            rows.put(new RowId(row.substring(0, keyEnd), windowEnd), row);
        }
        return rows;
    }
}
