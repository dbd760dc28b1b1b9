package dev.gangway.operators.format.encoder;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.json.JsonText;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;
import java.util.List;

/** Encodes the rows of a window stage with {@link WindowRules}, as its {@link RowLayout} defines them. */
public abstract sealed class RuleRowEncoder permits AvroRuleRowEncoder, JsonRuleRowEncoder {
    private final RowLayout layout;
    private final Key[] keyParts;
    private final int includedCount;
    private final ByteWriter compositeContent = new ByteWriter(32);

    RuleRowEncoder(RowLayout layout) {
        this.layout = layout;
        keyParts = layout.keyFields().stream().map(field -> new Key()).toArray(Key[]::new);
        includedCount = layout.includedFields().size();
    }

    public static RuleRowEncoder createEncoder(JobSpec job, JobSpec.Window window) {
        RowLayout layout = RowLayout.createLayout(job, window);
        return switch (job.source().format()) {
            case AVRO -> new AvroRuleRowEncoder(layout, AvroCountRowEncoder.createPrefix(job, window));
            case JSON -> new JsonRuleRowEncoder(layout, List.of());
        };
    }

    /** Writes JSON whatever the job's format. A field with one of {@code reservedNames} gets the prefix {@code value_}. */
    public static RuleRowEncoder createJsonEncoder(RowLayout layout, List<String> reservedNames) {
        return new JsonRuleRowEncoder(layout, reservedNames);
    }

    public final RowLayout getLayout() {
        return layout;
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
     * @param included has the output of {@code FieldValue.writeEncoding} for each included field
     */
    public final void writeValue(Key key, long windowEnd, RowResults results, ByteReader included, ByteWriter row) {
        int fieldIndex = 0;
        for (Key part : keyParts) {
            writeKeyPart(fieldIndex++, keyParts.length == 1 ? key : part, row);
        }
        writeResults(fieldIndex, windowEnd, results, row);
        fieldIndex += 1 + results.lowWords.length;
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

    /**
     * Appends a whole record in the manner of {@link RecordBatchWriter#appendShortAvroRow}, or else returns false.
     *
     * @param keyOffset the start of the key's words
     */
    public boolean appendShortRow(
            long[] words, int keyOffset, long windowEnd, RowResults results, RecordBatchWriter batches) {
        return false;
    }

    abstract void writeKeyPart(int fieldIndex, Key part, ByteWriter row);

    /** {@code fieldIndex} is that of the window end, which the results follow. */
    abstract void writeResults(int fieldIndex, long windowEnd, RowResults results, ByteWriter row);

    abstract void writeNull(int fieldIndex, ByteWriter row);

    abstract void writeIncluded(int fieldIndex, byte[] encoding, int offset, int length, ByteWriter row);

    void endRow(ByteWriter row) {}
}
