package dev.gangway.log.kafka.group;

import dev.gangway.protocol.control.GroupMembership;
import dev.gangway.runtime.EventLoop;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.jspecify.annotations.Nullable;

/**
 * One group under Kafka's classic rebalance protocol. Transitions:
 *
 * <ul>
 *   <li>any state to PREPARING_REBALANCE, when a member joins, leaves or expires;
 *   <li>PREPARING_REBALANCE to COMPLETING_REBALANCE, once every remaining member has joined, or to EMPTY;
 *   <li>COMPLETING_REBALANCE to STABLE, once the leader's assignment is stored;
 *   <li>any state to DEAD, when this node stops serving the group.
 * </ul>
 *
 * <p>A static member, which has an instance id, is not removed for missing a rebalance. When it restarts it gets a new
 * member id, which fences its earlier process, and in state STABLE it keeps its assignment unless its topics differ.
 *
 * <p>In state STABLE, a member that joins again with the same settings keeps the generation. kafkajs joins after
 * each change of a partition's leader. The group rebalances only if its leader then computes another assignment,
 * or does not subscribe to all of that member's topics.
 *
 * <p>The leader is the first member. Delayed responses are sent from tasks of their own, because a response can start
 * the connection's next request, which would reenter this class.
 */
final class ConsumerGroup {
    private static final int MAX_MEMBER_COUNT = 1024;

    /** With the assignments, a membership has to fit into one entry of the metadata log. */
    private static final long MAX_GROUP_BYTES = 1 << 20;

    private static final long UNUSED_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

    /** Above the 40 s after which aiokafka leaves a silent node. */
    private static final long MAX_DEFERRAL_NS = TimeUnit.SECONDS.toNanos(60);

    /** Lets consumers that start together share the first rebalance. */
    private static final long INITIAL_JOIN_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Makes a membership durable. */
    interface MembershipStore {
        void storeMembership(GroupMembership membership, Runnable onStored);
    }

    private final EventLoop loop;
    private final LongSupplier clockNs;
    private final MembershipStore store;
    private final Map<String, ConsumerGroupMember> members = new LinkedHashMap<>();

    /** Ids that were issued and not yet used in a join, with their deadlines. */
    private final Map<String, Long> reservedIds = new LinkedHashMap<>();

    /** The loaded members that have sent no heartbeat since. */
    private final Set<String> unconfirmedIds = new HashSet<>();

    /** What the next node would load, once the {@code pendingIdCount} ids that it has got are durable. */
    private @Nullable GroupMembership storedMembership;

    private int pendingIdCount;
    private GroupState state = GroupState.EMPTY;
    private boolean sessionsDeferred;
    private int generation;
    private String protocolType = "";
    private String protocolName = "";
    private long stateChangeNs;
    private long earliestJoinEndNs;

    ConsumerGroup(@Nullable GroupMembership stored, EventLoop loop, LongSupplier clockNs, MembershipStore store) {
        this.loop = loop;
        this.clockNs = clockNs;
        this.store = store;
        storedMembership = stored;
        stateChangeNs = clockNs.getAsLong();
        earliestJoinEndNs = stateChangeNs;
        if (stored != null && !stored.members().isEmpty()) {
            state = GroupState.STABLE;
            generation = stored.generation();
            protocolType = stored.protocolType();
            protocolName = stored.protocolName();
            stored.members()
                    .forEach(member -> members.put(member.id(), new ConsumerGroupMember(member, stateChangeNs)));
            unconfirmedIds.addAll(members.keySet());
        } else {
            // An empty group is forgotten, but a former member may still commit with its generation and no id.
            generation = loop.getRandom().nextInt(Integer.MAX_VALUE / 2);
        }
    }

