package dev.gangway.protocol.admin;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The administrative commands of a coordinator. Any thread may call them. A future completes on the coordinator's event
 * loop, so its dependents must not block; it fails with an {@link AdminException}.
 *
 * <p>Only the leader answers; a follower fails every command with {@code NOT_LEADER}. After {@code NOT_LEADER} or
 * {@code UNAVAILABLE} a change may or may not have been applied. Repeat the command with the same request id: a change
 * that was applied is then not applied again, and succeeds. A request id is any unique text of up to 64 characters;
 * another command with a used one fails with {@code CONFLICT}.
 */
public interface AdminService {
    CompletableFuture<ClusterStatus> getClusterStatus();

    /** Changes with every command for {@code subject}, which is a result of {@link AdminRequest#findSubject}. */
    CompletableFuture<String> getVersion(String subject);

    /**
     * Runs {@code command}, which executes {@code request}. Fails with {@code CONFLICT} instead if the request is no retry
     * and its subject has another version, so a command that the network has delayed cannot undo a later one.
     */
    <T> CompletableFuture<T> executeAtVersion(
            AdminRequest request, String version, Function<AdminService, CompletableFuture<T>> command);

    /**
     * Reserves all slots and creates the output topics in one step. Completes after the job's first commit. Fails with
     * {@code REFUSED_FOR_SLOTS} if the job cannot start at its full parallelism; with {@code CONFLICT} if the name or an
     * output topic is in use; with {@code INVALID} if the input topic does not exist; and with {@code JOB_FAILED} if the
     * job fails before the first commit. None of these leaves anything behind. {@code JOB_FAILED} also reports a job
     * that the operator has stopped before then.
     */
    CompletableFuture<JobStatus> submitJob(AdminRequest.SubmitJob request);

    /** Changes the parallelism, or adds or removes window stages. A refused update leaves the job as it was. */
    CompletableFuture<JobStatus> updateJob(AdminRequest.UpdateJob request);

    /** Fails as {@link #updateJob} would, but changes nothing and does not use up the request id. */
    CompletableFuture<UpdatePlan> planUpdate(AdminRequest.UpdateJob request);

    /** Frees the slots and the state. Committed output stays. */
    CompletableFuture<JobStatus> cancelJob(AdminRequest.ChangeJob request);

    /** Frees the slots and keeps state, offsets and output topics. */
    CompletableFuture<JobStatus> suspendJob(AdminRequest.ChangeJob request);

    /** Restarts a suspended or failed job. Needs at least its minimum parallelism; completes after the next commit. */
    CompletableFuture<JobStatus> resumeJob(AdminRequest.ChangeJob request);

    CompletableFuture<JobStatus> getJobStatus(String name);

    /** In submission order, with the most recently ended jobs. */
    CompletableFuture<List<JobStatus>> listJobs();

    /** Completes when every shard of the topic has a serving leader. */
    CompletableFuture<TopicStatus> createTopic(AdminRequest.CreateTopic request);

    CompletableFuture<TopicStatus> alterTopic(AdminRequest.AlterTopic request);

    /** Fails with {@code CONFLICT} while a job that has not ended uses the topic. */
    CompletableFuture<Void> deleteTopic(AdminRequest.DeleteTopic request);

    CompletableFuture<TopicStatus> describeTopic(String name);

    /** Input and output topics, by name. */
    CompletableFuture<List<TopicStatus>> listTopics();

    /** Fails with {@code NOT_FOUND} if the topic has no declared schema and no job has used it. */
    CompletableFuture<TopicSchema> getTopicSchema(String name);

    /**
     * Starts moving tasks and leaders off a node, and returns its status at once. The drain is complete when {@link
     * NodeStatus#safeToStop()} is true in {@link #getClusterStatus()}.
     */
    CompletableFuture<NodeStatus> drainNode(AdminRequest.ChangeNode request);

    CompletableFuture<NodeStatus> undrainNode(AdminRequest.ChangeNode request);

    /**
     * Drains a worker or log node for good, and rebuilds a log node's replicas elsewhere. Returns its status at once.
     * The removal is complete when {@link NodeStatus#safeToStop()} is true; the node leaves the cluster status once it
     * is also stopped.
     */
    CompletableFuture<NodeStatus> removeNode(AdminRequest.ChangeNode request);

    /**
     * Declares the replicas of a dead log node lost, so that elections stop waiting for it. Records that only this node
     * holds are lost. Fails with {@code CONFLICT} if the node is alive.
     */
    CompletableFuture<NodeStatus> abandonReplicas(AdminRequest.ChangeNode request);

    /**
     * Raises the cluster version to the newest that the nodes support, after which none can go back to an earlier release. Fails
     * with {@code CONFLICT} if one does not support it, or if a coordinator or log node is down.
     */
    CompletableFuture<ClusterStatus> finalizeUpgrade(AdminRequest.FinalizeUpgrade request);

    /**
     * Ends the wait of coordinators whose metadata is older than the log, or else that of every shard whose replicas are
     * known to be incomplete. Fails with {@code CONFLICT} if nothing waits.
     */
    CompletableFuture<DataLossReport> acceptDataLoss(AdminRequest.AcceptDataLoss request);
}
