package dev.gangway.protocol.cluster;

/**
 * Stops the earlier writers of a job's shards, so that the coordinators can read how far they have come. An update or a
 * stop needs one. A restart does not, because a former attempt can only write the same rows.
 *
 * @param number increasing, and unique in the cluster
 * @param baseEpoch the job's committed epoch. It decides the batches that formats 1 to 3 stored before their commit
 * @param confirmed whether every shard has reported this fence, so that a shard without it has lost data
 */
public record JobFence(long jobId, long number, long baseEpoch, boolean confirmed) {}
