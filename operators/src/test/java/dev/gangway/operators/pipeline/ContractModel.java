package dev.gangway.operators.pipeline;

import dev.gangway.protocol.job.JobSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The documented results of a job, computed naively from all of its input. It shares no code with the operators. */
final class ContractModel {
    private static final Comparator<Event> CANONICAL_ORDER = Comparator.comparingLong(Event::effectiveTime)
            .thenComparing(Event::isLate)
            .thenComparingInt(Event::partition)
            .thenComparingLong(Event::offset);

    private final JobSpec job;
    private final List<Event> events;
    private final List<Event> canonicalCopies = new ArrayList<>();

    ContractModel(JobSpec job, List<Event> events) {
        this.job = job;
        this.events = events;
        Map<String, Long> canonicalTimes = new HashMap<>();
        for (Event event : events.stream().sorted(CANONICAL_ORDER).toList()) {
            Long canonicalTime = canonicalTimes.get(event.id());
            boolean duplicate = job.deduplicate() != null
                    && canonicalTime != null
                    && event.effectiveTime() - canonicalTime
                            <= job.deduplicate().retentionMs();
            if (!event.malformed() && !duplicate) {
                canonicalTimes.put(event.id(), event.effectiveTime());
                canonicalCopies.add(event);
            }
        }
    }

    List<Event> getCanonicalCopies() {
        return canonicalCopies;
    }

    List<String> listUniqueRows() {
        return job.deduplicate() == null
                ? List.of()
                : canonicalCopies.stream().map(Event::formatValue).toList();
    }

    /** Each row as "key reason partition offset watermark". */
    List<String> listExceptions() {
        return Stream.of(
                        events.stream().filter(Event::malformed).map(event -> formatException(event, "malformed")),
                        canonicalCopies.stream().filter(Event::isLate).map(event -> formatException(event, "late")),
                        formatProblems(RuleModel::lacksKey, "missing_key"),
                        formatProblems(RuleModel::hasInvalidValue, "invalid_value"))
                .flatMap(rows -> rows)
                .toList();
    }

    private Stream<String> formatProblems(BiPredicate<JobSpec.Window, Event> hasProblem, String reason) {
        return canonicalCopies.stream()
                .filter(event -> job.windows().stream().anyMatch(window -> hasProblem.test(window, event)))
                .map(event -> formatException(event, reason));
    }

    private String formatException(Event event, String reason) {
        return (event.malformed() || job.deduplicate() == null ? null : event.id()) + " " + reason + " "
                + event.partition() + " " + event.offset() + " " + event.effectiveTime();
    }

    List<String> listRuleRows(JobSpec.Window window, long historyStart) {
        return RuleModel.listRows(window, canonicalCopies, historyStart);
    }

    /** For each key with rows, its rows as window_end and counts, in increasing window_end. */
    Map<String, List<List<Long>>> listCountRows(JobSpec.Window window, long historyStart) {
        Map<String, List<List<Long>>> rows = new HashMap<>();
        canonicalCopies.stream().collect(Collectors.groupingBy(Event::key)).forEach((key, copies) -> {
            for (long windowEnd : findWindowEnds(window, copies)) {
                List<Long> row = new ArrayList<>(List.of(windowEnd));
                for (long sizeMs : window.sizesMs()) {
                    row.add(copies.stream()
                            .filter(copy -> isCounted(copy, windowEnd, sizeMs))
                            .count());
                }
                if (windowEnd - window.findLargestSizeMs() >= historyStart) {
                    rows.computeIfAbsent(key, unused -> new ArrayList<>()).add(row);
                }
            }
        });
        return rows;
    }

    static Set<Long> findWindowEnds(JobSpec.Window window, List<Event> copies) {
        Set<Long> windowEnds = new TreeSet<>();
        for (Event copy : copies) {
            long windowEnd = (Math.floorDiv(copy.effectiveTime(), window.slideMs()) + 1) * window.slideMs();
            for (; isCounted(copy, windowEnd, window.findLargestSizeMs()); windowEnd += window.slideMs()) {
                windowEnds.add(windowEnd);
                if (window.emit() == JobSpec.Emit.ON_EVENT) {
                    break;
                }
            }
        }
        return windowEnds;
    }

    static boolean isCounted(Event copy, long windowEnd, long sizeMs) {
        return copy.eventTime() >= windowEnd - sizeMs
                && copy.eventTime() < windowEnd
                && copy.effectiveTime() < windowEnd;
    }
}
