package dev.gangway.operators.source;

import dev.gangway.protocol.cluster.SourceCheckpoint;
import java.util.ArrayDeque;

/** The checkpoints from which one partition could be replayed, in offset order and bounded in number and bytes. */
final class ReplayPoints {
    private static final int MAX_POINT_COUNT = 512;

    /** A checkpoint grows with the partition's producers, to about 60 KB. */
    private static final int MAX_STATE_BYTES = 128 << 10;

    private static final int MIN_POINT_COUNT = 3;

    /** {@code maxEffectiveTime} covers every record before the checkpoint. */
    private record Point(SourceCheckpoint checkpoint, long maxEffectiveTime) {}

    private final ArrayDeque<Point> candidates = new ArrayDeque<>();
    private SourceCheckpoint current;
    private long stateBytes;

    ReplayPoints(SourceCheckpoint initial) {
        current = initial;
    }

    void addPoint(SourceCheckpoint checkpoint, long maxEffectiveTime) {
        // A later point that becomes valid at the same watermark makes the earlier one useless.
        if (!candidates.isEmpty() && candidates.getLast().maxEffectiveTime == maxEffectiveTime) {
            stateBytes -= candidates.removeLast().checkpoint.state().length;
        }
        if (candidates.size() == MAX_POINT_COUNT
                || (stateBytes > MAX_STATE_BYTES && candidates.size() >= MIN_POINT_COUNT)) {
            // Dropping every second point only makes a replay longer. The first one stays, because it may replace a
            // current point with the same offset that depends on earlier log events.
            int pointCount = candidates.size();
            for (int index = 0; index < pointCount; index++) {
                Point point = candidates.removeFirst();
                if (index % 2 == 0) {
                    candidates.addLast(point);
                } else {
                    stateBytes -= point.checkpoint.state().length;
                }
            }
        }
        candidates.addLast(new Point(checkpoint, maxEffectiveTime));
        stateBytes += checkpoint.state().length;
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
            stateBytes -= current.state().length;
        }
        return current;
    }
}
