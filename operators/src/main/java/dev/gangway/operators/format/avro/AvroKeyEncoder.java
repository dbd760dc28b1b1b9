package dev.gangway.operators.format.avro;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.LengthPrefix;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.RowLayout;
import java.util.List;
import java.util.Objects;
import org.apache.avro.Schema;

/** Writes a key as a datum of its input field's type, without the null branch. */
public final class AvroKeyEncoder {
    private final LengthPrefix keyLength = new LengthPrefix();
    private final Schema.Type keyType;
    private final List<Key> enumSymbols;

    public AvroKeyEncoder(RowLayout.InputField field) {
        Schema schema = Objects.requireNonNull(field.schema());
        keyType = schema.getType();
        enumSymbols = AvroType.createSymbolKeys(schema);
    }

    public boolean isInteger() {
        return keyType == Schema.Type.LONG || keyType == Schema.Type.INT;
    }

    public void writeKey(Key key, ByteWriter row) {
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
