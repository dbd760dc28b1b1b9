package dev.gangway.log.kafka.group;

import dev.gangway.log.kafka.topology.ClusterView;
import dev.gangway.log.kafka.topology.ClusterViewCache;
import dev.gangway.log.kafka.wire.KafkaRequest;
import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.control.ConsumerOffset;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.GroupMembership;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.wire.VersionRange;
import dev.gangway.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which log node serves each consumer group, and caches the groups of this node.
 *
 * <p>The coordinators store offsets and membership, so a group is loaded on its first request and can be dropped at any
 * time. The coordinator refuses the changes of a group that was loaded before another node changed it. After a change of
 * the topology, the next request checks that first.
 */
public final class GroupRegistry {

    private static final int MAX_GROUP_COUNT = 16_384;
    private static final long MAX_TOTAL_BYTES = 64 << 20;

    private final PartitionService service;
    private final ClusterViewCache views;
    private final EventLoop loop;
    private final GroupClock clock;
    private final Map<String, LoadedGroup> groups = new LinkedHashMap<>();
    private final Map<String, List<Lookup>> lookupsAwaitingLoad = new LinkedHashMap<>();
    private @Nullable ClusterView viewOfGroups;
    private boolean tickScheduled;

    public GroupRegistry(PartitionService service, ClusterViewCache views, EventLoop loop) {
        this.service = service;
        this.views = views;
        this.loop = loop;
        clock = new GroupClock(loop);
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
        dropMovedGroups();
        Map<String, ConsumerGroup> loadedGroups = new LinkedHashMap<>();
        groups.forEach((groupId, loaded) -> loadedGroups.put(groupId, loaded.group));
        return loadedGroups;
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
        findGroupToRead(
                request,
                groupId,
                group -> {
                    group.startDeferredSessions();
                    onGroup.accept(group);
                },
                onError);
    }

    /** Like {@link #findGroup}, but does not start the sessions of a loaded group's members while they may wait for a silent node. */
    void findGroupToRead(
            KafkaRequest<?> request, String groupId, Consumer<ConsumerGroup> onGroup, Consumer<Errors> onError) {
        lookUpGroup(request, groupId, new Lookup(loaded -> onGroup.accept(loaded.group), onError));
    }

    /** Like {@link #findGroup}, but {@code onGroup} runs again whenever its change must be sent again. */
    void findGroupToChange(
            KafkaRequest<?> request,
            String groupId,
            BiConsumer<ConsumerGroup, GroupChangeSender> onGroup,
            Consumer<Errors> onError) {
        Runnable retry = () -> findGroupToChange(request, groupId, onGroup, onError);
        Consumer<LoadedGroup> change = loaded -> {
            loaded.group.startDeferredSessions();
            onGroup.accept(
                    loaded.group,
                    (factory, callback) -> request.getChangeSender()
                            .sendChange(
                                    (requestId, origin) -> factory.createMessage(requestId, loaded.version, origin),
                                    retry,
                                    reply -> {
                                        if (reply.status() == Reply.Status.STALE) {
                                            dropGroup(loaded);
                                            retry.run();
                                        } else {
                                            callback.accept(reply);
                                        }
                                    }));
        };
        lookUpGroup(request, groupId, new Lookup(change, onError));
    }

    private void lookUpGroup(KafkaRequest<?> request, String groupId, Lookup lookup) {
        dropMovedGroups();
        Errors error = checkPermission(request, groupId);
        LoadedGroup loaded = groups.get(groupId);
        if (error != Errors.NONE) {
            lookup.onError().accept(error);
        } else if (!isServedLocally(groupId)) {
            lookup.onError().accept(Errors.NOT_COORDINATOR);
        } else if (loaded != null && views.isCurrent(loaded.validatedView)) {
            lookup.onGroup().accept(loaded);
        } else if (loaded == null && groups.size() + lookupsAwaitingLoad.size() >= MAX_GROUP_COUNT) {
            lookup.onError().accept(Errors.COORDINATOR_NOT_AVAILABLE);
        } else {
            List<Lookup> lookups = lookupsAwaitingLoad.computeIfAbsent(groupId, key -> new ArrayList<>());
            lookups.add(lookup);
            if (lookups.size() == 1 && loaded == null) {
                loadGroup(groupId);
            } else if (lookups.size() == 1 && loaded != null) {
                validateGroup(loaded);
            }
        }
    }

    boolean isMemoryExhausted() {
        return groups.values().stream()
                        .mapToLong(loaded -> loaded.group.getSizeInBytes())
                        .sum()
                > MAX_TOTAL_BYTES;
    }

