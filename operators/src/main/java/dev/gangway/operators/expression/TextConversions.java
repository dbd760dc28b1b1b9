package dev.gangway.operators.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.operators.format.avro.AvroKeyReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.format.value.KeyText;
import java.math.BigInteger;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Gives an operand the text that it has as a key. Each call overwrites the last result. */
final class TextConversions {
    private static final AvroKeyReader UUID_READER =
            new AvroKeyReader(LogicalTypes.uuid().addToSchema(Schema.create(Schema.Type.STRING)));

    private final FieldValue result = new FieldValue();
    private final ByteWriter text = new ByteWriter(0);
    private final Key key = new Key();

    /** Returns the decimal digits of an integer, and null for any other value. */
    @Nullable
    FieldValue formatInteger(FieldValue value) {
        if (!value.parseNumber()) {
            return null;
        }
        text.clear();
        long shortInteger = value.toUnscaled(0);
        if (shortInteger != FieldValue.NO_NUMBER) {
            text.writeDecimal(shortInteger);
            return finishText();
        }
        BigInteger integer = value.getNumber().findUnscaled(0);
        if (integer == null) {
            return null;
        }
        text.writeBytes(integer.toString().getBytes(UTF_8));
        return finishText();
    }

    /** Returns the canonical spelling of a UUID, and any other value as it is. */
    FieldValue normalizeUuid(FieldValue value) {
        int length = value.getTextEnd() - value.getTextStart();
        if (value.getType() != FieldValue.Type.STRING
                || length < 2 * KeyText.UUID_BYTES
                || length > Key.MAX_CONTENT_BYTES
                || !UUID_READER
                        .readKey(value.getText(), value.getTextStart(), length, key)
                        .isUuid()) {
            return value;
        }
        text.clear();
        key.writeText(text);
        return finishText();
    }

    /** Converts only the ASCII letters of a string. */
    FieldValue convertToLowerCase(FieldValue value) {
        if (value.getType() != FieldValue.Type.STRING) {
            return value;
        }
        text.clear();
        for (int index = value.getTextStart(); index < value.getTextEnd(); index++) {
            text.writeByte(convertToLowerCase(value.getText()[index]));
        }
        return finishText();
    }

    static int convertToLowerCase(byte character) {
        return character >= 'A' && character <= 'Z' ? character - 'A' + 'a' : character;
    }

    private FieldValue finishText() {
        return result.setString(text.getArray(), 0, text.getLength());
    }
}
