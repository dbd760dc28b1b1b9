package dev.gangway.log.kafka.group;

import dev.gangway.log.kafka.wire.AuthorizedOperations;
import dev.gangway.log.kafka.wire.Countdown;
import dev.gangway.log.kafka.wire.KafkaRequest;
import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.GroupListing;
import dev.gangway.protocol.control.GroupMembership;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.runtime.Role;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;

/** Handles ListGroups, DescribeGroups and DeleteGroups. A group exists while it has members or committed offsets. */
public final class GroupAdminHandler {
    private static final String GROUP_TYPE = "classic";

    /** Earlier versions of DescribeGroups report a missing group only by its state. */
    private static final int NOT_FOUND_ERROR_VERSION = 6;

    private final GroupRegistry groups;
    private final PartitionService service;

    public GroupAdminHandler(GroupRegistry groups, PartitionService service) {
        this.groups = groups;
        this.service = service;
    }

    /** Clients merge the responses of all nodes, so each node lists the groups that it serves. */
    public void handleListGroups(KafkaRequest<ListGroupsRequestData> request) {
        if (request.hasRole(Role.CONSUME) && matchesFilter(request.getBody().typesFilter(), GROUP_TYPE)) {
            listGroupsAfter(request, "", new TreeMap<>());
        } else {
            request.sendResponse(new ListGroupsResponseData());
        }
    }

    private void listGroupsAfter(
            KafkaRequest<ListGroupsRequestData> request, String previousId, Map<String, ListedGroup> results) {
        service.requestCoordinator(requestId -> new NodeMessage.ListGroups(requestId, previousId), reply -> {
            if (reply.status() != Reply.Status.OK) {
                request.sendResponse(
                        new ListGroupsResponseData().setErrorCode(Errors.COORDINATOR_NOT_AVAILABLE.code()));
                return;
            }
            for (GroupListing group : reply.groups()) {
                if (groups.isServedLocally(group.name())) {
                    GroupState state = group.hasMembers() ? GroupState.STABLE : GroupState.EMPTY;
                    results.put(group.name(), createListing(group.name(), group.protocolType(), state));
                }
            }
            if (reply.groups().size() == GroupListing.PAGE_SIZE) {
                listGroupsAfter(
                        request, reply.groups().get(GroupListing.PAGE_SIZE - 1).name(), results);
            } else {
                sendListings(request, results);
            }
        });
    }

    /** The stored membership does not show a rebalance in progress. */
    private void sendListings(KafkaRequest<ListGroupsRequestData> request, Map<String, ListedGroup> results) {
        groups.getLoadedGroups().forEach((groupId, group) -> {
            if (group.getState() != GroupState.EMPTY || results.containsKey(groupId)) {
                results.put(groupId, createListing(groupId, group.getProtocolType(), group.getState()));
            }
        });
        request.sendResponse(new ListGroupsResponseData()
                .setGroups(results.values().stream()
                        .filter(group -> request.getPermissions().canUseGroup(group.groupId()))
                        .filter(group -> matchesFilter(request.getBody().statesFilter(), group.groupState()))
                        .toList()));
    }

    private static ListedGroup createListing(String groupId, String protocolType, GroupState state) {
        return new ListedGroup()
                .setGroupId(groupId)
                .setProtocolType(protocolType)
                .setGroupState(state.toString())
                .setGroupType(GROUP_TYPE);
    }

    private static boolean matchesFilter(List<String> filter, String value) {
        return filter.isEmpty() || filter.stream().anyMatch(value::equalsIgnoreCase);
    }

