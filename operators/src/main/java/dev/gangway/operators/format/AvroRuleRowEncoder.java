package dev.gangway.operators.format;

import dev.gangway.protocol.job.RowLayout;

/** Writes datums of {@link RowLayout#buildAvroSchema}. */
final class AvroRuleRowEncoder extends RuleRowEncoder {
    private static final int NULL_BRANCH = 0;
    private static final int VALUE_BRANCH = 1;

    private final AvroKeyEncoder[] keyEncoders;
    private final byte[] prefix;

    AvroRuleRowEncoder(RowLayout layout, byte[] prefix) {
        super(layout);
        this.prefix = prefix;
        keyEncoders = layout.keyFields().stream().map(AvroKeyEncoder::new).toArray(AvroKeyEncoder[]::new);
    }

    @Override
    void writeKeyPart(int fieldIndex, Key part, ByteWriter row) {
        if (fieldIndex == 0 && prefix.length > 0) {
            row.writeBytes(prefix);
        }
        keyEncoders[fieldIndex].writeKey(part, row);
    }

    @Override
    void writeLong(int fieldIndex, long value, ByteWriter row) {
        row.writeZigzag(value);
    }

    @Override
    void writeNull(int fieldIndex, ByteWriter row) {
        row.writeZigzag(NULL_BRANCH);
    }

    @Override
    void writeNumber(int fieldIndex, RowLayout.Result result, FieldValue value, ByteWriter row) {
        if (result.isNullable()) {
            row.writeZigzag(VALUE_BRANCH);
        }
        long unscaled = value.toUnscaled(result.scale());
        if (!result.isDecimal()) {
            row.writeZigzag(unscaled);
        } else if (unscaled == FieldValue.NO_NUMBER) {
            byte[] content = value.toBigDecimal().unscaledValue().toByteArray();
            row.writeZigzag(content.length);
            row.writeBytes(content);
        } else {
            row.writeAvroDecimal(unscaled);
        }
    }

    @Override
    void writeIncluded(int fieldIndex, byte[] encoding, int offset, int length, ByteWriter row) {
        row.writeZigzag(VALUE_BRANCH);
        row.writeBytes(encoding, offset, length);
    }
}
