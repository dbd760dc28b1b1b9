package dev.gangway.verifier.load;

/** Maps sequence numbers to send times and back: a constant rate with one burst. Times count from the start. */
record Schedule(double eventsPerMs, double burstFactor, long burstStartMs, long burstDurationMs) {
    static Schedule fromOptions(LoadOptions options) {
        return new Schedule(options.rate / 1000.0, options.burstFactor, options.burstStartMs, options.burstDurationMs);
    }

    /** Returns the number of events that are scheduled before {@code elapsedMs}. */
    long countEventsBefore(long elapsedMs) {
        long msInBurst = Math.min(Math.max(elapsedMs - burstStartMs, 0), burstDurationMs);
        return (long) Math.ceil((elapsedMs + msInBurst * (burstFactor - 1)) * eventsPerMs);
    }

    long computeSendTimeMs(long sequence) {
        double msAtBaseRate = sequence / eventsPerMs;
        double msInBurst = Math.min(Math.max(msAtBaseRate - burstStartMs, 0) / burstFactor, (double) burstDurationMs);
        return (long) (msAtBaseRate - msInBurst * (burstFactor - 1));
    }
}
