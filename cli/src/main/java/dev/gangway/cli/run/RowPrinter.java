package dev.gangway.cli.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.gangway.cli.command.CommandException;
import dev.gangway.cli.topic.ValueCodec;
import dev.gangway.coordinator.topic.OutputSchemas;
import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.CountRowEncoder;
import dev.gangway.operators.format.RecordCursor;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.job.JobSpec;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;

/** Prints output rows as JSON objects, one on each line, with {@code topic} as the first field. */
final class RowPrinter {
    private static final ValueCodec JSON = new ValueCodec(new TopicSchema(JobSpec.Format.JSON, null));

    private final JobSpec job;
    private final PrintWriter output;

    RowPrinter(JobSpec job, PrintWriter output) {
        this.job = job;
        this.output = output;
    }

    static ObjectNode parseJsonRow(byte[] value) {
        return (ObjectNode) JSON.decodeValue(value);
    }

    BatchSink createStageSink(int stageId) {
        return switch (stageId) {
            case JobSpec.DEDUPLICATE_STAGE_ID -> createUniqueSink();
            case JobSpec.EXCEPTIONS_STAGE_ID -> createExceptionSink();
            // A job file numbers its window stages from 1.
            default -> createCountSink(job.windows().get(stageId - 1));
        };
    }

    private BatchSink createUniqueSink() {
        ValueCodec codec = new ValueCodec(
                new TopicSchema(job.source().format(), job.source().schema()));
        String topic = Objects.requireNonNull(job.deduplicate()).outputTopic();
        return topic == null ? (partition, batch, offset, length) -> {} : createSink(topic, codec::decodeValue);
    }

    private BatchSink createCountSink(JobSpec.Window window) {
        ValueCodec codec = new ValueCodec(OutputSchemas.buildCountSchema(job, window));
        return createSink(window.outputTopic(), value -> {
            ObjectNode row = (ObjectNode) codec.decodeValue(value);
            JsonNode key = row.path(window.keyField());
            return key.isLong() && !CountRowEncoder.isSafeInteger(key.longValue())
                    ? row.put(window.keyField(), key.asText())
                    : row;
        });
    }

    /** A file has no watermark. */
    private BatchSink createExceptionSink() {
        return createSink(job.exceptionsTopic(), value -> parseJsonRow(value).putNull("watermark"));
    }

    private BatchSink createSink(String topic, Function<byte[], JsonNode> decoder) {
        return (partition, batch, offset, length) -> {
            StringBuilder lines = new StringBuilder();
            RecordCursor cursor = new RecordCursor().wrapBatch(batch, offset, length);
            while (cursor.hasNextRecord()) {
                cursor.readNextRecord();
                int start = cursor.getValueOffset();
                JsonNode value = decoder.apply(Arrays.copyOfRange(batch, start, start + cursor.getValueLength()));
                ObjectNode row = JsonNodeFactory.instance.objectNode().put("topic", topic);
                value.forEachEntry((name, field) -> row.set(name.equals("topic") ? "value_topic" : name, field));
                lines.append(row).append('\n');
            }
            output.print(lines);
            if (output.checkError()) {
                throw CommandException.createFailure("cannot write to stdout");
            }
        };
    }
}
