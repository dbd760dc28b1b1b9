package dev.gangway.verifier.recount;

import dev.gangway.verifier.format.KeyHash;

/**
 * An input record that the exceptions topic reports as late or expired.
 *
 * @param eventId absent without deduplication
 */
public record LateRecord(int partition, long offset, KeyHash eventId, boolean isExpired) {}
