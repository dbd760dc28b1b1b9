package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.TestCluster;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Directories on which release 0.4.0 halts at every start. {@code system-tests/create-damaged-data} describes them. */
class DamagedMetadataTest {
    private static final int RECORD_COUNT = 100;

    @RegisterExtension
    static final TestCluster cluster =
            new TestCluster("--workers=2 --slots=4 --log-nodes=1 --coordinators=1 --epoch-interval-ms=50");

    @ParameterizedTest
    @CsvSource({"missing-shards, shardId=", "missing-input, input topic unique"})
    void jobWithAMissingReferenceFailsAndCanBeCanceled(String fixtureName, String reference) throws Exception {
        startFromFixture(fixtureName);

        assertThat(cluster.defineJob("damaged")
                        .waitForState("FAILED", 0)
                        .path("reason")
                        .asText())
                .contains(reference, "cancel the job");
        Command.Result resumption = cluster.runCommand("job resume", "damaged");
        assertThat(resumption.exitCode()).isNotZero();
        assertThat(resumption.stderr()).contains(reference);
        cluster.runSuccessfully("job cancel", "damaged");

        cluster.stopCluster();
        cluster.startCluster("");
        cluster.defineJob("damaged").waitForState("CANCELED", 0);
        verifyRecords();
    }

    @Test
    void stageThatWasAddedAtTheTopicLimitIsFilled() throws Exception {
        startFromFixture("topic-limit");

        // The committed watermark waits for the added stage.
        cluster.defineJob("cards").waitForCommit(System.currentTimeMillis());
        cluster.defineJob("cards").waitForState("RUNNING", 4);
        verifyRecords();
    }

    private static void startFromFixture(String fixtureName) throws IOException {
        cluster.stopCluster();
        cluster.replaceData("damaged-data-" + fixtureName + ".tar.gz");
        cluster.startCluster("");
    }

    private static void verifyRecords() throws IOException {
        assertThat(cluster.runSuccessfully("topic consume", "records").lines().map(line -> line.replace(" ", "")))
                .containsExactlyElementsOf(IntStream.rangeClosed(1, RECORD_COUNT)
                        .mapToObj(card -> "{\"card\":" + card + "}")
                        .toList());
    }
}
