package dev.gangway.shuffle;

import dev.gangway.runtime.MalformedFrameException;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Merges the barriers of one hop's senders. The merged watermark is the minimum of their newest ones. */
final class BarrierMerger {
    private final int[] senders;
    private final long[] watermarks;
    private long watermark;

    /** {@code senders} holds member indexes in ascending order. */
    BarrierMerger(int[] senders, long baseWatermark) {
        this.senders = senders;
        watermarks = new long[senders.length];
        Arrays.fill(watermarks, baseWatermark);
        watermark = senders.length == 0 ? Long.MAX_VALUE : baseWatermark;
    }

    /** Returns whether the merged watermark has advanced. */
    boolean addBarrier(int senderIndex, long senderWatermark) {
        long previous = watermarks[senderIndex];
        if (senderWatermark <= previous) {
            throw new MalformedFrameException(
                    "barrier watermark=" + senderWatermark + " follows watermark=" + previous);
        }
        watermarks[senderIndex] = senderWatermark;
        if (previous > watermark) {
            return false;
        }
        watermark = senderWatermark;
        for (long other : watermarks) {
            watermark = Math.min(watermark, other);
        }
        return watermark > previous;
    }

    long getWatermark() {
        return watermark;
    }

    /** The senders that have sent no barrier above {@code passedWatermark}. */
    int[] listMissingSenders(long passedWatermark) {
        return IntStream.range(0, senders.length)
                .filter(index -> watermarks[index] <= passedWatermark)
                .map(index -> senders[index])
                .toArray();
    }
}
