package dev.gangway.log.kafka.group;

import dev.gangway.log.kafka.produce.ProduceHandler;
import dev.gangway.log.kafka.wire.Countdown;
import dev.gangway.log.kafka.wire.KafkaRequest;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.control.GroupMembership;
import java.util.function.Consumer;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.JoinGroupRequest;

/** Handles the requests about the members of a consumer group. */
public final class MembershipHandler {
    private static final int MIN_SESSION_TIMEOUT_MS = 1_000;
    private static final int MAX_SESSION_TIMEOUT_MS = 30 * 60_000;

    private final GroupRegistry groups;

    public MembershipHandler(GroupRegistry groups) {
        this.groups = groups;
    }

    /**
     * The error for a transactional producer is the only one that both Java and librdkafka fail on with its message.
     */
    public void handleFindCoordinator(KafkaRequest<FindCoordinatorRequestData> request) {
        FindCoordinatorResponseData response =
                new FindCoordinatorResponseData().setNodeId(-1).setPort(-1).setErrorMessage(null);
        String groupId = request.getBody().key();
        Errors error = GroupRegistry.checkPermission(request, groupId);
        LogNodeInfo node = groups.findServingNode(groupId);
        if (request.getBody().keyType() != CoordinatorType.GROUP.id()) {
            response.setErrorCode(Errors.CLUSTER_AUTHORIZATION_FAILED.code())
                    .setErrorMessage(ProduceHandler.NO_TRANSACTIONS_MESSAGE);
        } else if (error != Errors.NONE) {
            response.setErrorCode(error.code());
        } else if (node == null) {
            response.setErrorCode(Errors.COORDINATOR_NOT_AVAILABLE.code());
        } else {
            response.setNodeId(node.brokerId())
                    .setHost(node.kafkaAddress().host())
                    .setPort(node.kafkaAddress().port());
        }
        request.sendResponse(response);
    }

    public void handleJoinGroup(KafkaRequest<JoinGroupRequestData> request) {
        JoinGroupRequestData body = request.getBody();
        Consumer<Errors> respond = error -> request.sendResponse(ConsumerGroup.createJoinError(error));
        boolean reserveId = JoinGroupRequest.requiresKnownMemberId(request.getVersion());
        if (body.sessionTimeoutMs() < MIN_SESSION_TIMEOUT_MS || body.sessionTimeoutMs() > MAX_SESSION_TIMEOUT_MS) {
            respond.accept(Errors.INVALID_SESSION_TIMEOUT);
        } else if (groups.isMemoryExhausted()) {
            respond.accept(Errors.COORDINATOR_NOT_AVAILABLE);
        } else {
            groups.findGroup(
                    request,
                    body.groupId(),
                    group -> group.handleJoin(body, request.getClientId(), reserveId, request::sendResponse),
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
                group -> respond.accept(group.handleHeartbeat(body.memberId(), body.generationId())),
                respond);
    }

    public void handleLeaveGroup(KafkaRequest<LeaveGroupRequestData> request) {
        LeaveGroupRequestData body = request.getBody();
        Consumer<Errors> respond =
                error -> request.sendResponse(new LeaveGroupResponseData().setErrorCode(error.code()));
        groups.findGroup(request, body.groupId(), group -> respond.accept(group.handleLeave(body.memberId())), respond);
    }

    public void handleDescribeGroups(KafkaRequest<DescribeGroupsRequestData> request) {
        DescribeGroupsResponseData response = new DescribeGroupsResponseData();
        Countdown countdown = new Countdown(() -> request.sendResponse(response));
        for (String groupId : request.getBody().groups().stream().distinct().toList()) {
            DescribedGroup result = new DescribedGroup().setGroupId(groupId);
            response.groups().add(result);
            countdown.addPart();
            groups.findGroup(
                    request,
                    groupId,
                    group -> {
                        describeGroup(group, result);
                        countdown.completePart();
                    },
                    error -> {
                        result.setErrorCode(error.code());
                        countdown.completePart();
                    });
        }
        countdown.completePart();
    }

    private static void describeGroup(ConsumerGroup group, DescribedGroup result) {
        GroupMembership membership = group.getMembership();
        result.setGroupState(group.getState().toString())
                .setProtocolType(membership.protocolType())
                .setProtocolData(membership.protocolName());
        for (GroupMembership.Member member : membership.members()) {
            result.members()
                    .add(new DescribedGroupMember()
                            .setMemberId(member.id())
                            .setClientId(member.clientId())
                            .setMemberMetadata(member.subscription())
                            .setMemberAssignment(member.assignment()));
        }
    }
}
