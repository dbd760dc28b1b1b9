package dev.gangway.log.kafka.group;

import dev.gangway.protocol.control.GroupMembership;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A member of a {@link ConsumerGroup}, with the request that it is waiting on, if any. */
final class ConsumerGroupMember {
    private static final int OVERHEAD_BYTES = 128;
    private static final String GENERATION_SEPARATOR = "-g";
    private static final byte[] NO_ASSIGNMENT = new byte[0];

    private final String id;

    /** The {@code group.instance.id} of a static member. */
    private final @Nullable String instanceId;

    private final String clientId;
    private final @Nullable String clientHost;
    private final int sessionTimeoutMs;
    private final int rebalanceTimeoutMs;

    /** The subscription for each assignment protocol, in the member's order of preference. */
    private final Map<String, byte[]> subscriptions = new LinkedHashMap<>();

    private byte[] assignment = NO_ASSIGNMENT;
    private long lastContactNs;
    private @Nullable Consumer<JoinGroupResponseData> joinCallback;
    private @Nullable Consumer<SyncGroupResponseData> syncCallback;

    ConsumerGroupMember(
            String id,
            String clientId,
            String clientHost,
            JoinGroupRequestData request,
            Consumer<JoinGroupResponseData> callback) {
        this.id = id;
        instanceId = request.groupInstanceId();
        this.clientId = clientId;
        this.clientHost = clientHost;
        sessionTimeoutMs = request.sessionTimeoutMs();
        rebalanceTimeoutMs = Math.max(request.rebalanceTimeoutMs(), request.sessionTimeoutMs());
        request.protocols().forEach(protocol -> subscriptions.put(protocol.name(), protocol.metadata()));
        joinCallback = callback;
    }

    ConsumerGroupMember(GroupMembership.Member stored, long nowNs) {
        id = stored.id();
        instanceId = stored.instanceId();
        clientId = stored.clientId();
        clientHost = stored.clientHost();
        sessionTimeoutMs = stored.sessionTimeoutMs();
        rebalanceTimeoutMs = stored.rebalanceTimeoutMs();
        stored.protocols().forEach(protocol -> subscriptions.put(protocol.name(), protocol.subscription()));
        assignment = stored.assignment();
        lastContactNs = nowNs;
    }

    /** The id ends with the group's {@code generation} at the first join, which is thus stored with it. */
    static String createId(RandomGenerator random, int generation) {
        return new UUID(random.nextLong(), random.nextLong()) + GENERATION_SEPARATOR + generation;
    }

    /** A static member that restarts may keep its predecessor's {@code generation}. The ids of 0.4.0 do not tell. */
    boolean mayHavePredecessorIn(int generation) {
        int index = id.indexOf(GENERATION_SEPARATOR);
        // An id that was stored during a rebalance may be of a later generation.
        return instanceId != null
                && (index < 0 || Integer.parseInt(id.substring(index + GENERATION_SEPARATOR.length())) >= generation);
    }

    GroupMembership.Member toStored() {
        List<GroupMembership.Protocol> protocols = subscriptions.entrySet().stream()
                .map(entry -> new GroupMembership.Protocol(entry.getKey(), entry.getValue()))
                .toList();
        return new GroupMembership.Member(
                id, instanceId, clientId, sessionTimeoutMs, rebalanceTimeoutMs, protocols, assignment, clientHost);
    }

    @Nullable
    String getInstanceId() {
        return instanceId;
    }

    String getId() {
        return id;
    }

    Set<String> getProtocolNames() {
        return subscriptions.keySet();
    }

    /** Whether both joined with equal instance ids, timeouts and subscriptions, in the same order of preference. */
    boolean hasSameSettings(ConsumerGroupMember other) {
        return Objects.equals(instanceId, other.instanceId)
                && sessionTimeoutMs == other.sessionTimeoutMs
                && rebalanceTimeoutMs == other.rebalanceTimeoutMs
                && List.copyOf(getProtocolNames()).equals(List.copyOf(other.getProtocolNames()))
                && getProtocolNames().stream()
                        .allMatch(name -> Arrays.equals(subscriptions.get(name), other.subscriptions.get(name)));
    }

    /** Empty unless the member has a subscription for {@code protocolName} in the format of Kafka's consumers. */
    Set<String> getTopics(String protocolName) {
        return parseElements(
                toStored().getSubscription(protocolName),
                buffer -> ConsumerProtocol.deserializeSubscription(buffer).topics());
    }

    /** A client may send any {@code bytes}, and Kafka's parsers throw a plain RuntimeException for most invalid ones. */
    private static <T> Set<T> parseElements(byte[] bytes, Function<ByteBuffer, List<T>> parser) {
        try {
            return new LinkedHashSet<>(parser.apply(ByteBuffer.wrap(bytes)));
        } catch (RuntimeException e) {
            return Set.of();
        }
    }

    long getRebalanceTimeoutNs() {
        return TimeUnit.MILLISECONDS.toNanos(rebalanceTimeoutMs);
    }

    long getSizeInBytes() {
        long size = (long) OVERHEAD_BYTES + Utils.utf8Length(clientId) + assignment.length;
        size += instanceId == null ? 0 : Utils.utf8Length(instanceId);
        for (Map.Entry<String, byte[]> entry : subscriptions.entrySet()) {
            size += OVERHEAD_BYTES + entry.getKey().length() + entry.getValue().length;
        }
        return size;
    }

    /** False if the assignment is not in the format of Kafka's consumers. */
    boolean ownsPartitions(List<TopicPartition> partitions) {
        return parseElements(
                        assignment,
                        buffer -> ConsumerProtocol.deserializeAssignment(buffer).partitions())
                .containsAll(partitions);
    }

    byte[] getAssignment() {
        return assignment;
    }

    void clearAssignment() {
        assignment = NO_ASSIGNMENT;
    }

    void setAssignment(byte[] newAssignment) {
        assignment = newAssignment;
    }

    void recordContact(long nowNs) {
        lastContactNs = nowNs;
    }

    int getSessionTimeoutMs() {
        return sessionTimeoutMs;
    }

    /** A member sends no heartbeat while it waits for a response. */
    boolean isExpired(long nowNs) {
        return !isJoining() && !isSyncing() && nowNs - lastContactNs > TimeUnit.MILLISECONDS.toNanos(sessionTimeoutMs);
    }

    boolean isJoining() {
        return joinCallback != null;
    }

    boolean isSyncing() {
        return syncCallback != null;
    }

    /** Returns the action that sends the response. */
    Runnable answerJoin(JoinGroupResponseData response, long nowNs) {
        Consumer<JoinGroupResponseData> callback = joinCallback;
        joinCallback = null;
        if (callback == null) {
            return () -> {};
        }
        recordContact(nowNs);
        return () -> callback.accept(response.setMemberId(id));
    }

    void awaitAssignment(Consumer<SyncGroupResponseData> callback) {
        syncCallback = callback;
    }

    /** Returns the action that sends the response. */
    Runnable answerSync(Errors error, long nowNs) {
        Consumer<SyncGroupResponseData> callback = syncCallback;
        syncCallback = null;
        if (callback == null) {
            return () -> {};
        }
        recordContact(nowNs);
        SyncGroupResponseData response = new SyncGroupResponseData()
                .setErrorCode(error.code())
                .setAssignment(error == Errors.NONE ? assignment : NO_ASSIGNMENT);
        return () -> callback.accept(response);
    }
}
