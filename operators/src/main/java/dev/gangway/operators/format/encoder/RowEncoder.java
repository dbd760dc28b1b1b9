package dev.gangway.operators.format.encoder;

import dev.gangway.operators.format.avro.AvroValueReader;
import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.bytes.Decimals;
import dev.gangway.operators.format.json.JsonText;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the rows of a window stage, as its {@link RowLayout} defines them, directly into their batch. Only a key that is
 * not an integer, and the included fields, pass through a buffer, since their size has no small bound.
 */
public abstract sealed class RowEncoder permits AvroRowEncoder, JsonRowEncoder {
    /** Above the size of a number with 128 bits, in any format and with its padding. */
    static final int MAX_NUMBER_BYTES = 64;

    /** Above the size of a key's text in JSON, where an escape has up to 6 bytes. */
    private static final int MAX_TEXT_BYTES = 6 * Key.MAX_CONTENT_BYTES;

    /** For each included field; null for JSON input. */
    final @Nullable AvroValueReader[] includedReaders;

    private final RowLayout layout;
    private final Key[] keyParts;
    private final int includedCount;
    private final Key key = new Key();
    private final ByteWriter buffer = new ByteWriter(0);
    private final ByteWriter compositeContent = new ByteWriter(0);

    /** Above the size of a record without its buffered fields. */
    int maxFixedBytes;

    /** The keys from minus this bound up to it are written as integers. */
    long maxIntegerKey = -1;

    RowEncoder(RowLayout layout) {
        this.layout = layout;
        keyParts = layout.keyFields().stream().map(field -> new Key()).toArray(Key[]::new);
        includedCount = layout.includedFields().size();
        maxFixedBytes = (4 + layout.results().size()) * MAX_NUMBER_BYTES
                + (int) layout.results().stream()
                                .filter(RowLayout.Result::isText)
                                .count()
                        * MAX_TEXT_BYTES;
        includedReaders = layout.includedFields().stream()
                .map(field -> field.schema() == null ? null : new AvroValueReader(field.schema()))
                .toArray(AvroValueReader[]::new);
    }

    public static RowEncoder createEncoder(JobSpec job, JobSpec.Window window) {
        RowLayout layout = RowLayout.createLayout(job, window);
        return switch (job.source().format()) {
            case AVRO -> new AvroRowEncoder(layout, AvroRowEncoder.createPrefix(job, window));
            case JSON -> new JsonRowEncoder(layout, List.of());
        };
    }

    /** Writes JSON whatever the job's format. A field with one of {@code reservedNames} gets the prefix {@code value_}. */
    public static JsonRowEncoder createJsonEncoder(RowLayout layout, List<String> reservedNames) {
        return new JsonRowEncoder(layout, reservedNames);
    }

    public final RowLayout getLayout() {
        return layout;
    }

    /**
     * Appends the text of a record key. A composite key is a byte sequence with the encodings of its parts, and its text is
     * a JSON array with theirs.
     */
    public final void writeRecordKey(Key rowKey, ByteWriter output) {
        if (keyParts.length == 1) {
            rowKey.writeText(output);
            return;
        }
        compositeContent.clear();
        rowKey.writeContent(compositeContent);
        int offset = 0;
        for (Key part : keyParts) {
            output.writeByte(offset == 0 ? '[' : ',');
            offset += part.setEncoded(compositeContent.getArray(), offset).getLength();
            JsonText.writeString(part, output);
        }
        output.writeByte(']');
    }

