package dev.gangway.operators.format.encoder;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.operators.format.value.Fraction;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.job.WindowRules;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The unscaled counts and aggregates of one row, in the order of {@link RowLayout#results}. Reusable. */
public final class RowResults {
    /** The lower 64 bits. A nullable result is {@link FieldValue#NO_NUMBER} here if it is null, and then also in {@link #highWords}. */
    public final long[] lowWords;

    /** The upper 64 bits of each {@link RowLayout.Result#isWide wide} result. */
    public final long[] highWords;

    /** The UTF-8 of a text, or the {@link Moments} from which a result was rounded; otherwise empty. */
    private final ByteWriter[] details;

    private final boolean[] isNullable;
    private final boolean[] hasHighWord;
    private final int[] scales;
    private final RowLayout.Result[] types;
    private final Fraction quotient = new Fraction();

    /** Holds only the content, so it can neither encode nor compare a result. */
    public RowResults(int count) {
        lowWords = new long[count];
        highWords = new long[count];
        details = new ByteWriter[count];
        Arrays.setAll(details, index -> new ByteWriter(0));
        isNullable = new boolean[count];
        hasHighWord = new boolean[count];
        scales = new int[count];
        types = new RowLayout.Result[count];
    }

    public RowResults(RowLayout layout) {
        this(layout.results().size());
        for (int index = 0; index < scales.length; index++) {
            RowLayout.Result result = layout.results().get(index);
            types[index] = result;
            isNullable[index] = result.isNullable();
            hasHighWord[index] = result.isWide();
            scales[index] = result.getRowScale();
        }
    }

    /** Sets the results of a window without events. */
    public void clearResults() {
        for (int index = 0; index < lowWords.length; index++) {
            resetResult(index, isNullable[index] ? FieldValue.NO_NUMBER : 0);
        }
    }

    /** Sets both words of a result, and returns its empty detail. */
    public ByteWriter resetResult(int index, long word) {
        lowWords[index] = word;
        highWords[index] = word;
        details[index].clear();
        return details[index];
    }

    /** Sets an average or a deviation from the {@link Moments} at {@code offset}. A half is rounded away from zero. */
    public void setMoments(int index, long[] words, int offset, boolean isDeviation) {
        ByteWriter detail = resetResult(index, FieldValue.NO_NUMBER);
        if (words[offset] < (isDeviation ? 2 : 1)) {
            return;
        }
        for (int word = 0; word < (isDeviation ? Moments.WORD_COUNT : Moments.SQUARES_WORD); word++) {
            detail.writeLong(words[offset + word]);
        }
        long rounded = isDeviation ? Moments.estimateDeviation(detail.getArray()) : Fraction.OVERFLOW;
        if (rounded == Fraction.OVERFLOW) {
            computeExactResult(index, isDeviation, 0, quotient);
            quotient.setRounded(quotient, RowLayout.EXTRA_SCALE);
            rounded = quotient.toUnscaled(RowLayout.EXTRA_SCALE);
        }
        BigInteger wide = rounded == Fraction.OVERFLOW ? quotient.findUnscaled(RowLayout.EXTRA_SCALE) : null;
        lowWords[index] = wide == null ? rounded : wide.longValue();
        highWords[index] = wide == null
                ? rounded >> (Long.SIZE - 1)
                : wide.shiftRight(Long.SIZE).longValue();
    }

    private void computeExactResult(int index, boolean isDeviation, int scale, Fraction result) {
        if (isDeviation) {
            Moments.computeDeviation(details[index].getArray(), scale, result);
        } else {
            Moments.computeAverage(details[index].getArray(), scale, result);
        }
    }

    /** Appends the content of one result. */
    public void writeResult(int index, ByteWriter output) {
        output.writeZigzag(lowWords[index]);
        output.writeZigzag(highWords[index]);
        output.writeZigzag(details[index].getLength());
        output.writeBytes(details[index].getArray(), 0, details[index].getLength());
    }

    /** The inverse of {@link #writeResult}. */
    public void readResult(int index, ByteReader input) {
        ByteWriter detail = resetResult(index, input.readZigzag());
        highWords[index] = input.readZigzag();
        int start = input.skipPrefixedBytes();
        detail.writeBytes(input.getArray(), start, input.getPosition() - start);
    }

    boolean isNull(int index) {
        return lowWords[index] == FieldValue.NO_NUMBER
                && isNullable[index]
                && (!hasHighWord[index] || highWords[index] == FieldValue.NO_NUMBER);
    }

    boolean isNullable(int index) {
        return isNullable[index];
    }

    /** Whether the result exceeds 64 bits. */
    boolean isWide(int index) {
        return hasHighWord[index] && highWords[index] != lowWords[index] >> (Long.SIZE - 1);
    }

    boolean isText(int index) {
        return isNullable[index] && types[index].isText();
    }

    ByteWriter getText(int index) {
        return details[index];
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

    /** An average or a deviation is not rounded. */
    public void copyResult(int index, FieldValue value) {
        if (isNull(index)) {
            value.setType(FieldValue.Type.NULL);
        } else if (isText(index)) {
            value.setString(details[index].getArray(), 0, details[index].getLength());
        } else if (types[index].function().readsMoments()) {
            boolean isDeviation = types[index].function() == WindowRules.Function.STDDEV;
            computeExactResult(index, isDeviation, types[index].scale(), value.prepareNumber());
        } else if (isWide(index)) {
            value.setNumber(toWideDecimal(index));
        } else {
            value.setNumber(lowWords[index], scales[index]);
        }
    }
}
