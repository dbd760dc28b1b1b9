package dev.gangway.verifier.job;

import dev.gangway.verifier.format.Ratio;
import dev.gangway.verifier.format.Timestamps;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The arithmetic operators and the functions of a job file. Their arguments are not null, and null means that one is unusable. */
final class SqlFunctions {
    private static final Map<String, ChronoField> TIME_FIELDS = Map.of(
            "HOUR", ChronoField.HOUR_OF_DAY, "DAY", ChronoField.DAY_OF_MONTH, "MONTH", ChronoField.MONTH_OF_YEAR);

    private static final Pattern UPPER_CASE = Pattern.compile("[A-Z]+");
    private static final Pattern DATE_WITH_MINUTES =
            Pattern.compile("(19|20)..(0[1-9]|1[012])(0[1-9]|[12].|3[01])([01].|2[0-3])[0-5].");

    private SqlFunctions() {}

    /** {@code isUuid} and {@code lacksUnit} describe the first argument. */
    static @Nullable Object applyFunction(
            String name, List<Object> arguments, boolean isUuid, BooleanSupplier lacksUnit) {
        Object first = arguments.get(0);
        if (TIME_FIELDS.containsKey(name)) {
            return extractField(TIME_FIELDS.get(name), first, lacksUnit.getAsBoolean());
        } else if (name.equals("LIKE") || name.startsWith("SUBSTR")) {
            String text = readText(first);
            if (text == null) {
                return null;
            }
            return name.equals("LIKE")
                    ? String.valueOf(matchesPattern(
                            text,
                            (String) arguments.get(1),
                            arguments.size() > 2 ? (String) arguments.get(2) : "",
                            isUuid))
                    : text.codePoints()
                            .skip(readInteger(arguments, 1, 1) - 1)
                            .limit(readInteger(arguments, 2, Integer.MAX_VALUE))
                            .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                            .toString();
        }
        Ratio left = Ratio.readRatio(first);
        Ratio right = Ratio.readRatio(arguments.get(arguments.size() - 1));
        if (left == null || right == null || ("/%".contains(name) && right.getSign() == 0)) {
            return null;
        }
        return switch (name) {
            case "+" -> left.addRatio(right);
            case "-" -> left.subtractRatio(right);
            case "*" -> left.multiplyBy(right);
            case "/" -> left.divideBy(right);
            case "%" ->
                left.subtractRatio(right.multiplyBy(
                        new Ratio(left.divideBy(right).roundTo(0, RoundingMode.DOWN), BigDecimal.ONE)));
            case "ABS" -> new Ratio(left.dividend().abs(), left.divisor());
            case "FLOOR" -> left.roundTo(0, RoundingMode.FLOOR);
            case "ROUND" -> left.roundTo(readInteger(arguments, 1, 0), RoundingMode.HALF_UP);
            default -> throw new IllegalArgumentException("the job file has the unsupported function " + name);
        };
    }

    private static int readInteger(List<Object> arguments, int index, int defaultValue) {
        return index < arguments.size() ? ((BigDecimal) arguments.get(index)).intValueExact() : defaultValue;
    }

    /** Converts only ASCII letters. */
    static String convertToLowerCase(String text) {
        return UPPER_CASE.matcher(text).replaceAll(letters -> letters.group().toLowerCase(Locale.ROOT));
    }

    static @Nullable String readText(Object value) {
        Ratio number = Ratio.readRatio(value);
        return value instanceof String text
                ? text
                : number == null ? null : Objects.toString(number.findDecimal(0), null);
    }

    private static @Nullable BigDecimal extractField(ChronoField field, Object time, boolean lacksUnit) {
        Ratio number = Ratio.readRatio(time);
        try {
            long timeMs = number != null
                    ? number.roundTo(0, RoundingMode.FLOOR).longValueExact()
                    : Timestamps.parseMs(time.toString());
            return timeMs == Long.MIN_VALUE || (lacksUnit && number != null && hasOtherUnit(timeMs))
                    ? null
                    : BigDecimal.valueOf(Instant.ofEpochMilli(timeMs)
                            .atOffset(ZoneOffset.UTC)
                            .get(field));
        } catch (NumberFormatException | DateTimeException | ArithmeticException e) {
            return null;
        }
    }

    /** As milliseconds, such a number has at most 10 digits, is over 600 years from 1970, or reads as yyyyMMddHHmm. */
    private static boolean hasOtherUnit(long number) {
        return Long.toString(Math.abs(number)).length() <= 10
                || Math.abs(number) / 1_000_000_000_000L >= 19
                || DATE_WITH_MINUTES.matcher(Long.toString(number)).matches();
    }

    /** After each element of the pattern, {@code ends} has the lengths of the text's prefixes that match so far. */
    private static boolean matchesPattern(String text, String pattern, String escape, boolean ignoresCase) {
        int[] characters =
                (ignoresCase ? convertToLowerCase(text) : text).codePoints().toArray();
        int[] elements = (ignoresCase ? convertToLowerCase(pattern) : pattern)
                .codePoints()
                .toArray();
        int[] writtenElements = pattern.codePoints().toArray();
        BitSet ends = BitSet.valueOf(new long[] {1});
        for (int index = 0; index < elements.length && !ends.isEmpty(); index++) {
            boolean isEscaped = Character.toString(writtenElements[index]).equals(escape);
            int element = elements[isEscaped ? ++index : index];
            BitSet nextEnds = new BitSet();
            if (element == '%' && !isEscaped) {
                nextEnds.set(ends.nextSetBit(0), characters.length + 1);
            } else {
                ends.stream()
                        .filter(end -> end < characters.length
                                && (characters[end] == element || (element == '_' && !isEscaped)))
                        .forEach(end -> nextEnds.set(end + 1));
            }
            ends = nextEnds;
        }
        return ends.get(characters.length);
    }
}
