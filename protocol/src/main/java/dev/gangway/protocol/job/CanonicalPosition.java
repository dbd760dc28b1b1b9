package dev.gangway.protocol.job;

/**
 * A position in the canonical order of a job's input: by effective time, and then by sequence. A barrier is one. It
 * normally has the sequence 0, and is then a watermark. Any other barrier divides a step that exceeds the memory budget.
 *
 * @param sequence whether the record is late (1 bit), its partition (12 bits), and its offset (50 bits)
 */
public record CanonicalPosition(long time, long sequence) implements Comparable<CanonicalPosition> {
    public static final CanonicalPosition MIN = atTime(Watermarks.MIN);
    public static final CanonicalPosition MAX = atTime(Watermarks.MAX);

    private static final int OFFSET_BITS = 50;
    private static final int PARTITION_BITS = 12;

    public static CanonicalPosition atTime(long time) {
        return new CanonicalPosition(time, 0);
    }

    public static long encodeSequence(boolean late, int partition, long offset) {
        return ((late ? 1L << PARTITION_BITS : 0) | partition) << OFFSET_BITS | offset;
    }

    public static int decodePartition(long sequence) {
        return (int) (sequence >>> OFFSET_BITS) & ((1 << PARTITION_BITS) - 1);
    }

    public static long decodeOffset(long sequence) {
        return sequence & ((1L << OFFSET_BITS) - 1);
    }

    public boolean isWithinStep() {
        return sequence != 0;
    }

    /** The last watermark up to this barrier. */
    public long getWatermark() {
        return isWithinStep() ? Watermarks.roundDownToStep(time) : time;
    }

    public boolean isAfter(long otherTime, long otherSequence) {
        return time > otherTime || (time == otherTime && sequence > otherSequence);
    }

    public boolean isAfter(CanonicalPosition other) {
        return isAfter(other.time, other.sequence);
    }

    public CanonicalPosition min(CanonicalPosition other) {
        return isAfter(other) ? other : this;
    }

    public CanonicalPosition max(CanonicalPosition other) {
        return isAfter(other) ? this : other;
    }

    @Override
    public int compareTo(CanonicalPosition other) {
        return time != other.time ? Long.compare(time, other.time) : Long.compare(sequence, other.sequence);
    }
}
