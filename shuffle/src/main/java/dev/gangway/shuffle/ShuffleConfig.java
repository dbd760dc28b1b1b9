package dev.gangway.shuffle;

import dev.gangway.runtime.Address;
import java.util.List;

/**
 * One member's view of an attempt's shuffle. All members must agree on everything but {@code memberIndex} and {@code memoryBytes}.
 *
 * @param addresses of each member
 * @param roundCount the number of chained all-to-all exchanges
 * @param baseWatermark the first barrier is above it
 * @param memoryBytes for the frames that a member has in flight or queued
 */
public record ShuffleConfig(
        long attempt,
        int memberIndex,
        List<Address> addresses,
        Cells cells,
        int roundCount,
        long baseWatermark,
        long memoryBytes) {
    /** The window of one channel. Half of the memory is in flight and half is queued. A group with relays has twice as much in flight. */
    int computeCreditBytes() {
        return (int) Math.max(2, Math.min(1 << 29, memoryBytes / (2L * cells.countMaxChannels(roundCount))));
    }

    /** What a member may duplicate at once. The queues of late connections hold it, in addition to {@code memoryBytes}. */
    long computeDetourBytes() {
        return memoryBytes / 2;
    }
}
