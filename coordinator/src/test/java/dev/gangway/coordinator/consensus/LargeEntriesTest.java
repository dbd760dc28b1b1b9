package dev.gangway.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real replica whose entries have the maximum size. */
class LargeEntriesTest {
    @TempDir
    Path directory;

    @Test
    void fewLargeEntriesTriggerASnapshot() {
        try (TestCluster cluster = new TestCluster(directory, 1)) {
            cluster.startAll();
            cluster.waitForLeader().setCommandBytes(MetadataLog.MAX_ENTRY_BYTES);

            cluster.commitValues(TestCluster.SNAPSHOT_INTERVAL_ENTRIES / 8);

            TestCluster.createWait()
                    .ignoreExceptions()
                    .untilAsserted(() -> assertThat(cluster.listFiles("coordinator-0", "snapshot.1_"))
                            .isNotEmpty());
        }
    }

    @Test
    void proposalsBeyondTheLimitOfUncommittedBytesCommitInOneSession() {
        try (TestCluster cluster = new TestCluster(directory, 1)) {
            cluster.startAll();
            TestReplica leader = cluster.waitForLeader();
            leader.setCommandBytes(MetadataLog.MAX_ENTRY_BYTES);
            int valueCount = (96 << 20) / MetadataLog.MAX_ENTRY_BYTES;

            leader.proposeUpTo(valueCount);

            TestCluster.createWait().until(() -> leader.getValues().size() == valueCount);
        }
    }
}
