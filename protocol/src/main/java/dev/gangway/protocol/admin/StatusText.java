package dev.gangway.protocol.admin;

import java.util.Locale;

/** Phrases of status texts. */
public final class StatusText {
    private StatusText() {}

    /** {@code noun} is the singular of a regular noun. */
    public static String formatCount(long count, String noun) {
        return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
    }

    /** Prefixes the role, unless {@code workerId} begins with it. */
    public static String formatWorker(String workerId) {
        return workerId.startsWith("worker") ? workerId : "worker " + workerId;
    }
}
