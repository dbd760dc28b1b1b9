package dev.gangway.coordinator.metadata;

/**
 * An exclusion that is in force. It has no end time: clocks differ between coordinators, so a new leader starts its
 * duration again.
 *
 * @param score decides the duration
 */
public record ExclusionRecord(String nodeId, int score, String cause) {}
