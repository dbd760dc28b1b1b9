package dev.gangway.localrun;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.gangway.commandsupport.codec.AvroJsonPrinter;
import dev.gangway.commandsupport.codec.ValueCodec;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.protocol.admin.OutputSchemas;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.JobSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BinaryOperator;

/** Creates the formatters of a job's stages, for any number of threads, and collects warnings from the exception rows. */
final class RowFormats {
    private static final ValueCodec JSON = new ValueCodec(OutputSchemas.JSON);

    private static final Map<String, String> CONSEQUENCES_BY_REASON =
            Map.of("missing_key", "its window stage skips such rows", "invalid_value", "such values count as null");

    /** For each consequence, the exception row with the lowest line. */
    private final Map<String, JsonNode> firstProblems = new ConcurrentSkipListMap<>();

    private final JobSpec job;

    RowFormats(JobSpec job) {
        this.job = job;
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

    RowFormatter createFormatter(int stageId) {
        if (stageId == JobSpec.EXCEPTIONS_STAGE_ID) {
            return this::writeExceptionRow;
        }
        if (stageId == JobSpec.DEDUPLICATE_STAGE_ID) {
            // Without an output topic, the stage has no rows.
            String topic =
                    Objects.requireNonNullElse(requireNonNull(job.deduplicate()).outputTopic(), "");
            return createFormatter(topic, OutputSchemas.getInputSchema(job), 0);
        }
        // A job file numbers its window stages from 1.
        JobSpec.Window window = job.windows().get(stageId - 1);
        return createFormatter(
                window.outputTopic(),
                OutputSchemas.buildCountSchema(job, window),
                window.listKeyFields().size());
    }

    private static RowFormatter createFormatter(String topic, TopicSchema schema, int keyFieldCount) {
        byte[] prefix = ("{\"topic\":\"" + topic + '"').getBytes(UTF_8);
        if (schema.format() == JobSpec.Format.JSON) {
            return new JsonRowFormatter(prefix);
        }
        AvroJsonPrinter printer = new AvroJsonPrinter(
                AvroSchemas.parseSchema(requireNonNull(schema.schema())),
                name -> name.equals("topic") ? RowFormatter.RENAMED_TOPIC_FIELD : name,
                keyFieldCount);
        byte[] paddedPrefix = Bytes.addCopyPadding(prefix);
        return (value, offset, length, output) -> {
            output.writeBytes(paddedPrefix, 0, prefix.length);
            printer.writeMembers(value, offset, length, output);
            output.writeByte('}');
        };
    }

    private void writeExceptionRow(byte[] value, int offset, int length, ByteWriter output) {
        ObjectNode row = JsonNodeFactory.instance.objectNode().put("topic", job.exceptionsTopic());
        row.setAll(parseJsonRow(Arrays.copyOfRange(value, offset, offset + length)));
        // A file has no watermark.
        row.putNull("watermark");
        String consequence = CONSEQUENCES_BY_REASON.get(row.path("reason").asText());
        if (consequence != null) {
            firstProblems.merge(
                    consequence,
                    row,
                    BinaryOperator.minBy(Comparator.comparingLong(
                            problem -> problem.path("offset").asLong())));
        }
        output.writeBytes(row.toString().getBytes(UTF_8));
    }
}
