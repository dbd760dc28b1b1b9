package dev.gangway.worker.lookup;

import static java.util.Objects.requireNonNull;

import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.stage.DeferredState;
import dev.gangway.protocol.admin.LookupCounts;
import dev.gangway.protocol.cluster.LookupRoute;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.Permissions;
import dev.gangway.worker.state.VersionedKeyGroup;
import io.netty.util.collection.LongObjectHashMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sends each lookup to the owner of its key group, and repeats it until it has an answer or its timeout has passed. With two copies of a
 * job, repetitions alternate between them. The worker asks for routes at the first session that may read a topic, and a timer runs only while lookups are pending.
 *
 * <p>Thread ownership: the worker's lookup loop.
 */
public final class LookupRouter {
    /** The keys of all sessions that are not yet delivered. Further requests are refused. */
    static final int MAX_ADMITTED_KEYS = 1 << 15;

    /** The unanswered keys of the current tick at which the server stops decoding. Older ones wait for a window end or for a fault, and so do not count. */
    private static final int MAX_RECENT_KEYS = 256;

    /** For a request without a timeout of its own. It covers a first connection, a collection, and the detection of a paused worker. */
    static final long DEFAULT_TIMEOUT_MS = 1_000;

    /** Replaces it when the only owner has no state, since the session's later answers wait too. It covers a planned move. */
    private static final long MISSING_STATE_TIMEOUT_MS = 100;

    /** Replaces it when the watermark has jumped, as at the end of a hold. An idle job reports a commit within three of its intervals. */
    private static final long COMMIT_TIMEOUT_MS = 2_000;

    /** Consecutive ids would form one run in the table of pending lookups, which each removal scans. */
    private static final long ID_INCREMENT = 0x9E3779B97F4A7C15L;

    private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long MAX_RETRY_INTERVAL_NS = LookupResponder.WAIT_NS * 4 / 5;

    /** The {@link RecentAnswers} of all stages have about this many slots. */
    private static final int TOTAL_SLOT_COUNT = 1 << 17;

    private static final int MAX_STAGE_SLOT_COUNT = 1 << 15;

    private final Environment environment;
    private final LookupCounter counter;
    private final Map<String, LookupStage> stagesByTopic = new HashMap<>();

    /** The highest answer of the stages that an update has removed. The topic's next stage continues from it. */
    private final Map<Integer, Long> formerWindowEndsByTopicId = new HashMap<>();

    private final Map<Address, OwnerLink> linksByAddress = new LinkedHashMap<>();
    private final LongObjectHashMap<Lookup> pendingById = new LongObjectHashMap<>();
    private @Nullable Consumer<LookupRouter> routeSubscriber;

    /** Null until the coordinator has sent them. */
    private @Nullable Map<String, LookupRoute> routesByTopic;

    /** From then on, the routes may lead to state that the job has left behind. */
    private long leaseEndNs;

    private long nextId;
    private int admittedKeyCount;
    private int recentKeyCount;
    private long tickCount;
    private Runnable capacityListener = () -> {};
    private boolean tickScheduled;

    /** {@code routeSubscriber} runs once, and causes the calls of {@link #updateRoutes} and {@link #renewLease}. */
    public LookupRouter(
            Environment environment, Consumer<LookupRouter> routeSubscriber, Consumer<LookupCounts> countsListener) {
        this.environment = environment;
        counter = new LookupCounter(environment.loop(), countsListener);
        this.routeSubscriber = routeSubscriber;
        leaseEndNs = environment.loop().getNanoTime();
    }

    public EventLoop getLoop() {
        return environment.loop();
    }

    public LookupSession openSession(Permissions permissions) {
        if (routeSubscriber != null && !permissions.consumeTopicPatterns().isEmpty()) {
            routeSubscriber.accept(this);
            routeSubscriber = null;
        }
        return new LookupSession(this, counter, permissions);
    }

