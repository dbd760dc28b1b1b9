package dev.gangway.verifier.recount;

import dev.gangway.verifier.format.Hashes;
import dev.gangway.verifier.format.KeyHash;
import dev.gangway.verifier.format.Ratio;
import dev.gangway.verifier.format.RecordDecoder;
import dev.gangway.verifier.format.Scalars;
import dev.gangway.verifier.job.FieldTypes;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.RowFormat;
import dev.gangway.verifier.job.Rules;
import dev.gangway.verifier.job.SqlExpression;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives what one window stage receives from a decoded event.
 *
 * <p>A stage with rules adds longs to a candidate: a bit mask of the fields that it cannot use, the hash of the included
 * fields and of those that {@code having} reads with whether their types apply, the first window end after the event time, and a value for each aggregate. A value is 1
 * without a field, a hash for a key, and otherwise the unscaled number.
 */
final class RuleInput {
    static final int PROBLEMS = 0;
    static final int INCLUDED_HASH = 1;
    static final int HAVING_HASH = 2;
    static final int SLIDE_END = 3;
    static final int VALUES = 4;
    static final long NO_VALUE = Long.MIN_VALUE;

    private static final int MAX_KEY_BYTES = 256;

    private final Job.Window window;
    private final RecordDecoder decoder;
    private final List<String> keyNames;
    private final KeyHash[] keyParts;
    private final ValueTable valueTable;
    private final List<String> havingFields;
    private final long version8FromMs;
    private final FieldTypes inputTypes;
    private final FieldTypes rowTypes;
    private final FieldTypes eventRowTypes;
    private final List<String> aggregateNames;
    private final boolean hasRules;
    private final long conditionBit;

    /** Those that apply to the current event. */
    private FieldTypes eventTypes = FieldTypes.NONE;

    RuleInput(Job job, Job.Window window, RecordDecoder decoder, ValueTable valueTable) {
        this.valueTable = valueTable;
        havingFields = window.rules().listHavingFields();
        version8FromMs = job.history().version8FromMs();
        inputTypes = FieldTypes.describeInput(job.source(), window);
        rowTypes = FieldTypes.describeRow(job.source(), window);
        eventRowTypes = FieldTypes.describeEventRow(job.source(), window);
        aggregateNames = RowFormat.createFormat(job.source().schema(), window).aggregateNames();
        window.rules().aggregates().stream()
                .filter(Rules.Aggregate::isText)
                .flatMap(aggregate -> Stream.ofNullable(aggregate.findField()))
                .forEach(field -> decoder.getKey(field).retainText());
        this.window = window;
        this.decoder = decoder;
        hasRules = window.hasRules();
        conditionBit = 1L << (listProblemTexts(window).size() - 1);
        keyNames = window.listKeyFields();
        keyParts = keyNames.stream()
                .map(name -> window.rules().computedKeys().containsKey(name) ? new KeyHash() : decoder.getKey(name))
                .toArray(KeyHash[]::new);
    }

    /** The number of longs that the stage adds to a candidate. */
    static int countLongs(Job.Window window) {
        return window.hasRules() ? VALUES + window.rules().aggregates().size() : 0;
    }

    /** The index in a candidate of the first long of {@code stage}, which may be the number of stages. */
    static int findStart(Job job, int stage) {
        return Candidates.WINDOW_KEYS
                + job.windows().size()
                + job.windows().stream()
                        .limit(stage)
                        .mapToInt(RuleInput::countLongs)
                        .sum();
    }

    /** The fields that {@code problems} marks as having no key, or else as having an invalid value. */
    static List<String> listFields(Job.Window window, long problems, Reason reason) {
        List<String> fields = listProblemTexts(window);
        int keyCount = window.listKeyFields().size();
        return IntStream.range(0, fields.size())
                .filter(bit -> (problems >>> bit & 1) != 0 && (bit < keyCount) == (reason == Reason.MISSING_KEY))
                .mapToObj(fields::get)
                .toList();
    }

    /** What an exception's detail contains for each bit of {@link #PROBLEMS}. */
    private static List<String> listProblemTexts(Job.Window window) {
        List<String> texts = new ArrayList<>(window.listKeyFields());
        window.rules()
                .aggregates()
                .forEach(aggregate ->
                        texts.add(Objects.requireNonNullElse(aggregate.findField(), "aggregate " + aggregate.name())));
        texts.addAll(window.rules().includedFields());
        texts.add("a condition");
        return texts;
    }

    static long hashKey(KeyHash[] parts) {
        long hash = parts[0].getHigh();
        for (int index = 1; index < parts.length; index++) {
            hash = Hashes.hashPair(hash, parts[index].getHigh());
        }
        return hash;
    }

    /** A value that no row can include counts as null. */
    static List<@Nullable Object> readIncludedFields(RecordDecoder decoder, List<String> names) {
        return Arrays.asList(names.stream()
                .map(decoder::getValue)
                .map(value -> Scalars.canInclude(value) ? value : null)
                .toArray());
    }

    static long hashValues(List<@Nullable Object> values) {
        long hash = 0;
        for (Object value : values) {
            hash = Hashes.hashPair(hash, Scalars.hashScalar(value));
        }
        return hash;
    }

