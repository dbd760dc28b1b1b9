package dev.gangway.protocol.admin;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The replacement of a job that cannot continue by one with new output topics. The times are those of rows: an effective
 * time, or {@code window_end - 1}.
 *
 * @param topics the successor's output topics, by the predecessor's
 * @param overlapFromMs the successor writes every row from this time on; {@code Watermarks.MIN} for all retained input
 * @param overlapUntilMs the predecessor's rows end by this time. The metadata stores the time of the replacement, which the status raises
 */
public record Succession(
        String predecessor,
        String successor,
        String cause,
        Map<String, String> topics,
        long overlapFromMs,
        long overlapUntilMs) {
    public Succession {
        topics = Collections.unmodifiableMap(new TreeMap<>(topics));
    }

    public Succession replaceOverlapUntil(long newOverlapUntilMs) {
        return new Succession(predecessor, successor, cause, topics, overlapFromMs, newOverlapUntilMs);
    }
}
