package dev.gangway.simulation;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.plan.JobPlan;
import dev.gangway.operators.plan.LocalExecutor;
import dev.gangway.operators.source.PartitionReader;
import dev.gangway.operators.source.SourceOperator;
import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.operators.stage.Stage;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.verifier.recount.LogRecord;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.Record;
import org.apache.kafka.common.utils.Utils;

/** Runs a backfill of the topic {@code input} without a cluster, and records all topics as the verifier reads them. */
final class BackfillLog {
    private final List<LogRecord> log = new ArrayList<>();
    private final Map<String, Long> nextOffsets = new HashMap<>();

    private BackfillLog() {}

    /** Each of {@code valueGroups} is appended 1 ms after the one before. */
    static List<LogRecord> runJob(JobSpec spec, List<List<byte[]>> valueGroups, long firstAppendTimeMs) {
        BackfillLog backfill = new BackfillLog();
        backfill.executeJob(spec, valueGroups, firstAppendTimeMs);
        return backfill.log;
    }

    static byte[] encodeAvro(GenericRecord event) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            new GenericDatumWriter<>(event.getSchema())
                    .write(event, EncoderFactory.get().directBinaryEncoder(output, null));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return output.toByteArray();
    }

    private void executeJob(JobSpec spec, List<List<byte[]>> valueGroups, long firstAppendTimeMs) {
        MemoryAccount memory = MemoryAccount.createUnlimited();
        LocalExecutor.Storage storage = new LocalExecutor.Storage() {
            @Override
            public KeyGroupState openState(Stage stage, int keyGroup) {
                return stage.createState(keyGroup, Watermarks.MIN, memory);
            }

            @Override
            public BatchSink getChangelog(Stage stage) {
                return (partition, batch, offset, length) -> {};
            }

            @Override
            public BatchSink getRows(Stage stage) {
                return createSink(
                        switch (stage.getStageId()) {
                            case JobSpec.DEDUPLICATE_STAGE_ID -> "unique";
                            case JobSpec.EXCEPTIONS_STAGE_ID -> spec.exceptionsTopic();
                            default ->
                                spec.windows().get(stage.getStageId() - 1).outputTopic();
                        });
            }
        };
        LocalExecutor executor = new LocalExecutor(JobPlan.compileJob(spec), storage, true, memory);
        PartitionReader reader = new SourceOperator(spec, executor.getSourceEdges())
                .startReader(0, 0, valueGroups.stream().mapToInt(List::size).sum());
        long appendTimeMs = firstAppendTimeMs;
        for (List<byte[]> values : valueGroups) {
            List<byte[]> batches = new ArrayList<>();
            RecordBatchWriter writer = new RecordBatchWriter();
            writer.start(BatchSink.collectInto(batches), 0, appendTimeMs);
            values.forEach(value -> writer.appendRow(null, value, 0, value.length));
            writer.finishBatch();
            for (byte[] batch : batches) {
                ByteBuffer.wrap(batch)
                        .putLong(RecordBatches.BASE_OFFSET_OFFSET, nextOffsets.getOrDefault("input0", 0L));
                createSink("input").writeBatch(0, batch, 0, batch.length);
                reader.readBatches(Unpooled.wrappedBuffer(batch), List.of(), appendTimeMs);
            }
            appendTimeMs++;
        }
        executor.advanceWatermark(Watermarks.MAX);
    }

    private BatchSink createSink(String topic) {
        return (partition, batch, offset, length) -> {
            ByteBuffer bytes = ByteBuffer.wrap(batch, offset, length).slice();
            for (Record record : MemoryRecords.readableRecords(bytes).records()) {
                log.add(new LogRecord(
                        topic,
                        partition,
                        nextOffsets.merge(topic + partition, 1L, Long::sum) - 1,
                        record.timestamp(),
                        Utils.toNullableArray(record.key()),
                        Utils.toArray(record.value())));
            }
        };
    }
}
