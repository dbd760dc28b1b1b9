package dev.gangway.protocol.log;

import dev.gangway.protocol.job.Watermarks;
import io.netty.buffer.ByteBuf;

/**
 * How far an output or changelog partition is written: it has every row with a time below {@code time}, and the first
 * {@code rowCount} rows of that time in the order that its writer's {@code RowCutter} defines, which may count from above 0. A row's time is its effective time, or
 * {@code window_end - 1} for a count. In a changelog, {@code rowCount} counts the parts of an incomplete step.
 */
public record OutputPosition(long time, int rowCount) implements Comparable<OutputPosition> {
    public static final OutputPosition MIN = new OutputPosition(Watermarks.MIN, 0);
    public static final int BYTES = Long.BYTES + Integer.BYTES;

    public static OutputPosition atTime(long time) {
        return new OutputPosition(time, 0);
    }

    public static OutputPosition readFrom(ByteBuf input) {
        return new OutputPosition(input.readLong(), input.readInt());
    }

    public void writeTo(ByteBuf output) {
        output.writeLong(time).writeInt(rowCount);
    }

    public OutputPosition max(OutputPosition other) {
        return isBefore(other) ? other : this;
    }

    public boolean isBefore(OutputPosition other) {
        return time < other.time || (time == other.time && rowCount < other.rowCount);
    }

    /** The first barrier that is not before this position. */
    public long roundUpToStep() {
        return Watermarks.roundUpToStep(rowCount == 0 ? time : time + 1);
    }

    @Override
    public int compareTo(OutputPosition other) {
        return time != other.time ? Long.compare(time, other.time) : Integer.compare(rowCount, other.rowCount);
    }
}