    /** From version 4 on, a dynamic member's first join only receives its id, so that a retry cannot add a second member. */
    void handleJoin(
            JoinGroupRequestData request,
            String clientId,
            String clientHost,
            short version,
            Consumer<JoinGroupResponseData> callback) {
        boolean isFirstJoin = request.memberId().isEmpty();
        String id = isFirstJoin ? ConsumerGroupMember.createId(loop.getRandom(), generation) : request.memberId();
        ConsumerGroupMember member = new ConsumerGroupMember(id, clientId, clientHost, request, callback);
        Errors error = checkJoin(member, request.protocolType(), isFirstJoin);
        ConsumerGroupMember predecessor = isFirstJoin ? findStaticMember(request.groupInstanceId()) : null;
        ConsumerGroupMember existing = members.get(id);
        if (error != Errors.NONE) {
            callback.accept(createJoinError(error));
        } else if (predecessor != null) {
            replaceStaticMember(predecessor, member, JoinGroupRequest.supportsSkippingAssignment(version));
        } else if (isFirstJoin
                && request.groupInstanceId() == null
                && JoinGroupRequest.requiresKnownMemberId(version)) {
            reservedIds.put(id, clockNs.getAsLong() + TimeUnit.MILLISECONDS.toNanos(request.sessionTimeoutMs()));
            callback.accept(createJoinError(Errors.MEMBER_ID_REQUIRED).setMemberId(id));
        } else if (state == GroupState.STABLE
                && existing != null
                && existing.hasSameSettings(member)
                && isLeaderSubscribedToTopicsOf(member)) {
            existing.recordContact(clockNs.getAsLong());
            callback.accept(createJoinResponse(existing, getLeaderId()).setMemberId(id));
        } else {
            reservedIds.remove(id);
            protocolType = request.protocolType();
            members.put(id, member);
            if (existing != null) {
                failRequests(existing, Errors.REBALANCE_IN_PROGRESS);
            }
            storeStaticId(member);
            startRebalance();
        }
    }

    /**
     * Without a rebalance, the leader must not compute an assignment. A client that cannot be told so receives its
     * predecessor's id as the leader's.
     */
    private void replaceStaticMember(
            ConsumerGroupMember predecessor, ConsumerGroupMember member, boolean canSkipAssignment) {
        String previousLeaderId = getLeaderId();
        setMembers(members.values().stream()
                .map(other -> other.equals(predecessor) ? member : other)
                .toList());
        failRequests(predecessor, Errors.FENCED_INSTANCE_ID);
        storeStaticId(member);
        ConsumerGroupMember leader = members.values().iterator().next();
        if (state != GroupState.STABLE
                || !protocolName.equals(findCommonProtocol(leader))
                || !member.getTopics(protocolName).equals(predecessor.getTopics(protocolName))) {
            startRebalance();
            return;
        }
        member.setAssignment(predecessor.getAssignment());
        int storedGeneration = generation;
        storeMembership(getMembership(), () -> {
            if (state == GroupState.STABLE && generation == storedGeneration) {
                JoinGroupResponseData response = createJoinResponse(
                                member, canSkipAssignment ? leader.getId() : previousLeaderId)
                        .setSkipAssignment(canSkipAssignment && member.equals(leader));
                loop.executeTask(member.answerJoin(response, clockNs.getAsLong()));
            }
        });
    }

    /** No join completes meanwhile. Otherwise the next node could fence the member for its predecessor's stored id. */
    private void storeStaticId(ConsumerGroupMember member) {
        GroupMembership updated = storedMembership == null
                ? null
                : storedMembership.replaceStaticId(member.getInstanceId(), member.getId());
        if (updated != null) {
            pendingIdCount++;
            storeMembership(updated, () -> {
                pendingIdCount--;
                tryCompleteJoin();
            });
        }
    }

    private void storeMembership(GroupMembership membership, Runnable onStored) {
        storedMembership = membership;
        store.storeMembership(membership, onStored);
    }

    void handleSync(SyncGroupRequestData request, Consumer<SyncGroupResponseData> callback) {
        Errors error = handleHeartbeat(request.memberId(), request.groupInstanceId(), request.generationId());
        ConsumerGroupMember member = members.get(request.memberId());
        if (member == null || error != Errors.NONE) {
            callback.accept(new SyncGroupResponseData().setErrorCode(error.code()));
            return;
        }
        loop.executeTask(member.answerSync(Errors.REBALANCE_IN_PROGRESS, clockNs.getAsLong()));
        String type = protocolType;
        String name = protocolName;
        member.awaitAssignment(
                response -> callback.accept(response.setProtocolType(type).setProtocolName(name)));
        boolean isLeader = member.getId().equals(getLeaderId());
        if (state == GroupState.STABLE && isLeader && changesAssignments(request.assignments())) {
            startRebalance();
        } else if (state == GroupState.STABLE) {
            loop.executeTask(member.answerSync(Errors.NONE, clockNs.getAsLong()));
        } else if (isLeader) {
            storeAssignments(request.assignments());
        }
    }

    /** A leader may watch only the metadata of its own topics, so a change of any other needs a rebalance. */
    private boolean isLeaderSubscribedToTopicsOf(ConsumerGroupMember member) {
        ConsumerGroupMember leader = members.values().iterator().next();
        return leader.getTopics(protocolName).containsAll(member.getTopics(protocolName));
    }

