package dev.gangway.peers;

import com.hazelcast.nio.ObjectDataInput;
import com.hazelcast.nio.ObjectDataOutput;
import com.hazelcast.nio.serialization.StreamSerializer;
import com.hazelcast.partition.PartitionAware;
import java.io.IOException;

/**
 * Identifies one chunk of a {@link StateLog}. Hazelcast hashes {@code routingKey} to the log's partition, so the chunk
 * is stored on the member that writes it and is restored to the processor that owns the partition.
 */
record ChunkKey(int routingKey, long chunkIndex) implements PartitionAware<Integer> {
    @Override
    public Integer getPartitionKey() {
        return routingKey;
    }

    static final class Serializer implements StreamSerializer<ChunkKey> {
        @Override
        public int getTypeId() {
            return 2;
        }

        @Override
        public void write(ObjectDataOutput output, ChunkKey key) throws IOException {
            output.writeInt(key.routingKey);
            output.writeLong(key.chunkIndex);
        }

        @Override
        public ChunkKey read(ObjectDataInput input) throws IOException {
            return new ChunkKey(input.readInt(), input.readLong());
        }
    }
}
