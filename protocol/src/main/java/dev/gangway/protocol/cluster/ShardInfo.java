package dev.gangway.protocol.cluster;

import java.util.List;

/**
 * The placement of one shard. Every change of leader, leader incarnation or replicas raises {@code leaderEpoch}, and
 * one change replaces at most one replica.
 *
 * @param id never reused
 * @param jobId the job that writes the shard; 0 for an input shard
 * @param replicas log node ids
 * @param leaderIncarnation only this incarnation of {@code leader} may lead in {@code leaderEpoch}
 * @param foundingIncarnations the incarnations that held a replica when the shard was created. They have lost nothing,
 *     so they start healthy; any other incarnation starts recovering
 * @param abandonedReplicas replicas that the operator declared lost; an election does not wait for them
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
        List<String> abandonedReplicas) {
    public int countMajority() {
        return replicas.size() / 2 + 1;
    }
}
