package dev.gangway.protocol.job;

import org.jspecify.annotations.Nullable;

/**
 * The retention that a job file gives one of its output topics. A null value keeps the topic's current one.
 *
 * @param retentionBytes for the whole topic
 */
public record OutputRetention(
        String topic, @Nullable Long retentionMs, @Nullable Long retentionBytes) {}
