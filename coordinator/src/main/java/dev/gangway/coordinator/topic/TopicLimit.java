package dev.gangway.coordinator.topic;

import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;

/**
 * Limits the topics and changelogs that users' requests create. The coordinator's own steps cannot be refused, so the
 * changelog of each fill may exceed {@code maxCount}.
 */
public record TopicLimit(int maxCount) {
    public static final TopicLimit DEFAULT = new TopicLimit(1000);

    /** Refuses a request that raises the count from that of {@code before} to more than {@code maxCount}. */
    public void checkRequest(Metadata before, Metadata after) {
        if (after.getTopics().size() > Math.max(maxCount, before.getTopics().size())) {
            throw new AdminException(
                    AdminError.Kind.INVALID,
                    "the cluster has reached its limit of " + maxCount + " topics and changelogs");
        }
    }
}
