package dev.gangway.protocol.cluster;

import java.util.List;

/**
 * A window key group whose rows are written only up to {@code window_end <= emittedThrough}, behind the watermark.
 *
 * @param corrections whether it is the position of the key group's corrections, which lag independently of its rows
 */
public record EmitPosition(int stageId, int keyGroup, long emittedThrough, boolean corrections) {
    /** The position of the rows. */
    public EmitPosition(int stageId, int keyGroup, long emittedThrough) {
        this(stageId, keyGroup, emittedThrough, false);
    }

    /** The lowest of {@code watermark} and the positions of rows, and also of corrections if {@code includesCorrections}. */
    public static long findLowestTime(List<EmitPosition> positions, long watermark, boolean includesCorrections) {
        return positions.stream()
                .filter(position -> includesCorrections || !position.corrections)
                .mapToLong(EmitPosition::emittedThrough)
                .reduce(watermark, Math::min);
    }

    public EmitPosition replaceTime(long newEmittedThrough) {
        return new EmitPosition(stageId, keyGroup, newEmittedThrough, corrections);
    }
}