    /**
     * Appends a record with the timestamp {@code windowEnd}.
     *
     * @param keyOffset where {@link Key#copyToWords} has put the key
     * @param included has the output of {@link FieldValue#writeEncoding} for each included field
     */
    public final void appendRow(
            long[] keyWords,
            int keyOffset,
            long windowEnd,
            RowResults results,
            ByteReader included,
            RecordBatchWriter batches) {
        long integerKey = Key.decodeLong(keyWords, keyOffset);
        boolean isInteger = (keyWords[keyOffset] & 0xFF) <= Long.BYTES
                && integerKey <= maxIntegerKey
                && integerKey >= -maxIntegerKey;
        buffer.clear();
        int textEnd = isInteger ? 0 : bufferKey(key.setWords(keyWords, keyOffset));
        int fieldsEnd = buffer.getLength();
        if (includedCount > 0) {
            bufferIncludedFields(included);
        }

        int position = batches.beginKeyedRow(windowEnd, maxFixedBytes + buffer.getLength());
        byte[] array = batches.getArray();
        if (isInteger) {
            position = batches.beginValue(position, Decimals.putDecimal(array, position, integerKey));
            position = putIntegerKey(array, position, integerKey);
        } else {
            position = batches.beginValue(position, putBuffered(array, position, 0, textEnd));
            position = putBuffered(array, position, textEnd, fieldsEnd);
        }
        position = putResults(array, position, windowEnd, results);
        if (includedCount > 0) {
            position = putBuffered(array, position, fieldsEnd, buffer.getLength());
        }
        batches.endKeyedRow(putEnd(array, position));
    }

    /** Appends only the value of a row. Requires a layout without included fields. */
    public final void writeValue(Key rowKey, long windowEnd, RowResults results, ByteWriter output) {
        buffer.clear();
        int textEnd = bufferKey(rowKey);
        int position = output.reserveBytes(maxFixedBytes + buffer.getLength());
        byte[] array = output.getArray();
        position = putBuffered(array, position, textEnd, buffer.getLength());
        output.truncate(putEnd(array, putResults(array, position, windowEnd, results)));
    }

    /** Buffers the record key, and then the key's fields. Returns the length of the former. */
    private int bufferKey(Key rowKey) {
        writeRecordKey(rowKey, buffer);
        int textEnd = buffer.getLength();
        for (int index = 0; index < keyParts.length; index++) {
            writeKeyPart(index, keyParts.length == 1 ? rowKey : keyParts[index], buffer);
        }
        return textEnd;
    }

    /** Decodes the fields that {@link #appendRow} takes into {@code values}, from {@code firstIndex} on. */
    public final void readIncludedFields(ByteReader included, FieldValue[] values, int firstIndex) {
        for (int index = 0; index < includedCount; index++) {
            int length = (int) included.readVarint() - 1;
            int start = included.skipBytes(Math.max(0, length));
            AvroValueReader reader = includedReaders[index];
            if (length < 0) {
                values[firstIndex + index].setType(FieldValue.Type.NULL);
            } else if (reader != null) {
                reader.readValue(included.getArray(), start, start + length, values[firstIndex + index]);
            } else {
                JsonText.readScalar(included.getArray(), start, start + length, values[firstIndex + index]);
            }
        }
    }

    private void bufferIncludedFields(ByteReader included) {
        int firstIndex = keyParts.length + 1 + layout.results().size();
        for (int fieldIndex = firstIndex; fieldIndex < firstIndex + includedCount; fieldIndex++) {
            int length = (int) included.readVarint() - 1;
            if (length < 0) {
                writeNull(fieldIndex, buffer);
            } else {
                writeIncluded(fieldIndex, included.getArray(), included.skipBytes(length), length, buffer);
            }
        }
    }

    private int putBuffered(byte[] array, int position, int start, int end) {
        Bytes.copyPadded(buffer.getArray(), start, array, position, end - start);
        return position + end - start;
    }

    /** The methods whose names start with "put" return the position after their bytes. */
    abstract int putIntegerKey(byte[] array, int position, long integerKey);

    /** Puts the window end and the results. */
    abstract int putResults(byte[] array, int position, long windowEnd, RowResults results);

    abstract int putEnd(byte[] array, int position);

    abstract void writeKeyPart(int fieldIndex, Key part, ByteWriter row);

    abstract void writeNull(int fieldIndex, ByteWriter row);

    abstract void writeIncluded(int fieldIndex, byte[] encoding, int offset, int length, ByteWriter row);
}
