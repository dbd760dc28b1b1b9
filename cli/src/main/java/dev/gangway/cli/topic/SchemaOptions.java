package dev.gangway.cli.topic;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.commandsupport.codec.ValueCodec;
import dev.gangway.protocol.admin.AdminClient;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.JobSpec.Format;
import dev.gangway.protocol.registry.SchemaRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.avro.AvroRuntimeException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that state the encoding of a topic's values. */
final class SchemaOptions {
    @Option(names = "--schema", paramLabel = "FILE", description = "The values are Avro datums of this schema.")
    private @Nullable Path schemaFile;

    @Option(names = "--format", paramLabel = "FORMAT", description = "json, or avro, which --schema implies.")
    private @Nullable Format format;

    @Option(
            names = "--schema-registry",
            paramLabel = "URL",
            description = "Each value begins with the id of its schema in this Confluent Schema Registry.")
    private @Nullable String registryUrl;

    /** Null if neither option is given. */
    @Nullable
    TopicSchema readSchema() throws IOException {
        if (schemaFile == null) {
            if (format == Format.AVRO || registryUrl != null) {
                throw CommandException.createUsageError(
                        (registryUrl == null ? "--format=avro" : "--schema-registry") + " requires --schema");
            }
            return format == null ? null : new TopicSchema(Format.JSON, null);
        }
        String url = registryUrl == null ? null : SchemaRegistry.normalizeUrl(registryUrl);
        if (url != null && !SchemaRegistry.isValidUrl(url)) {
            throw CommandException.createUsageError("--schema-registry: " + SchemaRegistry.URL_RULE);
        }
        if (format == Format.JSON) {
            throw CommandException.createUsageError("--format=json takes no --schema");
        }
        try {
            return new TopicSchema(
                    Format.AVRO,
                    AvroSchemas.parseSchema(new ObjectMapper()
                                    .readTree(Files.readAllBytes(schemaFile))
                                    .toString())
                            .toString(),
                    url);
        } catch (AvroRuntimeException | JsonProcessingException error) {
            throw CommandException.createUsageError(schemaFile + " is not an Avro schema: " + error.getMessage());
        }
    }

    /** The options take precedence over the schema that the cluster knows. */
    ValueCodec createCodec(AdminClient client, String topic) throws IOException {
        TopicSchema schema = readSchema();
        try {
            return new ValueCodec(schema != null ? schema : client.getTopicSchema(topic), topic, schema != null);
        } catch (AdminException error) {
            if (error.getError().kind() != AdminError.Kind.NOT_FOUND) {
                throw error;
            }
            throw CommandException.createUsageError(
                    "the format of topic=" + topic + " is not known yet; give --schema FILE or --format json");
        }
    }
}
