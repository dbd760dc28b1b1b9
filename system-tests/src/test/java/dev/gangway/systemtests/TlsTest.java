package dev.gangway.systemtests;

import static dev.gangway.systemtests.support.TestJob.INPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import java.nio.file.Files;
import java.nio.file.Path;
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
        assertVerificationWithPartialSchema(job.getTopic(INPUT), loadReport);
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
