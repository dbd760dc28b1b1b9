package dev.gangway.systemtests.support;

import java.io.IOException;
import java.nio.file.Path;

/** A copy of the shards of a cluster's only log node. */
public record ShardBackup(TestCluster cluster, Path directory) {
    private static final String NODE_ID = "log-0";

    public void saveShards() throws IOException {
        cluster.killNode(NODE_ID);
        TestCluster.copyDirectory(getShardDirectory(), directory);
        cluster.startNode(NODE_ID);
    }

    /** Loses everything after {@link #saveShards}, and accepts that loss. */
    public void restoreShards() throws IOException {
        cluster.killNode(NODE_ID);
        TestCluster.deleteDirectory(getShardDirectory());
        TestCluster.copyDirectory(directory, getShardDirectory());
        cluster.startNode(NODE_ID);
        Waiting.waitUntil(
                () -> {
                    cluster.runCommand("cluster force-recovery --accept-data-loss");
                    return cluster.queryJson("cluster status");
                },
                status -> status.hasNonNull("last_data_loss")
                        && status.path("unavailable_shard_count").asInt(-1) == 0);
    }

    private Path getShardDirectory() {
        return cluster.getDirectory().resolve("data/" + NODE_ID + "/shards");
    }
}
