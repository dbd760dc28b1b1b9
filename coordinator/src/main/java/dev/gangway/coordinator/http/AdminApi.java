package dev.gangway.coordinator.http;

import dev.gangway.coordinator.consensus.DataLossApproval;
import dev.gangway.coordinator.consensus.RecoveryControl;
import dev.gangway.protocol.admin.AdminEndpoint;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Maps each {@link AdminEndpoint} to its call. */
final class AdminApi {
    private static final Set<AdminEndpoint> DESTRUCTIVE_COMMANDS = EnumSet.of(
            AdminEndpoint.UPDATE_JOB,
            AdminEndpoint.CANCEL_JOB,
            AdminEndpoint.DELETE_TOPIC,
            AdminEndpoint.REMOVE_NODE,
            AdminEndpoint.ABANDON_REPLICAS,
            AdminEndpoint.FINALIZE_UPGRADE,
            AdminEndpoint.ACCEPT_DATA_LOSS);

    private final AdminService service;
    private final RecoveryControl recovery;
    private final ClusterViewReader viewReader;

    AdminApi(AdminService service, RecoveryControl recovery, ClusterViewReader viewReader) {
        this.service = service;
        this.recovery = recovery;
        this.viewReader = viewReader;
    }

    CompletableFuture<?> callEndpoint(HttpMethod method, String path, @Nullable String ifMatch, byte[] body) {
        AdminEndpoint endpoint = Arrays.stream(AdminEndpoint.values())
                .filter(candidate ->
                        candidate.takesName() ? path.startsWith(candidate.getPath()) : path.equals(candidate.getPath()))
                .findFirst()
                .orElseThrow(() -> new HttpException(HttpResponseStatus.NOT_FOUND, "no such API endpoint"));
        HttpMethod expectedMethod = endpoint.isCommand() ? HttpMethod.POST : HttpMethod.GET;
        if (!method.equals(expectedMethod)) {
            throw new HttpException(
                    HttpResponseStatus.METHOD_NOT_ALLOWED, "this endpoint accepts only " + expectedMethod);
        }
        String name = path.substring(endpoint.getPath().length());
        Command command = new Command(endpoint, ifMatch, new RequestDecoder(body));
        return switch (endpoint) {
            case GET_COORDINATOR_STATUS -> viewReader.readView().thenApply(ClusterViewReader.View::coordinator);
            case GET_CLUSTER_STATUS -> service.getClusterStatus();
            case LIST_JOBS -> service.listJobs();
            case GET_JOB_STATUS -> service.getJobStatus(name);
            case LIST_TOPICS -> service.listTopics();
            case DESCRIBE_TOPIC -> service.describeTopic(name);
            case GET_TOPIC_SCHEMA -> service.getTopicSchema(name);
            case GET_VERSION -> service.getVersion(name);
            case SUBMIT_JOB -> executeCommand(command, AdminRequest.SubmitJob.class, AdminService::submitJob);
            case UPDATE_JOB -> executeCommand(command, AdminRequest.UpdateJob.class, AdminService::updateJob);
            case PLAN_UPDATE -> executeCommand(command, AdminRequest.UpdateJob.class, AdminService::planUpdate);
            case CANCEL_JOB -> executeCommand(command, AdminRequest.ChangeJob.class, AdminService::cancelJob);
            case SUSPEND_JOB -> executeCommand(command, AdminRequest.ChangeJob.class, AdminService::suspendJob);
            case RESUME_JOB -> executeCommand(command, AdminRequest.ChangeJob.class, AdminService::resumeJob);
            case CREATE_TOPIC -> executeCommand(command, AdminRequest.CreateTopic.class, AdminService::createTopic);
            case ALTER_TOPIC -> executeCommand(command, AdminRequest.AlterTopic.class, AdminService::alterTopic);
            case DELETE_TOPIC -> executeCommand(command, AdminRequest.DeleteTopic.class, AdminService::deleteTopic);
            case DRAIN_NODE -> executeCommand(command, AdminRequest.ChangeNode.class, AdminService::drainNode);
            case UNDRAIN_NODE -> executeCommand(command, AdminRequest.ChangeNode.class, AdminService::undrainNode);
            case REMOVE_NODE -> executeCommand(command, AdminRequest.ChangeNode.class, AdminService::removeNode);
            case ABANDON_REPLICAS ->
                executeCommand(command, AdminRequest.ChangeNode.class, AdminService::abandonReplicas);
            case FINALIZE_UPGRADE ->
                executeCommand(command, AdminRequest.FinalizeUpgrade.class, AdminService::finalizeUpgrade);
            case CREATE_BACKUP -> recovery.createBackup();
            case ACCEPT_COORDINATORS -> recovery.approveDataLoss(DataLossApproval.COORDINATOR_CHANGE);
            case FORCE_RECOVERY -> recovery.approveDataLoss(DataLossApproval.DATA_LOSS);
            case ACCEPT_DATA_LOSS ->
                executeCommand(command, AdminRequest.AcceptDataLoss.class, AdminService::acceptDataLoss);
        };
    }

    private <R extends AdminRequest, T> CompletableFuture<T> executeCommand(
            Command command, Class<R> type, BiFunction<AdminService, R, CompletableFuture<T>> call) {
        R request = command.decoder.decodeRequest(type);
        if (command.ifMatch != null && !command.ifMatch.equals("*")) {
            return service.executeAtVersion(
                    request, command.ifMatch.replace("\"", ""), leader -> call.apply(leader, request));
        }
        boolean isDestructive = DESTRUCTIVE_COMMANDS.contains(command.endpoint)
                || (request instanceof AdminRequest.AlterTopic change
                        && (change.retentionMs() != null || change.retentionBytes() != null));
        if (command.ifMatch == null && isDestructive) {
            throw new HttpException(
                    HttpResponseStatus.PRECONDITION_REQUIRED,
                    "this command needs the header If-Match, with the result of GET "
                            + AdminEndpoint.GET_VERSION.getPath() + AdminRequest.findSubject(request)
                            + ", or with * for any version");
        }
        return call.apply(service, request);
    }

    private record Command(AdminEndpoint endpoint, @Nullable String ifMatch, RequestDecoder decoder) {}
}
