package dev.gangway.verifier.job;

import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;

/** Parses durations such as {@code 50ms} or {@code 5m} into milliseconds, in job files and in options. */
public final class Durations implements ITypeConverter<Long> {
    private static final Pattern DURATION = Pattern.compile("(\\d{1,11}) *(ms|s|min|m|h|d)");
    private static final Map<String, Long> UNIT_MS =
            Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "min", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

    public static long parseMs(String text) {
        Matcher matcher = DURATION.matcher(text.equals("0") ? "0ms" : text.strip());
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "duration '" + text + "' must be an integer with the unit ms, s, m, h or d, such as 90s");
        }
        return Long.parseLong(matcher.group(1)) * UNIT_MS.getOrDefault(matcher.group(2), 1L);
    }

    @Override
    public Long convert(String text) {
        return parseMs(text);
    }
}
