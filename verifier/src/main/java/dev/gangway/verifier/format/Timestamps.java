package dev.gangway.verifier.format;

import java.time.OffsetDateTime;

/** Times written as text. */
public final class Timestamps {
    private Timestamps() {}

    /** Parses epoch milliseconds or ISO 8601 with an offset. Throws a runtime exception for any other text. */
    public static long parseMs(String text) {
        return text.indexOf(':') < 0
                ? Long.parseLong(text)
                : OffsetDateTime.parse(text).toInstant().toEpochMilli();
    }
}
