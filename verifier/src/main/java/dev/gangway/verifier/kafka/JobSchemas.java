package dev.gangway.verifier.kafka;

import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.common.config.ConfigResource;
import org.jspecify.annotations.Nullable;

/** Asks the cluster for the schema that a job reads, which may have other fields than the job's file. */
public final class JobSchemas {
    private static final int TIMEOUT_MS = 10_000;

    private JobSchemas() {}

    /** Returns null, and prints a warning, if the cluster does not answer or does not know the job. */
    public static @Nullable String fetchSchema(ClientOptions client, String jobName, PrintWriter stderr) {
        try (Admin admin = Admin.create(client.createProperties(Map.of()))) {
            Config chunks = fetchConfig(admin, "job:" + jobName, TIMEOUT_MS);
            return IntStream.range(0, chunks.entries().size())
                    .mapToObj(index -> chunks.get("schema." + index).value())
                    .collect(Collectors.joining());
        } catch (CompletionException e) {
            stderr.println("warning: cannot get the schema of job=" + jobName + " (" + e.getCause()
                    + "); if the job reads other fields than its file has, pass --job-status");
            return null;
        }
    }

    /** Throws a {@link CompletionException} with the cluster's error. */
    static Config fetchConfig(Admin admin, String resourceName, int timeoutMs) {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, resourceName);
        return Objects.requireNonNull(
                admin.describeConfigs(List.of(resource), new DescribeConfigsOptions().timeoutMs(timeoutMs))
                        .all()
                        .toCompletionStage()
                        .toCompletableFuture()
                        .join()
                        .get(resource));
    }
}
