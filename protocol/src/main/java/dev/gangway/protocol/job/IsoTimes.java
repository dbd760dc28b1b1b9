package dev.gangway.protocol.job;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.Locale;

/** Parses times that state their offset. Names of regions are not resolved, since their rules differ between JDKs. */
public final class IsoTimes {
    private static final DateTimeFormatter ISO_TIME = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            .appendPattern("[XXX][XX][X]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private IsoTimes() {}

    /** Throws {@link DateTimeException} unless {@code text} is extended ISO 8601 with an offset, and T or a space. */
    private static Instant parseStrictTime(String text) {
        return OffsetDateTime.parse(text.replace(' ', 'T'), ISO_TIME).toInstant();
    }

    /**
     * Also accepts the basic format, a decimal comma, a space before the offset, UTC or GMT as or before the offset, and
     * a zone name after a numeric offset.
     */
    public static Instant parseTime(String text) {
        try {
            return parseStrictTime(text);
        } catch (DateTimeException e) {
            return parseStrictTime(text.toUpperCase(Locale.ROOT)
                    .replaceFirst("^(\\d{4})(\\d\\d)(\\d\\d)T(\\d\\d)(\\d\\d)(\\d\\d)", "$1-$2-$3T$4:$5:$6")
                    .replaceFirst("\\[[^]]+]$|(?<=[+-]\\d\\d:?\\d\\d) [A-Z]{3,5}$", "")
                    .replaceFirst("(?<=\\d) ?(?:UTC|GMT|Z)$", "Z")
                    .replaceFirst("(?<=\\d) ?(?:UTC|GMT)?([+-]\\d\\d(?::?\\d\\d)?)$", "$1")
                    .replace(',', '.'));
        }
    }
}
