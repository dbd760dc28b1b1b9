package dev.gangway.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Directories with which release 0.4.0 runs out of memory at every start. {@code system-tests/create-large-metadata}
 * describes them.
 */
class LargeMetadataTest {
    private static final int PARTITION_COUNT = 200;
    /** The client that wrote the fixtures appends the terminator. */
    private static final String METADATA = "m".repeat(4090) + "\0";

    @Nested
    class LongLog {
        @RegisterExtension
        static final TestCluster cluster = new TestCluster("--workers=1 --log-nodes=1 --coordinators=1");

        @Test
        void logOfTheSizeOfTheHeapIsReplayed() throws Exception {
            startFromFixture(cluster, "commits");

            verifyOffsets(cluster, 1, 400);
        }
    }

    @Nested
    class LargeState {
        private static final int GROUP_COUNT = 79;

        @RegisterExtension
        static final TestCluster cluster = new TestCluster("--workers=1 --log-nodes=1 --coordinators=3");

        @Test
        void offsetsAtTheirLimitSurviveAStartABackupAndARestore() throws Exception {
            startFromFixture(cluster, "offsets");
            Path backupFile = cluster.getDirectory().resolve("backup");
            cluster.runSuccessfully("cluster backup", backupFile);
            assertThat(Files.size(backupFile)).isGreaterThan(60 << 20);
            cluster.stopCluster();
            for (int index = 0; index < 3; index++) {
                TestCluster.deleteDirectory(cluster.getDirectory().resolve("data/coordinator-" + index));
            }

            cluster.runSuccessfully("cluster restore", backupFile);
            // The log nodes may know of later commits, and the start then fails until the approval.
            if (cluster.runCommand("cluster start").exitCode() != 0) {
                cluster.runSuccessfully("cluster force-recovery --accept-data-loss");
            }
            cluster.startCluster("");

            verifyOffsets(cluster, GROUP_COUNT, GROUP_COUNT);
            assertThat(cluster.readLogs().values()).noneMatch(log -> log.contains("OutOfMemoryError"));
        }
    }

    private static void startFromFixture(TestCluster cluster, String fixtureName) throws IOException {
        cluster.stopCluster();
        cluster.replaceData("large-metadata-" + fixtureName + ".tar.gz");
        cluster.startCluster("");
    }

    private static void verifyOffsets(TestCluster cluster, int groupCount, int commitCount) throws Exception {
        String bootstrapServers = Files.readString(cluster.getDirectory().resolve("bootstrap-servers"));
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrapServers.strip()))) {
            for (int commitIndex = commitCount - groupCount; commitIndex < commitCount; commitIndex++) {
                assertThat(admin.listConsumerGroupOffsets("group-" + commitIndex % groupCount)
                                .partitionsToOffsetAndMetadata()
                                .get()
                                .values())
                        .hasSize(PARTITION_COUNT)
                        .containsOnly(new OffsetAndMetadata(commitIndex, METADATA));
            }
        }
    }
}
