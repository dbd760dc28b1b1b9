package dev.gangway.operators.format.avro;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.format.value.KeyText;
import dev.gangway.protocol.job.AvroSchemas;
import org.apache.avro.Schema;

/** Decides which contents of an Avro {@code string}, {@code bytes} or {@code fixed} are one {@link Key}, for events and lookups. */
public final class AvroKeyReader {
    private final boolean isText;
    private final boolean isUuidText;
    private final boolean isVariableDecimal;

    /** {@code schema} has no null branch. The content of any type but {@code bytes} and {@code fixed} is UTF-8. */
    public AvroKeyReader(Schema schema) {
        isText = schema.getType() != Schema.Type.BYTES && schema.getType() != Schema.Type.FIXED;
        isUuidText = AvroSchemas.isUuidText(schema);
        isVariableDecimal = schema.getType() == Schema.Type.BYTES && "decimal".equals(schema.getProp("logicalType"));
    }

    public boolean isText() {
        return isText;
    }

    /** Throws as {@link Key#setBytes} does. */
    public Key readKey(byte[] array, int start, int length, Key key) {
        if (isText) {
            key.setString(array, start, length);
            if (isUuidText && !key.isUuid()) {
                KeyText.parseAnyUuid(new String(array, start, length, ISO_8859_1), key);
            }
            return key;
        }
        // A two's complement number may repeat its sign in leading bytes.
        for (; isVariableDecimal && length > 1 && array[start] == array[start + 1] >> 7; length--) {
            start++;
        }
        return key.setBytes(array, start, length);
    }
}
