package dev.gangway.localrun;

import static java.util.Objects.requireNonNull;

import dev.gangway.localrun.sort.ExternalSort;
import dev.gangway.localrun.sort.RunBuffer;
import dev.gangway.operators.RecordRouter;
import dev.gangway.operators.plan.JobPlan;
import dev.gangway.operators.stage.Stage;
import dev.gangway.protocol.job.JobSpec;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Replaces the shuffle of a cluster: it sorts the whole input of each stage by key group and effective time. */
final class FileShuffle implements AutoCloseable {
    private final Map<Integer, ExternalSort> sortsByStageId = new HashMap<>();

    /** The outgoing edges of one thread. */
    final class Router implements RecordRouter {
        private final @Nullable RunBuffer[] buffersByStageId = new RunBuffer[JobSpec.EXCEPTIONS_STAGE_ID + 1];
        private final int maxBufferedBytes;
        private long producerRank;
        private long byteCount;

        private Router(int maxBufferedBytes) {
            this.maxBufferedBytes = maxBufferedBytes;
        }

        /** Records with equal times reach their stage in the order of {@code rank}. Requires that none is buffered. */
        void setProducerRank(long rank) {
            producerRank = rank;
        }

        @Override
        public void routeRecord(int stageId, int keyGroup, byte[] record, int offset, int length) {
            RunBuffer buffer = buffersByStageId[stageId];
            if (buffer == null) {
                buffer = new RunBuffer(getSort(stageId));
                buffersByStageId[stageId] = buffer;
            }
            buffer.addRecord(keyGroup, record, offset, length);
            byteCount += length;
            if (byteCount >= maxBufferedBytes) {
                flushRecords();
            }
        }

        void flushRecords() {
            for (RunBuffer buffer : buffersByStageId) {
                if (buffer != null) {
                    buffer.flushRecords(producerRank);
                }
            }
            byteCount = 0;
        }
    }

    FileShuffle(JobPlan plan, RunResources resources) {
        for (Stage stage : plan.listStages()) {
            sortsByStageId.put(stage.getStageId(), resources.createSort(plan.getKeyGroupCount()));
        }
    }

    Router createRouter(int maxBufferedBytes) {
        return new Router(maxBufferedBytes);
    }

    ExternalSort getSort(int stageId) {
        return requireNonNull(sortsByStageId.get(stageId));
    }

    @Override
    public void close() {
        sortsByStageId.values().forEach(ExternalSort::close);
    }
}
