package dev.gangway.cli.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.gangway.cli.command.CommandException;
import dev.gangway.cli.topic.ValueCodec;
import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.CountRowEncoder;
import dev.gangway.operators.format.RecordCursor;
import dev.gangway.protocol.admin.OutputSchemas;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/** Prints output rows as JSON objects, one on each line, with {@code topic} as the first field. */
final class RowPrinter {
    private static final ValueCodec JSON = new ValueCodec(new TopicSchema(JobSpec.Format.JSON, null));

    private static final Map<String, String> CONSEQUENCES_BY_REASON =
            Map.of("missing_key", "its window stage skips such rows", "invalid_value", "such values count as null");

    /** For each consequence, the exception row with the lowest line. */
    private final Map<String, JsonNode> firstProblems = new TreeMap<>();

    private final JobSpec job;
    private final PrintWriter output;

    RowPrinter(JobSpec job, PrintWriter output) {
        this.job = job;
        this.output = output;
    }

    static ObjectNode parseJsonRow(byte[] value) {
        return (ObjectNode) JSON.decodeValue(value);
    }

    /** One warning for each kind of field that a window stage could not use. */
    List<String> listWarnings() {
        List<String> warnings = new ArrayList<>();
        firstProblems.forEach((consequence, row) -> warnings.add(
                "line " + row.path("offset") + ": " + row.path("detail").asText() + " (" + consequence
                        + "; see the rows of " + job.exceptionsTopic() + ")"));
        return warnings;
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
        List<String> keyNames = RowLayout.createLayout(job, window).keyFields().stream()
                .map(RowLayout.InputField::name)
                .toList();
        return createSink(window.outputTopic(), value -> {
            ObjectNode row = (ObjectNode) codec.decodeValue(value);
            for (String keyName : keyNames) {
                JsonNode key = row.path(keyName);
                if (key.isLong() && !CountRowEncoder.isSafeInteger(key.longValue())) {
                    row.put(keyName, key.asText());
                }
            }
            return row;
        });
    }

    /** A file has no watermark. */
    private BatchSink createExceptionSink() {
        return createSink(job.exceptionsTopic(), value -> {
            ObjectNode row = parseJsonRow(value).putNull("watermark");
            String consequence = CONSEQUENCES_BY_REASON.get(row.path("reason").asText());
            if (consequence != null) {
                firstProblems.merge(
                        consequence,
                        row,
                        (first, next) -> next.path("offset").asLong()
                                        < first.path("offset").asLong()
                                ? next
                                : first);
            }
            return row;
        });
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