    /** Fills the stage's longs from {@code start}. Returns the key's hash, or {@link Candidates#MISSING_KEY} if the stage skips the event. */
    long encodeEvent(long[] entry, int start, long appendTimeMs) {
        if (!hasRules) {
            return keyParts[0].isPresent() ? keyParts[0].getHigh() : Candidates.MISSING_KEY;
        }
        Rules rules = window.rules();
        boolean hasTypes = appendTimeMs >= version8FromMs;
        eventTypes = hasTypes ? inputTypes : FieldTypes.NONE;
        entry[start + PROBLEMS] = 0;
        boolean isSelected = applyCondition(rules.where(), entry, start);
        if (!isSelected || !readKey(entry, start)) {
            return Candidates.MISSING_KEY;
        }
        long timeMs = Math.max(entry[Candidates.TIME], entry[Candidates.LATEST_TIME]);
        entry[start + SLIDE_END] = window.findNextWindowEnd(entry[Candidates.EVENT_TIME]);
        long bit = 1L << keyParts.length;
        for (int index = 0; index < rules.aggregates().size(); index++, bit <<= 1) {
            Rules.Aggregate aggregate = rules.aggregates().get(index);
            boolean isRead = applyCondition(aggregate.where(), entry, start);
            SqlExpression expression = aggregate.value();
            long value = isRead ? 1 : NO_VALUE;
            if (isRead && expression != null) {
                SqlExpression.Result result = expression.evaluateExpression(decoder::getValue, eventTypes);
                value = encodeValue(aggregate, result.value(), timeMs);
                entry[start + PROBLEMS] |=
                        result.hasUnusableValue() || (value == NO_VALUE && result.value() != null) ? bit : 0;
            }
            entry[start + VALUES + index] = value;
        }
        for (String field : rules.includedFields()) {
            entry[start + PROBLEMS] |= Scalars.canInclude(decoder.getValue(field)) ? 0 : bit;
            bit <<= 1;
        }
        entry[start + INCLUDED_HASH] = hashValues(readIncludedFields(decoder, rules.includedFields()));
        if (!havingFields.isEmpty()) {
            List<@Nullable Object> values = new ArrayList<>(readIncludedFields(decoder, havingFields));
            values.add(hasTypes);
            entry[start + HAVING_HASH] = valueTable.addValues(values, timeMs);
            checkHaving(
                    name -> !rowTypes.textResultNames().contains(name) ? BigDecimal.ONE : hasTypes ? null : "1",
                    hasTypes ? rowTypes : FieldTypes.NONE,
                    entry,
                    start);
        }
        if (hasTypes && !rules.aggregates().isEmpty()) {
            checkHaving(name -> readOwnResult(name, entry, start), eventRowTypes, entry, start);
        }
        return hashKey(keyParts);
    }

    /** {@code results} gives what stands for each result of a row. */
    private void checkHaving(Function<String, @Nullable Object> results, FieldTypes types, long[] entry, int start) {
        SqlExpression.Result result = window.rules()
                .having()
                .evaluateExpression(
                        name -> havingFields.contains(name)
                                ? readIncludedFields(decoder, List.of(name)).get(0)
                                : results.apply(name),
                        types);
        entry[start + PROBLEMS] |= result.readsUnusableValue() ? conditionBit : 0;
    }

    /** The event's own value for a result that can be one, and otherwise 1. */
    private @Nullable Object readOwnResult(String name, long[] entry, int start) {
        int index = Math.floorDiv(aggregateNames.indexOf(name), window.sizesMs().size());
        if (index < 0 || !window.rules().aggregates().get(index).yieldsValue()) {
            return BigDecimal.ONE;
        }
        long value = entry[start + VALUES + index];
        Integer scale = window.rules().aggregates().get(index).scale();
        if (value == NO_VALUE) {
            return null;
        }
        return scale == null ? valueTable.getValues(value).get(0) : BigDecimal.valueOf(value, scale);
    }

    private boolean applyCondition(SqlExpression condition, long[] entry, int start) {
        SqlExpression.Result result = condition.evaluateExpression(decoder::getValue, eventTypes);
        entry[start + PROBLEMS] |= result.hasUnusableValue() ? conditionBit : 0;
        return result.isSatisfied();
    }

    /** Returns whether the event has a key. */
    private boolean readKey(long[] entry, int start) {
        long missingParts = 0;
        int byteCount = 0;
        for (int index = 0; index < keyParts.length; index++) {
            SqlExpression expression = window.rules().computedKeys().get(keyNames.get(index));
            if (expression != null) {
                SqlExpression.Result result = expression.evaluateExpression(decoder::getValue, eventTypes);
                keyParts[index].setFromResult(result.value());
                entry[start + PROBLEMS] |= result.hasUnusableValue() ? 1L << index : 0;
            }
            missingParts |= keyParts[index].isPresent() ? 0 : 1L << index;
            byteCount += keyParts[index].getPartBytes();
        }
        boolean isTooLong = missingParts == 0 && keyParts.length > 1 && byteCount > MAX_KEY_BYTES;
        entry[start + PROBLEMS] |= isTooLong ? (1L << keyParts.length) - 1 : missingParts;
        return missingParts == 0 && !isTooLong;
    }

    private long encodeValue(Rules.Aggregate aggregate, @Nullable Object value, long timeMs) {
        Integer scale = aggregate.scale();
        if (scale == null) {
            String field = aggregate.findField();
            KeyHash key = field == null ? new KeyHash().retainText().setFromResult(value) : decoder.getKey(field);
            if (!key.isPresent()) {
                return NO_VALUE;
            }
            return aggregate.isText() ? valueTable.addValues(List.of(key.getText()), timeMs) : key.getHigh();
        }
        Ratio number = Ratio.readRatio(value);
        BigDecimal decimal = number == null ? null : number.findDecimal(scale);
        return decimal != null && decimal.unscaledValue().bitLength() < Long.SIZE
                ? decimal.unscaledValue().longValue()
                : NO_VALUE;
    }
}
