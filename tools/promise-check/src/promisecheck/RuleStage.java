package promisecheck;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import promisecheck.Classifier.ClassifiedRecord;
import promisecheck.Codec.CountRow;

/**
 * The rules of a JSON window stage, their updates, and their results by brute force. A row's {@code counts} are the values of
 * {@link #FIELDS} for each size, in units of 10^-4.
 */
final class RuleStage {
    /** It selects the events whose amount has a last digit below {@code digitLimit}, and the rows whose largest amount exceeds {@code minTop}. */
    private record Definition(int digitLimit, int sumFactor, int minTop) {}

    /** The updates change {@code having}, then {@code where} and an aggregate, and then all three. */
    private static final List<Definition> DEFINITIONS = List.of(
            new Definition(1, 1, 200), new Definition(1, 1, 600), new Definition(2, 3, 600), new Definition(1, 2, 100));

    private static final List<String> FIELDS = List.of("count", "total", "top", "terminals", "mean", "last", "gap");
    private static final int SCALE = 4;
    private static final long MAX_SWITCH_DELAY_MS = 5_000;
    private static final long NULL = Long.MIN_VALUE;

    static final int UPDATE_COUNT = DEFINITIONS.size() - 1;

    private final List<Long> switchTimes = new ArrayList<>();
    private final List<Long> returnTimes = new ArrayList<>();
    private int updateCount;

    void selectNextDefinition() {
        updateCount++;
    }

    /** {@code time} is when {@code job update} returned. */
    void recordReturnTime(long time) {
        returnTimes.add(time);
    }

    String formatRules(Workload.Window window) {
        Definition definition = DEFINITIONS.get(updateCount);
        return """
                , where: amount %% 10 < %d, having: top_%dms > %d, aggregates: [
                      {name: total, function: sum, field: amount * %d, scale: 0},
                      {name: top, function: max, field: amount},
                      {name: terminals, function: count_distinct, field: terminal},
                      {name: mean, function: avg, field: amount, exclude_current: true},
                      {name: last, function: previous, field: amount, scale: 0},
                      {name: gap, function: time_since_previous}]\
                """.formatted(definition.digitLimit, window.sizesMs().get(0), definition.minTop, definition.sumFactor);
    }

    /** Requires the job's status after its last update. */
    void readSwitchTimes(JsonNode status, Report report) {
        JsonNode formerWindows = status.requiredAt("/history/former_windows");
        formerWindows.forEach(former -> switchTimes.add(former.required("through_ms").asLong()));
        report.checkPromise("the status has each former definition", switchTimes.size() == updateCount, formerWindows::toString);
        Report.printLine("the rules changed after %s, and the commands returned at %s", switchTimes, returnTimes);
        for (int index = 0; index < Math.min(updateCount, switchTimes.size()); index++) {
            report.checkPromise(
                    "a new having applies at once, and another rule within 5 s",
                    switchTimes.get(index) <= returnTimes.get(index) + (index == 0 ? 0 : MAX_SWITCH_DELAY_MS),
                    formerWindows::toString);
        }
    }

    private Definition findDefinition(long windowEnd) {
        return DEFINITIONS.get((int) switchTimes.stream().filter(time -> time < windowEnd).count());
    }

    boolean isSelected(ClassifiedRecord record, long windowEnd) {
        return record.sent().event.amount() % 10 < findDefinition(windowEnd).digitLimit;
    }

    static List<Long> decodeValues(Workload.Window window, JsonNode row) {
        return window.sizesMs().stream()
                .flatMap(sizeMs -> FIELDS.stream().map(field -> row.required(field + "_" + sizeMs + "ms")))
                .map(value -> value.isNull() ? NULL : encodeValue(value.decimalValue()))
                .toList();
    }

    private static long encodeValue(BigDecimal value) {
        return value.movePointRight(SCALE).longValueExact();
    }

    /** A lookup excludes no event, and {@code having} does not apply to it. */
    List<CountRow> computeRows(Workload.Window window, String key, List<ClassifiedRecord> records, Set<Long> windowEnds, boolean isLookup) {
        int maxDigitLimit = DEFINITIONS.stream().mapToInt(Definition::digitLimit).max().orElseThrow();
        List<ClassifiedRecord> candidates = records.stream().filter(record -> record.sent().event.amount() % 10 < maxDigitLimit).toList();
        List<CountRow> rows = new ArrayList<>();
        for (long windowEnd : windowEnds) {
            Definition definition = findDefinition(windowEnd);
            List<Long> values = new ArrayList<>();
            for (long sizeMs : window.sizesMs()) {
                List<ClassifiedRecord> counted = candidates.stream()
                        .filter(record -> record.getEffectiveTime() < windowEnd && record.getEventTime() >= windowEnd - sizeMs)
                        .filter(record -> record.sent().event.amount() % 10 < definition.digitLimit)
                        .toList();
                values.addAll(computeValues(definition, counted, windowEnd - 1, isLookup));
            }
            if (isLookup || values.get(FIELDS.indexOf("top")) > encodeValue(BigDecimal.valueOf(definition.minTop))) {
                rows.add(new CountRow(key, windowEnd, values));
            }
        }
        return rows;
    }

    private static List<Long> computeValues(Definition definition, List<ClassifiedRecord> counted, long rowTime, boolean isLookup) {
        List<Event> events = counted.stream().map(record -> record.sent().event).toList();
        List<Event> earlier = counted.stream()
                .filter(record -> isLookup || record.getEffectiveTime() < rowTime)
                .map(record -> record.sent().event)
                .toList();
        Event previous = earlier.stream().max(Comparator.comparingLong(Event::eventTime).thenComparingInt(Event::amount)).orElse(null);
        BigDecimal[] values = {
            BigDecimal.valueOf(events.size()),
            BigDecimal.valueOf(definition.sumFactor * events.stream().mapToLong(Event::amount).sum()),
            events.stream().map(Event::amount).max(Integer::compare).map(BigDecimal::new).orElse(null),
            BigDecimal.valueOf(new HashSet<>(events.stream().map(Event::terminal).toList()).size()),
            previous == null
                    ? null
                    : BigDecimal.valueOf(earlier.stream().mapToLong(Event::amount).sum())
                            .divide(BigDecimal.valueOf(earlier.size()), SCALE, RoundingMode.HALF_UP),
            previous == null ? null : BigDecimal.valueOf(previous.amount()),
            previous == null ? null : BigDecimal.valueOf(rowTime - previous.eventTime())
        };
        return Arrays.stream(values).map(value -> value == null ? NULL : encodeValue(value)).toList();
    }
}
