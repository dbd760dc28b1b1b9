package dev.gangway.coordinator.execution;

import org.jspecify.annotations.Nullable;

/**
 * Why an attempt cannot continue.
 *
 * @param nodeId the node that caused it, if one is known
 * @param fatal whether a restart would fail again
 * @param outOfMemory whether the fatal cause is the memory limit, which more workers may cure
 */
public record AttemptFailure(@Nullable String nodeId, String cause, boolean fatal, boolean outOfMemory) {
    public AttemptFailure(@Nullable String nodeId, String cause, boolean fatal) {
        this(nodeId, cause, fatal, false);
    }
}
