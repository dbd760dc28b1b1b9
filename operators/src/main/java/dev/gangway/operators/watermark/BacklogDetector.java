package dev.gangway.operators.watermark;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Finds a producer that is sending a backlog whose beginning a {@link ResetCandidate} has not seen. Only a watermark that has
 * seen a backlog begin holds for it. That hold follows the median of the producer's latest records, so while it lasts, the
 * candidate finds most of the same records late after every batch.
 */
final class BacklogDetector {
    /** Fewer batches, or a shorter run of them, may be resent copies. A backlog that outlasts a period has many more. */
    private static final int MIN_BATCH_COUNT = 8;

    private static final long MIN_DURATION_MS = 1_000;

    /** Bounds the checkpoint. */
    private static final int MAX_PRODUCER_COUNT = 1024;

    /** The consecutive batches after which most of the latest records were late. */
    private static final class LateRun {
        final LateRecordWindow records = new LateRecordWindow();
        int batchCount;
        long startMs;

        /** Returns whether the run is long enough for a backlog. */
        boolean observeBatch(BatchSummary batch) {
            records.addRecords(batch.getLateRecords());
            startMs = batchCount == 0 ? batch.getAppendTimeMs() : startMs;
            batchCount = records.isMostlyLate() ? Math.min(MIN_BATCH_COUNT, batchCount + 1) : 0;
            return batchCount == MIN_BATCH_COUNT && batch.getAppendTimeMs() - startMs >= MIN_DURATION_MS;
        }

        void writeState(ByteWriter output, long clockMs) {
            records.writeState(output);
            output.writeByte(batchCount);
            output.writeZigzag(batchCount == 0 ? 0 : clockMs - startMs);
        }

        void readState(ByteReader input, long clockMs) {
            records.readState(input);
            batchCount = input.readByte();
            startMs = clockMs - input.readZigzag();
        }
    }

    /** Only the producers whose run has not ended. */
    private final Map<Long, LateRun> runsByProducerId = new LinkedHashMap<>();

    /** Of all batches, since a new producer may continue the backlog of one that has ended. */
    private final LateRun partitionRun = new LateRun();

    /** Returns whether {@code batch} shows such a backlog. */
    boolean observeBatch(BatchSummary batch) {
        if (batch.getLateRecords().isEmpty()) {
            return false;
        }
        boolean hasBacklog = partitionRun.observeBatch(batch);
        LateRun run = runsByProducerId.isEmpty() ? null : runsByProducerId.get(batch.getProducerId());
        if (run == null && batch.getLateRecords().isMostlyLate()) {
            if (runsByProducerId.size() == MAX_PRODUCER_COUNT) {
                // So many late producers may all be sending a backlog.
                return true;
            }
            run = new LateRun();
            runsByProducerId.put(batch.getProducerId(), run);
        }
        if (run != null) {
            hasBacklog |= run.observeBatch(batch);
            if (run.batchCount == 0) {
                runsByProducerId.remove(batch.getProducerId());
            }
        }
        return hasBacklog;
    }

    void writeState(ByteWriter output, long clockMs) {
        partitionRun.writeState(output, clockMs);
        output.writeVarint(runsByProducerId.size());
        runsByProducerId.forEach((producerId, run) -> {
            output.writeZigzag(producerId);
            run.writeState(output, clockMs);
        });
    }

    void readState(ByteReader input, long clockMs) {
        partitionRun.readState(input, clockMs);
        for (long count = input.readVarint(); count > 0; count--) {
            LateRun run = new LateRun();
            runsByProducerId.put(input.readZigzag(), run);
            run.readState(input, clockMs);
        }
    }
}
