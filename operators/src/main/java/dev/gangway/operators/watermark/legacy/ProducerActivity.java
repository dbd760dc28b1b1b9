package dev.gangway.operators.watermark.legacy;

import static dev.gangway.protocol.log.ProducerGaps.LONG_GAP_MS;
import static dev.gangway.protocol.log.ProducerGaps.REGULAR_GAP_MS;

import dev.gangway.operators.format.ByteReader;
import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.watermark.BatchSummary;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.RecordBatches;

/**
 * Decides whether one producer holds one partition's watermark. journal/active-producers.md compares the alternatives.
 *
 * <p>A producer earns a millisecond of credit for each millisecond in which it appends regularly to all partitions,
 * and is active while it has enough. A longer gap costs credit only if the batch after it is fresh, which shows that
 * the producer had nothing to send. An old batch shows a pause or a backlog, which is what the hold exists for, so
 * a gap of up to 200 ms counts as regular if the batch after it needs the hold to be on time. A short delay in a log
 * node looks like an idle gap, so no gap that such a delay can explain makes a regular producer inactive.
 *
 * <p>A sparse producer is nearly always inside an idle gap in some partition. Its hold follows {@link SparseProgress}
 * through such gaps, so they add no latency and need not cost its activity.
 *
 * <p>An outage protects a recently active producer: it keeps its credit, and {@code failover_timeout} replaces {@code
 * producer_timeout}, until it has caught up. A client also closes its connection when a request times out, so a close
 * ends the protection only if no batch follows within {@code producer_timeout}.
 */
final class ProducerActivity {
    /** The batch's producer had not returned to some input shard since that shard's leader changed. */
    static final int ABSENT_PRODUCER_FLAG = 0x2000;

    /** The batch's producer skipped partitions, and the log reported its pauses. */
    static final int SPARSE_PRODUCER_FLAG = 0x1000;

    /** One second, less the first and the last gap. */
    private static final long ACTIVE_CREDIT_MS = 1000 - 2 * REGULAR_GAP_MS;

    private static final long MAX_CREDIT_MS = 3000;
    private static final long GAP_PENALTY_MS = 1000;

    /** A producer is slowest while it starts, so a new one is active after about 250 ms. */
    private static final long INITIAL_CREDIT_MS = ACTIVE_CREDIT_MS - LONG_GAP_MS - REGULAR_GAP_MS;

    /** This many long gaps in a row are the producer's cadence, even if its batches are old. */
    private static final long MAX_CONSECUTIVE_LONG_GAPS = 5;

    private final JobSpec.Source source;
    private final long producerId;

    /** Whether the id names a connection, so that the producer returns from a failover under another id. */
    private final boolean anonymous;

    private final SparseProgress sparseProgress = new SparseProgress();
    private long lastAppendMs;
    private long newestTimeMs = Watermarks.MIN;

    /**
     * Where {@code failover_timeout} counts from: the append time of the last batch that raised {@code newestTimeMs},
     * plus the duration of the outages since.
     */
    private long failoverTimeoutStartMs;

    /** The append time of the last batch after which the producer was active. */
    private long lastActiveMs = Watermarks.MIN;
    /** When the producer closed its connection, or {@link Watermarks#MIN} if it has not since its last batch. */
    private long closeTimeMs = Watermarks.MIN;

    private long creditMs;
    private long longGapCount;
    /** For how long the producer has been regular, up to {@link #ACTIVE_CREDIT_MS}. */
    private long regularRunMs;

    private boolean outageProtected;

    ProducerActivity(JobSpec.Source source, BatchSummary firstBatch) {
        this.source = source;
        producerId = firstBatch.getProducerId();
        anonymous = firstBatch.getBaseSequence() < 0;
        lastAppendMs = firstBatch.getAppendTimeMs();
        failoverTimeoutStartMs = firstBatch.getAppendTimeMs();
        creditMs = firstBatch.getBaseSequence() == 0 ? INITIAL_CREDIT_MS : 0;
    }

    /** Reads the output of {@link #writeState}. */
    ProducerActivity(JobSpec.Source source, ByteReader input, int stateVersion, long clockMs) {
        this.source = source;
        producerId = input.readZigzag();
        anonymous = input.readByte() != 0;
        lastAppendMs = clockMs - input.readZigzag();
        newestTimeMs = clockMs - input.readZigzag();
        failoverTimeoutStartMs = clockMs - input.readZigzag();
        lastActiveMs = clockMs - input.readZigzag();
        closeTimeMs = clockMs - input.readZigzag();
        creditMs = input.readVarint();
        longGapCount = input.readVarint();
        outageProtected = input.readByte() != 0;
        regularRunMs = stateVersion == 1 ? 0 : input.readVarint();
        if (stateVersion >= 3) {
            sparseProgress.readState(input);
        }
    }