    private void loadGroup(String groupId) {
        ClusterView view = views.getView();
        service.requestCoordinator(requestId -> new NodeMessage.FetchOffsets(requestId, groupId), reply -> {
            dropMovedGroups();
            if (reply.status() == Reply.Status.OK && isServedLocally(groupId)) {
                // After a change of the topology, the next request validates the group.
                groups.put(groupId, new LoadedGroup(groupId, reply, view));
                scheduleTick();
            }
            completeLookups(groupId, groups.get(groupId));
        });
    }

    /** This node may have missed a topology in which another one served the group. */
    private void validateGroup(LoadedGroup loaded) {
        ClusterView view = views.getView();
        LongFunction<NodeMessage> check = requestId -> new NodeMessage.CommitOffsets(
                requestId, loaded.version, new NodeMessage.Origin(0, 0, false), loaded.id, "", List.of());
        service.requestCoordinator(check, reply -> {
            if (reply.status() == Reply.Status.STALE || loaded.group.getState() == GroupState.DEAD) {
                dropGroup(loaded);
                loadGroup(loaded.id);
            } else if (reply.status() == Reply.Status.OK) {
                loaded.validatedView = view;
                completeLookups(loaded.id, loaded);
            } else {
                // Members cannot reach their group meanwhile, so their sessions start again at the next load.
                dropGroup(loaded);
                completeLookups(loaded.id, null);
            }
        });
    }

    private void completeLookups(String groupId, @Nullable LoadedGroup loaded) {
        for (Lookup lookup : Objects.requireNonNull(lookupsAwaitingLoad.remove(groupId))) {
            if (loaded == null) {
                lookup.onError().accept(Errors.COORDINATOR_NOT_AVAILABLE);
            } else {
                lookup.onGroup().accept(loaded);
            }
        }
    }

    /** After a failure the stored membership is unknown, so the group is loaded again. */
    private void storeMembership(LoadedGroup loaded, GroupMembership membership, Runnable onStored) {
        LogTopology topology = service.getTopology();
        GroupMembership stored = topology != null && topology.supportsVersion(VersionRange.VERSION_8)
                ? membership
                : membership.removeHosts();
        LongFunction<NodeMessage> change =
                requestId -> new NodeMessage.StoreMembership(requestId, loaded.version, loaded.id, stored);
        service.requestCoordinator(change, reply -> {
            if (reply.status() == Reply.Status.OK) {
                onStored.run();
            } else if (reply.status() == Reply.Status.INVALID) {
                dropGroup(loaded, Errors.GROUP_MAX_SIZE_REACHED);
            } else {
                dropGroup(loaded);
            }
        });
    }

    private void dropGroup(LoadedGroup loaded) {
        dropGroup(loaded, Errors.NOT_COORDINATOR);
    }

    private void dropGroup(LoadedGroup loaded, Errors error) {
        if (groups.remove(loaded.id, loaded)) {
            loaded.group.close(error);
        }
    }

    private void dropMovedGroups() {
        if (viewOfGroups == null || !views.isCurrent(viewOfGroups)) {
            viewOfGroups = views.getView();
            groups.values().stream()
                    .filter(loaded -> !isServedLocally(loaded.id))
                    .toList()
                    .forEach(this::dropGroup);
        }
    }

    private void scheduleTick() {
        if (tickScheduled || groups.isEmpty()) {
            return;
        }
        tickScheduled = true;
        loop.scheduleTask(GroupClock.TICK_INTERVAL_NS, () -> {
            tickScheduled = false;
            dropMovedGroups();
            for (LoadedGroup loaded : List.copyOf(groups.values())) {
                if (!service.hasSilentPeer()) {
                    loaded.group.startDeferredSessions();
                }
                loaded.group.checkTimeouts();
                if (loaded.group.isUnused()) {
                    dropGroup(loaded);
                }
            }
            scheduleTick();
        });
    }

    /** Sends a client's change of one group to the coordinator. */
    interface GroupChangeSender {
        void sendChange(ChangeFactory factory, Consumer<Reply> callback);
    }

    interface ChangeFactory {
        NodeMessage createMessage(long requestId, long groupVersion, NodeMessage.Origin origin);
    }

    private record Lookup(Consumer<LoadedGroup> onGroup, Consumer<Errors> onError) {}

    private final class LoadedGroup {
        final String id;
        final long version;
        final ConsumerGroup group;
        ClusterView validatedView;

        LoadedGroup(String id, Reply stored, ClusterView view) {
            this.id = id;
            version = stored.version();
            validatedView = view;
            group = new ConsumerGroup(
                    stored.membership(),
                    loop,
                    clock::getRunningTimeNs,
                    (membership, onStored) -> storeMembership(this, membership, onStored));
            group.deferSessions();
        }
    }
}
