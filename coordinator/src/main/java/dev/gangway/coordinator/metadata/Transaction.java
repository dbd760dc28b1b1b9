package dev.gangway.coordinator.metadata;

import java.util.ArrayList;
import java.util.List;

/** Collects the changes of one command, on a private copy of the metadata. Dropping it changes nothing. */
public final class Transaction {
    private final Metadata metadata;
    private final List<Change> changes = new ArrayList<>();

    Transaction(Metadata base) {
        metadata = new Metadata(base.toSnapshot());
    }

    /** The state with the changes so far. */
    public Metadata getMetadata() {
        return metadata;
    }

    public void addChange(Change change) {
        change.applyTo(metadata);
        changes.add(change);
    }

    public List<Change> getChanges() {
        return List.copyOf(changes);
    }
}
