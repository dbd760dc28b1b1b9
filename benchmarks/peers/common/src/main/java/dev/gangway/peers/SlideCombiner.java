package dev.gangway.peers;

/**
 * Pre-aggregates counts before the shuffle in a direct-mapped cache, so that a hot key costs its owner few state
 * updates. The caller flushes it before a checkpoint barrier and before a watermark that closes a slide.
 */
public final class SlideCombiner {
    public interface Output {
        void emitCount(long key, long windowEnd, int count);
    }

    private static final int CAPACITY = 1024;
    private final long[] keys = new long[CAPACITY];
    private final long[] windowEnds = new long[CAPACITY];
    private final int[] counts = new int[CAPACITY];
    private final Output output;

    public SlideCombiner(Output output) {
        this.output = output;
    }

    public void addEvent(long key, long windowEnd) {
        int index = Long.hashCode(key * 31 + windowEnd) & (CAPACITY - 1);
        if (keys[index] != key || windowEnds[index] != windowEnd) {
            flushEntry(index);
            keys[index] = key;
            windowEnds[index] = windowEnd;
        }
        counts[index]++;
    }

    public void flushEntries() {
        for (int index = 0; index < CAPACITY; index++) {
            flushEntry(index);
        }
    }

    private void flushEntry(int index) {
        int count = counts[index];
        if (count > 0) {
            counts[index] = 0;
            output.emitCount(keys[index], windowEnds[index], count);
        }
    }
}
