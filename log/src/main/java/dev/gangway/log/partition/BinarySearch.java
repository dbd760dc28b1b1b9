package dev.gangway.log.partition;

import java.util.function.IntPredicate;

public final class BinarySearch {
    private BinarySearch() {}

    /** The first index in [from, to) that satisfies a monotonic condition; {@code to} if none does. */
    public static int findFirstIndex(int from, int to, IntPredicate condition) {
        int low = from;
        int high = to;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (condition.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
