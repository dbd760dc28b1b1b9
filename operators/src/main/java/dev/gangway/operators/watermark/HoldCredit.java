package dev.gangway.operators.watermark;

import static dev.gangway.protocol.log.ProducerIntervals.LONG_GAP_MS;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;

/**
 * Decides whether waiting for a producer saves its records. A record is <i>unordered</i> if it is late even with the watermark held
 * at its producer's position, by up to twice {@code producer_timeout}. An older one may be a resent copy, and does not count.
 * Time in which most records of a producer that is behind are unordered costs credit, and all other time earns it.
 * journal/bugs/late-records/bug-G71-late-producer-delays-all.md has the alternatives.
 */
final class HoldCredit {
    /** The credit of a new producer, and the largest debt. */
    private static final long INITIAL_CREDIT_MS = 1000;

    private final JobSpec.Source source;
    private long creditMs = INITIAL_CREDIT_MS;

    /** The append time of the last batch with a record that counts. */
    private long lastAppendMs = Watermarks.MIN;

    HoldCredit(JobSpec.Source source) {
        this.source = source;
    }

    boolean isExhausted() {
        return creditMs < 0;
    }

    boolean hasState() {
        return lastAppendMs != Watermarks.MIN;
    }

    /**
     * @param heldWatermark the watermark at the producer's position, or {@link Watermarks#MIN} if the producer is not behind
     * @param hasBacklog whether a fault has delayed the producer, so that its retries may dominate for as long as that lasted
     */
    void observeBatch(BatchSummary batch, long heldWatermark, boolean hasBacklog) {
        double savedShare = 1;
        if (heldWatermark != Watermarks.MIN) {
            double recordCount = batch.estimateCountFrom(heldWatermark - 2 * source.producerTimeoutMs());
            if (recordCount == 0) {
                return;
            }
            savedShare = batch.estimateCountFrom(heldWatermark) / recordCount;
        }
        long gapMs = hasState() ? Math.min(batch.getAppendTimeMs() - lastAppendMs, LONG_GAP_MS) : 0;
        lastAppendMs = batch.getAppendTimeMs();
        long earnedMs = Math.round(gapMs * (2 * savedShare - 1));
        long maxCreditMs = earnedMs >= 0 || hasBacklog ? source.failoverTimeoutMs() : source.producerTimeoutMs();
        creditMs = Math.max(-INITIAL_CREDIT_MS, Math.min(maxCreditMs, creditMs + earnedMs));
    }

    void writeState(ByteWriter output, long clockMs) {
        output.writeZigzag(creditMs);
        ProducerHold.writeTime(output, lastAppendMs, clockMs);
    }

    void readState(ByteReader input, long clockMs) {
        creditMs = input.readZigzag();
        lastAppendMs = ProducerHold.readTime(input, clockMs);
    }
}
