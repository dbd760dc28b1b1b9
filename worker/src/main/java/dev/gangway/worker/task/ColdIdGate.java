package dev.gangway.worker.task;

import dev.gangway.operators.cold.ColdIds;
import dev.gangway.operators.cold.IdLookup;
import dev.gangway.operators.stage.KeyGroupProcessor;
import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.worker.state.VersionedKeyGroup;
import java.util.ArrayList;
import java.util.List;

/** Holds a round's pass until its ids have been looked up in the cold tiers, and while those must free memory first. */
final class ColdIdGate {
    private record KeyGroup(VersionedKeyGroup replica, ColdIds ids, KeyGroupProcessor processor) {}

    private final List<KeyGroup> keyGroups = new ArrayList<>();
    private final List<IdLookup> lookups = new ArrayList<>();

    void addKeyGroup(VersionedKeyGroup replica, KeyGroupProcessor processor) {
        if (replica.findColdTier() instanceof ColdIds ids) {
            keyGroups.add(new KeyGroup(replica, ids, processor));
        }
    }

    boolean mayStartPass() {
        for (KeyGroup keyGroup : keyGroups) {
            if (!keyGroup.replica.acceptsEntries()) {
                return false;
            }
        }
        return true;
    }

    void startPass(long watermark, CanonicalPosition target) {
        for (KeyGroup keyGroup : keyGroups) {
            IdLookup lookup = keyGroup.ids.beginLookup(watermark);
            if (lookup != null) {
                // The body of an event record starts with its id.
                keyGroup.processor.visitBodies(target, lookup::addId);
                lookup.readBlocks();
                lookups.add(lookup);
            }
        }
    }

    boolean areLookupsFinished() {
        lookups.removeIf(IdLookup::isFinished);
        return lookups.isEmpty();
    }

    void finishPass() {
        keyGroups.forEach(keyGroup -> keyGroup.ids.endLookup());
    }
}
