package dev.gangway.protocol.cluster;

import java.util.List;

/**
 * What one replica has synced and, if it leads, what it knows of the other copies.
 *
 * @param syncedPosition the end of the replica's durable entries
 * @param missingBytes the retained bytes before {@code syncedPosition} that the replica has yet to copy
 * @param inSyncReplicas the voters and learners that have synced every entry that was committed a second ago; reported
 *     by the leader
 * @param committedReplicaSetVersion the leader's {@link ShardInfo#replicaSetVersion} once it has committed an entry
 *     with those voters, and otherwise {@link #NO_VERSION}
 */
public record ReplicaProgress(
        long syncedPosition, long missingBytes, List<String> inSyncReplicas, long committedReplicaSetVersion) {
    public static final long NO_VERSION = -1;
}
