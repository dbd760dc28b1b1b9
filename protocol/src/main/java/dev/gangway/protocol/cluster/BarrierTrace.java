package dev.gangway.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonIgnore;

/**
 * The way of one barrier through one member.
 *
 * @param watermarkLagMs how far its oldest possible row was behind the member's clock when its source sent it
 * @param stepDurationsUs one for each {@link EpochStep}
 */
public record BarrierTrace(long watermarkLagMs, int[] stepDurationsUs) {
    @JsonIgnore
    public long getFirstShuffleUs() {
        return stepDurationsUs[0];
    }

    /** The age of the oldest possible row when it became durable. */
    public long computeLatencyMs() {
        return watermarkLagMs + (getFirstShuffleUs() + sumProcessingUs()) / 1000;
    }

    /** The steps in which the member waits for no other node. */
    @SuppressWarnings("EnumOrdinal") // The wire form is an array in step order.
    public long sumOperatorUs() {
        return (long) stepDurationsUs[EpochStep.DEDUPLICATE.ordinal()] + stepDurationsUs[EpochStep.WINDOWS.ordinal()];
    }

    /** The first shuffle is left out, because a source that is ahead of the others waits there. */
    public long sumProcessingUs() {
        long durationUs = 0;
        for (int index = 1; index < stepDurationsUs.length; index++) {
            durationUs += stepDurationsUs[index];
        }
        return durationUs;
    }
}
