package dev.gangway.verifier.format;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Times written as text. */
public final class Timestamps {
    private static final Pattern TIME = Pattern.compile(
            "(\\d{4})-?(\\d\\d)-?(\\d\\d)[T ](\\d\\d):?(\\d\\d)(?::?(\\d\\d(?:[.,]\\d*)?))?"
                    + " ?(?:Z|UTC|GMT|(?:UTC|GMT)?([+-]\\d\\d(?::?\\d\\d)?)(?: [A-Z]{3,5})?|[+-]00:00Z)(?:\\[[^]]+])?$");

    private static final Pattern NUMBER = Pattern.compile("[+-]?\\d+(\\.\\d+)?([eE][+-]?\\d+)?");

    private Timestamps() {}

    /** Parses epoch milliseconds, which are rounded down, or ISO 8601 with an offset. Throws a runtime exception for any other text. */
    public static long parseMs(String text) {
        Matcher time = TIME.matcher(text.toUpperCase(Locale.ROOT));
        if (!time.matches()) {
            // The cast saturates.
            return NUMBER.matcher(text).matches() ? (long) Math.floor(Double.parseDouble(text)) : Long.parseLong(text);
        }
        String seconds = time.group(6) == null ? "00" : time.group(6).replace(',', '.');
        ZoneOffset offset = time.group(7) == null ? ZoneOffset.UTC : ZoneOffset.of(time.group(7));
        return LocalDateTime.parse(time.replaceFirst("$1-$2-$3T$4:$5:" + seconds))
                .toInstant(offset)
                .toEpochMilli();
    }
}
