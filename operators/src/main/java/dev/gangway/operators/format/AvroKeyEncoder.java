package dev.gangway.operators.format;

import dev.gangway.protocol.job.RowLayout;
import java.util.List;
import java.util.Objects;
import org.apache.avro.Schema;

/** Writes a key as a datum of its input field's type, without the null branch. */
final class AvroKeyEncoder {
    private final LengthPrefix keyLength = new LengthPrefix();
    private final Schema.Type keyType;
    private final List<Key> enumSymbols;

    AvroKeyEncoder(RowLayout.InputField field) {
        Schema schema = Objects.requireNonNull(field.schema());
        keyType = schema.getType();
        enumSymbols = AvroType.createSymbolKeys(schema);
    }

    boolean isInteger() {
        return keyType == Schema.Type.LONG || keyType == Schema.Type.INT;
    }

    void writeKey(Key key, ByteWriter row) {
        switch (keyType) {
            case INT, LONG -> row.writeZigzag(key.getLong());
            case FIXED -> key.writeContent(row);
            case ENUM -> row.writeZigzag(findSymbolIndex(key));
            default -> {
                keyLength.beginContent(row);
                if (keyType == Schema.Type.STRING) {
                    key.writeText(row);
                } else {
                    key.writeContent(row);
                }
                keyLength.endContent(row);
            }
        }
    }

    private int findSymbolIndex(Key key) {
        for (int index = 0; index < enumSymbols.size(); index++) {
            if (enumSymbols.get(index).hasSameValue(key)) {
                return index;
            }
        }
        throw new IllegalArgumentException("the key is not a symbol of the key field's enum");
    }
}
