package dev.gangway.peers;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.types.CopyableValue;

/** The deduplication key, with hand-written serialization. */
public final class EventId implements CopyableValue<EventId> {
    private long high;
    private long low;

    public static EventId extractId(byte[] authorization) {
        ByteBuffer buffer = ByteBuffer.wrap(authorization);
        EventId id = new EventId();
        id.high = buffer.getLong();
        id.low = buffer.getLong();
        return id;
    }

    @Override
    public int getBinaryLength() {
        return Authorization.ID_LENGTH;
    }

    @Override
    public void copyTo(EventId target) {
        target.high = high;
        target.low = low;
    }

    @Override
    public EventId copy() {
        EventId target = new EventId();
        copyTo(target);
        return target;
    }

    @Override
    public void copy(DataInputView source, DataOutputView target) throws IOException {
        target.write(source, getBinaryLength());
    }

    @Override
    public void write(DataOutputView output) throws IOException {
        output.writeLong(high);
        output.writeLong(low);
    }

    @Override
    public void read(DataInputView input) throws IOException {
        high = input.readLong();
        low = input.readLong();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof EventId id && id.high == high && id.low == low;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(high * 31 + low);
    }
}
