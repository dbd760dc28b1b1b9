package dev.gangway.operators.format;

import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.JobSpec;
import java.util.List;
import org.apache.avro.Schema;

/** The key has the type of the input field, without its null branch. All other fields are longs. */
final class AvroCountRowEncoder implements CountRowEncoder {
    private final LengthPrefix keyLength = new LengthPrefix();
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
    public boolean hasOnlyAvroIntegers() {
        return keyType == Schema.Type.LONG || keyType == Schema.Type.INT;
    }

    @Override
    public void writeRow(Key key, long windowEnd, long[] counts, int countsOffset, ByteWriter row) {
        if (hasOnlyAvroIntegers()) {
            row.writeZigzag(key.getLong());
        } else {
            writeNonIntegerKey(key, row);
        }
        row.writeZigzag(windowEnd);
        for (int index = 0; index < sizeCount; index++) {
            row.writeZigzag(counts[countsOffset + index]);
        }
    }

    private void writeNonIntegerKey(Key key, ByteWriter row) {
        switch (keyType) {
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
