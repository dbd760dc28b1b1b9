package dev.gangway.worker.state;

import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.job.JobSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Names one key group of one keyed stage. */
public record KeyGroupId(int stageId, int keyGroup) {
    /** Maps each key group in {@code positions} to the {@code emittedThrough} of its rows, or of its {@code corrections}. */
    public static Map<KeyGroupId, Long> indexPositions(List<EmitPosition> positions, boolean corrections) {
        Map<KeyGroupId, Long> index = new HashMap<>();
        for (EmitPosition position : positions) {
            if (position.corrections() == corrections) {
                index.put(new KeyGroupId(position.stageId(), position.keyGroup()), position.emittedThrough());
            }
        }
        return index;
    }

    /** A record's generated method is linked at its first call, which would delay a worker's first restart. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof KeyGroupId id && id.stageId == stageId && id.keyGroup == keyGroup;
    }

    @Override
    public int hashCode() {
        return stageId * JobSpec.MAX_KEY_GROUPS + keyGroup;
    }
}
