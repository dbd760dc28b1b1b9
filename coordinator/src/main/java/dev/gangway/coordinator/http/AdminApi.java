package dev.gangway.coordinator.http;

import dev.gangway.coordinator.consensus.Consent;
import dev.gangway.coordinator.consensus.RecoveryControl;
import dev.gangway.protocol.admin.AdminEndpoint;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** Maps each {@link AdminEndpoint} to its call. */
final class AdminApi {
    private final AdminService service;
    private final RecoveryControl recovery;
    private final ClusterViewReader viewReader;

    AdminApi(AdminService service, RecoveryControl recovery, ClusterViewReader viewReader) {
        this.service = service;
        this.recovery = recovery;
        this.viewReader = viewReader;
    }

    CompletableFuture<?> callEndpoint(HttpMethod method, String path, byte[] body) {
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
        RequestDecoder decoder = new RequestDecoder(body);
        return switch (endpoint) {
            case GET_COORDINATOR_STATUS -> viewReader.readView().thenApply(ClusterViewReader.View::coordinator);
            case GET_CLUSTER_STATUS -> service.getClusterStatus();
            case LIST_JOBS -> service.listJobs();
            case GET_JOB_STATUS -> service.getJobStatus(name);
            case LIST_TOPICS -> service.listTopics();
            case DESCRIBE_TOPIC -> service.describeTopic(name);
            case GET_TOPIC_SCHEMA -> service.getTopicSchema(name);
            case SUBMIT_JOB -> service.submitJob(decoder.decodeRequest(AdminRequest.SubmitJob.class));
            case UPDATE_JOB -> service.updateJob(decoder.decodeRequest(AdminRequest.UpdateJob.class));
            case PLAN_UPDATE -> service.planUpdate(decoder.decodeRequest(AdminRequest.UpdateJob.class));
            case CANCEL_JOB -> service.cancelJob(decoder.decodeRequest(AdminRequest.ChangeJob.class));
            case SUSPEND_JOB -> service.suspendJob(decoder.decodeRequest(AdminRequest.ChangeJob.class));
            case RESUME_JOB -> service.resumeJob(decoder.decodeRequest(AdminRequest.ChangeJob.class));
            case CREATE_TOPIC -> service.createTopic(decoder.decodeRequest(AdminRequest.CreateTopic.class));
            case ALTER_TOPIC -> service.alterTopic(decoder.decodeRequest(AdminRequest.AlterTopic.class));
            case DELETE_TOPIC -> service.deleteTopic(decoder.decodeRequest(AdminRequest.DeleteTopic.class));
            case DRAIN_NODE -> service.drainNode(decoder.decodeRequest(AdminRequest.ChangeNode.class));
            case UNDRAIN_NODE -> service.undrainNode(decoder.decodeRequest(AdminRequest.ChangeNode.class));
            case REMOVE_NODE -> service.removeNode(decoder.decodeRequest(AdminRequest.ChangeNode.class));
            case ABANDON_REPLICAS -> service.abandonReplicas(decoder.decodeRequest(AdminRequest.ChangeNode.class));
            case CREATE_BACKUP -> recovery.createBackup();
            case ACCEPT_COORDINATORS -> recovery.giveConsent(Consent.COORDINATOR_CHANGE);
            case FORCE_RECOVERY -> recovery.giveConsent(Consent.DATA_LOSS);
            case ACCEPT_DATA_LOSS -> service.acceptDataLoss(decoder.decodeRequest(AdminRequest.AcceptDataLoss.class));
        };
    }
}
