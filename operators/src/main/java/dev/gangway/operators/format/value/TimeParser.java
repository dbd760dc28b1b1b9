package dev.gangway.operators.format.value;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.protocol.job.IsoTimes;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * Parses epoch milliseconds, or ISO 8601 with an offset. Fractions of a millisecond are rounded down. An ISO time with
 * the date and the offset of a recent one is parsed without allocation.
 */
public final class TimeParser {
    private static final int MAX_TEXT_BYTES = 64;
    private static final Pattern NUMBER = Pattern.compile("[+-]?[0-9]+(\\.[0-9]+)?([eE][+-]?[0-9]+)?");

    /** The length of {@code 2024-01-31T23:59:}. */
    private static final int MINUTE_BYTES = 17;

    private static final int MAX_FRACTION_DIGITS = 9;
    private static final int CACHE_SIZE = 1024;

    /** The length of {@code 2024-01-31T}. */
    private static final int DATE_BYTES = 11;

    private record CachedDay(byte[] dateText, byte[] offsetText, long epochMs) {}

    private final CachedDay[] cache = new CachedDay[CACHE_SIZE];

    public long parseTime(byte[] text, int offset, int length) {
        long epochMs = KeyText.parseCanonicalDecimal(text, offset, length);
        if (epochMs != Long.MIN_VALUE) {
            return epochMs;
        }
        int secondsOffset = offset + MINUTE_BYTES;
        int end = offset + length;
        if (length < MINUTE_BYTES + 3
                || text[secondsOffset - 1] != ':'
                || text[secondsOffset - 4] != ':'
                || text[secondsOffset + 2] == ',') {
            return parseWithLibrary(text, offset, length);
        }
        int hours = parseTwoDigits(text, offset + DATE_BYTES, 24);
        int minutes = parseTwoDigits(text, secondsOffset - 3, 60);
        int seconds = parseTwoDigits(text, secondsOffset, 60);
        if ((hours | minutes | seconds) < 0) {
            return parseWithLibrary(text, offset, length);
        }
        int millisOfDay = ((hours * 60 + minutes) * 60 + seconds) * 1000;
        int position = secondsOffset + 2;
        if (text[position] == '.') {
            int fractionEnd = Math.min(end, ++position + MAX_FRACTION_DIGITS);
            for (int scale = 100; position < fractionEnd && isDigit(text[position]); scale /= 10) {
                millisOfDay += (text[position++] - '0') * scale;
            }
        }

        // The days of two years have different indexes. Time zones differ in the last characters.
        int dayIndex = 372 * text[offset + 3]
                + 31 * (10 * text[offset + 5] + text[offset + 6])
                + 10 * text[offset + 8]
                + text[offset + 9];
        int zoneHash = end - position < 3 ? 0 : (Bytes.getInt(text, end - 4) * 0x9E3779B9) >>> 20;
        int cacheIndex = (dayIndex + zoneHash) & (CACHE_SIZE - 1);
        CachedDay cached = cache[cacheIndex];
        if (cached != null
                && Arrays.equals(text, offset, offset + DATE_BYTES, cached.dateText, 0, DATE_BYTES)
                && Arrays.equals(text, position, end, cached.offsetText, 0, cached.offsetText.length)) {
            return cached.epochMs + millisOfDay;
        }
        epochMs = parseWithLibrary(text, offset, length);
        cache[cacheIndex] = new CachedDay(
                Arrays.copyOfRange(text, offset, offset + DATE_BYTES),
                Arrays.copyOfRange(text, position, end),
                epochMs - millisOfDay);
        return epochMs;
    }

    /** Returns -1 unless the text is two digits with a value below {@code limit}. */
    private static int parseTwoDigits(byte[] text, int offset, int limit) {
        int value = (text[offset] - '0') * 10 + text[offset + 1] - '0';
        return isDigit(text[offset]) && isDigit(text[offset + 1]) && value < limit ? value : -1;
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
            return IsoTimes.parseTime(text).toEpochMilli();
        } catch (DateTimeException | ArithmeticException e) {
            throw createFailure();
        }
    }

    private static MalformedDataException createFailure() {
        return new MalformedDataException(
                "expected epoch milliseconds or ISO 8601 with an offset, such as 2024-01-31T23:59:00Z");
    }
}
