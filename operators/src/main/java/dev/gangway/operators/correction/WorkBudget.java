package dev.gangway.operators.correction;

/** Limits one slice of work. Its unit is one entry or row that a window state processes. */
final class WorkBudget {
    /** This many entries are decoded and skipped in the time of one unit. */
    private static final int SCANS_PER_UNIT = 8;

    private final long maxScans;
    private long usedScans;

    WorkBudget(int maxWork) {
        maxScans = (long) SCANS_PER_UNIT * maxWork;
    }

    boolean isAvailable() {
        return usedScans < maxScans;
    }

    boolean isUsed() {
        return usedScans > 0;
    }

    /** At least 1. */
    int getRemainingWork() {
        return (int) Math.max(1, (maxScans - usedScans) / SCANS_PER_UNIT);
    }

    void chargeScans(int scanCount) {
        usedScans += scanCount;
    }

    void chargeEntries(long entryCount) {
        usedScans += SCANS_PER_UNIT * entryCount;
    }
}