    /** A restarted static leader sends no {@code assignments}. Otherwise an omitted member loses its assignment. */
    private boolean changesAssignments(List<SyncGroupRequestAssignment> assignments) {
        Map<String, ConsumerGroupMember> omittedMembers = new LinkedHashMap<>(members);
        assignments.forEach(assignment -> omittedMembers.remove(assignment.memberId()));
        return !assignments.isEmpty()
                && (!assignments.stream().allMatch(this::isCurrentAssignment)
                        || omittedMembers.values().stream().anyMatch(member -> member.getAssignment().length > 0));
    }

    private boolean isCurrentAssignment(SyncGroupRequestAssignment assignment) {
        ConsumerGroupMember member = members.get(assignment.memberId());
        return member != null && Arrays.equals(member.getAssignment(), assignment.assignment());
    }

    Errors handleHeartbeat(String memberId, @Nullable String instanceId, int memberGeneration) {
        Errors error = checkMember(memberId, instanceId, memberGeneration);
        if (error == Errors.NONE) {
            unconfirmedIds.remove(memberId);
        }
        return error == Errors.NONE && state == GroupState.PREPARING_REBALANCE ? Errors.REBALANCE_IN_PROGRESS : error;
    }

    /** An admin client removes a static member by its {@code instanceId} alone. */
    Errors handleLeave(String memberId, @Nullable String instanceId) {
        if (!memberId.isEmpty() && isFenced(memberId, instanceId)) {
            return Errors.FENCED_INSTANCE_ID;
        }
        ConsumerGroupMember leaving = instanceId == null ? members.get(memberId) : findStaticMember(instanceId);
        boolean wasReserved = reservedIds.remove(memberId) != null;
        boolean wasMember = removeMembers(member -> member.equals(leaving));
        return wasReserved || wasMember ? Errors.NONE : Errors.UNKNOWN_MEMBER_ID;
    }

    /** 0 for an unknown member. */
    int findSessionTimeoutMs(String memberId) {
        ConsumerGroupMember member = members.get(memberId);
        return member == null ? 0 : member.getSessionTimeoutMs();
    }

    /** A consumer that assigns its own partitions has a negative generation, and may commit only to an empty group. */
    Errors checkCommit(String memberId, @Nullable String instanceId, int memberGeneration) {
        if (memberGeneration < 0 && state == GroupState.EMPTY) {
            return Errors.NONE;
        }
        ConsumerGroupMember staticMember = findStaticMember(instanceId);
        if (memberId.isEmpty() && staticMember != null && unconfirmedIds.contains(staticMember.getId())) {
            // The sender may be that member, whose session ended on the previous node. FENCED_INSTANCE_ID is fatal.
            return Errors.UNKNOWN_MEMBER_ID;
        }
        Errors error = checkMember(memberId, instanceId, memberGeneration);
        return error == Errors.NONE && state == GroupState.COMPLETING_REBALANCE ? Errors.REBALANCE_IN_PROGRESS : error;
    }

    /**
     * The member with {@code instanceId} that owns {@code partitions} in {@code memberGeneration}. Null unless that is the
     * current one, and no other process can have owned them in it.
     */
    @Nullable
    String findOwnerId(@Nullable String instanceId, int memberGeneration, List<TopicPartition> partitions) {
        return memberGeneration != generation || partitions.isEmpty()
                ? null
                : members.values().stream()
                        .filter(member -> Objects.equals(member.getInstanceId(), instanceId))
                        .filter(member -> !member.mayHavePredecessorIn(generation) && member.ownsPartitions(partitions))
                        .map(ConsumerGroupMember::getId)
                        .findFirst()
                        .orElse(null);
    }

    /** For a group that a read-only request has loaded, while its members may still wait for a silent node. */
    void deferSessions() {
        sessionsDeferred = true;
    }

    void startDeferredSessions() {
        if (sessionsDeferred) {
            sessionsDeferred = false;
            members.values().forEach(member -> member.recordContact(clockNs.getAsLong()));
        }
    }