    /** Passes the counts to their listener, which also gets them after each change. */
    public void reportCounts() {
        counter.reportCounts();
    }

    public boolean isSaturated() {
        return recentKeyCount >= MAX_RECENT_KEYS;
    }

    /** {@code listener} runs in a task of its own after the end of each saturation. */
    public void setCapacityListener(Runnable listener) {
        capacityListener = listener;
    }

    public void updateRoutes(List<LookupRoute> routes) {
        routesByTopic = routes.stream().collect(Collectors.toMap(LookupRoute::outputTopic, route -> route));
        for (LookupStage stage : List.copyOf(stagesByTopic.values())) {
            if (!stage.tryUpdateRoute(routesByTopic.get(stage.getRoute().outputTopic()))) {
                removeStage(stage);
            }
        }
        Set<Address> unusedAddresses = new LinkedHashSet<>(linksByAddress.keySet());
        routes.forEach(route -> route.copies().forEach(copy -> copy.members().forEach(unusedAddresses::remove)));
        unusedAddresses.forEach(
                address -> requireNonNull(linksByAddress.remove(address)).close());
        resendLookups();
    }

    /** Lookups may use the routes until {@code endNs}. */
    public void renewLease(long endNs) {
        boolean hadLease = hasLease(getLoop().getNanoTime());
        leaseEndNs = endNs;
        if (!hadLease) {
            resendLookups();
        }
    }

    private boolean hasLease(long nowNs) {
        return nowNs - leaseEndNs < 0;
    }

    private void resendLookups() {
        for (Lookup lookup : List.copyOf(pendingById.values())) {
            lookup.sendCount = 0;
            sendLookup(lookup);
        }
    }

    /** Forgets the routes and all of the earlier answers but their window ends, after the cluster has gone back to an older state. */
    public void discardHistory() {
        routesByTopic = null;
        List.copyOf(stagesByTopic.values()).forEach(this::removeStage);
    }

    private void removeStage(LookupStage stage) {
        stagesByTopic.remove(stage.getRoute().outputTopic());
        formerWindowEndsByTopicId.put(
                stage.getRoute().outputTopicId(), stage.getRecentAnswers().getMaxWindowEnd());
    }

    void releaseKeys(int keyCount) {
        admittedKeyCount -= keyCount;
    }

    /** Returns false if the server is overloaded. */
    boolean tryAdmitKeys(int keyCount) {
        boolean fits = admittedKeyCount + keyCount <= MAX_ADMITTED_KEYS;
        admittedKeyCount += fits ? keyCount : 0;
        return fits;
    }

    /** Its session is notified when {@code lookup} is complete, which may be within this call. */
    void startLookup(Lookup lookup) {
        lookup.results = null;
        lookup.sendCount = 0;
        lookup.id = nextId += ID_INCREMENT;
        pendingById.put(lookup.id, lookup);
        lookup.startTick = tickCount;
        recentKeyCount++;
        sendLookup(lookup);
        scheduleTick();
    }

    /** Has no effect unless {@code lookup} is pending. */
    void cancelLookup(Lookup lookup) {
        if (pendingById.remove(lookup.id) != null && lookup.startTick == tickCount) {
            setRecentKeyCount(recentKeyCount - 1);
        }
        if (lookup.link != null) {
            lookup.link.removeLookup(lookup);
            lookup.link = null;
        }
    }

    /** False if an update has replaced the stage, whose successor may have given newer answers. */
    boolean isCurrent(LookupStage stage) {
        return stage.equals(stagesByTopic.get(stage.getRoute().outputTopic()));
    }

