package dev.gangway.operators.watermark;

import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.ProducerIntervals;
import dev.gangway.protocol.log.ProgressHeader;
import dev.gangway.protocol.log.RecordBatches;
import org.jspecify.annotations.Nullable;

/** What the watermark needs to know about one record batch. Mutable and reused. */
public final class BatchSummary {
    private final EventTimeWindow latestTimes = new EventTimeWindow();
    private final LateRecordWindow lateRecords = new LateRecordWindow();
    private final EventTimeWindow lateTimes = new EventTimeWindow();
    private long producerId;
    private long appendTimeMs;
    private int baseSequence;
    private int attributes;
    private int recordCount;
    private int lateRecordCount;
    private int recentRecordCount;
    private int futureRecordCount;
    private long oldestRecentTimeMs;
    private long newestTimeMs;
    private long newestPastTimeMs;
    private long typicalTimeMs;
    private long bridgeProgressMs;

    /** The next summary of the same batch, by its own {@link #mirrorWatermark}. */
    private @Nullable BatchSummary mirror;

    private long mirrorWatermark;

    /**
     * Begins a batch.
     *
     * @param baseSequence 0 for a producer's first batch in the partition; negative if the producer is not idempotent,
     *     in which case {@code producerId} names its connection
     * @param attributes the batch's attributes, of which {@link RecordBatches#LEADER_FLAGS} are read
     */
    public void resetSummary(long producerId, long appendTimeMs, int baseSequence, int attributes) {
        this.producerId = producerId;
        this.appendTimeMs = appendTimeMs;
        this.baseSequence = baseSequence;
        this.attributes = RecordBatches.upgradeAttributes(attributes);
        recentRecordCount = 0;
        futureRecordCount = 0;
        lateRecords.clearRecords();
        lateTimes.clearTimes();
        recordCount = 0;
        lateRecordCount = 0;
        latestTimes.clearTimes();
        oldestRecentTimeMs = appendTimeMs;
        newestTimeMs = Watermarks.MIN;
        newestPastTimeMs = Watermarks.MIN;
        bridgeProgressMs = ProgressHeader.NONE;
        mirror = null;
    }

    /** Lets {@code summary} get the records of this batch too, as if their watermark were {@code watermark}. */
    void addMirror(BatchSummary summary, long watermark) {
        summary.resetSummary(producerId, appendTimeMs, baseSequence, 0);
        summary.attributes = attributes;
        summary.mirrorWatermark = watermark;
        summary.mirror = mirror;
        mirror = summary;
    }

    /** Returns {@code summary} if it is a mirror of this batch, and otherwise this. */
    @SuppressWarnings("ReferenceEquality")
    BatchSummary selectMirror(BatchSummary summary) {
        for (BatchSummary next = mirror; next != null; next = next.mirror) {
            if (next == summary) {
                summary.bridgeProgressMs = bridgeProgressMs;
                return summary;
            }
        }
        return this;
    }

    public void addEventTime(long eventTimeMs, long watermark) {
        if (mirror != null) {
            mirror.addEventTime(eventTimeMs, mirror.mirrorWatermark);
        }
        recordCount++;
        if (eventTimeMs < watermark || eventTimeMs > appendTimeMs || futureRecordCount > 0) {
            addUnusualTime(eventTimeMs, watermark);
            return;
        }
        lateRecords.addRecord(false);
        recentRecordCount++;
        latestTimes.addTime(eventTimeMs);
        oldestRecentTimeMs = Math.min(oldestRecentTimeMs, eventTimeMs);
        newestPastTimeMs = Math.max(newestPastTimeMs, eventTimeMs);
        newestTimeMs = Math.max(newestTimeMs, eventTimeMs);
    }

    private void addUnusualTime(long eventTimeMs, long watermark) {
        if (eventTimeMs < watermark) {
            lateRecordCount++;
            lateTimes.addTime(eventTimeMs);
        }
        if (eventTimeMs <= appendTimeMs + ProducerIntervals.REGULAR_GAP_MS) {
            lateRecords.addRecord(eventTimeMs < watermark);
        }
        if (eventTimeMs >= Math.min(watermark, appendTimeMs - ProducerIntervals.LONG_GAP_MS)) {
            addRecentTime(eventTimeMs);
            oldestRecentTimeMs = Math.min(oldestRecentTimeMs, eventTimeMs);
        }
        newestTimeMs = Math.max(newestTimeMs, Math.min(eventTimeMs, appendTimeMs));
        if (eventTimeMs <= appendTimeMs && eventTimeMs >= watermark) {
            newestPastTimeMs = Math.max(newestPastTimeMs, eventTimeMs);
        }
    }