    void writeState(ByteWriter output, long clockMs) {
        output.writeZigzag(producerId);
        output.writeByte(anonymous ? 1 : 0);
        output.writeZigzag(clockMs - lastAppendMs);
        output.writeZigzag(clockMs - newestTimeMs);
        output.writeZigzag(clockMs - failoverTimeoutStartMs);
        output.writeZigzag(clockMs - lastActiveMs);
        output.writeZigzag(clockMs - closeTimeMs);
        output.writeVarint(creditMs);
        output.writeVarint(longGapCount);
        output.writeByte(outageProtected ? 1 : 0);
        output.writeVarint(regularRunMs);
        sparseProgress.writeState(output);
    }

    long getProducerId() {
        return producerId;
    }

    /** The newest {@code min(event time, append time)} of the producer's records. */
    long getNewestTimeMs() {
        return newestTimeMs;
    }

    /** The time at which the producer holds the watermark. It does not decrease with {@code clockMs}. */
    long getProgressMs(long clockMs) {
        return Math.max(newestTimeMs, sparseProgress.estimateTimeMs(clockMs));
    }

    /** Once false, it stays false for all later clock values, until the next batch or outage. */
    boolean holdsWatermark(long clockMs) {
        return (creditMs >= ACTIVE_CREDIT_MS && isWithinTimeout(newestTimeMs, clockMs)) || isProtected(clockMs);
    }

    /** Whether the producer holds nothing and has been silent for so long that it must earn its credit again. */
    boolean isObsolete(long clockMs) {
        return clockMs - lastAppendMs > LONG_GAP_MS && !isWithinTimeout(lastActiveMs, clockMs) && !isProtected(clockMs);
    }

    boolean hasBeenActive() {
        return lastActiveMs != Watermarks.MIN;
    }

    /** Whether this producer, which has just become active, may be {@code other} on a new connection. */
    boolean maySucceed(ProducerActivity other) {
        return anonymous
                && other.anonymous
                && other.outageProtected
                && lastAppendMs - other.lastAppendMs >= ACTIVE_CREDIT_MS;
    }

    void resetRegularRun() {
        regularRunMs = 0;
    }

    void inheritProtection() {
        outageProtected = true;
    }

    /**
     * {@code clockMs} is the clock before the outage event, which adds the time from {@code startMs} to {@code endMs} to
     * the outages. That time suspends a running {@code failover_timeout}. If it restarted the timeout, regular leader
     * changes would let a producer that never returns hold the watermark for ever.
     */
    void observeOutage(long clockMs, long startMs, long endMs) {
        sparseProgress.clearEstimate();
        boolean recentlyActive = isWithinTimeout(lastActiveMs, clockMs) && isWithinTimeout(newestTimeMs, clockMs);
        boolean timeoutRunning = !recentlyActive && isProtected(clockMs);
        outageProtected = recentlyActive || timeoutRunning;
        failoverTimeoutStartMs = timeoutRunning ? Math.min(endMs, failoverTimeoutStartMs + endMs - startMs) : endMs;
    }

    SparseProgress getSparseProgress() {
        return sparseProgress;
    }

    void restartFailoverTimeout(long timeMs) {
        failoverTimeoutStartMs = Math.max(failoverTimeoutStartMs, timeMs);
    }

    /** Returns whether the producer is protected, and so may still return. Otherwise the caller evicts it. */
    boolean observeClose(long clockMs) {
        boolean mayReturn = isProtected(clockMs);
        closeTimeMs = clockMs;
        return mayReturn;
    }

    void observeBatch(BatchSummary batch, long lastOutageMs) {
        long appendTimeMs = batch.getAppendTimeMs();
        outageProtected = isProtected(appendTimeMs);
        closeTimeMs = Watermarks.MIN;
        long gapMs = appendTimeMs - lastAppendMs;
        long delayMs = batch.getDelayMs();
        updateCredit(batch, gapMs, delayMs);
        updateRegularRun(batch, gapMs, delayMs);
        if (!batch.hasFlag(SPARSE_PRODUCER_FLAG) || outageProtected) {
            sparseProgress.clearEstimate();
        } else if (batch.getNewestTimeMs() > newestTimeMs) {
            // A batch without a newer record, such as a resent duplicate, says nothing about the producer's delay.
            sparseProgress.observeBatch(batch, delayMs);
        }
        lastAppendMs = appendTimeMs;
        if (batch.getNewestTimeMs() > newestTimeMs) {
            newestTimeMs = batch.getNewestTimeMs();
            failoverTimeoutStartMs = appendTimeMs;
        }
        if (creditMs >= ACTIVE_CREDIT_MS) {
            lastActiveMs = appendTimeMs;
        }
        boolean caughtUp = appendTimeMs - newestTimeMs <= Math.max(source.producerTimeoutMs() / 4, REGULAR_GAP_MS);
        if (caughtUp && !mayStillBlock(batch, appendTimeMs - lastOutageMs)) {
            outageProtected = false;
        }
    }

