package dev.gangway.operators.source;

import dev.gangway.protocol.cluster.SourceCheckpoint;
import java.util.ArrayDeque;

/** The checkpoints from which one partition could be replayed, in offset order and bounded in number. */
final class ReplayPoints {
    private static final int MAX_POINT_COUNT = 512;

    /** {@code maxEffectiveTime} covers every record before the checkpoint. */
    private record Point(SourceCheckpoint checkpoint, long maxEffectiveTime) {}

    private final ArrayDeque<Point> candidates = new ArrayDeque<>();
    private SourceCheckpoint current;

    ReplayPoints(SourceCheckpoint initial) {
        current = initial;
    }

    void addPoint(SourceCheckpoint checkpoint, long maxEffectiveTime) {
        // A later point that becomes valid at the same watermark makes the earlier one useless.
        if (!candidates.isEmpty() && candidates.getLast().maxEffectiveTime == maxEffectiveTime) {
            candidates.removeLast();
        }
        if (candidates.size() == MAX_POINT_COUNT) {
            // Dropping every second point only makes a replay longer. The first one stays, because it may replace a
            // current point with the same offset that depends on earlier log events.
            for (int count = 0; count < MAX_POINT_COUNT / 2; count++) {
                candidates.addLast(candidates.removeFirst());
                candidates.removeFirst();
            }
        }
        candidates.addLast(new Point(checkpoint, maxEffectiveTime));
    }

    /**
     * The newest point up to {@code maxOffset} before which every effective time is below {@code watermark}. Older
     * points are dropped.
     */
    SourceCheckpoint takeCheckpoint(long watermark, long maxOffset) {
        while (!candidates.isEmpty()
                && candidates.getFirst().maxEffectiveTime < watermark
                && candidates.getFirst().checkpoint.offset() <= maxOffset) {
            current = candidates.removeFirst().checkpoint;
        }
        return current;
    }
}
