package dev.gangway.log.kafka.group;

import dev.gangway.log.kafka.topology.ClusterView;
import dev.gangway.log.kafka.topology.ClusterViewCache;
import dev.gangway.log.kafka.wire.KafkaRequest;
import dev.gangway.log.service.PartitionService;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.control.ConsumerOffset;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.GroupMembership;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which log node serves each consumer group, and caches the groups of this node.
 *
 * <p>The coordinators store offsets and membership, so a group is loaded on its first request and can be dropped at any
 * time. All groups are dropped when the topology changes, since another node may have served them in between.
 */
public final class GroupRegistry {

    private static final int MAX_GROUP_COUNT = 16_384;
    private static final long MAX_TOTAL_BYTES = 64 << 20;
    private static final long TICK_INTERVAL_NS = 100_000_000;

    private final PartitionService service;
    private final ClusterViewCache views;
    private final EventLoop loop;
    private final Map<String, ConsumerGroup> groups = new LinkedHashMap<>();
    private final Map<String, List<Lookup>> lookupsAwaitingLoad = new LinkedHashMap<>();
    private @Nullable ClusterView viewOfGroups;
    private boolean tickScheduled;

    public GroupRegistry(PartitionService service, ClusterViewCache views, EventLoop loop) {
        this.service = service;
        this.views = views;
        this.loop = loop;
    }

    /** Rendezvous hashing: a node's failure moves only its own groups. */
    @Nullable
    LogNodeInfo findServingNode(String groupId) {
        return views.getView().getLiveNodes().stream()
                .max(Comparator.comparingLong(node ->
                        new SplittableRandom((long) groupId.hashCode() << Integer.SIZE | node.brokerId()).nextLong()))
                .orElse(null);
    }

    boolean isServedLocally(String groupId) {
        LogNodeInfo servingNode = findServingNode(groupId);
        return servingNode != null && views.getView().isLocal(servingNode);
    }

    Map<String, ConsumerGroup> getLoadedGroups() {
        dropGroupsOfOlderView();
        return Collections.unmodifiableMap(groups);
    }

    /** Whether any node may serve {@code request}. */
    static Errors checkPermission(KafkaRequest<?> request, String groupId) {
        if (!request.getPermissions().canUseGroup(groupId)) {
            return Errors.GROUP_AUTHORIZATION_FAILED;
        }
        return groupId.isEmpty() || groupId.length() > ConsumerOffset.MAX_GROUP_ID_LENGTH
                ? Errors.INVALID_GROUP_ID
                : Errors.NONE;
    }

    /** Calls exactly one of {@code onGroup} and {@code onError}. */
    void findGroup(KafkaRequest<?> request, String groupId, Consumer<ConsumerGroup> onGroup, Consumer<Errors> onError) {
        dropGroupsOfOlderView();
        Errors error = checkPermission(request, groupId);
        ConsumerGroup group = groups.get(groupId);
        if (error != Errors.NONE) {
            onError.accept(error);
        } else if (!isServedLocally(groupId)) {
            onError.accept(Errors.NOT_COORDINATOR);
        } else if (group != null) {
            onGroup.accept(group);
        } else if (groups.size() + lookupsAwaitingLoad.size() >= MAX_GROUP_COUNT) {
            onError.accept(Errors.COORDINATOR_NOT_AVAILABLE);
        } else {
            loadGroup(groupId, new Lookup(onGroup, onError));
        }
    }

    boolean isMemoryExhausted() {
        return groups.values().stream().mapToLong(ConsumerGroup::getSizeInBytes).sum() > MAX_TOTAL_BYTES;
    }

    private void loadGroup(String groupId, Lookup lookup) {
        List<Lookup> lookups = lookupsAwaitingLoad.computeIfAbsent(groupId, key -> new ArrayList<>());
        lookups.add(lookup);
        if (lookups.size() > 1) {
            return;
        }
        ClusterView view = views.getView();
        service.requestCoordinator(requestId -> new NodeMessage.FetchOffsets(requestId, groupId), reply -> {
            lookupsAwaitingLoad.remove(groupId);
            if (reply.status() != Reply.Status.OK || !views.isCurrent(view)) {
                lookups.forEach(waiting -> waiting.onError().accept(Errors.COORDINATOR_NOT_AVAILABLE));
                return;
            }
            ConsumerGroup group = new ConsumerGroup(
                    reply.membership(), loop, (membership, onStored) -> storeMembership(groupId, membership, onStored));
            groups.put(groupId, group);
            scheduleTick();
            lookups.forEach(waiting -> waiting.onGroup().accept(group));
        });
    }

    /** After a failure the stored membership is unknown, so the group is loaded again. */
    private void storeMembership(String groupId, GroupMembership membership, Runnable onStored) {
        ConsumerGroup group = groups.get(groupId);
        service.requestCoordinator(
                requestId -> new NodeMessage.StoreMembership(requestId, groupId, membership), reply -> {
                    if (reply.status() == Reply.Status.OK) {
                        onStored.run();
                    } else if (group != null && groups.remove(groupId, group)) {
                        group.close();
                    }
                });
    }

    private void dropGroupsOfOlderView() {
        if (viewOfGroups == null || !views.isCurrent(viewOfGroups)) {
            viewOfGroups = views.getView();
            List<ConsumerGroup> dropped = List.copyOf(groups.values());
            groups.clear();
            dropped.forEach(ConsumerGroup::close);
        }
    }

    private void scheduleTick() {
        if (tickScheduled || groups.isEmpty()) {
            return;
        }
        tickScheduled = true;
        loop.scheduleTask(TICK_INTERVAL_NS, () -> {
            tickScheduled = false;
            dropGroupsOfOlderView();
            List.copyOf(groups.values()).forEach(ConsumerGroup::checkTimeouts);
            groups.values().removeIf(ConsumerGroup::isUnused);
            scheduleTick();
        });
    }

    private record Lookup(Consumer<ConsumerGroup> onGroup, Consumer<Errors> onError) {}
}