    void handleReply(LookupFrames.Reply reply) {
        Lookup lookup = pendingById.get(reply.id());
        if (lookup == null || !hasLease(getLoop().getNanoTime())) {
            return;
        }
        if (LookupResponder.hasReached(reply.windowEnd(), lookup.minWindowEnd)) {
            lookup.windowEnd = reply.windowEnd();
            lookup.results = reply.results();
            completeLookup(lookup);
            return;
        }
        lookup.stateMissing = reply.windowEnd() == DeferredState.NO_WINDOW_END;
        lookup.windowEnd = Math.max(lookup.windowEnd, reply.windowEnd());
        int copyCount = lookup.getStage().getRoute().copies().size();
        if (lookup.stateMissing && lookup.sendCount < copyCount) {
            sendLookup(lookup);
        } else if (reply.windowEnd() > VersionedKeyGroup.AWAITS_COMMIT
                && lookup.request.timeoutMs() == 0
                && reply.windowEnd() < lookup.request.minWindowEnd()) {
            failLookup(lookup, LookupError.Kind.UNAVAILABLE, describeWait(lookup));
        } else if (copyCount == 1) {
            // The owner replies again as soon as it can.
            lookup.retryNs = getLoop().getNanoTime() + MAX_RETRY_INTERVAL_NS;
        }
    }

    void handleLinkFailure(OwnerLink link) {
        for (Lookup lookup : List.copyOf(pendingById.values())) {
            if (link.equals(lookup.link)) {
                sendLookup(lookup);
            }
        }
    }

    private void sendLookup(Lookup lookup) {
        long nowNs = getLoop().getNanoTime();
        if (!pendingById.containsKey(lookup.id)
                || routesByTopic == null
                || !hasLease(nowNs)
                || !resolveStage(lookup, routesByTopic)) {
            return;
        }
        List<LookupRoute.Copy> copies = lookup.getStage().getRoute().copies();
        lookup.keyGroup = Key.computeKeyGroup(lookup.keyHash, copies.get(0).owners().length);
        LookupRoute.Copy copy = copies.get(lookup.sendCount % copies.size());
        LookupRoute.Copy otherCopy = copies.get((lookup.sendCount + 1) % copies.size());
        OwnerLink link = getOrCreateLink(copy, lookup.keyGroup);
        if (!link.isResponsive(nowNs)
                && getOrCreateLink(otherCopy, lookup.keyGroup).isResponsive(nowNs)) {
            copy = otherCopy;
            link = getOrCreateLink(copy, lookup.keyGroup);
        }
        if (lookup.link != null && !lookup.link.equals(link)) {
            lookup.link.removeLookup(lookup);
        }
        lookup.link = link;
        lookup.jobId = copy.jobId();
        lookup.stateMissing |= link.hasFailed();
        lookup.retryNs = nowNs
                + Math.min(
                        MAX_RETRY_INTERVAL_NS,
                        OwnerLink.SLOW_NS << Math.min(lookup.sendCount / copies.size(), Byte.SIZE));
        lookup.sendCount++;
        link.addLookup(lookup, nowNs);
    }

    /** Returns false if the lookup has failed. Otherwise its stage is current, and has a copy. */
    private boolean resolveStage(Lookup lookup, Map<String, LookupRoute> routes) {
        String topic = lookup.name.outputTopic();
        LookupRoute route = routes.get(topic);
        if (route == null) {
            // A client that has swapped the topic and the key would otherwise get the key into its own log.
            failLookup(lookup, LookupError.Kind.NOT_FOUND, "no window stage writes that output topic");
            return false;
        } else if (route.copies().isEmpty()) {
            failLookup(
                    lookup,
                    route.retriable() ? LookupError.Kind.UNAVAILABLE : LookupError.Kind.NOT_FOUND,
                    topic + ": " + route.unavailableReason());
            return false;
        }
        LookupStage stage = stagesByTopic.get(topic);
        if (stage == null) {
            stage = new LookupStage(
                    route,
                    new RecentAnswers(
                            Math.min(MAX_STAGE_SLOT_COUNT, TOTAL_SLOT_COUNT / routes.size()),
                            formerWindowEndsByTopicId.getOrDefault(route.outputTopicId(), Long.MIN_VALUE)));
            stagesByTopic.put(topic, stage);
        }
        if (lookup.stage != null && !lookup.stage.equals(stage)) {
            // A reply of the former stage must not find the lookup.
            cancelLookup(lookup);
            lookup.stage = null;
            startLookup(lookup);
            return false;
        }
        try {
            if (lookup.stage == null) {
                stage.assignKey(lookup);
            }
            return true;
        } catch (MalformedDataException e) {
            failLookup(lookup, LookupError.Kind.INVALID, "invalid key of " + topic + ": " + e.getMessage());
            return false;
        }
    }

