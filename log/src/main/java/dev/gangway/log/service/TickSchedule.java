package dev.gangway.log.service;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which shards get a tick, and keeps what their last ticks found. A shard that no job uses and that has had no activity for a second is
 * <em>dormant</em>, and gets one tick per second until it wakes up. So a tick of the node visits only the active shards.
 */
final class TickSchedule {
    /** A pause of the node is an event of every shard, and thousands of syncs at once would cause the next pause. */
    private static final int EVENT_WRITERS_PER_TICK = 8;

    /** A failover wakes thousands of shards, whose ticks would leave the loop no time for their elections. */
    private static final int MAX_AWAKE_TICK_COUNT = 200;

    private static final int TICKS_PER_SECOND = 20;

    private final NavigableMap<Integer, State> statesById = new TreeMap<>();
    private final NavigableMap<Integer, State> awakeStatesById = new TreeMap<>();
    private final NavigableSet<Integer> inputLeaderIds = new TreeSet<>();
    private final NavigableSet<Integer> availableIds = new TreeSet<>();

    /** The shards whose report may have changed since {@link #pollChangedShards}. */
    private final Map<Integer, Shard> changedShardsById = new TreeMap<>();

    /** The shards that had the last tick, or have woken up since. */
    private final List<State> activeStates = new ArrayList<>();

    private @Nullable List<Integer> availableIdList;
    private int lastAwakeId;
    private int lastWriterId;
    private int lastDormantId;
    private long appendBytesPerSecond;
    private long tickCount;

    private static final class State {
        final int id;
        final Shard shard;
        boolean active;
        int idleTickCount;
        long lastTickCount = -1;
        long appendBytesPerSecond;

        State(Shard shard) {
            this.shard = shard;
            id = shard.getInfo().id();
        }
    }

    void addShard(Shard shard) {
        State state = new State(shard);
        statesById.put(state.id, state);
        shard.getReplica().setWakeUpListener(() -> wakeUp(state));
        awakeStatesById.put(state.id, state);
        markActive(state);
    }

    /** The shard is closed, and wakes up no more. */
    void removeShard(int shardId) {
        State state = statesById.remove(shardId);
        if (state != null) {
            state.shard.getReplica().setWakeUpListener(() -> {});
            appendBytesPerSecond -= state.appendBytesPerSecond;
            awakeStatesById.remove(shardId);
            activeStates.remove(state);
            changedShardsById.remove(shardId);
            inputLeaderIds.remove(shardId);
            setAvailable(shardId, false);
        }
    }

    private void wakeUp(State state) {
        if (state.idleTickCount >= TICKS_PER_SECOND) {
            awakeStatesById.put(state.id, state);
        }
        state.idleTickCount = 0;
        markActive(state);
    }

    private void markActive(State state) {
        if (!state.active) {
            state.active = true;
            activeStates.add(state);
        }
    }

    /** Those that a job uses, and the others in turn. */
    private List<State> selectAwakeStates() {
        List<State> states = new ArrayList<>(awakeStatesById.values());
        if (states.size() > MAX_AWAKE_TICK_COUNT) {
            states.removeIf(state -> !state.shard.isUsedByJob());
            for (int count = 0; count < MAX_AWAKE_TICK_COUNT; count++) {
                lastAwakeId = findNextId(awakeStatesById.navigableKeySet(), lastAwakeId);
                states.add(awakeStatesById.get(lastAwakeId));
            }
        }
        return states;
    }

    private void refreshActiveStates() {
        for (State state : activeStates) {
            changedShardsById.put(state.id, state.shard);
            setAvailable(state.id, state.shard.isAvailableToProducers());
        }
    }

    boolean hasAwakeShard() {
        return !awakeStatesById.isEmpty();
    }

    /** The shards that are not selected as writers write their events only before a batch or a clock entry, or for a job. */
    void tickShards() {
        tickCount++;
        refreshActiveStates();
        activeStates.forEach(state -> state.active = false);
        activeStates.clear();
        List<State> states = selectAwakeStates();
        states.forEach(this::markActive);
        Set<Integer> writerIds = new HashSet<>();
        for (int count = Math.min(EVENT_WRITERS_PER_TICK, inputLeaderIds.size()); count > 0; count--) {
            lastWriterId = findNextId(inputLeaderIds, lastWriterId);
            writerIds.add(lastWriterId);
            states.add(statesById.get(lastWriterId));
        }
        for (long count = (statesById.size() + tickCount % TICKS_PER_SECOND) / TICKS_PER_SECOND; count > 0; count--) {
            lastDormantId = findNextId(statesById.navigableKeySet(), lastDormantId);
            states.add(statesById.get(lastDormantId));
        }
        for (State state : states) {
            if (state.lastTickCount != tickCount) {
                state.lastTickCount = tickCount;
                tickShard(state, writerIds.contains(state.id) || state.shard.isUsedByJob());
            }
        }
    }

    private static int findNextId(NavigableSet<Integer> ids, int previousId) {
        Integer nextId = ids.higher(previousId);
        return nextId == null ? ids.first() : nextId;
    }

    private void tickShard(State state, boolean writesEvents) {
        Shard shard = state.shard;
        shard.handleTick(writesEvents);
        changedShardsById.put(state.id, shard);
        setAvailable(state.id, shard.isAvailableToProducers());
        if (shard.getInputWriter() == null) {
            inputLeaderIds.remove(state.id);
        } else {
            inputLeaderIds.add(state.id);
        }
        RecentAppends appends = shard.getRecentAppends();
        appendBytesPerSecond -= state.appendBytesPerSecond;
        state.appendBytesPerSecond = appends == null ? 0 : appends.getBytesPerSecond();
        appendBytesPerSecond += state.appendBytesPerSecond;
        if (!shard.isIdle()) {
            wakeUp(state);
        } else if (state.idleTickCount < TICKS_PER_SECOND && ++state.idleTickCount == TICKS_PER_SECOND) {
            awakeStatesById.remove(state.id);
        }
    }

    private void setAvailable(int shardId, boolean available) {
        if (available ? availableIds.add(shardId) : availableIds.remove(shardId)) {
            availableIdList = null;
        }
    }

    /** The input shards that accept batches now. The result is the same object while they are the same. */
    List<Integer> findAvailableShardIds() {
        refreshActiveStates();
        if (availableIdList == null) {
            availableIdList = List.copyOf(availableIds);
        }
        return availableIdList;
    }

    /** The shards that have woken up or had a tick since the last call. */
    Collection<Shard> pollChangedShards() {
        refreshActiveStates();
        List<Shard> shards = List.copyOf(changedShardsById.values());
        changedShardsById.clear();
        return shards;
    }

    /** Of the shards that this node leads and that consumers read, as of their last ticks. */
    long getAppendBytesPerSecond() {
        return appendBytesPerSecond;
    }
}
