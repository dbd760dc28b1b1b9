package dev.gangway.protocol.cluster;

import java.util.Comparator;

/**
 * Identifies one committed state of the coordinators' metadata.
 *
 * @param termNumber counts the leader terms
 * @param termId random, so a term of coordinators that restarted from old metadata differs from the lost term with its
 *     number
 * @param commandCount the commands that the term had committed
 */
public record MetadataPosition(long termNumber, long termId, long commandCount) {
    /** Precedes every term. Releases before 0.3.0 recorded no position. */
    public static final MetadataPosition INITIAL = new MetadataPosition(0, 0, 0);

    public static final Comparator<MetadataPosition> ORDER =
            Comparator.comparingLong(MetadataPosition::termNumber).thenComparingLong(MetadataPosition::commandCount);

    public boolean precedes(MetadataPosition other) {
        return ORDER.compare(this, other) < 0;
    }

    @Override
    public String toString() {
        return "term " + termNumber + ", command " + commandCount;
    }
}
