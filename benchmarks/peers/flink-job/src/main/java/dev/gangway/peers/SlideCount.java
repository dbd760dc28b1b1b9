package dev.gangway.peers;

import java.io.IOException;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.types.CopyableValue;

/** A partial count of one key in the slide that ends at {@code windowEnd}, with hand-written serialization. */
public final class SlideCount implements CopyableValue<SlideCount> {
    long key;
    long windowEnd;
    int count;

    public SlideCount() {}

    SlideCount(long key, long windowEnd, int count) {
        this.key = key;
        this.windowEnd = windowEnd;
        this.count = count;
    }

    @Override
    public int getBinaryLength() {
        return 2 * Long.BYTES + Integer.BYTES;
    }

    @Override
    public void copyTo(SlideCount target) {
        target.key = key;
        target.windowEnd = windowEnd;
        target.count = count;
    }

    @Override
    public SlideCount copy() {
        return new SlideCount(key, windowEnd, count);
    }

    @Override
    public void copy(DataInputView source, DataOutputView target) throws IOException {
        target.write(source, getBinaryLength());
    }

    @Override
    public void write(DataOutputView output) throws IOException {
        output.writeLong(key);
        output.writeLong(windowEnd);
        output.writeInt(count);
    }

    @Override
    public void read(DataInputView input) throws IOException {
        key = input.readLong();
        windowEnd = input.readLong();
        count = input.readInt();
    }
}
