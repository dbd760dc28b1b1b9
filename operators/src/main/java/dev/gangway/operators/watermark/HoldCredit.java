package dev.gangway.operators.watermark;

import static dev.gangway.protocol.log.ProducerIntervals.LONG_GAP_MS;

import dev.gangway.protocol.job.JobSpec;

/**
 * Decides whether waiting for a producer saves its records. A record is <i>unordered</i> if it is late, and would be even with the
 * watermark held at its producer's position. Time in which a producer is behind and most of its records are unordered costs
 * credit, and all other time earns it. journal/bugs/late-records/bug-G71-late-producer-delays-all.md has the alternatives.
 */
final class HoldCredit {
    /** The credit of a new producer, and the largest debt. */
    static final long INITIAL_CREDIT_MS = 1000;

    private HoldCredit() {}

    /**
     * Returns the credit after a batch. A producer with a negative one holds nothing.
     *
     * @param gapMs the time since the producer's previous batch in the partition
     * @param unorderedShare 0 for a current producer
     * @param hasBacklog whether a fault has delayed the producer, so that resent copies may dominate for as long as it lasted
     */
    static long updateCredit(
            JobSpec.Source source, long creditMs, long gapMs, double unorderedShare, boolean hasBacklog) {
        long earnedMs = Math.round(Math.min(gapMs, LONG_GAP_MS) * (1 - 2 * unorderedShare));
        long maxCreditMs = earnedMs >= 0 || hasBacklog ? source.failoverTimeoutMs() : source.producerTimeoutMs();
        return Math.max(-INITIAL_CREDIT_MS, Math.min(maxCreditMs, creditMs + earnedMs));
    }
}
