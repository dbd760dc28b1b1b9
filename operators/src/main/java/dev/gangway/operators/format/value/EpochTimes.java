package dev.gangway.operators.format.value;

import java.util.regex.Pattern;

/** Recognizes the numbers that are a time in another form than epoch milliseconds. */
public final class EpochTimes {
    /** As milliseconds, late April 1970. Epoch seconds up to the year 2286, days and yyyyMMdd are below it. */
    public static final long MAX_SECONDS = 9_999_999_999L;

    /** As milliseconds, the year 2572. Microseconds, nanoseconds and yyyyMMddHHmmss are at least this. */
    public static final long MIN_COMPACT_SECONDS = 19_000_000_000_000L;

    private static final long MIN_COMPACT_DATE = 19_000_101L;
    private static final long MAX_COMPACT_MINUTES = 209_912_312_359L;
    private static final Pattern COMPACT_DATE =
            Pattern.compile("(19|20)\\d\\d(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])(([01]\\d|2[0-3])([0-5]\\d){1,2})?");

    private EpochTimes() {}

    /** Whether {@code number} reads as yyyyMMdd, yyyyMMddHHmm or yyyyMMddHHmmss. The first two may be real times before 1977. */
    public static boolean isCompactDate(long number) {
        return number >= MIN_COMPACT_DATE
                && (number <= MAX_COMPACT_MINUTES || number >= MIN_COMPACT_SECONDS)
                && COMPACT_DATE.matcher(Long.toString(number)).matches();
    }

    /** {@code number} is not {@link Long#MIN_VALUE}. */
    public static boolean hasOtherUnit(long number) {
        return Math.abs(number) <= MAX_SECONDS || Math.abs(number) >= MIN_COMPACT_SECONDS || isCompactDate(number);
    }
}
