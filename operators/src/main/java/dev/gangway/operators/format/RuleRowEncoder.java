package dev.gangway.operators.format;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;

/** Encodes the rows of a window stage with {@link WindowRules}, as its {@link RowLayout} defines them. */
public abstract sealed class RuleRowEncoder permits AvroRuleRowEncoder, JsonRuleRowEncoder {
    private final RowLayout.Result[] results;
    private final Key[] keyParts;
    private final int includedCount;
    private final ByteWriter compositeContent = new ByteWriter(32);

    RuleRowEncoder(RowLayout layout) {
        results = layout.results().toArray(RowLayout.Result[]::new);
        keyParts = layout.keyFields().stream().map(field -> new Key()).toArray(Key[]::new);
        includedCount = layout.includedFields().size();
    }

    public static RuleRowEncoder createEncoder(JobSpec job, JobSpec.Window window, RowLayout layout) {
        return switch (job.source().format()) {
            case AVRO -> new AvroRuleRowEncoder(layout, AvroCountRowEncoder.createPrefix(job, window));
            case JSON -> new JsonRuleRowEncoder(layout, job.source().decoding().legacyRules());
        };
    }

    /**
     * Appends the text of a record key. A composite key is a byte sequence with
     * the encodings of its parts, and its text is a JSON array with theirs.
     */
    public final void writeRecordKey(Key key, ByteWriter output) {
        if (keyParts.length == 1) {
            key.writeText(output);
            return;
        }
        compositeContent.clear();
        key.writeContent(compositeContent);
        int offset = 0;
        for (Key part : keyParts) {
            output.writeByte(offset == 0 ? '[' : ',');
            offset += part.setEncoded(compositeContent.getArray(), offset).getLength();
            JsonText.writeString(part, output);
        }
        output.writeByte(']');
    }

    /**
     * Appends the value of the row whose {@code key} was last passed to {@link #writeRecordKey}.
     *
     * @param included has the output of {@link FieldValue#writeEncoding} for each included field
     */
    public final void writeValue(Key key, long windowEnd, FieldValue[] values, ByteReader included, ByteWriter row) {
        int fieldIndex = 0;
        for (Key part : keyParts) {
            writeKeyPart(fieldIndex++, keyParts.length == 1 ? key : part, row);
        }
        writeLong(fieldIndex++, windowEnd, row);
        for (int index = 0; index < results.length; index++) {
            RowLayout.Result result = results[index];
            if (values[index].getType() == FieldValue.Type.NULL) {
                writeNull(fieldIndex++, row);
            } else if (result.function().readsNumber()) {
                writeNumber(fieldIndex++, result, values[index], row);
            } else {
                writeLong(fieldIndex++, values[index].toUnscaled(0), row);
            }
        }
        for (int index = 0; index < includedCount; index++) {
            int length = (int) included.readVarint() - 1;
            if (length < 0) {
                writeNull(fieldIndex++, row);
            } else {
                writeIncluded(fieldIndex++, included.getArray(), included.skipBytes(length), length, row);
            }
        }
        endRow(row);
    }

    abstract void writeKeyPart(int fieldIndex, Key part, ByteWriter row);

    abstract void writeLong(int fieldIndex, long value, ByteWriter row);

    abstract void writeNull(int fieldIndex, ByteWriter row);

    /** {@code value} has the scale of {@code result}. */
    abstract void writeNumber(int fieldIndex, RowLayout.Result result, FieldValue value, ByteWriter row);

    abstract void writeIncluded(int fieldIndex, byte[] encoding, int offset, int length, ByteWriter row);

    void endRow(ByteWriter row) {}
}
