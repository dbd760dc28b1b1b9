package dev.gangway.log.kafka.group;

import dev.gangway.log.kafka.produce.ProduceHandler;
import dev.gangway.log.kafka.wire.KafkaRequest;
import dev.gangway.protocol.cluster.LogNodeInfo;
import java.util.function.Consumer;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData.MemberResponse;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;

/** Handles the requests about the members of a consumer group. */
public final class MembershipHandler {
    private static final int MIN_SESSION_TIMEOUT_MS = 1_000;
    private static final int MAX_SESSION_TIMEOUT_MS = 30 * 60_000;
    private static final int BATCHED_LEAVE_VERSION = 3;

    private final GroupRegistry groups;

    public MembershipHandler(GroupRegistry groups) {
        this.groups = groups;
    }

    /**
     * The error for a transactional producer is the only one that both Java and librdkafka fail on with its message.
     */
    public void handleFindCoordinator(KafkaRequest<FindCoordinatorRequestData> request) {
        FindCoordinatorResponseData response = new FindCoordinatorResponseData();
        if (request.getVersion() >= FindCoordinatorRequest.MIN_BATCHED_VERSION) {
            request.getBody()
                    .coordinatorKeys()
                    .forEach(key -> response.coordinators().add(findCoordinator(request, key)));
        } else {
            Coordinator coordinator = findCoordinator(request, request.getBody().key());
            response.setErrorCode(coordinator.errorCode())
                    .setErrorMessage(coordinator.errorMessage())
                    .setNodeId(coordinator.nodeId())
                    .setHost(coordinator.host())
                    .setPort(coordinator.port());
        }
        request.sendResponse(response);
    }

    private Coordinator findCoordinator(KafkaRequest<FindCoordinatorRequestData> request, String groupId) {
        Coordinator result =
                new Coordinator().setKey(groupId).setNodeId(-1).setPort(-1).setErrorMessage(null);
        Errors error = GroupRegistry.checkPermission(request, groupId);
        LogNodeInfo node = groups.findServingNode(groupId);
        if (request.getBody().keyType() != CoordinatorType.GROUP.id()) {
            return result.setErrorCode(Errors.CLUSTER_AUTHORIZATION_FAILED.code())
                    .setErrorMessage(ProduceHandler.NO_TRANSACTIONS_MESSAGE);
        }
        if (error != Errors.NONE || node == null) {
            return result.setErrorCode((error == Errors.NONE ? Errors.COORDINATOR_NOT_AVAILABLE : error).code());
        }
        return result.setNodeId(node.brokerId())
                .setHost(node.kafkaAddress().host())
                .setPort(node.kafkaAddress().port());
    }

    public void handleJoinGroup(KafkaRequest<JoinGroupRequestData> request) {
        JoinGroupRequestData body = request.getBody();
        Consumer<Errors> respond = error -> request.sendResponse(ConsumerGroup.createJoinError(error));
        if (body.sessionTimeoutMs() < MIN_SESSION_TIMEOUT_MS || body.sessionTimeoutMs() > MAX_SESSION_TIMEOUT_MS) {
            respond.accept(Errors.INVALID_SESSION_TIMEOUT);
        } else if (groups.isMemoryExhausted()) {
            respond.accept(Errors.COORDINATOR_NOT_AVAILABLE);
        } else {
            groups.findGroup(
                    request,
                    body.groupId(),
                    group -> group.handleJoin(
                            body,
                            request.getClientId(),
                            request.getClientHost(),
                            request.getVersion(),
                            request::sendResponse),
                    respond);
        }
    }

    public void handleSyncGroup(KafkaRequest<SyncGroupRequestData> request) {
        groups.findGroup(
                request,
                request.getBody().groupId(),
                group -> group.handleSync(request.getBody(), request::sendResponse),
                error -> request.sendResponse(new SyncGroupResponseData().setErrorCode(error.code())));
    }

    public void handleHeartbeat(KafkaRequest<HeartbeatRequestData> request) {
        HeartbeatRequestData body = request.getBody();
        Consumer<Errors> respond =
                error -> request.sendResponse(new HeartbeatResponseData().setErrorCode(error.code()));
        groups.findGroup(
                request,
                body.groupId(),
                group -> respond.accept(
                        group.handleHeartbeat(body.memberId(), body.groupInstanceId(), body.generationId())),
                respond);
    }

    public void handleLeaveGroup(KafkaRequest<LeaveGroupRequestData> request) {
        LeaveGroupRequestData body = request.getBody();
        Consumer<Errors> respond =
                error -> request.sendResponse(new LeaveGroupResponseData().setErrorCode(error.code()));
        groups.findGroup(
                request,
                body.groupId(),
                group -> {
                    if (request.getVersion() < BATCHED_LEAVE_VERSION) {
                        respond.accept(group.handleLeave(body.memberId(), null));
                    } else {
                        request.sendResponse(removeMembers(group, body));
                    }
                },
                respond);
    }

    private static LeaveGroupResponseData removeMembers(ConsumerGroup group, LeaveGroupRequestData request) {
        LeaveGroupResponseData response = new LeaveGroupResponseData();
        for (MemberIdentity member : request.members()) {
            response.members()
                    .add(new MemberResponse()
                            .setMemberId(member.memberId())
                            .setGroupInstanceId(member.groupInstanceId())
                            .setErrorCode(group.handleLeave(member.memberId(), member.groupInstanceId())
                                    .code()));
        }
        return response;
    }
}
