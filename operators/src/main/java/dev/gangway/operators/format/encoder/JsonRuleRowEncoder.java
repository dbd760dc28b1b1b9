package dev.gangway.operators.format.encoder;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.json.JsonText;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.RowLayout;
import java.util.Arrays;
import java.util.List;
import org.apache.avro.Schema;

/** Writes one flat object. A number has exactly the decimal places of its scale, and no exponent. */
final class JsonRuleRowEncoder extends RuleRowEncoder {
    private static final byte[] NULL = "null".getBytes(UTF_8);

    private final byte[][] prefixes;

    JsonRuleRowEncoder(RowLayout layout, List<String> reservedNames) {
        super(layout);
        List<String> names = layout.listNames().stream()
                .map(name -> reservedNames.contains(name) ? "value_" + name : name)
                .toList();
        prefixes = new byte[names.size()][];
        Arrays.setAll(prefixes, index -> JsonText.encodeFieldPrefix(index == 0 ? '{' : ',', names.get(index)));
    }

    @Override
    void writeKeyPart(int fieldIndex, Key part, ByteWriter row) {
        row.writeBytes(prefixes[fieldIndex]);
        Schema type = getLayout().keyFields().get(fieldIndex).schema();
        if (type != null && type.getType() == Schema.Type.STRING) {
            JsonText.writeString(part, row);
        } else {
            JsonText.writeKey(part, row);
        }
    }

    @Override
    void writeResults(int fieldIndex, long windowEnd, RowResults results, ByteWriter row) {
        row.writeBytes(prefixes[fieldIndex]);
        row.writeDecimal(windowEnd);
        for (int index = 0; index < results.lowWords.length; index++) {
            row.writeBytes(prefixes[fieldIndex + 1 + index]);
            if (results.isNull(index)) {
                row.writeBytes(NULL);
            } else if (results.isWide(index)) {
                row.writeBytes(results.toWideDecimal(index).toPlainString().getBytes(UTF_8));
            } else {
                row.writeDecimal(results.lowWords[index], results.getScale(index));
            }
        }
    }

    @Override
    void writeNull(int fieldIndex, ByteWriter row) {
        writeIncluded(fieldIndex, NULL, 0, NULL.length, row);
    }

    @Override
    void writeIncluded(int fieldIndex, byte[] encoding, int offset, int length, ByteWriter row) {
        row.writeBytes(prefixes[fieldIndex]);
        row.writeBytes(encoding, offset, length);
    }

    @Override
    void endRow(ByteWriter row) {
        row.writeByte('}');
    }
}
