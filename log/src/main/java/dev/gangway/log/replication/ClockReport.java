package dev.gangway.log.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's clocks.
 *
 * @param voteMs its wall clock without the steps that the log has not adopted
 * @param wallClockMs its wall clock
 * @param logClockMs the log's clock, if a starting node should prefer it to its own wall clock
 * @param stepShared whether a producer's recent timestamp agreed with the stepped wall clocks
 * @param stepContradicted whether one agreed with the log's clock instead
 * @param producerAgreed whether a producer's timestamp has agreed with the clock that stands in
 * @param majorityAgreed whether the clocks of most log nodes have agreed with the log's clock
 */
public record ClockReport(
        long voteMs,
        long wallClockMs,
        @Nullable Long logClockMs,
        boolean stepShared,
        boolean stepContradicted,
        boolean producerAgreed,
        boolean majorityAgreed,
        List<Step> adoptedSteps) {
    /** A forward jump of the log's clock. */
    public record Step(long fromMs, long toMs) {}
}
