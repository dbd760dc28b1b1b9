package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.WindowRules;
import java.util.List;

/**
 * The tuple that takes the place of the key in the records and changelog entries of a stage with aggregates or included
 * fields.
 *
 * <p>Layout: the header of {@link Key#TUPLE_TAG}; the key; for each distinct count its value, as a key that is missing
 * if there is none; the included fields; and one long for each other aggregate. Tuples that are equal up to those longs
 * can be merged. The long of a count or a sum is an addend. That of a maximum is the value, and that of a minimum the
 * negated value; both use {@link FieldValue#NO_NUMBER}, the lowest long, for none.
 */
public final class TupleLayout {
    /** For each long, whether it is an addend. */
    private final boolean[] isAddend;

    private final int distinctCount;
    private final boolean hasTuples;
    private final boolean includesFields;

    public TupleLayout(WindowRules rules) {
        List<WindowRules.Function> functions = rules.aggregates().stream()
                .map(WindowRules.Aggregate::function)
                .filter(function -> function != WindowRules.Function.COUNT_DISTINCT)
                .toList();
        isAddend = new boolean[functions.size()];
        for (int index = 0; index < isAddend.length; index++) {
            isAddend[index] = isAddend(functions.get(index));
        }
        distinctCount = rules.aggregates().size() - functions.size();
        includesFields = !rules.includedFields().isEmpty();
        hasTuples = includesFields || !rules.aggregates().isEmpty();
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

    /** Appends the key or tuple at {@code offset} in the layout that the stage would have without included fields. */
    public void copyWithoutIncludedFields(byte[] array, int offset, ByteWriter target) {
        int end = offset + Key.getEncodedLength(array, offset);
        if (!includesFields) {
            target.writeBytes(array, offset, end - offset);
            return;
        }
        int keyOffset = offset + Key.TUPLE_HEADER_BYTES;
        int includedOffset = keyOffset;
        for (int index = 0; index <= distinctCount; index++) {
            includedOffset += Key.getEncodedLength(array, includedOffset);
        }
        if (distinctCount == 0 && isAddend.length == 0) {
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
