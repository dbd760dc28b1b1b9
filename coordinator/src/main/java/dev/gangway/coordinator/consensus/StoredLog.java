package dev.gangway.coordinator.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log of an earlier incarnation, read without starting Ratis on it. Its last commands may be uncommitted.
 *
 * @param position {@link LogPosition#EMPTY} unless the group had a leader
 * @param snapshot null if {@code position} is empty
 * @param commands those after {@code snapshot}
 * @param damaged whether more was stored than can be read
 */
record StoredLog(LogPosition position, byte @Nullable [] snapshot, List<byte[]> commands, boolean damaged) {
    static final StoredLog EMPTY = new StoredLog(LogPosition.EMPTY, null, List.of(), false);
}