    public void handleDescribeGroups(KafkaRequest<DescribeGroupsRequestData> request) {
        DescribeGroupsResponseData response = new DescribeGroupsResponseData();
        Countdown countdown = new Countdown(() -> request.sendResponse(response));
        for (String groupId : request.getBody().groups().stream().distinct().toList()) {
            DescribedGroup result = new DescribedGroup().setGroupId(groupId);
            if (request.getBody().includeAuthorizedOperations()) {
                result.setAuthorizedOperations(AuthorizedOperations.encodeForGroup(request, groupId));
            }
            response.groups().add(result);
            countdown.addPart();
            Consumer<Errors> complete = error -> {
                if (error != Errors.GROUP_ID_NOT_FOUND) {
                    result.setErrorCode(error.code());
                } else if (request.getVersion() >= NOT_FOUND_ERROR_VERSION) {
                    result.setErrorCode(error.code())
                            .setErrorMessage("Group " + groupId + " not found.")
                            .setGroupState(GroupState.DEAD.toString());
                } else {
                    result.setGroupState(GroupState.DEAD.toString());
                }
                countdown.completePart();
            };
            groups.findGroupToRead(request, groupId, group -> describeGroup(group, result, complete), complete);
        }
        countdown.completePart();
    }

    private void describeGroup(ConsumerGroup group, DescribedGroup result, Consumer<Errors> callback) {
        GroupMembership membership = group.getMembership();
        // During a rebalance, the protocol and the assignments are those of no generation.
        boolean isStable = group.getState() == GroupState.STABLE;
        result.setGroupState(group.getState().toString())
                .setProtocolType(membership.protocolType())
                .setProtocolData(isStable ? membership.protocolName() : "");
        for (GroupMembership.Member member : membership.members()) {
            result.members()
                    .add(new DescribedGroupMember()
                            .setMemberId(member.id())
                            .setGroupInstanceId(member.instanceId())
                            .setClientId(member.clientId())
                            .setClientHost(Objects.requireNonNullElse(member.clientHost(), ""))
                            .setMemberMetadata(
                                    isStable ? member.getSubscription(membership.protocolName()) : new byte[0])
                            .setMemberAssignment(isStable ? member.assignment() : new byte[0]));
        }
        if (group.getState() != GroupState.EMPTY) {
            callback.accept(Errors.NONE);
            return;
        }
        service.requestCoordinator(requestId -> new NodeMessage.FetchOffsets(requestId, result.groupId()), reply -> {
            boolean missing =
                    reply.status() == Reply.Status.OK && reply.offsets().isEmpty();
            callback.accept(missing ? Errors.GROUP_ID_NOT_FOUND : convertStatus(reply.status()));
        });
    }

    public void handleDeleteGroups(KafkaRequest<DeleteGroupsRequestData> request) {
        request.getChangeSender().recordGroupDeletion();
        DeleteGroupsResponseData response = new DeleteGroupsResponseData();
        Countdown countdown = new Countdown(() -> request.sendResponse(response));
        for (String groupId :
                request.getBody().groupsNames().stream().distinct().toList()) {
            countdown.addPart();
            Consumer<Errors> complete = error -> {
                response.results()
                        .add(new DeletableGroupResult().setGroupId(groupId).setErrorCode(error.code()));
                countdown.completePart();
            };
            groups.findGroupToChange(
                    request, groupId, (group, sender) -> deleteGroup(groupId, group, sender, complete), complete);
        }
        countdown.completePart();
    }

    private static void deleteGroup(
            String groupId, ConsumerGroup group, GroupRegistry.GroupChangeSender sender, Consumer<Errors> callback) {
        if (group.getState() != GroupState.EMPTY) {
            callback.accept(Errors.NON_EMPTY_GROUP);
            return;
        }
        sender.sendChange(
                (requestId, groupVersion, origin) ->
                        new NodeMessage.DeleteGroup(requestId, groupVersion, origin, groupId),
                reply -> callback.accept(convertStatus(reply.status())));
    }

    private static Errors convertStatus(Reply.Status status) {
        return switch (status) {
            case OK -> Errors.NONE;
            case NOT_FOUND -> Errors.GROUP_ID_NOT_FOUND;
            case ALREADY_EXISTS -> Errors.NON_EMPTY_GROUP;
            case INVALID -> Errors.INVALID_GROUP_ID;
            case UNAVAILABLE, STALE, SUPERSEDED -> Errors.COORDINATOR_NOT_AVAILABLE;
        };
    }
}
