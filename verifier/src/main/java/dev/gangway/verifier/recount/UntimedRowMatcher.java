package dev.gangway.verifier.recount;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * Matches the unique rows of a job without an event time. Their values have no time, and the same value is emitted
 * again after the retention, so only the number of rows with each value is compared.
 */
final class UntimedRowMatcher extends RowMatcher {
    /** Received minus expected rows, by value hash; no entry is 0. */
    private final Long2IntOpenHashMap balances = new Long2IntOpenHashMap();

    private final String topic;
    private final Violations violations;

    UntimedRowMatcher(String topic, Violations violations) {
        super(topic, COUNTS, violations);
        this.topic = topic;
        this.violations = violations;
    }

    @Override
    void addRow(long[] entries, int start, int sign) {
        if (balances.addTo(entries[start + KEY], sign) == -sign) {
            balances.remove(entries[start + KEY]);
        }
    }

    @Override
    long getMissingCount() {
        return balances.values().intStream().filter(balance -> balance < 0).count();
    }

    @Override
    void reportUnmatchedThrough(long timeMs) {
        if (timeMs >= Recount.END_MS) {
            balances.values()
                    .forEach((int balance) -> violations.addViolation(
                            balance < 0 ? Violation.MISSING_ROW : Violation.UNEXPECTED_ROW,
                            topic,
                            () -> "received minus expected rows of one value is " + balance));
        }
    }
}
