package dev.gangway.protocol.cluster;

/**
 * The write position of a job, as the log needs it.
 *
 * <p>Epoch numbers continue across attempts: an attempt's first epoch is {@code baseEpoch + 1}. An attempt commits
 * nothing before every shard of the job has replicated its fence. So when a shard fences {@code attempt}, the undecided
 * batches of the previously fenced attempt are committed exactly if their epoch is at most {@code baseEpoch}.
 *
 * @param attempt unique in the cluster and increasing. A job that stops running takes a last attempt with no tasks
 * @param baseEpoch the job's committed epoch when {@code attempt} began
 * @param committedEpoch at least {@code baseEpoch}
 */
public record JobCommit(long jobId, long attempt, long baseEpoch, long committedEpoch) {}
