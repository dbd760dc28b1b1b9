package dev.gangway.shuffle;

import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.runtime.MalformedFrameException;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Merges the barriers of one hop's senders. The merged barrier is the minimum of their newest ones. */
final class BarrierMerger {
    private final int[] senders;
    private final CanonicalPosition[] barriers;
    private CanonicalPosition merged;

    /** {@code senders} holds member indexes in ascending order. */
    BarrierMerger(int[] senders, long baseWatermark) {
        this.senders = senders;
        barriers = new CanonicalPosition[senders.length];
        merged = CanonicalPosition.atTime(senders.length == 0 ? Long.MAX_VALUE : baseWatermark);
        Arrays.fill(barriers, merged);
    }

    /** Returns whether the merged barrier has advanced. */
    boolean addBarrier(int senderIndex, CanonicalPosition barrier) {
        CanonicalPosition previous = barriers[senderIndex];
        if (!barrier.isAfter(previous)) {
            throw new MalformedFrameException("barrier=" + barrier + " follows barrier=" + previous);
        }
        barriers[senderIndex] = barrier;
        if (previous.isAfter(merged)) {
            return false;
        }
        merged = barrier;
        for (CanonicalPosition other : barriers) {
            merged = merged.min(other);
        }
        return merged.isAfter(previous);
    }

    CanonicalPosition getBarrier() {
        return merged;
    }

    /** The senders that have sent no barrier above {@code passedWatermark}. */
    int[] listMissingSenders(long passedWatermark) {
        return IntStream.range(0, senders.length)
                .filter(index -> barriers[index].getWatermark() <= passedWatermark)
                .map(index -> senders[index])
                .toArray();
    }
}
