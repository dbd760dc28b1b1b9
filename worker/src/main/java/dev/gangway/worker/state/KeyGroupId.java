package dev.gangway.worker.state;

import dev.gangway.protocol.cluster.EmitPosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Names one key group of one keyed stage. */
public record KeyGroupId(int stageId, int keyGroup) {
    /** Maps each key group in {@code positions} to its {@code emittedThrough}. */
    public static Map<KeyGroupId, Long> indexPositions(List<EmitPosition> positions) {
        Map<KeyGroupId, Long> index = new HashMap<>();
        positions.forEach(position ->
                index.put(new KeyGroupId(position.stageId(), position.keyGroup()), position.emittedThrough()));
        return index;
    }
}
