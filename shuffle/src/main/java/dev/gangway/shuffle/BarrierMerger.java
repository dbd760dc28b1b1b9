package dev.gangway.shuffle;

import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.runtime.MalformedFrameException;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Completes an epoch when every sender of one hop has sent its barrier. The merged watermark is their minimum. */
final class BarrierMerger {
    /** More than the epochs that may be uncommitted at once. */
    private static final int RING_SIZE = 2 * CoordinatorMessage.CloseEpoch.MAX_UNCOMMITTED_EPOCHS;

    private final int[] senders;
    private final long[] lastEpochs;
    private final int[] barrierCounts = new int[RING_SIZE];
    private final long[] watermarks = new long[RING_SIZE];
    private long completedEpoch;

    /** {@code senders} holds member indexes in ascending order. */
    BarrierMerger(int[] senders, long baseEpoch) {
        this.senders = senders;
        lastEpochs = new long[senders.length];
        Arrays.fill(lastEpochs, baseEpoch);
        completedEpoch = baseEpoch;
    }

    /** Returns whether this barrier completes {@code epoch}. */
    boolean addBarrier(int senderPosition, long epoch, long watermark) {
        if (epoch != lastEpochs[senderPosition] + 1 || epoch - completedEpoch > RING_SIZE) {
            throw new MalformedFrameException("barrier epoch=" + epoch + " follows epoch=" + lastEpochs[senderPosition]
                    + " with completedEpoch=" + completedEpoch);
        }
        lastEpochs[senderPosition] = epoch;
        int slot = Math.floorMod(epoch, RING_SIZE);
        watermarks[slot] = barrierCounts[slot] == 0 ? watermark : Math.min(watermarks[slot], watermark);
        if (++barrierCounts[slot] < senders.length) {
            return false;
        }
        barrierCounts[slot] = 0;
        completedEpoch = epoch;
        return true;
    }

    /** The watermark of the epoch that was completed last. */
    long getWatermark() {
        return watermarks[Math.floorMod(completedEpoch, RING_SIZE)];
    }

    /** Whether no sender's barrier of {@code epoch} is missing. */
    boolean isComplete(long epoch) {
        return senders.length == 0 || completedEpoch >= epoch;
    }

    /** The senders whose barrier of {@code epoch} has not arrived. */
    int[] listMissingSenders(long epoch) {
        return IntStream.range(0, senders.length)
                .filter(position -> lastEpochs[position] < epoch)
                .map(position -> senders[position])
                .toArray();
    }
}
