package dev.gangway.coordinator.topic;

import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;

/**
 * Limits the topics and changelogs that users' requests create. The coordinator's own steps cannot be refused, so the
 * changelog of each bootstrap may exceed {@code maxCount}.
 */
public record TopicLimit(int maxCount) {
    public static final TopicLimit DEFAULT = new TopicLimit(1000);

    /** Refuses a request that raises the count from that of {@code before} to more than {@code maxCount}. */
    public void checkRequest(Metadata before, Metadata after) {
        if (countTopics(after) > Math.max(maxCount, countTopics(before))) {
            throw new AdminException(
                    AdminError.Kind.INVALID,
                    "the cluster has reached its limit of " + maxCount + " topics and changelogs");
        }
    }

    /** A corrections topic belongs to its row topics, which are counted. */
    private static long countTopics(Metadata metadata) {
        return metadata.getTopics().stream()
                .filter(topic -> !topic.info().hasCorrections())
                .count();
    }
}
