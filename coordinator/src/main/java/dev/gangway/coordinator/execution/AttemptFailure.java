package dev.gangway.coordinator.execution;

import org.jspecify.annotations.Nullable;

/**
 * Why an attempt cannot continue.
 *
 * @param nodeId the node that caused it, if one is known
 * @param fatal whether a restart would fail again
 */
public record AttemptFailure(@Nullable String nodeId, String cause, boolean fatal) {}
