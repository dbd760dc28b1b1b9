package dev.gangway.operators.exception;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.output.RangeCutter;
import dev.gangway.operators.output.RowCutter;
import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.operators.stage.OperatorContext;
import dev.gangway.operators.stage.Stage;
import dev.gangway.operators.stage.StageOperator;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.ReleasedRecords;
import dev.gangway.operators.state.StageInput;
import dev.gangway.protocol.job.JobSpec;
import org.jspecify.annotations.Nullable;

/** Writes each record of {@link ExceptionRouter} as a row when the watermark passes its effective time. */
public final class ExceptionStage implements Stage {
    @Override
    public int getStageId() {
        return JobSpec.EXCEPTIONS_STAGE_ID;
    }

    @Override
    public RangeCutter getRowCutter() {
        return RowCutter.EVENTS;
    }

    @Override
    public @Nullable KeyGroupState createState(int keyGroup, long historyStart, MemoryAccount parentMemory) {
        return null;
    }

    @Override
    public StageOperator createOperator(OperatorContext context) {
        return new Operator();
    }

    private static final class Operator implements StageOperator {
        private final ReleasedRecords released = new ReleasedRecords();
        private final RecordBatchWriter rowWriter = new RecordBatchWriter();
        private final Key id = new Key();

        @Override
        public void processRecords(
                int keyGroup, StageInput input, @Nullable KeyGroupState state, BatchSink changelog, BatchSink rows) {
            rowWriter.start(rows, keyGroup, 0);
            while (input.releaseNext(released)) {
                for (int index = 0; index < released.getRecordCount(); index++) {
                    writeRow(index);
                }
            }
            rowWriter.finishBatch();
        }

        @Override
        public boolean readsSequences() {
            return true;
        }

        private void writeRow(int index) {
            byte[] array = released.getArray();
            int idLengthOffset = released.getOffset(index) + ExceptionRouter.ID_LENGTH_OFFSET;
            int idLength = (int) Bytes.getVarint(array, idLengthOffset);
            int idOffset = idLengthOffset + Bytes.getVarintSize(idLength);
            int rowOffset = idOffset + idLength;
            rowWriter.setTimestampMs(released.getEffectiveTime(index));
            rowWriter.appendRow(
                    idLength == 0 ? null : id.setEncoded(array, idOffset),
                    array,
                    rowOffset,
                    released.getEndOffset(index) - rowOffset);
        }
    }
}
