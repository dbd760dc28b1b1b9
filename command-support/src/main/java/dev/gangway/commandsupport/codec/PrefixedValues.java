package dev.gangway.commandsupport.codec;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.registry.SchemaPrefix;
import dev.gangway.protocol.registry.SchemaRegistry;
import dev.gangway.protocol.registry.SchemaRegistryClient;
import dev.gangway.protocol.registry.SchemaRegistryService;
import dev.gangway.protocol.registry.WriterSchema;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Adds and resolves the schema ids of a topic that has a schema registry. */
final class PrefixedValues {
    private final SchemaRegistryService registry = new SchemaRegistryClient();
    private final String url;
    private final String topic;
    private final String schema;
    private final Map<Integer, Optional<AvroJsonConverter>> convertersById = new HashMap<>();
    private int writerId = SchemaPrefix.NO_ID;

    PrefixedValues(String url, String topic, String schema) {
        this.url = url;
        this.topic = topic;
        this.schema = schema;
    }

    /** The first call registers the topic's schema. */
    byte[] addPrefix(byte[] datum) {
        if (writerId == SchemaPrefix.NO_ID) {
            writerId = awaitAnswer(registry.registerSchema(url, SchemaRegistry.buildSubject(topic), schema));
        }
        return SchemaPrefix.addPrefix(writerId, datum);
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
