package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.metadata.MetadataHistory;
import dev.gangway.protocol.cluster.MetadataExcerpt;
import dev.gangway.protocol.cluster.MetadataPosition;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of metadata states from which the cluster could continue.
 *
 * @param copy a log node's copy of the last state; null for the coordinators' own history
 */
public record History(MetadataHistory terms, @Nullable MetadataExcerpt copy) {
    /** The argument of {@code --keep-history}. */
    public String getId() {
        return HexFormat.of().toHexDigits(terms.position().termId());
    }

    /** A copy is assumed to descend from the terms before its oldest one, since a release before 0.5.0 stored none. */
    boolean containsPosition(MetadataPosition position) {
        return position.equals(MetadataPosition.INITIAL)
                || (copy == null ? terms.recordsPosition(position) : terms.containsPosition(position));
    }
}