    private OwnerLink getOrCreateLink(LookupRoute.Copy copy, int keyGroup) {
        Address address = copy.members().get(copy.owners()[keyGroup]);
        OwnerLink link = linksByAddress.get(address);
        if (link == null) {
            link = new OwnerLink(environment, address, this);
            linksByAddress.put(address, link);
        }
        return link;
    }

    private void setRecentKeyCount(int count) {
        if (isSaturated() && count < MAX_RECENT_KEYS) {
            getLoop().executeTask(capacityListener);
        }
        recentKeyCount = count;
    }

    private void scheduleTick() {
        if (!tickScheduled && !pendingById.isEmpty()) {
            tickScheduled = true;
            // Replies that have arrived during a pause of this process come before the timeouts.
            getLoop().scheduleTask(TICK_NS, () -> getLoop().executeAfterReads(this::checkTimeouts));
        }
    }

    private void checkTimeouts() {
        tickScheduled = false;
        tickCount++;
        setRecentKeyCount(0);
        long nowNs = getLoop().getNanoTime();
        List<Lookup> dueLookups = pendingById.values().stream()
                .filter(lookup -> hasTimedOut(lookup, nowNs) || (lookup.link != null && nowNs >= lookup.retryNs))
                .toList();
        for (Lookup lookup : dueLookups) {
            if (!hasTimedOut(lookup, nowNs)) {
                sendLookup(lookup);
            } else if (pendingById.containsKey(lookup.id)) {
                failLookup(lookup, LookupError.Kind.UNAVAILABLE, describeWait(lookup));
            }
        }
        scheduleTick();
    }

    private static boolean hasTimedOut(Lookup lookup, long nowNs) {
        long timeoutMs = lookup.request.timeoutMs();
        if (timeoutMs == 0) {
            boolean lacksOnlyCopy =
                    lookup.stateMissing && lookup.getStage().getRoute().copies().size() == 1;
            timeoutMs = lacksOnlyCopy
                    ? MISSING_STATE_TIMEOUT_MS
                    : lookup.windowEnd == VersionedKeyGroup.AWAITS_COMMIT ? COMMIT_TIMEOUT_MS : DEFAULT_TIMEOUT_MS;
        }
        return nowNs - lookup.startNs >= TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    }

    private String describeWait(Lookup lookup) {
        if (lookup.stage == null || !hasLease(getLoop().getNanoTime())) {
            return "this worker has not reached the active coordinator";
        }
        String cause;
        if (lookup.stateMissing) {
            cause = "the state of the key's key group is not ready";
        } else if (lookup.windowEnd == DeferredState.NO_WINDOW_END) {
            cause = "the worker that has the key's state has not answered";
        } else if (lookup.windowEnd == VersionedKeyGroup.AWAITS_COMMIT) {
            cause = "the state is over " + LookupRoute.MAX_LEAD_MS + " ms beyond the job's last commit";
        } else {
            cause = "window_end=" + lookup.windowEnd + " has not reached min_window_end=" + lookup.minWindowEnd;
        }
        return lookup.name.outputTopic() + ": " + cause;
    }

    private void failLookup(Lookup lookup, LookupError.Kind kind, String message) {
        lookup.error = new LookupError(kind, message);
        completeLookup(lookup);
    }

    private void completeLookup(Lookup lookup) {
        cancelLookup(lookup);
        lookup.session.scheduleDelivery();
    }
}
