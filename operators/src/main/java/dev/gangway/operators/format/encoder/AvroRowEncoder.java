package dev.gangway.operators.format.encoder;

import dev.gangway.operators.format.avro.AvroKeyEncoder;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.bytes.Decimals;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.registry.SchemaPrefix;
import dev.gangway.protocol.registry.SchemaRegistry;
import java.util.Objects;

/** Writes datums of {@link RowLayout#buildAvroSchema}. */
final class AvroRowEncoder extends RowEncoder {
    private static final int NULL_BRANCH = 0;
    private static final int VALUE_BRANCH = 1;

    private final AvroKeyEncoder[] keyEncoders;
    private final byte[] prefix;
    private final boolean[] isDecimal;
    /** Whether every result is a long without a null branch. */
    private final boolean hasOnlyCounts;

    /** The last window end, and its varint. */
    private long encodedWindowEnd;

    private final byte[] windowEndVarint = new byte[2 * Long.BYTES];
    private int windowEndLength = 1;

    AvroRowEncoder(RowLayout layout, byte[] prefix) {
        super(layout);
        this.prefix = prefix;
        keyEncoders = layout.keyFields().stream().map(AvroKeyEncoder::new).toArray(AvroKeyEncoder[]::new);
        isDecimal = new boolean[layout.results().size()];
        for (int index = 0; index < isDecimal.length; index++) {
            isDecimal[index] = layout.results().get(index).isDecimal();
        }
        hasOnlyCounts = layout.results().stream().noneMatch(result -> result.isDecimal() || result.isNullable());
        if (keyEncoders.length == 1 && keyEncoders[0].isInteger()) {
            maxIntegerKey = Long.MAX_VALUE;
        }
    }

    /** What precedes each datum of the stage: its schema id if the job has a registry, and otherwise nothing. */
    static byte[] createPrefix(JobSpec job, JobSpec.Window window) {
        SchemaRegistry registry = job.source().decoding().registry();
        return registry == null
                ? new byte[0]
                : SchemaPrefix.addPrefix(
                        Objects.requireNonNull(registry.outputIdsByStageId().get(window.stageId())), new byte[0]);
    }

    @Override
    void writeKeyPart(int fieldIndex, Key part, ByteWriter row) {
        if (fieldIndex == 0 && prefix.length > 0) {
            row.writeBytes(prefix);
        }
        keyEncoders[fieldIndex].writeKey(part, row);
    }

    @Override
    int putIntegerKey(byte[] array, int position, long integerKey) {
        if (prefix.length > 0) {
            System.arraycopy(prefix, 0, array, position, prefix.length);
        }
        return Bytes.putPaddedVarint(array, position + prefix.length, Bytes.encodeZigzag(integerKey));
    }

    @Override
    int putResults(byte[] array, int position, long windowEnd, RowResults results) {
        if (windowEnd != encodedWindowEnd) {
            encodedWindowEnd = windowEnd;
            windowEndLength = Bytes.putPaddedVarint(windowEndVarint, 0, Bytes.encodeZigzag(windowEnd));
        }
        Bytes.putLong(array, position, Bytes.getLong(windowEndVarint, 0));
        if (windowEndLength > Long.BYTES) {
            Bytes.putLong(array, position + Long.BYTES, Bytes.getLong(windowEndVarint, Long.BYTES));
        }
        position += windowEndLength;
        if (!hasOnlyCounts) {
            return putAggregates(array, position, results);
        }
        for (long count : results.lowWords) {
            position = Bytes.putPaddedVarint(array, position, Bytes.encodeZigzag(count));
        }
        return position;
    }

    private int putAggregates(byte[] array, int position, RowResults results) {
        for (int index = 0; index < isDecimal.length; index++) {
            if (results.isNullable(index)) {
                array[position++] = (byte) (2 * (results.isNull(index) ? NULL_BRANCH : VALUE_BRANCH));
                if (results.isNull(index)) {
                    continue;
                }
            }
            if (results.isText(index)) {
                ByteWriter text = results.getText(index);
                position = Bytes.putPaddedVarint(array, position, Bytes.encodeZigzag(text.getLength()));
                System.arraycopy(text.getArray(), 0, array, position, text.getLength());
                position += text.getLength();
            } else if (!isDecimal[index]) {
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
    int putEnd(byte[] array, int position) {
        return position;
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
