package dev.gangway.protocol.job;

import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The duration syntax of job files: a whole number and one of the units ms, s, m (or min), h and d. */
public final class Durations {
    private static final Pattern SYNTAX = Pattern.compile("([0-9]{1,11}) ?(ms|s|min|m|h|d)");

    private Durations() {}

    public static OptionalLong parseMillis(String text) {
        Matcher matcher = SYNTAX.matcher(text.equals("0") ? "0ms" : text);
        if (!matcher.matches()) {
            return OptionalLong.empty();
        }
        long unitMs =
                switch (matcher.group(2)) {
                    case "ms" -> 1;
                    case "s" -> 1000;
                    case "h" -> 3_600_000;
                    case "d" -> 86_400_000;
                    default -> 60_000;
                };
        return OptionalLong.of(Long.parseLong(matcher.group(1)) * unitMs);
    }

    /** Rounds down to the largest unit of which there are at least two. */
    public static String formatApproximately(long durationMs) {
        for (String unit : List.of("d", "h", "min", "s")) {
            long count = durationMs / parseMillis("1" + unit).orElseThrow();
            if (count >= 2) {
                return count + " " + unit;
            }
        }
        return durationMs + " ms";
    }
}