    /**
     * A producer can stall shortly after an outage has ended. One that still waits for another shard's former leader
     * blocks much later, when its buffer is full. The log cannot tell whether an anonymous producer has returned there.
     */
    private boolean mayStillBlock(BatchSummary batch, long sinceOutageMs) {
        return sinceOutageMs <= source.producerTimeoutMs()
                || ((batch.hasFlag(ABSENT_PRODUCER_FLAG) || anonymous) && sinceOutageMs <= source.failoverTimeoutMs());
    }

    /** After a regular second, a gap that the age of its batch explains does not end the run. */
    private void updateRegularRun(BatchSummary batch, long gapMs, long delayMs) {
        boolean regularSecond = regularRunMs == ACTIVE_CREDIT_MS;
        if (gapMs > REGULAR_GAP_MS + (regularSecond ? delayMs : 0)) {
            resetRegularRun();
        } else if (batch.hasFlag(RecordBatches.ALL_PARTITIONS_FLAG)) {
            regularRunMs = Math.min(ACTIVE_CREDIT_MS, regularRunMs + gapMs);
        }
    }

    /** {@code delayMs} is the age of the batch's oldest recent record. */
    private void updateCredit(BatchSummary batch, long gapMs, long delayMs) {
        boolean needsHold =
                delayMs > Math.max(source.buildOutOfOrderness().findValueAt(batch.getAppendTimeMs()), REGULAR_GAP_MS);
        if (gapMs <= (needsHold ? LONG_GAP_MS : REGULAR_GAP_MS)) {
            longGapCount = 0;
            if (batch.hasFlag(RecordBatches.ALL_PARTITIONS_FLAG)) {
                creditMs = Math.min(MAX_CREDIT_MS, creditMs + gapMs);
            }
        } else if (batch.hasFlag(SPARSE_PRODUCER_FLAG)
                && batch.hasFlag(RecordBatches.ALL_PARTITIONS_FLAG)
                && gapMs <= LONG_GAP_MS) {
            // No surplus credit, so that the first idle gap without the flag ends the activity.
            longGapCount = 0;
            creditMs = Math.min(ACTIVE_CREDIT_MS, creditMs + gapMs);
        } else if (!outageProtected) {
            longGapCount = gapMs > LONG_GAP_MS ? longGapCount + 1 : 0;
            if (gapMs > LONG_GAP_MS && (!needsHold || longGapCount >= MAX_CONSECUTIVE_LONG_GAPS)) {
                creditMs = 0;
            } else if (delayMs <= REGULAR_GAP_MS) {
                boolean staysActive = creditMs >= ACTIVE_CREDIT_MS && mayBeLogDelay(batch, gapMs, delayMs);
                creditMs = Math.max(staysActive ? ACTIVE_CREDIT_MS : 0, creditMs - GAP_PENALTY_MS);
            }
        }
    }

    /** The age of a batch bounds its delay, unless the producer's clock is ahead of the log's. */
    private boolean mayBeLogDelay(BatchSummary batch, long gapMs, long delayMs) {
        long eventTimeGapMs = batch.getAppendTimeMs() - delayMs - newestTimeMs;
        boolean clockAhead = newestTimeMs == lastAppendMs;
        return eventTimeGapMs <= REGULAR_GAP_MS
                || (regularRunMs == ACTIVE_CREDIT_MS && (gapMs <= REGULAR_GAP_MS + delayMs || clockAhead));
    }

    private boolean isProtected(long clockMs) {
        return outageProtected
                && clockMs - failoverTimeoutStartMs <= source.failoverTimeoutMs()
                && (closeTimeMs == Watermarks.MIN || isWithinTimeout(closeTimeMs, clockMs));
    }

    private boolean isWithinTimeout(long timeMs, long clockMs) {
        return clockMs - timeMs <= source.producerTimeoutMs();
    }
}
