package dev.gangway.verifier.job;

/** The window ends whose rows one definition of a window stage defines. */
public record RowRange(long afterMs, long throughMs) {
    public static final RowRange ALL = new RowRange(Long.MIN_VALUE, Long.MAX_VALUE);

    public boolean containsTime(long windowEnd) {
        return windowEnd > afterMs && windowEnd <= throughMs;
    }
}
