package dev.gangway.operators.format.encoder;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.operators.format.avro.AvroValueReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.bytes.Decimals;
import dev.gangway.operators.format.json.JsonText;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.RowLayout;
import java.util.Arrays;
import java.util.List;
import org.apache.avro.Schema;

/** Writes one flat object. A number has exactly the decimal places of its scale, and no exponent. */
public final class JsonRowEncoder extends RowEncoder {
    private static final byte[] NULL = "null".getBytes(UTF_8);

    /** Lets {@link Bytes#copyPadded} copy whole words. */
    private static final int PADDING_BYTES = 3 * Long.BYTES;

    /** What precedes each field's value; that of field i runs from {@code prefixOffsets[i]} to the next. */
    private final byte[] prefixes;

    private final int[] prefixOffsets;
    private final boolean[] isStringKey;
    private final ByteWriter resultText = new ByteWriter(0);

    /** The last window end, and its field. */
    private long encodedWindowEnd;

    private final byte[] windowEndField = new byte[2 * MAX_NUMBER_BYTES];
    private int windowEndLength;

    JsonRowEncoder(RowLayout layout, List<String> reservedNames) {
        super(layout);
        List<String> names = layout.listNames().stream()
                .map(name -> reservedNames.contains(name) ? "value_" + name : name)
                .toList();
        ByteWriter text = new ByteWriter(0);
        prefixOffsets = new int[names.size() + 1];
        for (int index = 0; index < names.size(); index++) {
            text.writeBytes(JsonText.encodeFieldPrefix(index == 0 ? '{' : ',', names.get(index)));
            prefixOffsets[index + 1] = text.getLength();
        }
        prefixes = Arrays.copyOf(text.toByteArray(), text.getLength() + PADDING_BYTES);
        maxFixedBytes += prefixes.length;
        isStringKey = new boolean[layout.keyFields().size()];
        for (int index = 0; index < isStringKey.length; index++) {
            Schema type = layout.keyFields().get(index).schema();
            isStringKey[index] = type != null && type.getType() == Schema.Type.STRING;
        }
        if (isStringKey.length == 1 && !isStringKey[0]) {
            maxIntegerKey = JsonText.MAX_SAFE_INTEGER;
        }
    }

    /** The offset at which the included fields of {@code row} begin, or else that of its closing brace. No JSON string contains a prefix. */
    public int findIncludedOffset(byte[] row) {
        int fieldIndex = prefixOffsets.length - 1 - includedReaders.length;
        int start = prefixOffsets[fieldIndex];
        int end = includedReaders.length == 0 ? start : prefixOffsets[fieldIndex + 1];
        for (int offset = 0; start < end && offset + end - start <= row.length; offset++) {
            if (Arrays.equals(row, offset, offset + end - start, prefixes, start, end)) {
                return offset;
            }
        }
        return row.length - 1;
    }

    private int putPrefix(byte[] array, int position, int fieldIndex) {
        int length = prefixOffsets[fieldIndex + 1] - prefixOffsets[fieldIndex];
        Bytes.copyPadded(prefixes, prefixOffsets[fieldIndex], array, position, length);
        return position + length;
    }

    private void writePrefix(int fieldIndex, ByteWriter row) {
        row.writeBytes(prefixes, prefixOffsets[fieldIndex], prefixOffsets[fieldIndex + 1] - prefixOffsets[fieldIndex]);
    }

    @Override
    void writeKeyPart(int fieldIndex, Key part, ByteWriter row) {
        writePrefix(fieldIndex, row);
        if (isStringKey[fieldIndex]) {
            JsonText.writeString(part, row);
        } else {
            JsonText.writeKey(part, row);
        }
    }

    @Override
    int putIntegerKey(byte[] array, int position, long integerKey) {
        return Decimals.putDecimal(array, putPrefix(array, position, 0), integerKey);
    }

    @Override
    int putResults(byte[] array, int position, long windowEnd, RowResults results) {
        int fieldIndex = isStringKey.length;
        if (windowEnd != encodedWindowEnd || windowEndLength == 0) {
            encodedWindowEnd = windowEnd;
            windowEndLength = Decimals.putDecimal(windowEndField, putPrefix(windowEndField, 0, fieldIndex), windowEnd);
        }
        Bytes.copyPadded(windowEndField, 0, array, position, windowEndLength);
        position += windowEndLength;
        for (int index = 0; index < results.lowWords.length; index++) {
            position = putPrefix(array, position, fieldIndex + 1 + index);
            if (results.isNull(index) || results.isWide(index) || results.isText(index)) {
                position = putOtherResult(array, position, results, index);
            } else {
                position = Decimals.putScaledDecimal(array, position, results.lowWords[index], results.getScale(index));
            }
        }
        return position;
    }

    /** Puts a result that is no number of 64 bits. */
    private int putOtherResult(byte[] array, int position, RowResults results, int index) {
        resultText.clear();
        if (results.isNull(index)) {
            resultText.writeBytes(NULL);
        } else if (results.isText(index)) {
            JsonText.writeString(
                    results.getText(index).getArray(), 0, results.getText(index).getLength(), resultText);
        } else {
            resultText.writeBytes(results.toWideDecimal(index).toPlainString().getBytes(UTF_8));
        }
        System.arraycopy(resultText.getArray(), 0, array, position, resultText.getLength());
        return position + resultText.getLength();
    }

    @Override
    void writeNull(int fieldIndex, ByteWriter row) {
        writePrefix(fieldIndex, row);
        row.writeBytes(NULL);
    }

    @Override
    void writeIncluded(int fieldIndex, byte[] encoding, int offset, int length, ByteWriter row) {
        writePrefix(fieldIndex, row);
        AvroValueReader reader = includedReaders[fieldIndex - (prefixOffsets.length - 1 - includedReaders.length)];
        if (reader == null) {
            row.writeBytes(encoding, offset, length);
        } else {
            reader.writeJson(encoding, offset, offset + length, row);
        }
    }

    @Override
    int putEnd(byte[] array, int position) {
        array[position] = '}';
        return position + 1;
    }
}