    void checkTimeouts() {
        long nowNs = clockNs.getAsLong();
        sessionsDeferred &= nowNs - stateChangeNs < MAX_DEFERRAL_NS;
        if (sessionsDeferred) {
            return;
        }
        reservedIds.values().removeIf(deadlineNs -> nowNs - deadlineNs > 0);
        removeMembers(member -> member.isExpired(nowNs));
        if (state == GroupState.PREPARING_REBALANCE && isRebalanceOverdue(nowNs)) {
            removeMembers(member -> !member.isJoining() && member.getInstanceId() == null);
        } else if (state == GroupState.COMPLETING_REBALANCE && isRebalanceOverdue(nowNs)) {
            removeMembers(member -> !member.isSyncing());
        }
        tryCompleteJoin();
    }

    /** Sends the waiting members to look for the group's node again. */
    void close(Errors error) {
        setState(GroupState.DEAD);
        members.values().forEach(member -> failRequests(member, error));
    }

    boolean isUnused() {
        return state == GroupState.EMPTY
                && reservedIds.isEmpty()
                && clockNs.getAsLong() - stateChangeNs > UNUSED_TIMEOUT_NS;
    }

    GroupState getState() {
        return state;
    }

    GroupMembership getMembership() {
        List<GroupMembership.Member> storedMembers =
                members.values().stream().map(ConsumerGroupMember::toStored).toList();
        return new GroupMembership(generation, protocolType, protocolName, storedMembers);
    }

    String getProtocolType() {
        return protocolType;
    }

    long getSizeInBytes() {
        return members.values().stream()
                .mapToLong(ConsumerGroupMember::getSizeInBytes)
                .sum();
    }

    static JoinGroupResponseData createJoinError(Errors error) {
        return new JoinGroupResponseData().setErrorCode(error.code());
    }

    private Errors checkJoin(ConsumerGroupMember member, String memberProtocolType, boolean isFirstJoin) {
        if (state == GroupState.DEAD) {
            return Errors.NOT_COORDINATOR;
        }
        if (!isFirstJoin && isFenced(member.getId(), member.getInstanceId())) {
            return Errors.FENCED_INSTANCE_ID;
        }
        if (!isFirstJoin && !members.containsKey(member.getId()) && !reservedIds.containsKey(member.getId())) {
            return Errors.UNKNOWN_MEMBER_ID;
        }
        if (findCommonProtocol(member) == null || (!members.isEmpty() && !memberProtocolType.equals(protocolType))) {
            return Errors.INCONSISTENT_GROUP_PROTOCOL;
        }
        if ((isFirstJoin
                        && findStaticMember(member.getInstanceId()) == null
                        && members.size() + reservedIds.size() >= MAX_MEMBER_COUNT)
                || getSizeInBytes() + member.getSizeInBytes() > MAX_GROUP_BYTES) {
            return Errors.GROUP_MAX_SIZE_REACHED;
        }
        return Errors.NONE;
    }

    private Errors checkMember(String memberId, @Nullable String instanceId, int memberGeneration) {
        ConsumerGroupMember member = members.get(memberId);
        if (state == GroupState.DEAD) {
            return Errors.NOT_COORDINATOR;
        }
        if (isFenced(memberId, instanceId)) {
            return Errors.FENCED_INSTANCE_ID;
        }
        if (member == null) {
            return Errors.UNKNOWN_MEMBER_ID;
        }
        if (memberGeneration != generation) {
            return Errors.ILLEGAL_GENERATION;
        }
        member.recordContact(clockNs.getAsLong());
        return Errors.NONE;
    }

    private @Nullable ConsumerGroupMember findStaticMember(@Nullable String instanceId) {
        return instanceId == null
                ? null
                : members.values().stream()
                        .filter(member -> instanceId.equals(member.getInstanceId()))
                        .findFirst()
                        .orElse(null);
    }

    private boolean isFenced(String memberId, @Nullable String instanceId) {
        ConsumerGroupMember staticMember = findStaticMember(instanceId);
        return staticMember != null && !staticMember.getId().equals(memberId);
    }

    /** The first protocol of {@code candidate} that every other member supports. */
    private @Nullable String findCommonProtocol(ConsumerGroupMember candidate) {
        ConsumerGroupMember predecessor = findStaticMember(candidate.getInstanceId());
        return candidate.getProtocolNames().stream()
                .filter(name -> members.values().stream()
                        .allMatch(other -> other.getId().equals(candidate.getId())
                                || other.equals(predecessor)
                                || other.getProtocolNames().contains(name)))
                .findFirst()
                .orElse(null);
    }

    private boolean removeMembers(Predicate<ConsumerGroupMember> condition) {
        List<ConsumerGroupMember> removed =
                members.values().stream().filter(condition).toList();
        if (removed.isEmpty() || state == GroupState.DEAD) {
            return false;
        }
        for (ConsumerGroupMember member : removed) {
            members.remove(member.getId());
            failRequests(member, Errors.UNKNOWN_MEMBER_ID);
        }
        startRebalance();
        return true;
    }

