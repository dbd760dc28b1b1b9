package dev.gangway.protocol.cluster;

import java.util.List;
import java.util.stream.Stream;

/**
 * The placement of one shard. Every change of leader, leader incarnation or abandoned replicas raises
 * {@code leaderEpoch}. The leader applies other changes within its term.
 *
 * @param id never reused
 * @param jobId the job that writes the shard; 0 for an input shard
 * @param replicas the log nodes that count in quorums, the voters
 * @param leaderIncarnation only this incarnation of {@code leader} may lead in {@code leaderEpoch}
 * @param foundingIncarnations the incarnations that held a replica when the shard was created. They have lost nothing,
 *     so they start healthy; any other incarnation starts recovering
 * @param abandonedReplicas replicas that the operator declared lost; an election does not wait for them
 * @param targetReplicas the voters once the current move has ended; the first is the preferred leader
 * @param learners the log nodes that receive entries and count in no quorum: future voters, and former ones whose copy
 *     may still be needed
 * @param replicaSetVersion increases with each change of {@code replicas}
 */
public record ShardInfo(
        int id,
        TopicKind kind,
        long jobId,
        List<String> replicas,
        String leader,
        long leaderIncarnation,
        long leaderEpoch,
        List<Long> foundingIncarnations,
        List<String> abandonedReplicas,
        List<String> targetReplicas,
        List<String> learners,
        long replicaSetVersion) {
    /** A shard whose replicas have never moved. */
    public ShardInfo(
            int id,
            TopicKind kind,
            long jobId,
            List<String> replicas,
            String leader,
            long leaderIncarnation,
            long leaderEpoch,
            List<Long> foundingIncarnations,
            List<String> abandonedReplicas) {
        this(
                id,
                kind,
                jobId,
                replicas,
                leader,
                leaderIncarnation,
                leaderEpoch,
                foundingIncarnations,
                abandonedReplicas,
                replicas,
                List.of(),
                0);
    }

    public ShardInfo withLeaderEpoch(long newLeaderEpoch) {
        return new ShardInfo(
                id,
                kind,
                jobId,
                replicas,
                leader,
                leaderIncarnation,
                newLeaderEpoch,
                foundingIncarnations,
                abandonedReplicas,
                targetReplicas,
                learners,
                replicaSetVersion);
    }

    public int countMajority() {
        return replicas.size() / 2 + 1;
    }

    /**
     * The number of voters that must sync an entry. If one is about to leave, a majority of the others must have it too,
     * which is more than a majority only when three voters become two.
     */
    public int countCommitQuorum() {
        return hasExcessVoter() ? (replicas.size() - 1) / 2 + 2 : countMajority();
    }

    /** Whether a move has added its new voter, and not yet removed the old one. */
    public boolean hasExcessVoter() {
        return replicas.size() > targetReplicas.size();
    }

    /** The log nodes that store a copy: the voters, then the learners. */
    public List<String> listReplicaNodes() {
        return Stream.concat(replicas.stream(), learners.stream()).toList();
    }

    public boolean hasCopy(String nodeId) {
        return replicas.contains(nodeId) || learners.contains(nodeId);
    }
}
