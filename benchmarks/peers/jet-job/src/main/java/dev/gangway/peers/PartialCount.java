package dev.gangway.peers;

import com.hazelcast.nio.ObjectDataInput;
import com.hazelcast.nio.ObjectDataOutput;
import com.hazelcast.nio.serialization.StreamSerializer;
import java.io.IOException;

/** A partial count of one key. {@code slide} holds the slide's end in its upper 42 bits and the count in the rest. */
record PartialCount(long key, long slide) {
    private static final int COUNT_BITS = 22;

    static PartialCount createCount(long key, long windowEnd, int count) {
        if (count >= 1 << COUNT_BITS) {
            throw new IllegalArgumentException("count=" + count + " does not fit in " + COUNT_BITS + " bits");
        }
        return new PartialCount(key, windowEnd << COUNT_BITS | count);
    }

    static long getSlideEnd(long slide) {
        return slide >>> COUNT_BITS;
    }

    static long getEventCount(long slide) {
        return slide & (1L << COUNT_BITS) - 1;
    }

    static final class Serializer implements StreamSerializer<PartialCount> {
        @Override
        public int getTypeId() {
            return 1;
        }

        @Override
        public void write(ObjectDataOutput output, PartialCount count) throws IOException {
            output.writeLong(count.key);
            output.writeLong(count.slide);
        }

        @Override
        public PartialCount read(ObjectDataInput input) throws IOException {
            return new PartialCount(input.readLong(), input.readLong());
        }
    }
}