    private void startRebalance() {
        long nowNs = clockNs.getAsLong();
        if (state != GroupState.PREPARING_REBALANCE) {
            earliestJoinEndNs = nowNs + (state == GroupState.EMPTY ? INITIAL_JOIN_DELAY_NS : 0);
            setState(GroupState.PREPARING_REBALANCE);
            members.values()
                    .forEach(member -> loop.executeTask(member.answerSync(Errors.REBALANCE_IN_PROGRESS, nowNs)));
        }
        tryCompleteJoin();
    }

    private void tryCompleteJoin() {
        long nowNs = clockNs.getAsLong();
        if (state != GroupState.PREPARING_REBALANCE
                || pendingIdCount > 0
                || nowNs - earliestJoinEndNs < 0
                || !isJoinComplete(nowNs)) {
            return;
        }
        generation = generation == Integer.MAX_VALUE ? 1 : generation + 1;
        if (members.isEmpty()) {
            setState(GroupState.EMPTY);
            storeMembership(getMembership(), () -> {});
            return;
        }
        setState(GroupState.COMPLETING_REBALANCE);
        // An absent static member cannot be the leader.
        setMembers(members.values().stream()
                .sorted(Comparator.comparing(member -> !member.isJoining()))
                .toList());
        members.values().forEach(ConsumerGroupMember::clearAssignment);
        ConsumerGroupMember leader = members.values().iterator().next();
        // Each join has checked that a common protocol remains.
        protocolName = Objects.requireNonNull(findCommonProtocol(leader));
        for (ConsumerGroupMember member : members.values()) {
            loop.executeTask(member.answerJoin(createJoinResponse(member, leader.getId()), nowNs));
        }
    }

    private boolean isJoinComplete(long nowNs) {
        return members.values().stream().allMatch(ConsumerGroupMember::isJoining)
                || (isRebalanceOverdue(nowNs)
                        && members.values().stream().anyMatch(ConsumerGroupMember::isJoining)
                        && members.values().stream()
                                .allMatch(member -> member.isJoining() || member.getInstanceId() != null));
    }

    private JoinGroupResponseData createJoinResponse(ConsumerGroupMember member, String leaderId) {
        return new JoinGroupResponseData()
                .setGenerationId(generation)
                .setProtocolType(protocolType)
                .setProtocolName(protocolName)
                .setLeader(leaderId)
                .setMembers(member.getId().equals(leaderId) ? listSubscriptions() : List.of());
    }

    private List<JoinGroupResponseMember> listSubscriptions() {
        return getMembership().members().stream()
                .map(member -> new JoinGroupResponseMember()
                        .setMemberId(member.id())
                        .setGroupInstanceId(member.instanceId())
                        .setMetadata(member.getSubscription(protocolName)))
                .toList();
    }

    private void setMembers(List<ConsumerGroupMember> newMembers) {
        members.clear();
        newMembers.forEach(member -> members.put(member.getId(), member));
    }

    /** No member starts on its assignment before it is durable, so the next node never continues an older one. */
    private void storeAssignments(List<SyncGroupRequestAssignment> assignments) {
        for (SyncGroupRequestAssignment assignment : assignments) {
            ConsumerGroupMember member = members.get(assignment.memberId());
            if (member != null) {
                member.setAssignment(assignment.assignment());
            }
        }
        int storedGeneration = generation;
        storeMembership(getMembership(), () -> {
            if (state == GroupState.COMPLETING_REBALANCE && generation == storedGeneration) {
                setState(GroupState.STABLE);
                members.values()
                        .forEach(member -> loop.executeTask(member.answerSync(Errors.NONE, clockNs.getAsLong())));
            }
        });
    }

    private void failRequests(ConsumerGroupMember member, Errors error) {
        loop.executeTask(member.answerJoin(createJoinError(error), clockNs.getAsLong()));
        loop.executeTask(member.answerSync(error, clockNs.getAsLong()));
    }

    private boolean isRebalanceOverdue(long nowNs) {
        return members.values().stream().allMatch(member -> nowNs - stateChangeNs > member.getRebalanceTimeoutNs());
    }

    private String getLeaderId() {
        return members.keySet().iterator().next();
    }

    private void setState(GroupState newState) {
        state = newState;
        stateChangeNs = clockNs.getAsLong();
    }
}
