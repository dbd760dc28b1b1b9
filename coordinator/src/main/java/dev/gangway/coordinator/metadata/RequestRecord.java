package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.admin.AdminError;
import org.jspecify.annotations.Nullable;

/**
 * An administrative request that has been decided, so that a retry gets the same answer.
 *
 * @param digest of the command and its arguments; null if an earlier release recorded the request
 * @param subject what the command changes; null if it is unknown
 * @param refusal null if the request was carried out
 */
public record RequestRecord(
        String id,
        @Nullable String digest,
        @Nullable String subject,
        @Nullable AdminError refusal) {
    public RequestRecord withRefusal(AdminError newRefusal) {
        return new RequestRecord(id, digest, subject, newRefusal);
    }
}
