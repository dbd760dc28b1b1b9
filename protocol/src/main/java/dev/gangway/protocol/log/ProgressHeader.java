package dev.gangway.protocol.log;

/**
 * The record header with which a bridge states that it has copied everything that reached its source before a time. The
 * value is epoch milliseconds in decimal digits. A record with this header and a null value is not an event.
 */
public final class ProgressHeader {
    public static final String NAME = "gangway.progress";

    /** Stands for an absent or invalid header. */
    public static final long NONE = -1;

    private static final int MAX_DIGIT_COUNT = 18;

    private ProgressHeader() {}

    public static long parseValue(byte[] array, int offset, int length) {
        if (length < 1 || length > MAX_DIGIT_COUNT) {
            return NONE;
        }
        long progressMs = 0;
        for (int index = offset; index < offset + length; index++) {
            if (array[index] < '0' || array[index] > '9') {
                return NONE;
            }
            progressMs = progressMs * 10 + array[index] - '0';
        }
        return progressMs;
    }
}
