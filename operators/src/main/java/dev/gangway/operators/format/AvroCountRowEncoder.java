package dev.gangway.operators.format;

import static java.util.Objects.requireNonNull;

import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.registry.SchemaPrefix;
import dev.gangway.protocol.registry.SchemaRegistry;
import java.util.List;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** The key has the type of the input field, without its null branch. All other fields are longs. */
final class AvroCountRowEncoder implements CountRowEncoder {
    private final LengthPrefix keyLength = new LengthPrefix();
    private final Schema.Type keyType;
    private final List<Key> enumSymbols;
    private final int sizeCount;
    private final byte[] prefix;

    /** {@code registry} has the schema id of the stage's rows. */
    AvroCountRowEncoder(String inputSchema, JobSpec.Window window, @Nullable SchemaRegistry registry) {
        Integer schemaId = registry == null
                ? null
                : requireNonNull(registry.outputIdsByStageId().get(window.stageId()));
        prefix = schemaId == null ? new byte[0] : SchemaPrefix.addPrefix(schemaId, new byte[0]);
        Schema keySchema = AvroSchemas.removeNullBranch(
                AvroSchemas.parseSchema(inputSchema).getField(window.keyField()).schema());
        keyType = keySchema.getType();
        enumSymbols = AvroType.createSymbolKeys(keySchema);
        sizeCount = window.sizesMs().size();
    }

    @Override
    public boolean hasOnlyAvroIntegers() {
        return prefix.length == 0 && hasIntegerKey();
    }

    private boolean hasIntegerKey() {
        return keyType == Schema.Type.LONG || keyType == Schema.Type.INT;
    }

    @Override
    public void writeRow(Key key, long windowEnd, long[] counts, int countsOffset, ByteWriter row) {
        if (prefix.length > 0) {
            row.writeBytes(prefix);
        }
        if (hasIntegerKey()) {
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
