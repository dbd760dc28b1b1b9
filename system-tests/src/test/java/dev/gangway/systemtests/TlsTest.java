package dev.gangway.systemtests;

import static dev.gangway.systemtests.support.TestJob.INPUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.cli.tls.TlsFiles;
import dev.gangway.runtime.Role;
import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import dev.gangway.verifier.lookup.RedisConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class TlsTest {
    @RegisterExtension
    static final TestCluster cluster =
            new TestCluster("--tls --workers=2 --slots=4 --log-nodes=3 --coordinators=3 --epoch-interval-ms=50");

    @Test
    void mainJobRunsOverTls() throws Exception {
        TestJob job = cluster.defineJob("encrypted");
        cluster.runSuccessfully("topic create --partitions=6", job.getTopic(INPUT));
        job.submitJob();
        Path loadReport = cluster.getDirectory().resolve("load.json");
        cluster.runSuccessfully(
                "load --rate=1000 --duration=3s --producers=1 --warm-up=0s",
                "--topic=" + job.getTopic(INPUT),
                "--report=" + loadReport);
        job.waitForCommit();

        assertThat(cluster.runSuccessfully("verify --mode=recount", job.writeFile(), "--load-report=" + loadReport))
                .contains("confirmed in the log: 3,000 of 3,000")
                .containsPattern(Command.PASSING_VERDICT_PATTERN);
        assertLookupPermissions(job);
        assertVerificationWithPartialSchema(job.getTopic(INPUT), loadReport);
    }

    private static void assertLookupPermissions(TestJob job) throws Exception {
        String topic = job.getTopic(TestJob.MERCHANT_COUNTS);
        assertThat(cluster.runSuccessfully("job query", job.getName(), topic, 0))
                .startsWith("merchant_id=0  window_end=");
        String server = cluster.queryJson("cluster status")
                .path("lookup_servers")
                .asText()
                .split(",", -1)[0];
        Path directory = cluster.getDirectory().resolve("tls");
        assertThat(sendGet(
                        server,
                        topic,
                        TlsFiles.locateFiles(directory, Role.CONSUME).createClientContext()))
                .startsWith("{\"merchant_id\":0,");
        assertThat(sendGet(
                        server,
                        topic,
                        TlsFiles.locateFiles(directory, Role.PRODUCE).createClientContext()))
                .startsWith("NOPERM");
        assertThatThrownBy(() -> sendGet(server, topic, null)).isInstanceOf(IOException.class);
    }

    private static String sendGet(String server, String topic, SSLContext sslContext) throws IOException {
        try (var connection = new RedisConnection(server, sslContext)) {
            connection.writeCommand("GANGWAY.GET", topic + ":0", "0", "2500");
            connection.flushCommands();
            return connection.readReply().text();
        }
    }

    /** The job's file lacks a field of the topic's declared schema, which exceeds the limit of a Kafka string. */
    private static void assertVerificationWithPartialSchema(String topic, Path loadReport) throws Exception {
        Path schemaFile = Command.HOME_DIRECTORY.resolve("examples/authorization.avsc");
        String property = "\"comment\": \"" + Character.toString(0x1F600).repeat(30_000) + "\", ";
        Path declaredFile = Files.writeString(
                cluster.getDirectory().resolve("declared.avsc"),
                Files.readString(schemaFile).replaceFirst("\"fields\"", property + "$0"));
        cluster.runSuccessfully("topic alter", topic, "--schema=" + declaredFile);
        Path partialFile = Files.writeString(
                cluster.getDirectory().resolve("partial.avsc"),
                Files.readString(schemaFile).replaceFirst(".*amount_cents.*", ""));
        TestJob job =
                cluster.defineJob("partial").setField("/source/topic", topic).setField("/source/schema", partialFile);
        cluster.runSuccessfully("job cancel encrypted");
        job.submitJob().waitForCommit();

        assertThat(cluster.runSuccessfully("verify --mode=recount", job.writeFile(), "--load-report=" + loadReport))
                .containsPattern(Command.PASSING_VERDICT_PATTERN);
    }
}
