package dev.gangway.operators.format.encoder;

import static java.util.Objects.requireNonNull;

import dev.gangway.operators.format.avro.AvroKeyEncoder;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.registry.SchemaPrefix;
import dev.gangway.protocol.registry.SchemaRegistry;

/** The key has the type of the input field, without its null branch. All other fields are longs. */
final class AvroCountRowEncoder implements CountRowEncoder {
    private final AvroKeyEncoder keyEncoder;
    private final int sizeCount;
    private final byte[] prefix;

    AvroCountRowEncoder(RowLayout layout, byte[] prefix) {
        this.prefix = prefix;
        keyEncoder = new AvroKeyEncoder(layout.keyFields().get(0));
        sizeCount = layout.results().size();
    }

    /** What precedes each datum of the stage: its schema id if the job has a registry, and otherwise nothing. */
    static byte[] createPrefix(JobSpec job, JobSpec.Window window) {
        SchemaRegistry registry = job.source().decoding().registry();
        return registry == null
                ? new byte[0]
                : SchemaPrefix.addPrefix(
                        requireNonNull(registry.outputIdsByStageId().get(window.stageId())), new byte[0]);
    }

    @Override
    public boolean hasOnlyAvroIntegers() {
        return prefix.length == 0 && keyEncoder.isInteger();
    }

    @Override
    public void writeRow(Key key, long windowEnd, long[] counts, int countsOffset, ByteWriter row) {
        if (prefix.length > 0) {
            row.writeBytes(prefix);
        }
        keyEncoder.writeKey(key, row);
        row.writeZigzag(windowEnd);
        for (int index = 0; index < sizeCount; index++) {
            row.writeZigzag(counts[countsOffset + index]);
        }
    }
}
