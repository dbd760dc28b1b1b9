package dev.gangway.verifier.recount;

import java.util.Locale;

/** The class of an input record. All but {@link #ON_TIME} are reasons in the exceptions topic. */
enum Reason {
    MALFORMED,
    FUTURE,
    EXPIRED,
    LATE,
    ON_TIME,
    /** Not a class: a canonical copy, on time or late, that lacks a window key. */
    MISSING_KEY,
    /** Not a class: a canonical copy with a value that an aggregate or a row cannot use. */
    INVALID_VALUE;

    private final String text = name().toLowerCase(Locale.ROOT);

    String getText() {
        return text;
    }
}
