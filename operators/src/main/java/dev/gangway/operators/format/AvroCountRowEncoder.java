package dev.gangway.operators.format;

import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.JobSpec;
import java.util.List;
import org.apache.avro.Schema;

/** The key has the type of the input field, without its null branch. All other fields are longs. */
final class AvroCountRowEncoder implements CountRowEncoder {
    private final ByteWriter row = new ByteWriter(64);
    private final ByteWriter keyContent = new ByteWriter(64);
    private final Schema.Type keyType;
    private final List<Key> enumSymbols;
    private final int sizeCount;

    AvroCountRowEncoder(String inputSchema, JobSpec.Window window) {
        Schema keySchema = AvroSchemas.removeNullBranch(
                AvroSchemas.parseSchema(inputSchema).getField(window.keyField()).schema());
        keyType = keySchema.getType();
        enumSymbols = AvroType.createSymbolKeys(keySchema);
        sizeCount = window.sizesMs().size();
    }

    @Override
    public ByteWriter encodeRow(Key key, long windowEnd, long[] counts) {
        row.clear();
        writeKey(key);
        row.writeZigzag(windowEnd);
        for (int index = 0; index < sizeCount; index++) {
            row.writeZigzag(counts[index]);
        }
        return row;
    }

    private void writeKey(Key key) {
        switch (keyType) {
            case INT, LONG -> row.writeZigzag(key.getLong());
            case FIXED -> key.writeContent(row);
            case ENUM -> row.writeZigzag(findSymbolIndex(key));
            default -> {
                keyContent.clear();
                if (keyType == Schema.Type.STRING) {
                    key.writeText(keyContent);
                } else {
                    key.writeContent(keyContent);
                }
                row.writeZigzag(keyContent.getLength());
                row.writeBytes(keyContent.getArray(), 0, keyContent.getLength());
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
