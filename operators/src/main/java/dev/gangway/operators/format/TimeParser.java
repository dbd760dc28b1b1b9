package dev.gangway.operators.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.gangway.protocol.job.IsoTimes;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * Parses epoch milliseconds, or ISO 8601 with an offset. Fractions of a millisecond are rounded down. An ISO time with
 * the minute and the offset of a recent one is parsed without allocation.
 */
final class TimeParser {
    private static final int MAX_TEXT_BYTES = 64;
    private static final Pattern NUMBER = Pattern.compile("[+-]?[0-9]+(\\.[0-9]+)?([eE][+-]?[0-9]+)?");

    /** The length of {@code 2024-01-31T23:59:}. */
    private static final int MINUTE_BYTES = 17;

    private static final int MAX_FRACTION_DIGITS = 9;
    private static final int CACHE_SIZE = 64;

    private record CachedMinute(byte[] minuteText, byte[] offsetText, long epochMs) {}

    private final CachedMinute[] cache = new CachedMinute[CACHE_SIZE];
    private final boolean legacyRules;

    TimeParser(boolean legacyRules) {
        this.legacyRules = legacyRules;
    }

    long parseTime(byte[] text, int offset, int length) {
        long epochMs = KeyText.parseCanonicalDecimal(text, offset, length);
        if (epochMs != Long.MIN_VALUE) {
            return epochMs;
        }
        int secondsOffset = offset + MINUTE_BYTES;
        int end = offset + length;
        if (length < MINUTE_BYTES + 3
                || text[secondsOffset - 1] != ':'
                || text[secondsOffset - 4] != ':'
                || text[secondsOffset] > '5'
                || !isDigit(text[secondsOffset])
                || !isDigit(text[secondsOffset + 1])
                || text[secondsOffset + 2] == ',') {
            return parseWithLibrary(text, offset, length);
        }
        int millisOfMinute = (text[secondsOffset] - '0') * 10_000 + (text[secondsOffset + 1] - '0') * 1000;
        int position = secondsOffset + 2;
        if (text[position] == '.') {
            int fractionEnd = Math.min(end, ++position + MAX_FRACTION_DIGITS);
            for (int scale = 100; position < fractionEnd && isDigit(text[position]); scale /= 10) {
                millisOfMinute += (text[position++] - '0') * scale;
            }
        }

        // Producers in different time zones differ in the hour and in the last digits of the offset.
        int cacheIndex = (text[secondsOffset - 2] + 7 * text[secondsOffset - 5] + text[end - 1]) & (CACHE_SIZE - 1);
        CachedMinute cached = cache[cacheIndex];
        if (cached != null
                && Arrays.equals(text, offset, secondsOffset, cached.minuteText, 0, MINUTE_BYTES)
                && Arrays.equals(text, position, end, cached.offsetText, 0, cached.offsetText.length)) {
            return cached.epochMs + millisOfMinute;
        }
        epochMs = parseWithLibrary(text, offset, length);
        cache[cacheIndex] = new CachedMinute(
                Arrays.copyOfRange(text, offset, secondsOffset),
                Arrays.copyOfRange(text, position, end),
                epochMs - millisOfMinute);
        return epochMs;
    }

    private static boolean isDigit(byte character) {
        return character >= '0' && character <= '9';
    }

    private long parseWithLibrary(byte[] bytes, int offset, int length) {
        if (length > MAX_TEXT_BYTES) {
            throw createFailure();
        }
        String text = new String(bytes, offset, length, ISO_8859_1);
        if (NUMBER.matcher(text).matches()) {
            // The cast saturates, so a number outside the range of long is future or expired.
            return (long) Math.floor(Double.parseDouble(text));
        }
        try {
            return (legacyRules ? IsoTimes.parseStrictTime(text) : IsoTimes.parseTime(text)).toEpochMilli();
        } catch (DateTimeException | ArithmeticException e) {
            throw createFailure();
        }
    }

    private static MalformedDataException createFailure() {
        return new MalformedDataException(
                "expected epoch milliseconds or ISO 8601 with an offset, such as 2024-01-31T23:59:00Z");
    }
}
