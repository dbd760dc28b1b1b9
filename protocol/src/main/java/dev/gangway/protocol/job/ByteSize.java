package dev.gangway.protocol.job;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A positive number of bytes, written like {@code 512MiB}. As in JVM options, every unit is a power of 1024. */
public record ByteSize(long bytes) {
    public static final long MIB = 1L << 20;
    public static final long GIB = 1L << 30;

    private static final String UNIT_PREFIXES = "KMGT";
    private static final Pattern SYNTAX =
            Pattern.compile("([0-9]{1,19}(?:\\.[0-9]{1,9})?) ?(?:([KMGT])(?:I?B)?|B)?", Pattern.CASE_INSENSITIVE);

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static ByteSize parseSize(String text) {
        Matcher matcher = SYNTAX.matcher(text.strip());
        if (matcher.matches()) {
            String prefix = matcher.group(2);
            int exponent = prefix == null ? 0 : UNIT_PREFIXES.indexOf(prefix.toUpperCase(Locale.ROOT)) + 1;
            BigDecimal bytes = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(1L << (10 * exponent)));
            if (bytes.compareTo(BigDecimal.ONE) >= 0 && bytes.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) <= 0) {
                return new ByteSize(bytes.longValue());
            }
        }
        throw new IllegalArgumentException(
                "size=" + text + " must be positive and have a form such as 512MiB or 20GiB");
    }

    /** Rounds to one decimal digit of the largest unit that fits. */
    public static String formatBytes(long bytes) {
        int exponent = Math.min((63 - Long.numberOfLeadingZeros(Math.max(bytes, 1))) / 10, UNIT_PREFIXES.length());
        if (exponent == 0) {
            return bytes + " B";
        }
        double value = (double) bytes / (1L << (10 * exponent));
        return String.format(Locale.ROOT, "%.1f %ciB", value, UNIT_PREFIXES.charAt(exponent - 1));
    }

    /** Exact, so that {@link #parseSize} returns an equal value. */
    @JsonValue
    @Override
    public String toString() {
        return bytes % MIB == 0 ? bytes / MIB + "MiB" : bytes + "B";
    }
}
