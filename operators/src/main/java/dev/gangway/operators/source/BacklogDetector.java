package dev.gangway.operators.source;

import dev.gangway.operators.watermark.BatchSummary;
import dev.gangway.operators.watermark.LateRecordWindow;
import dev.gangway.protocol.job.Watermarks;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds a producer that is sending a backlog when a reader starts in the middle of a partition. Only a reader that has seen
 * a backlog begin holds the watermark for it. That hold follows the median of the producer's latest records, so while it
 * lasts, this reader finds most of the same records late after every batch.
 */
final class BacklogDetector {
    /** Fewer batches, or a shorter run of them, may be resent copies. A backlog that outlasts the read-back has many more. */
    private static final int MIN_BATCH_COUNT = 8;

    private static final long MIN_DURATION_MS = 1_000;
    private static final int MAX_PRODUCER_COUNT = 4096;

    /** The consecutive batches of one producer after which most of its latest records were late. */
    private static final class LateRun {
        final LateRecordWindow records = new LateRecordWindow();
        int batchCount;
        long startMs;
    }

    private final long historyMs;
    private final Map<Long, LateRun> runsByProducerId = new HashMap<>();
    private LateRun lastLateRun = new LateRun();
    private long firstAppendMs = Watermarks.MIN;

    /** A backlog that begins over {@code historyMs} after the first batch has a cause that the reader has seen. */
    BacklogDetector(long historyMs) {
        this.historyMs = historyMs;
    }

    /** Returns whether {@code batch} shows such a backlog. */
    boolean observeBatch(BatchSummary batch) {
        long appendTimeMs = batch.getAppendTimeMs();
        firstAppendMs = firstAppendMs == Watermarks.MIN ? appendTimeMs : firstAppendMs;
        if (appendTimeMs - firstAppendMs > historyMs || batch.getLateRecords().isEmpty()) {
            return false;
        }
        LateRun run = getRun(batch.getProducerId());
        run.records.addRecords(batch.getLateRecords());
        if (!run.records.isMostlyLate()) {
            run.batchCount = 0;
            return false;
        }
        run.startMs = run.batchCount++ == 0 ? appendTimeMs : run.startMs;
        lastLateRun = run;
        return run.batchCount >= MIN_BATCH_COUNT && appendTimeMs - run.startMs >= MIN_DURATION_MS;
    }

    /** A new producer may continue the backlog of one that has ended. */
    private LateRun getRun(long producerId) {
        if (runsByProducerId.size() == MAX_PRODUCER_COUNT) {
            runsByProducerId.clear();
        }
        LateRun run = runsByProducerId.get(producerId);
        if (run == null) {
            run = new LateRun();
            run.batchCount = lastLateRun.batchCount;
            run.startMs = lastLateRun.startMs;
            runsByProducerId.put(producerId, run);
        }
        return run;
    }
}
