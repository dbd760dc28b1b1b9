package dev.gangway.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.protocol.job.ExpressionParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.verifier.recount.LogRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The definitions that a test has given one count topic, and the plain recount by them. It takes no definition from a job's status. */
final class RangeModel {
    static final long SLIDE_MS = 1_000;
    static final int CARD_COUNT = 3;

    private static final ObjectMapper JSON = new ObjectMapper();

    /** {@code isLost} if the input has lost the only copy. */
    record SentEvent(CountingFixture.Event event, long sendTimeMs, boolean isLost) {}

    /** It applies after a {@code window_end} from {@code minSwitchMs} to {@code maxSwitchMs}. */
    private record Definition(int minMerchant, int minCount, long minSwitchMs, long maxSwitchMs) {
        boolean isRemoval() {
            return minCount == Integer.MAX_VALUE;
        }
    }

    private final String topic;
    private final long sizeMs;
    private final long slideMs;
    private final JobSpec.Emit emit;
    private final String countField;
    private final List<SentEvent> events;
    private final List<Definition> definitions =
            new ArrayList<>(List.of(new Definition(0, 1, Long.MIN_VALUE, Long.MIN_VALUE)));

    RangeModel(String topic, long sizeMs, List<SentEvent> events) {
        this(topic, sizeMs, SLIDE_MS, JobSpec.Emit.ON_EVENT, events);
    }

    RangeModel(String topic, long sizeMs, long slideMs, JobSpec.Emit emit, List<SentEvent> events) {
        this.topic = topic;
        this.sizeMs = sizeMs;
        this.slideMs = slideMs;
        this.emit = emit;
        countField = "count_" + sizeMs / 1_000 + "s";
        this.events = events;
    }

    static JsonNode parseJson(byte[] value) {
        try {
            return JSON.readTree(value);
        } catch (IOException e) {
            throw new UncheckedIOException(new String(value, UTF_8), e);
        }
    }

    String getTopic() {
        return topic;
    }

    long getSizeMs() {
        return sizeMs;
    }

    private Definition getLastDefinition() {
        return definitions.get(definitions.size() - 1);
    }

    long getMaxSwitchMs() {
        return getLastDefinition().maxSwitchMs();
    }

    JobSpec.Window createWindow() {
        Definition last = getLastDefinition();
        return new JobSpec.Window(
                1,
                "card",
                List.of(sizeMs),
                List.of(countField),
                slideMs,
                emit,
                topic,
                new WindowRules(
                        List.of(),
                        ExpressionParser.parseCondition("merchant >= " + last.minMerchant()),
                        List.of(),
                        ExpressionParser.parseCondition(countField + " >= " + last.minCount()),
                        List.of()));
    }

    /** Changes {@code where}, or else {@code having}. */
    void addDefinition(boolean changesWhere, long minSwitchMs, long maxSwitchMs) {
        Definition last = getLastDefinition();
        int typicalCount = (int) (2 * sizeMs / slideMs);
        definitions.add(new Definition(
                changesWhere ? 1 - last.minMerchant() : last.minMerchant(),
                changesWhere ? last.minCount() : last.minCount() == 1 ? typicalCount : 1,
                minSwitchMs,
                maxSwitchMs));
    }

    /** No row satisfies the {@code having} of the new definition. */
    void addRemoval(long minSwitchMs, long maxSwitchMs) {
        definitions.add(new Definition(getLastDefinition().minMerchant(), Integer.MAX_VALUE, minSwitchMs, maxSwitchMs));
    }

    void undoRemoval() {
        definitions.remove(definitions.size() - 1);
    }

    boolean isRemoved() {
        return getLastDefinition().isRemoval();
    }

    /** A replaced stage ends at a successor's start at the latest. A removal keeps its time. */
    void limitSwitches(long startMs) {
        definitions.replaceAll(old -> old.isRemoval()
                ? old
                : new Definition(
                        old.minMerchant(), old.minCount(), Math.min(old.minSwitchMs(), startMs), old.maxSwitchMs()));
    }

    /** Whether {@code correction} names this topic or one of its successors. */
    boolean isOwnCorrection(LogRecord correction) {
        return parseJson(correction.value())
                .required("topic")
                .asText()
                .split("\\.", -1)[0]
                .equals(topic);
    }

