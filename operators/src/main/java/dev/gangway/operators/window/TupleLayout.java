package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.protocol.wire.VersionRange;
import java.util.List;

/**
 * The tuple that takes the place of the key in the records and changelog entries of a stage with aggregates or included
 * fields.
 *
 * <p>Layout: the header of {@link Key#TUPLE_TAG}; the key; for each aggregate that {@link #hasKeyValue} its value, as a key that is missing
 * if there is none; the included fields; after any, {@link #VERSION_MARK}; and one long for each other aggregate. Tuples that are equal up to those longs
 * can be merged. The long of a count or a sum is an addend. That of a maximum is the value, and that of a minimum the
 * negated value; both use {@link FieldValue#NO_NUMBER}, the lowest long, for none.
 */
public final class TupleLayout {
    /** Only an event with the rules of cluster version 8 has this byte. It tells {@code having} which rules apply to the event's row. */
    static final int VERSION_MARK = VersionRange.VERSION_8;

    /** For each long, whether it is an addend. */
    private final boolean[] isAddend;

    /** For each aggregate, the number of keys before its value if that is one, or else minus its distance from the end. */
    private final int[] valuePositions;

    private final int keyValueCount;
    private final boolean hasTuples;
    private final boolean includesFields;

    public TupleLayout(WindowRules rules) {
        List<WindowRules.Function> functions = rules.aggregates().stream()
                .map(WindowRules.Aggregate::function)
                .filter(function -> !hasKeyValue(function))
                .toList();
        isAddend = new boolean[functions.size()];
        for (int index = 0; index < isAddend.length; index++) {
            isAddend[index] = isAddend(functions.get(index));
        }
        keyValueCount = rules.aggregates().size() - functions.size();
        valuePositions = new int[rules.aggregates().size()];
        for (int index = 0, keyCount = 0; index < valuePositions.length; index++) {
            boolean isKey = hasKeyValue(rules.aggregates().get(index).function());
            valuePositions[index] = isKey ? ++keyCount : (index - keyCount - isAddend.length) * Long.BYTES;
        }
        includesFields = !rules.includedFields().isEmpty();
        hasTuples = includesFields || !rules.aggregates().isEmpty();
    }

    /** Whether no long can stand for several values, so that only the events with equal ones are merged. */
    static boolean hasKeyValue(WindowRules.Function function) {
        return function == WindowRules.Function.COUNT_DISTINCT
                || function.readsMoments()
                || function.readsLatestEvent();
    }

    static boolean isAddend(WindowRules.Function function) {
        return function == WindowRules.Function.COUNT || function == WindowRules.Function.SUM;
    }

    /** If false, records and entries have only the key. */
    boolean hasTuples() {
        return hasTuples;
    }

    /** A stage with included fields writes a row for each event, so it merges nothing. */
    boolean canMerge() {
        return !includesFields;
    }

    /** The size of the longs at the end of a tuple. */
    int getNumberBytes() {
        return isAddend.length * Long.BYTES;
    }

    /** The offset of the key within the key or tuple at {@code offset}. */
    public static int findKeyOffset(byte[] array, int offset) {
        return array[offset] == Key.TUPLE_TAG ? offset + Key.TUPLE_HEADER_BYTES : offset;
    }

    /** The offset of an aggregate's value within the tuple at {@code offset}. */
    int findValueOffset(byte[] array, int offset, int aggregateIndex) {
        int position = valuePositions[aggregateIndex];
        return position < 0
                ? offset + Key.getEncodedLength(array, offset) + position
                : skipKeys(array, offset, position);
    }

    /** The offset of the included fields within the tuple at {@code offset}. */
    int findIncludedOffset(byte[] array, int offset) {
        return skipKeys(array, offset, 1 + keyValueCount);
    }

    private static int skipKeys(byte[] array, int tupleOffset, int keyCount) {
        int offset = tupleOffset + Key.TUPLE_HEADER_BYTES;
        for (int index = 0; index < keyCount; index++) {
            offset += Key.getEncodedLength(array, offset);
        }
        return offset;
    }

    /** Appends the key or tuple at {@code offset} in the layout that the stage would have without included fields. */
    public void copyWithoutIncludedFields(byte[] array, int offset, ByteWriter target) {
        int end = offset + Key.getEncodedLength(array, offset);
        if (!includesFields) {
            target.writeBytes(array, offset, end - offset);
            return;
        }
        int keyOffset = offset + Key.TUPLE_HEADER_BYTES;
        int includedOffset = findIncludedOffset(array, offset);
        if (keyValueCount == 0 && isAddend.length == 0) {
            target.writeBytes(array, keyOffset, includedOffset - keyOffset);
            return;
        }
        int start = target.getLength();
        target.writeBytes(array, offset, includedOffset - offset);
        target.writeBytes(array, end - getNumberBytes(), getNumberBytes());
        Key.putTupleHeader(target.getArray(), start, target.getLength() - start);
    }

    /** Merges the longs of {@code source} into those of {@code target}. If a sum overflows, it changes nothing and returns false. */
    boolean mergeNumbers(byte[] target, int targetOffset, byte[] source, int sourceOffset) {
        for (int index = 0; index < isAddend.length; index++) {
            long first = Bytes.getLong(target, targetOffset + index * Long.BYTES);
            long second = Bytes.getLong(source, sourceOffset + index * Long.BYTES);
            long sum = first + second;
            if (isAddend[index] && ((first ^ sum) & (second ^ sum)) < 0) {
                return false;
            }
        }
        for (int index = 0; index < isAddend.length; index++) {
            int offset = targetOffset + index * Long.BYTES;
            long first = Bytes.getLong(target, offset);
            long second = Bytes.getLong(source, sourceOffset + index * Long.BYTES);
            Bytes.putLong(target, offset, isAddend[index] ? first + second : Math.max(first, second));
        }
        return true;
    }
}