    /** A future time says nothing about the producer's delay, so it is among the latest only if the batch has no other. */
    private void addRecentTime(long eventTimeMs) {
        boolean isFuture = eventTimeMs > appendTimeMs + ProducerIntervals.REGULAR_GAP_MS
                && hasFlag(RecordBatches.IGNORES_FUTURE_TIMES_FLAG);
        if (!isFuture && hasOnlyFutureTimes()) {
            latestTimes.clearTimes();
        }
        recentRecordCount++;
        futureRecordCount += isFuture ? 1 : 0;
        if (!isFuture || hasOnlyFutureTimes()) {
            latestTimes.addTime(eventTimeMs);
        }
    }

    boolean hasOnlyFutureTimes() {
        return futureRecordCount > 0 && futureRecordCount == recentRecordCount;
    }

    /** Follows the last {@link #addEventTime}. Idempotent. */
    void completeSummary() {
        // An event time after the append time says nothing about the producer's delay, so any on-time record prevails.
        newestTimeMs = newestPastTimeMs == Watermarks.MIN ? newestTimeMs : newestPastTimeMs;
        if (latestTimes.getCount() == 0 && newestTimeMs != Watermarks.MIN) {
            latestTimes.addTime(newestTimeMs);
        }
        boolean isMostlyOld = usesMedian()
                && getDelayMs() > ProducerIntervals.REGULAR_GAP_MS
                && latestTimes.hasQuorum()
                && 2 * latestTimes.countTimesFrom(appendTimeMs - ProducerIntervals.REGULAR_GAP_MS)
                        < latestTimes.getCount();
        typicalTimeMs = isMostlyOld ? Math.min(newestTimeMs, latestTimes.findMedianMs()) : newestTimeMs;
    }

    /** False for a batch that release 0.3.0 stored, which keeps that release's rule: its newest record always counts. */
    boolean usesMedian() {
        return hasFlag(RecordBatches.READ_CLOCK_FLAG);
    }

    /** The times of the last {@linkplain #getDelayMs recent} records, or of the newest record if none is recent. */
    EventTimeWindow getLatestTimes() {
        return latestTimes;
    }

    /** The median of {@link #getLatestTimes} if most of them are old, and otherwise the newest time. */
    long getTypicalTimeMs() {
        return typicalTimeMs;
    }

    public void setBridgeProgressMs(long progressMs) {
        bridgeProgressMs = Math.min(progressMs, appendTimeMs);
    }

    /** The {@link ProgressHeader} of the last record, at most the append time; or {@link ProgressHeader#NONE}. */
    public long getBridgeProgressMs() {
        return bridgeProgressMs;
    }

    public long getProducerId() {
        return producerId;
    }

    public long getAppendTimeMs() {
        return appendTimeMs;
    }

    public int getBaseSequence() {
        return baseSequence;
    }

    public boolean hasFlag(int flag) {
        return (attributes & flag) != 0;
    }

    /** The newest {@code min(event time, append time)}, or {@link Watermarks#MIN} without a valid record. */
    public long getNewestTimeMs() {
        return newestTimeMs;
    }

    /**
     * The age of the oldest recent record, or of the newest record if none is recent. A record is recent if it is not
     * late, or at most {@link ProducerIntervals#LONG_GAP_MS} old: a copy of an old event says nothing about delay.
     */
    public long getDelayMs() {
        return appendTimeMs - Math.min(oldestRecentTimeMs, newestTimeMs);
    }

    /** Like {@link #getLatestTimes}, it leaves future times out. */
    public LateRecordWindow getLateRecords() {
        return lateRecords;
    }

    /** The number of records that are on time or from {@code timeMs} on, estimated from the last late ones. */
    double estimateCountFrom(long timeMs) {
        int sampleCount = lateTimes.getCount();
        return recordCount
                - lateRecordCount
                + (sampleCount == 0 ? 0 : (double) lateRecordCount * lateTimes.countTimesFrom(timeMs) / sampleCount);
    }

    int getRecentRecordCount() {
        return recentRecordCount;
    }
}
