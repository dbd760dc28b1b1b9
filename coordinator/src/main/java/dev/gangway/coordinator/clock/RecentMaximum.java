package dev.gangway.coordinator.clock;

/** The largest value of the last one to two periods. */
public final class RecentMaximum {
    private final LeaderClock clock;
    private final long periodMs;
    private long periodIndex;
    private long maximum;
    private long previousMaximum;

    public RecentMaximum(LeaderClock clock, long periodMs) {
        this.clock = clock;
        this.periodMs = periodMs;
    }

    public void addValue(long value) {
        advancePeriod();
        maximum = Math.max(maximum, value);
    }

    /** 0 if there was no value. */
    public long getMaximum() {
        advancePeriod();
        return Math.max(maximum, previousMaximum);
    }

    private void advancePeriod() {
        long index = clock.getTimeMs() / periodMs;
        if (index > periodIndex) {
            previousMaximum = index == periodIndex + 1 ? maximum : 0;
            maximum = 0;
            periodIndex = index;
        }
    }
}
