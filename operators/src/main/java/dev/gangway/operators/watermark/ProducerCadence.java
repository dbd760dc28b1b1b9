package dev.gangway.operators.watermark;

import static dev.gangway.protocol.log.ProducerIntervals.LONG_GAP_MS;
import static dev.gangway.protocol.log.ProducerIntervals.REGULAR_GAP_MS;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.log.RecordBatches;

/**
 * Decides from its gaps in one partition whether a producer is steady. Regular time earns credit, and a gap in which
 * it had nothing to send costs a second. A gap before an old batch is a pause, and costs nothing. For a {@linkplain
 * RecordBatches#BUSY_PRODUCER_FLAG busy} producer, gaps of up to {@code LONG_GAP_MS} are regular.
 */
final class ProducerCadence {
    /** One second, less the first and the last gap. */
    private static final long STEADY_CREDIT_MS = 1000 - 2 * REGULAR_GAP_MS;

    private static final long MAX_CREDIT_MS = 3000;
    private static final long GAP_PENALTY_MS = 1000;

    /** A producer that only has gaps in which its records wait is steady after about 7 s, which is well within a reset period. */
    private static final long LINGER_CREDIT_DIVISOR = 8;

    private long creditMs;

    /** A producer is slowest while it starts, so a new one is steady after about 250 ms. */
    ProducerCadence(boolean newProducer) {
        creditMs = newProducer ? STEADY_CREDIT_MS - LONG_GAP_MS - REGULAR_GAP_MS : 0;
    }

    ProducerCadence(ByteReader input) {
        creditMs = input.readVarint();
    }

    void writeState(ByteWriter output) {
        output.writeVarint(creditMs);
    }

    boolean isSteady() {
        return creditMs >= STEADY_CREDIT_MS;
    }

    /**
     * @param gapMs the time since the producer's previous batch in the partition
     * @param waited whether the batch needs a hold to be on time
     * @param duringFault whether the log may have caused the gap
     * @param hasResets whether the gaps that keep a producer steady must also make it steady, since a {@link ResetCandidate} starts without credit
     */
    void observeGap(BatchSummary batch, long gapMs, boolean waited, boolean duringFault, boolean hasResets) {
        long delayMs = batch.getDelayMs();
        long idleMs = gapMs - delayMs;
        long earnedMs = batch.hasFlag(RecordBatches.ALL_PARTITIONS_FLAG) ? gapMs : 0;
        boolean busy = batch.hasFlag(RecordBatches.BUSY_PRODUCER_FLAG)
                && batch.hasFlag(RecordBatches.IGNORES_FUTURE_TIMES_FLAG)
                && earnedMs > 0;
        if (gapMs <= (waited || busy ? LONG_GAP_MS : REGULAR_GAP_MS)) {
            creditMs = Math.min(MAX_CREDIT_MS, creditMs + earnedMs);
        } else if (gapMs <= LONG_GAP_MS && earnedMs > 0 && batch.hasFlag(RecordBatches.CONTINUOUS_PRODUCER_FLAG)) {
            // The log reports this producer's pauses. No surplus, so that the first idle gap without the flag counts.
            creditMs = Math.min(STEADY_CREDIT_MS, creditMs + earnedMs);
        } else if (hasResets && earnedMs > 0 && isLinger(batch, gapMs, waited)) {
            creditMs = Math.min(MAX_CREDIT_MS, creditMs + earnedMs / LINGER_CREDIT_DIVISOR);
        } else if (duringFault && isSteady()) {
            return;
        } else if (idleMs > LONG_GAP_MS) {
            creditMs = busy ? Math.max(0, creditMs - GAP_PENALTY_MS) : 0;
        } else if (delayMs <= REGULAR_GAP_MS && (idleMs > REGULAR_GAP_MS || !isSteady())) {
            creditMs = Math.max(0, creditMs - GAP_PENALTY_MS);
        }
    }

    /**
     * Whether the producer has only collected records during the gap. A long gap counts if the batch needs no hold and ends with
     * a current record, so that waiting for the next one adds at most about {@code max_out_of_orderness} to the latency.
     */
    private static boolean isLinger(BatchSummary batch, long gapMs, boolean waited) {
        boolean coversGap = gapMs - batch.getDelayMs() <= REGULAR_GAP_MS;
        return gapMs <= LONG_GAP_MS
                ? coversGap || batch.getDelayMs() > REGULAR_GAP_MS
                : coversGap && !waited && batch.getAppendTimeMs() - batch.getNewestTimeMs() <= REGULAR_GAP_MS;
    }
}
