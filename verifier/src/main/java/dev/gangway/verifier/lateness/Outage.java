package dev.gangway.verifier.lateness;

import java.util.Locale;

/**
 * A fault that keeps producers waiting.
 *
 * @param endMs {@link #NEVER} if the fault lasts
 */
public record Outage(Kind kind, long startMs, long endMs) {
    public static final long NEVER = 1L << 61;

    public enum Kind {
        /** Log nodes close connections or refuse requests: a kill, a drain, a restart or a full disk. */
        REFUSAL,
        /** A log node does not answer: a pause, a partition or a power loss. */
        SILENCE,
        /** The network delays records between a client and a healthy log. */
        NETWORK
    }

    /** Parses the kind, the start and optionally the end, separated by spaces. Times are epoch milliseconds. */
    public static Outage parseOutage(String line) {
        if (!line.strip().matches("(refusal|silence|network)( +\\d{1,18}){1,2}")) {
            throw new IllegalArgumentException(
                    "outage '" + line + "' must be 'refusal|silence|network START_MS [END_MS]'");
        }
        String[] fields = line.strip().split(" +", -1);
        return new Outage(
                Kind.valueOf(fields[0].toUpperCase(Locale.ROOT)),
                Long.parseLong(fields[1]),
                fields.length > 2 ? Long.parseLong(fields[2]) : NEVER);
    }
}
