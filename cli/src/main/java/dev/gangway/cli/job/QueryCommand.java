package dev.gangway.cli.job;

import static dev.gangway.cli.command.Help.EXAMPLE;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.gangway.cli.cluster.ClusterTarget;
import dev.gangway.cli.command.Output;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.admin.AdminClient;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code job query} command. */
@Command(
        name = "query",
        description = "Print the current counts and aggregates of keys in one window stage.",
        footer = EXAMPLE + "job query --dir /tmp/gangway card-velocity card-counts 1001")
final class QueryCommand implements Callable<Integer> {
    @Mixin
    private ClusterTarget target;

    @Mixin
    private Output output;

    @Parameters(index = "0", paramLabel = "NAME", description = "The job's name.")
    private String jobName;

    @Parameters(index = "1", paramLabel = "OUTPUT", description = "The output topic of a window stage.")
    private String outputTopic;

    @Parameters(
            index = "2..*",
            arity = "1..*",
            paramLabel = "KEY",
            description = "A key, written as a row's record key.")
    private List<String> keys;

    @Option(
            names = "--min-window-end",
            paramLabel = "EPOCH_MS",
            description = "Wait until window_end has reached this time.")
    private @Nullable Long minWindowEnd;

    @Option(
            names = "--timeout-ms",
            paramLabel = "MS",
            defaultValue = "5000",
            description = "How long to wait for each key's state. Default: ${DEFAULT-VALUE}.")
    private long timeoutMs;

    @Override
    public Integer call() throws IOException {
        AdminClient admin = target.createClient();
        List<String> topics = admin.getJobStatus(jobName).stages().stream()
                .filter(stage -> stage.stageId() > JobSpec.DEDUPLICATE_STAGE_ID)
                .map(JobStatus.Stage::outputTopic)
                .toList();
        if (!topics.contains(outputTopic)) {
            throw CommandException.createUsageError(
                    "no window stage of job " + jobName + " writes " + outputTopic + "; expected one of " + topics);
        }
        var client = new LookupClient(admin.getClusterStatus().lookupServers(), target.createSslContext());
        for (String key : keys) {
            String answer = client.fetchAnswer(outputTopic, key, minWindowEnd, Duration.ofMillis(timeoutMs));
            output.printResult(new RawValue(answer), () -> formatAnswer(answer));
        }
        return 0;
    }

    /** A parser keeps the digits of a decimal, which a tree would round. */
    private static String formatAnswer(String answer) {
        StringJoiner line = new StringJoiner("  ");
        try (JsonParser parser = new JsonFactory().createParser(answer)) {
            parser.nextToken();
            while (parser.nextValue().isScalarValue()) {
                line.add(parser.currentName() + "=" + parser.getText());
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return line.toString();
    }
}