    /** The rows plus corrections after {@code afterMs} must equal the recount. No correction may lower any row. */
    void assertRows(List<LogRecord> rows, List<LogRecord> corrections, long afterMs, long throughMs) {
        Map<Long, Map<Integer, Integer>> countsByWindowEnd = new HashMap<>();
        for (LogRecord record : rows) {
            JsonNode row = parseJson(record.value());
            assertThat(findCounts(countsByWindowEnd, row).put(readCard(row), readCount(row)))
                    .as("earlier copy of row=%s in topic=%s", row, topic)
                    .isNull();
        }
        for (LogRecord record : corrections) {
            if (!isOwnCorrection(record)) {
                continue;
            }
            JsonNode row = parseJson(record.value());
            Map<Integer, Integer> counts = findCounts(countsByWindowEnd, row);
            if (row.required("deleted").asBoolean()) {
                counts.remove(readCard(row));
            } else {
                assertThat(readCount(row))
                        .as("correction=%s at timestampMs=%d", row, record.timestampMs())
                        .isGreaterThanOrEqualTo(counts.getOrDefault(readCard(row), 0));
                counts.put(readCard(row), readCount(row));
            }
        }
        int index = 0;
        for (long endMs = (afterMs / slideMs + 1) * slideMs; endMs <= throughMs; endMs += slideMs) {
            Map<Integer, Integer> counts = countsByWindowEnd.getOrDefault(endMs, Map.of());
            List<Map<Integer, Integer>> candidates = new ArrayList<>();
            for (; index < definitions.size(); index++) {
                if (mayApply(index, endMs)) {
                    candidates.add(recountRows(definitions.get(index), endMs));
                    if (candidates.contains(counts)) {
                        break;
                    }
                }
            }
            assertThat(counts)
                    .as("counts by card of topic=%s at windowEnd=%d, with %s", topic, endMs, definitions)
                    .isIn(candidates);
        }
    }

    /** An event that was sent after {@code window_end} may be late for it, and a lost one may have counted. */
    void assertAnswer(JsonNode answer) {
        long endMs = answer.required("window_end").asLong();
        int minCount = Integer.MAX_VALUE;
        int maxCount = 0;
        for (int index = 0; index < definitions.size(); index++) {
            if (mayApply(index, endMs)) {
                Definition definition = definitions.get(index);
                Predicate<SentEvent> isCounted = sent -> !sent.isLost() && sent.sendTimeMs() < endMs;
                minCount = Math.min(minCount, countEvents(definition, readCard(answer), endMs, sizeMs, isCounted));
                maxCount = Math.max(maxCount, countEvents(definition, readCard(answer), endMs, sizeMs, sent -> true));
            }
        }
        assertThat(readCount(answer)).as("answer=%s of topic=%s", answer, topic).isBetween(minCount, maxCount);
    }

    private boolean mayApply(int index, long endMs) {
        return endMs > definitions.get(index).minSwitchMs()
                && (index + 1 == definitions.size()
                        || endMs <= definitions.get(index + 1).maxSwitchMs());
    }

    private Map<Integer, Integer> recountRows(Definition definition, long endMs) {
        Map<Integer, Integer> countsByCard = new TreeMap<>();
        for (int card = 0; card < CARD_COUNT; card++) {
            int count = countEvents(definition, card, endMs, sizeMs, sent -> !sent.isLost());
            if (count >= definition.minCount()
                    && (emit == JobSpec.Emit.EVERY_WINDOW
                            || countEvents(definition, card, endMs, slideMs, sent -> !sent.isLost()) > 0)) {
                countsByCard.put(card, count);
            }
        }
        return countsByCard;
    }

    private int countEvents(
            Definition definition, int card, long endMs, long durationMs, Predicate<SentEvent> condition) {
        return (int) events.stream()
                .filter(condition)
                .map(SentEvent::event)
                .filter(event -> event.card() == card && event.merchant() >= definition.minMerchant())
                .filter(event -> event.timeMs() >= endMs - durationMs && event.timeMs() < endMs)
                .count();
    }

    private static Map<Integer, Integer> findCounts(Map<Long, Map<Integer, Integer>> countsByWindowEnd, JsonNode row) {
        return requireNonNull(
                countsByWindowEnd.computeIfAbsent(row.required("window_end").asLong(), unused -> new TreeMap<>()));
    }

    private static int readCard(JsonNode row) {
        return row.required("card").asInt();
    }

    private int readCount(JsonNode row) {
        return row.required(countField).asInt();
    }
}
