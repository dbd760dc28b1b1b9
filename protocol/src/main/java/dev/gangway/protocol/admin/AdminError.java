package dev.gangway.protocol.admin;

import org.jspecify.annotations.Nullable;

/**
 * Why an administrative command failed.
 *
 * @param message for the user
 * @param leaderId with {@code NOT_LEADER}, the node id of the leader if it is known
 */
public record AdminError(
        Kind kind, String message, @Nullable String leaderId) {
    public enum Kind {
        /** Repeat the command on another coordinator. */
        NOT_LEADER,
        /** The request is wrong. */
        INVALID,
        /** A name is in use, or the current state does not permit the command. */
        CONFLICT,
        NOT_FOUND,
        /** The message names the needed and the free slots. */
        REFUSED_FOR_SLOTS,
        /** The job stopped before it committed an epoch. */
        JOB_FAILED,
        /** Repeat the command later. */
        UNAVAILABLE
    }
}
