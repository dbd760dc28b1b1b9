package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.job.WindowRules;
import java.util.Arrays;

/**
 * The value or the age of a key's latest event that has a value. Of several with one time, the greatest value counts. Older
 * events leave a window first, so one element serves all sizes.
 *
 * <p>Layout in longs: the time; a handle; and the words of a short {@link Key}. The handle is {@link #EMPTY}, {@link #INLINE},
 * or the complement of a longer key's address in {@link #pages}.
 */
final class LatestAccumulator implements Accumulator {
    private static final int HEADER_WORDS = 2;
    private static final int INLINE_WORDS = 3;
    private static final long EMPTY = 0;
    private static final long INLINE = 1;

    private final RowLayout.Result type;
    private final long[] sizesMs;
    private final long slideMs;
    private final RecordPages pages;
    private final Key stored = new Key();
    private final Key candidate = new Key();
    private final ByteWriter texts = new ByteWriter(0);

    LatestAccumulator(RowLayout.Result type, long[] sizesMs, long slideMs, MemoryAccount memory) {
        this.type = type;
        this.sizesMs = sizesMs;
        this.slideMs = slideMs;
        pages = new RecordPages(memory);
    }

    @Override
    public int getWordCount() {
        return HEADER_WORDS + INLINE_WORDS;
    }

    @Override
    public boolean isInvertible() {
        return false;
    }

    @Override
    public void applyValue(long[] words, int offset, byte[] array, int valueOffset, Change change) {
        if (change.factor > 0
                && !Key.isMissing(array, valueOffset)
                && (words[offset + 1] == EMPTY
                        || change.eventTime > words[offset]
                        || (change.eventTime == words[offset]
                                && exceedsValue(candidate.setEncoded(array, valueOffset), loadValue(words, offset))))) {
            storeValue(words, offset, change.eventTime, array, valueOffset);
        }
    }

    private boolean exceedsValue(Key first, Key second) {
        if (!type.isText()) {
            return first.getLong() > second.getLong();
        }
        texts.clear();
        first.writeText(texts);
        int middle = texts.getLength();
        second.writeText(texts);
        return Arrays.compareUnsigned(texts.getArray(), 0, middle, texts.getArray(), middle, texts.getLength()) > 0;
    }

    private void storeValue(long[] words, int offset, long time, byte[] array, int valueOffset) {
        clearWords(words, offset);
        words[offset] = time;
        int length = Key.getEncodedLength(array, valueOffset);
        if (length <= INLINE_WORDS * Long.BYTES) {
            words[offset + 1] = INLINE;
            Key.copyToWords(array, valueOffset, length, words, offset + HEADER_WORDS);
        } else {
            int address = pages.allocateRecord((length + Long.BYTES - 1) / Long.BYTES);
            words[offset + 1] = ~address;
            Key.copyToWords(array, valueOffset, length, pages.getWords(address), RecordPages.getOffset(address));
        }
    }

    private Key loadValue(long[] words, int offset) {
        int address = (int) ~words[offset + 1];
        return words[offset + 1] == INLINE
                ? stored.setWords(words, offset + HEADER_WORDS)
                : stored.setWords(pages.getWords(address), RecordPages.getOffset(address));
    }

    @Override
    public void clearWords(long[] words, int offset) {
        if (words[offset + 1] < 0) {
            pages.freeRecord((int) ~words[offset + 1]);
        }
        words[offset + 1] = EMPTY;
    }

    @Override
    public void readResults(long[] words, int offset, long windowEnd, RowResults results, int firstResult) {
        for (int sizeIndex = 0; sizeIndex < sizesMs.length; sizeIndex++) {
            int index = firstResult + sizeIndex;
            if (words[offset + 1] == EMPTY || words[offset] < windowEnd - sizesMs[sizeIndex]) {
                results.resetResult(index, FieldValue.NO_NUMBER);
            } else if (type.function() == WindowRules.Function.TIME_SINCE_PREVIOUS) {
                results.resetResult(index, windowEnd - slideMs - words[offset]);
            } else if (type.isText()) {
                loadValue(words, offset).writeText(results.resetResult(index, 0));
            } else {
                results.resetResult(index, loadValue(words, offset).getLong());
            }
        }
    }

    /** Writes the time and the value, which is a missing key if there is none. */
    @Override
    public boolean writeWords(long[] words, int offset, int partIndex, ByteWriter output) {
        output.writeZigzag(words[offset]);
        (words[offset + 1] == EMPTY ? EventValue.NO_KEY : loadValue(words, offset)).writeEncoding(output);
        return false;
    }

    @Override
    public void readWords(long[] words, int offset, ByteReader input) {
        long time = input.readZigzag();
        int valueOffset = input.skipBytes(Key.getEncodedLength(input.getArray(), input.getPosition()));
        if (!Key.isMissing(input.getArray(), valueOffset)) {
            storeValue(words, offset, time, input.getArray(), valueOffset);
        }
    }
}
