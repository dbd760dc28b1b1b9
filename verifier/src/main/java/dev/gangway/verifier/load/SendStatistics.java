package dev.gangway.verifier.load;

import dev.gangway.verifier.recount.LogDigest;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The results of one producer's sends. Thread ownership: the generating thread records sends, the producer's I/O
 * thread records acknowledgements, either records failures, and the report is created after the producer has closed.
 */
final class SendStatistics {
    private static final int SIGNIFICANT_DIGITS = 3;
    private static final int MERGE_RECORD_COUNT = 1 << 16;
    /** 32 MiB. Only the blocks that a process shares with other producers have more than one run. */
    private static final int MAX_OFFSET_RUN_COUNT = 1 << 23;

    private final Histogram scheduleLagMs = new Histogram(SIGNIFICANT_DIGITS);
    private final Histogram acknowledgementMs = new Histogram(SIGNIFICANT_DIGITS);
    /** That of all producers of the process, guarded by itself. */
    private final LogDigest processDigest;

    private LogDigest acknowledged = new LogDigest();
    private long failedCount;
    private long handedOverLateCount;
    private @Nullable String firstFailure;

    SendStatistics(LogDigest processDigest) {
        this.processDigest = processDigest;
    }

    static LogDigest createProcessDigest() {
        return new LogDigest(MAX_OFFSET_RUN_COUNT);
    }

    void recordSend(long lagMs, boolean isHandedOverLate) {
        handedOverLateCount += isHandedOverLate ? 1 : 0;
        scheduleLagMs.recordValue(lagMs);
    }

    void recordAcknowledgement(RecordMetadata metadata, long valueHash, long delayMs) {
        acknowledgementMs.recordValue(Math.max(delayMs, 0));
        if (metadata.hasOffset()) {
            acknowledged.addRecord(metadata.partition(), metadata.offset(), valueHash);
        }
        if (acknowledgementMs.getTotalCount() % MERGE_RECORD_COUNT == 0) {
            mergeDigest();
        }
    }

    private void mergeDigest() {
        List<LogDigest.Block> blocks = acknowledged.listBlocks();
        acknowledged = new LogDigest();
        synchronized (processDigest) {
            processDigest.addBlocks(blocks);
        }
    }

    synchronized void recordFailure(Exception failure) {
        if (failedCount++ == 0) {
            firstFailure = failure.toString();
        }
    }

    static LoadReport createReport(List<SendStatistics> producers, long seed, long startTimeMs) {
        SendStatistics total = new SendStatistics(producers.get(0).processDigest);
        for (SendStatistics producer : producers) {
            total.scheduleLagMs.add(producer.scheduleLagMs);
            total.acknowledgementMs.add(producer.acknowledgementMs);
            producer.mergeDigest();
            total.failedCount += producer.failedCount;
            total.handedOverLateCount += producer.handedOverLateCount;
            total.firstFailure = total.firstFailure == null ? producer.firstFailure : total.firstFailure;
        }
        return new LoadReport(
                LoadReport.VERSION,
                seed,
                startTimeMs,
                System.currentTimeMillis(),
                total.scheduleLagMs.getTotalCount(),
                total.acknowledgementMs.getTotalCount(),
                total.failedCount,
                total.firstFailure,
                total.handedOverLateCount,
                total.scheduleLagMs.getValueAtPercentile(99),
                total.scheduleLagMs.getMaxValue(),
                total.acknowledgementMs.getValueAtPercentile(50),
                total.acknowledgementMs.getValueAtPercentile(99),
                total.acknowledgementMs.getMaxValue(),
                total.processDigest.listBlocks());
    }
}
