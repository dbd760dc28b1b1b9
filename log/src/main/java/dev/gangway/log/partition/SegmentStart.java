package dev.gangway.log.partition;

import java.util.Objects;

/** What a segment's first entry says about the end of the previous segment. */
record SegmentStart(long position, long clockMs, PartitionBounds bounds) {
    /** {@code effect} is that of a segment's first entry, and no later effect has been added to its segment. */
    static SegmentStart fromEffect(EntryEffect effect) {
        SegmentIndex segment = Objects.requireNonNull(effect.newSegment());
        return new SegmentStart(
                segment.getBasePosition(),
                effect.clockMs(),
                segment.getEndBounds().copyBounds());
    }
}
