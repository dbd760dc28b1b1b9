package dev.gangway.commandsupport.codec;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.registry.SchemaPrefix;
import dev.gangway.protocol.registry.SchemaRegistry;
import dev.gangway.protocol.registry.SchemaRegistryClient;
import dev.gangway.protocol.registry.WriterSchema;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Adds and resolves the schema ids of a topic that has a schema registry. */
final class PrefixedValues {
    private final SchemaRegistryClient registry = new SchemaRegistryClient();
    private final String url;
    private final String topic;
    private final String schema;
    private final Map<Integer, Optional<AvroJsonConverter>> convertersById = new HashMap<>();
    private final boolean addsVersion;
    private @Nullable AvroJsonConverter writer;
    private int writerId = SchemaPrefix.NO_ID;

    /** Unless {@code addsVersion}, {@code schema} may be only a reader's, and is registered only under a subject without a version. */
    PrefixedValues(String url, String topic, String schema, boolean addsVersion) {
        this.url = url;
        this.topic = topic;
        this.schema = schema;
        this.addsVersion = addsVersion;
    }

    byte[] encodeValue(JsonNode object) throws IOException {
        String subject = SchemaRegistry.buildSubject(topic);
        if (writer == null) {
            writer = selectWriter(subject);
        }
        byte[] datum = writer.encodeAvro(object);
        if (writerId == SchemaPrefix.NO_ID) {
            writerId = awaitAnswer(registry.registerSchema(url, subject, schema));
        }
        return SchemaPrefix.addPrefix(writerId, datum);
    }

    /** Sets {@link #writerId} if the result has a registered schema. */
    private AvroJsonConverter selectWriter(String subject) {
        SchemaRegistryClient.SubjectVersion version = addsVersion
                ? null
                : awaitAnswer(registry.findVersion(url, subject, schema)).orElse(null);
        if (version == null) {
            return new AvroJsonConverter(AvroSchemas.parseSchema(schema));
        } else if (version.schema().equals(WriterSchema.NOT_AVRO)) {
            throw CommandException.createFailure("the latest version of subject=" + subject + " is not an Avro schema");
        }
        writerId = version.id();
        return new AvroJsonConverter(AvroSchemas.parseWriterSchema(version.schema()));
    }

    Set<String> getIgnoredFields() {
        return writer == null ? Set.of() : writer.getIgnoredFields();
    }

    /** Decodes {@code value} with its writer's schema. */
    JsonNode decodeValue(byte[] value) {
        int id = SchemaPrefix.readId(value, 0, value.length);
        if (id == SchemaPrefix.NO_ID) {
            throw new IllegalArgumentException("the value has no schema id");
        }
        return convertersById
                .computeIfAbsent(
                        id,
                        key -> awaitAnswer(registry.fetchSchema(url, SchemaRegistry.buildSubject(topic), id))
                                .filter(text -> !text.equals(WriterSchema.NOT_AVRO))
                                .map(text -> new AvroJsonConverter(AvroSchemas.parseWriterSchema(text))))
                .orElseThrow(() -> new IllegalArgumentException("the registry has no Avro schema with id=" + id))
                .decodeAvro(Arrays.copyOfRange(value, SchemaPrefix.BYTES, value.length));
    }

    private static <T> T awaitAnswer(CompletableFuture<T> answer) {
        try {
            return answer.join();
        } catch (CompletionException error) {
            throw CommandException.createFailure(
                    String.valueOf(requireNonNull(error.getCause()).getMessage()));
        }
    }
}
