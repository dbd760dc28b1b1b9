package dev.gangway.operators.format.encoder;

import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.job.WindowRules;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/** The unscaled counts and aggregates of one row, in the order of {@link RowLayout#results}. Reusable. */
public final class RowResults {
    /** The lower 64 bits. A minimum or maximum is {@link FieldValue#NO_NUMBER} if the window has no value. */
    public final long[] lowWords;

    /** The upper 64 bits of each sum. */
    public final long[] highWords;

    private final boolean[] isNullable;
    private final boolean[] isSum;
    private final int[] scales;

    /** Holds only the words. */
    public RowResults(int count) {
        lowWords = new long[count];
        highWords = new long[count];
        isNullable = new boolean[count];
        isSum = new boolean[count];
        scales = new int[count];
    }

    public RowResults(RowLayout layout) {
        this(layout.results().size());
        for (int index = 0; index < scales.length; index++) {
            RowLayout.Result result = layout.results().get(index);
            isNullable[index] = result.isNullable();
            isSum[index] = result.function() == WindowRules.Function.SUM;
            scales[index] = result.scale();
        }
    }

    /** Sets the results of a window without events. */
    public void clearResults() {
        for (int index = 0; index < lowWords.length; index++) {
            lowWords[index] = isNullable[index] ? FieldValue.NO_NUMBER : 0;
            highWords[index] = 0;
        }
    }

    boolean isNull(int index) {
        return lowWords[index] == FieldValue.NO_NUMBER && isNullable[index];
    }

    boolean isNullable(int index) {
        return isNullable[index];
    }

    /** Whether the result exceeds 64 bits. */
    boolean isWide(int index) {
        return isSum[index] && highWords[index] != lowWords[index] >> (Long.SIZE - 1);
    }

    int getScale(int index) {
        return scales[index];
    }

    BigDecimal toWideDecimal(int index) {
        byte[] bytes = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(highWords[index])
                .putLong(lowWords[index])
                .array();
        return new BigDecimal(new BigInteger(bytes), scales[index]);
    }

    public void copyResult(int index, FieldValue value) {
        if (isNull(index)) {
            value.setType(FieldValue.Type.NULL);
        } else if (isWide(index)) {
            value.setNumber(toWideDecimal(index));
        } else {
            value.setNumber(lowWords[index], scales[index]);
        }
    }
}
