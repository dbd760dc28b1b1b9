package dev.gangway.verifier.lateness;

import java.util.Locale;

/**
 * A measured period in which a client did not run, for a reason other than the log.
 *
 * @param producer 0 for {@link Kind#PAUSE}
 */
public record ClientStall(Kind kind, int producer, long startMs, long endMs) {
    public enum Kind {
        /** The load's process did not run. */
        PAUSE,
        /** The producer's I/O thread was runnable and waited for a core. */
        RUN_QUEUE,
        /** A call of {@code send} was slow, and waited for neither metadata nor buffer space. */
        SLOW_CALL
    }

    static ClientStall parseFields(String[] fields) {
        Kind kind = Kind.valueOf(fields[0].toUpperCase(Locale.ROOT));
        return new ClientStall(
                kind,
                kind == Kind.PAUSE ? 0 : Integer.parseInt(fields[3]),
                Long.parseLong(fields[1]),
                Long.parseLong(fields[2]));
    }

    /** Returns the line of the send record, without a line separator. */
    public String formatLine() {
        return kind.name().toLowerCase(Locale.ROOT) + "," + startMs + "," + endMs
                + (kind == Kind.PAUSE ? "" : "," + producer);
    }
}
