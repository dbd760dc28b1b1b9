package dev.gangway.operators.format.encoder;

import dev.gangway.operators.format.avro.AvroKeyEncoder;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.bytes.Decimals;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.RowLayout;

/** Writes datums of {@link RowLayout#buildAvroSchema}. */
final class AvroRuleRowEncoder extends RuleRowEncoder {
    private static final int NULL_BRANCH = 0;
    private static final int VALUE_BRANCH = 1;

    /** A branch, a length and 128 bits. */
    private static final int MAX_RESULT_BYTES = 2 + 2 * Long.BYTES;

    /** A row with more results is seldom short. */
    private static final int MAX_SHORT_RESULTS = 8;

    private final AvroKeyEncoder[] keyEncoders;
    private final byte[] prefix;
    private final boolean[] isDecimal;
    private final boolean hasShortRows;

    AvroRuleRowEncoder(RowLayout layout, byte[] prefix) {
        super(layout);
        this.prefix = prefix;
        keyEncoders = layout.keyFields().stream().map(AvroKeyEncoder::new).toArray(AvroKeyEncoder[]::new);
        isDecimal = new boolean[layout.results().size()];
        for (int index = 0; index < isDecimal.length; index++) {
            isDecimal[index] = layout.results().get(index).isDecimal();
        }
        hasShortRows = prefix.length == 0
                && keyEncoders.length == 1
                && keyEncoders[0].isInteger()
                && layout.includedFields().isEmpty()
                && isDecimal.length <= MAX_SHORT_RESULTS;
    }

    @Override
    void writeKeyPart(int fieldIndex, Key part, ByteWriter row) {
        if (fieldIndex == 0 && prefix.length > 0) {
            row.writeBytes(prefix);
        }
        keyEncoders[fieldIndex].writeKey(part, row);
    }

    @Override
    void writeResults(int fieldIndex, long windowEnd, RowResults results, ByteWriter row) {
        int start = row.reserveBytes((1 + isDecimal.length) * MAX_RESULT_BYTES);
        row.truncate(putResults(row.getArray(), start, windowEnd, results));
    }

    private int putResults(byte[] array, int start, long windowEnd, RowResults results) {
        int position = Bytes.putPaddedVarint(array, start, Bytes.encodeZigzag(windowEnd));
        for (int index = 0; index < isDecimal.length; index++) {
            if (results.isNullable(index)) {
                array[position++] = (byte) (2 * (results.isNull(index) ? NULL_BRANCH : VALUE_BRANCH));
                if (results.isNull(index)) {
                    continue;
                }
            }
            if (!isDecimal[index]) {
                position = Bytes.putPaddedVarint(array, position, Bytes.encodeZigzag(results.lowWords[index]));
            } else if (!results.isWide(index)) {
                position = Decimals.putAvroDecimal(array, position, results.lowWords[index]);
            } else {
                byte[] content = results.toWideDecimal(index).unscaledValue().toByteArray();
                array[position] = (byte) (2 * content.length);
                System.arraycopy(content, 0, array, position + 1, content.length);
                position += 1 + content.length;
            }
        }
        return position;
    }

    @Override
    public boolean appendShortRow(
            long[] words, int keyOffset, long windowEnd, RowResults results, RecordBatchWriter batches) {
        if (!hasShortRows) {
            return false;
        }
        int start = batches.startShortAvroRow(Key.decodeLong(words, keyOffset));
        return batches.finishShortAvroRow(putResults(batches.getArray(), start, windowEnd, results));
    }

    @Override
    void writeNull(int fieldIndex, ByteWriter row) {
        row.writeZigzag(NULL_BRANCH);
    }

    @Override
    void writeIncluded(int fieldIndex, byte[] encoding, int offset, int length, ByteWriter row) {
        row.writeZigzag(VALUE_BRANCH);
        row.writeBytes(encoding, offset, length);
    }
}
