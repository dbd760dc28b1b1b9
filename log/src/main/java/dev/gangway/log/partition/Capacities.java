package dev.gangway.log.partition;

/** The growth of arrays by ordinal. It is geometric, so adding n partitions copies O(n) elements. */
final class Capacities {
    private Capacities() {}

    /** The next length of an array of {@code length} that lacks {@code index}. */
    static int growCapacity(int length, int index) {
        return Math.max(index + 1, length + length / 2);
    }
}
