package dev.gangway.coordinator.admin;

import dev.gangway.coordinator.request.RequestFailures;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.admin.DataLossReport;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.admin.TopicStatus;
import dev.gangway.protocol.admin.UpdatePlan;
import dev.gangway.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Passes commands from any thread to the coordinator's event loop, and there to the current leader term. */
public final class DispatchingAdminService implements AdminService {
    private final EventLoop loop;
    private final Supplier<AdminService> leaderService;

    /** {@code leaderService} runs on {@code loop}, and throws an {@link AdminException} on a follower. */
    public DispatchingAdminService(EventLoop loop, Supplier<AdminService> leaderService) {
        this.loop = loop;
        this.leaderService = leaderService;
    }

    @Override
    public CompletableFuture<ClusterStatus> getClusterStatus() {
        return dispatchCommand(AdminService::getClusterStatus);
    }

    @Override
    public CompletableFuture<JobStatus> submitJob(AdminRequest.SubmitJob request) {
        return dispatchCommand(service -> service.submitJob(request));
    }

    @Override
    public CompletableFuture<JobStatus> updateJob(AdminRequest.UpdateJob request) {
        return dispatchCommand(service -> service.updateJob(request));
    }

    @Override
    public CompletableFuture<UpdatePlan> planUpdate(AdminRequest.UpdateJob request) {
        return dispatchCommand(service -> service.planUpdate(request));
    }

    @Override
    public CompletableFuture<JobStatus> cancelJob(AdminRequest.ChangeJob request) {
        return dispatchCommand(service -> service.cancelJob(request));
    }

    @Override
    public CompletableFuture<JobStatus> suspendJob(AdminRequest.ChangeJob request) {
        return dispatchCommand(service -> service.suspendJob(request));
    }

    @Override
    public CompletableFuture<JobStatus> resumeJob(AdminRequest.ChangeJob request) {
        return dispatchCommand(service -> service.resumeJob(request));
    }

    @Override
    public CompletableFuture<JobStatus> getJobStatus(String name) {
        return dispatchCommand(service -> service.getJobStatus(name));
    }

    @Override
    public CompletableFuture<List<JobStatus>> listJobs() {
        return dispatchCommand(AdminService::listJobs);
    }

    @Override
    public CompletableFuture<TopicStatus> createTopic(AdminRequest.CreateTopic request) {
        return dispatchCommand(service -> service.createTopic(request));
    }

    @Override
    public CompletableFuture<TopicStatus> alterTopic(AdminRequest.AlterTopic request) {
        return dispatchCommand(service -> service.alterTopic(request));
    }

    @Override
    public CompletableFuture<Void> deleteTopic(AdminRequest.DeleteTopic request) {
        return dispatchCommand(service -> service.deleteTopic(request));
    }

    @Override
    public CompletableFuture<TopicStatus> describeTopic(String name) {
        return dispatchCommand(service -> service.describeTopic(name));
    }

    @Override
    public CompletableFuture<List<TopicStatus>> listTopics() {
        return dispatchCommand(AdminService::listTopics);
    }

    @Override
    public CompletableFuture<TopicSchema> getTopicSchema(String name) {
        return dispatchCommand(service -> service.getTopicSchema(name));
    }

    @Override
    public CompletableFuture<NodeStatus> drainNode(AdminRequest.ChangeNode request) {
        return dispatchCommand(service -> service.drainNode(request));
    }

    @Override
    public CompletableFuture<NodeStatus> undrainNode(AdminRequest.ChangeNode request) {
        return dispatchCommand(service -> service.undrainNode(request));
    }

    @Override
    public CompletableFuture<NodeStatus> removeNode(AdminRequest.ChangeNode request) {
        return dispatchCommand(service -> service.removeNode(request));
    }

    @Override
    public CompletableFuture<NodeStatus> abandonReplicas(AdminRequest.ChangeNode request) {
        return dispatchCommand(service -> service.abandonReplicas(request));
    }

    @Override
    public CompletableFuture<ClusterStatus> finalizeUpgrade(AdminRequest.FinalizeUpgrade request) {
        return dispatchCommand(service -> service.finalizeUpgrade(request));
    }

    @Override
    public CompletableFuture<DataLossReport> acceptDataLoss(AdminRequest.AcceptDataLoss request) {
        return dispatchCommand(service -> service.acceptDataLoss(request));
    }

    @Override
    public CompletableFuture<String> getVersion(String subject) {
        return dispatchCommand(service -> service.getVersion(subject));
    }

    @Override
    public <T> CompletableFuture<T> executeAtVersion(
            AdminRequest request, String version, Function<AdminService, CompletableFuture<T>> command) {
        return dispatchCommand(service -> service.executeAtVersion(request, version, command));
    }

    private <T> CompletableFuture<T> dispatchCommand(Function<AdminService, CompletableFuture<T>> command) {
        CompletableFuture<T> future = new CompletableFuture<>();
        loop.executeTask(() -> {
            try {
                CompletableFuture<T> unused = command.apply(leaderService.get()).whenComplete((result, failure) -> {
                    if (failure == null) {
                        future.complete(result);
                    } else {
                        future.completeExceptionally(
                                failure instanceof CompletionException ? failure.getCause() : failure);
                    }
                });
            } catch (RuntimeException e) {
                future.completeExceptionally(RequestFailures.convertFailure(e));
            }
        });
        return future;
    }
}
