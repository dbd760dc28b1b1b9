package dev.gangway.cli.topic;

import static dev.gangway.cli.command.Help.EXAMPLE;
import static dev.gangway.protocol.admin.AdminClient.createRequestId;

import dev.gangway.cli.cluster.ClusterTarget;
import dev.gangway.cli.command.Output;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.commandsupport.codec.ValueCodec;
import dev.gangway.protocol.admin.AdminClient;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.admin.TopicStatus;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.ByteSize;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code topic} commands. */
@Command(
        name = "topic",
        description = "Create, inspect, write and read topics.",
        footer = EXAMPLE + "topic list --dir /tmp/gangway")
public final class TopicCommand {
    /** The arguments that name a topic of a cluster. */
    static final class TopicTarget {
        @Mixin
        private ClusterTarget cluster;

        @Parameters(paramLabel = "NAME", description = "The topic's name.")
        private String name;
    }

    /** The limits of a topic's size. */
    static final class RetentionOptions {
        @Option(names = "--retention", paramLabel = "DURATION", description = "Keep records this long (at first 24h).")
        private @Nullable Duration time;

        @Option(
                names = "--retention-bytes",
                paramLabel = "SIZE",
                description = "Keep this much of the whole topic (at first no limit).")
        private @Nullable ByteSize size;

        @Nullable
        Long getTimeMs() {
            return time == null ? null : time.toMillis();
        }

        @Nullable
        Long getBytes() {
            return size == null ? null : size.bytes();
        }
    }

    @Command(
            name = "create",
            description = "Create an input topic.",
            footer = EXAMPLE + "topic create --dir /tmp/gangway authorizations --partitions 150")
    void createTopic(
            @Mixin TopicTarget topic,
            @Option(names = "--partitions", paramLabel = "N", required = true, description = "Cannot change later.")
                    int partitionCount,
            @Mixin RetentionOptions retention,
            @Mixin SchemaOptions schema,
            @Mixin Output output)
            throws IOException {
        var request = new AdminRequest.CreateTopic(
                createRequestId(),
                topic.name,
                partitionCount,
                retention.getTimeMs(),
                retention.getBytes(),
                schema.readSchema());
        TopicStatus status = topic.cluster.createClient().createTopic(request);
        output.printResult(
                status, () -> "Created topic " + status.name() + " with " + status.partitionCount() + " partitions.");
    }

    @Command(name = "list", description = "List the topics.", footer = EXAMPLE + "topic list --dir /tmp/gangway")
    void listTopics(@Mixin ClusterTarget cluster, @Mixin Output output) throws IOException {
        List<TopicStatus> topics = cluster.createClient().listTopics();
        output.printResult(topics, () -> TopicText.formatList(topics));
    }

    @Command(
            name = "describe",
            description = "Show a topic's retention, shards and replicas.",
            footer = EXAMPLE + "topic describe --dir /tmp/gangway authorizations")
    void describeTopic(@Mixin TopicTarget topic, @Mixin Output output) throws IOException {
        TopicStatus status = topic.cluster.createClient().describeTopic(topic.name);
        output.printResult(status, () -> TopicText.formatDetails(status));
    }

    @Command(
            name = "alter",
            description = "Change a topic's retention, or an input topic's declared schema.",
            footer = EXAMPLE + "topic alter --dir /tmp/gangway authorizations --retention 2h --retention-bytes 50GiB")
    void alterTopic(
            @Mixin TopicTarget topic,
            @Mixin RetentionOptions retention,
            @Mixin SchemaOptions schema,
            @Mixin Output output)
            throws IOException {
        var request = new AdminRequest.AlterTopic(
                createRequestId(), topic.name, retention.getTimeMs(), retention.getBytes(), schema.readSchema());
        if (request.retentionMs() == null && request.retentionBytes() == null && request.schema() == null) {
            throw CommandException.createUsageError("give --retention, --retention-bytes, --schema or --format");
        }
        TopicStatus status = topic.cluster.createClient().alterTopic(request);
        output.printResult(status, () -> TopicText.formatList(List.of(status)));
    }

    @Command(
            name = "delete",
            description = "Delete a topic that no job uses, with its records.",
            footer = EXAMPLE + "topic delete --dir /tmp/gangway card-counts")
    void deleteTopic(@Mixin TopicTarget topic, @Mixin Output output) throws IOException {
        topic.cluster.createClient().deleteTopic(new AdminRequest.DeleteTopic(createRequestId(), topic.name));
        output.printResult(Map.of("deleted", topic.name), () -> "Deleted topic " + topic.name + ".");
    }

    @Command(
            name = "schema",
            description = "Print the Avro schema of a topic's values.",
            footer = EXAMPLE + "topic schema --dir /tmp/gangway card-counts")
    void printSchema(@Mixin TopicTarget topic, @Mixin Output output) throws IOException {
        TopicSchema schema = topic.cluster.createClient().getTopicSchema(topic.name);
        output.printResult(
                schema, () -> Objects.requireNonNullElse(schema.schema(), "The values are JSON and have no schema."));
    }

    @Command(
            name = "produce",
            description = "Append JSON Lines to an input topic, converted to its format.",
            footer = EXAMPLE + "topic produce --dir /tmp/gangway authorizations --input events.jsonl")
    void produceRecords(
            @Mixin TopicTarget topic,
            @Option(names = "--input", paramLabel = "FILE", description = "Read this file instead of stdin.") @Nullable
                    Path inputFile,
            @Mixin SchemaOptions schema,
            @Mixin Output output)
            throws IOException {
        AdminClient client = topic.cluster.createClient();
        TopicStatus status = client.describeTopic(topic.name);
        if (status.kind() != TopicKind.INPUT) {
            throw CommandException.createUsageError("topic=" + topic.name + " is an output; only its job can write it");
        }
        ValueCodec codec = schema.createCodec(client, topic.name);
        var producer = new TopicProducer(topic.cluster.createKafkaConfig(client), topic.name, codec);
        long recordCount = inputFile == null ? producer.produceStream(System.in) : producer.produceFile(inputFile);
        if (!codec.getIgnoredFields().isEmpty()) {
            output.printProgress("gangway: the schema has no fields " + codec.getIgnoredFields()
                    + ", so their values were not stored");
        }
        output.printResult(
                Map.of("record_count", recordCount),
                () -> "Appended " + recordCount + (recordCount == 1 ? " record to " : " records to ") + topic.name
                        + ".");
    }

    @Command(
            name = "consume",
            description = "Print a topic's committed records as JSON Lines.",
            footer = EXAMPLE + "topic consume --dir /tmp/gangway card-counts --max-records 10")
    void consumeRecords(@Mixin TopicTarget topic, @Mixin TopicConsumer consumer, @Mixin SchemaOptions schema)
            throws IOException {
        AdminClient client = topic.cluster.createClient();
        TopicStatus status = client.describeTopic(topic.name);
        consumer.printRecords(
                topic.cluster.createKafkaConfig(client),
                status.name(),
                status.partitionCount(),
                schema.createCodec(client, status.name()));
    }
}
