package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.cluster.MetadataPosition;
import java.util.List;
import java.util.stream.Stream;

/**
 * The states that the metadata has passed through. Coordinators that restart from old metadata begin terms with new
 * ids, so their history never contains a lost position, however many commands they commit afterwards.
 *
 * @param termEnds the last position of each recent term, oldest first
 */
public record MetadataHistory(List<MetadataPosition> termEnds, MetadataPosition position) {
    static final MetadataHistory INITIAL = new MetadataHistory(List.of(), MetadataPosition.INITIAL);

    private static final int MAX_TERM_COUNT = 1024;

    /** Also true for a position before the oldest recorded term. */
    public boolean containsPosition(MetadataPosition other) {
        return other.termNumber() < appendPosition().findFirst().orElseThrow().termNumber() || recordsPosition(other);
    }

    /** Whether {@code other} is in one of the recorded terms. */
    public boolean recordsPosition(MetadataPosition other) {
        return appendPosition()
                .anyMatch(end -> end.termId() == other.termId()
                        && end.termNumber() == other.termNumber()
                        && !end.precedes(other));
    }

    MetadataHistory beginTerm(long termId) {
        return new MetadataHistory(
                appendPosition().skip(termEnds.size() < MAX_TERM_COUNT ? 0 : 1).toList(),
                new MetadataPosition(position.termNumber() + 1, termId, 0));
    }

    /** Replicas of an earlier release have snapshots at different commands, so counting begins with the first term. */
    MetadataHistory countCommand() {
        return position.termNumber() == 0
                ? this
                : new MetadataHistory(
                        termEnds,
                        new MetadataPosition(position.termNumber(), position.termId(), position.commandCount() + 1));
    }

    /** The last position of each recorded term, the current one included. */
    public List<MetadataPosition> listTerms() {
        return appendPosition().toList();
    }

    /** Returns a history that continues at {@code termNumber}, and contains the terms of {@code acceptedTerms} up to those positions. It records all of them, even beyond {@link #MAX_TERM_COUNT}, since the log nodes may be in the oldest. */
    MetadataHistory restartAt(long termNumber, List<MetadataPosition> acceptedTerms) {
        List<MetadataPosition> ends =
                acceptedTerms.stream().distinct().sorted(MetadataPosition.ORDER).toList();
        return new MetadataHistory(ends, new MetadataPosition(termNumber, position.termId(), 0));
    }

    private Stream<MetadataPosition> appendPosition() {
        return Stream.concat(termEnds.stream(), Stream.of(position));
    }
}
