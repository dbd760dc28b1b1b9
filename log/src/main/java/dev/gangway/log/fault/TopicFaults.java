package dev.gangway.log.fault;

import dev.gangway.protocol.log.Fault;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What this node remembers about one input topic. It outlives the terms of the topic's shards. Times are monotonic. */
final class TopicFaults {
    /** Bounds the rate of log events. The hold of one refusal covers those that follow it this closely. */
    static final long REFUSAL_INTERVAL_MS = 100;

    /** A lack of space is one fault while clients retry. */
    private static final long NO_SPACE_MEMORY_MS = RefusalAges.RETRY_INTERVAL_MS;

    /** By then, producers that use all partitions know a new leader, and no refusals by the former one's host are assumed. */
    private static final long LEADER_DISCOVERY_MS = FaultDetector.UNSEEN_REFUSAL_PERIOD_MS + 1_000;

    private static final long LEADER_REFRESH_DURATION_MS = 2_000;

    /** The default of stock clients. */
    static final long MAX_METADATA_AGE_MS = 300_000;

    final int id;
    final RefusalAges refusalAges = new RefusalAges();
    final OverloadPeriod overload = new OverloadPeriod();

    /** When a former process or address fell silent, by the peer that reports it. The silence continues if that peer ends. */
    final Map<String, Long> formerSilenceStartsByReporterMs = new HashMap<>();

    /** The running time at which a node last led a shard of the topic, by its id. */
    final Map<String, Long> leadingTimesMs = new HashMap<>();

    /**
     * From when each {@linkplain RestartWaits restart wait} counts, by the time at which a process that has vanished fell silent.
     * Clients may still wait on its connections.
     */
    final Map<Long, Long> waitOriginsByStartMs = new TreeMap<>();

    /** The duration of the last unavailability that has ended. */
    long unavailableMs;

    /** The age of the batch in the last recorded refusal. */
    long refusedAgeMs;

    /** The last change of a leader, also one that was no fault. */
    @Nullable
    Long leaderChangeMs;

    boolean written;

    private final Map<Fault, Long> lastTimesMs = new EnumMap<>(Fault.class);
    private long irregularUntilMs = Long.MIN_VALUE;
    private long longestSilenceMs;
    private long leaderRefreshEndMs = Long.MIN_VALUE;

    /** Null unless the metadata of the topic's producers may name a silent node. */
    private @Nullable Set<Long> refreshedConnectionIds;

    TopicFaults(int id) {
        this.id = id;
    }

    void setMetadataStale(boolean stale) {
        refreshedConnectionIds = stale ? Objects.requireNonNullElseGet(refreshedConnectionIds, HashSet::new) : null;
    }

    /**
     * Whether the refresh that follows a change of a leader is in progress. It begins with the first refusal that shows that
     * producers find the new leader one by one, each with a hold of its own.
     */
    boolean updateLeaderRefresh(long nowMs) {
        Long changeMs = leaderChangeMs;
        if (changeMs != null
                && leaderRefreshEndMs < changeMs + LEADER_DISCOVERY_MS
                && nowMs - changeMs < MAX_METADATA_AGE_MS
                && hasOccurredSince(Fault.REFUSAL, changeMs + LEADER_DISCOVERY_MS)) {
            leaderRefreshEndMs = nowMs + LEADER_REFRESH_DURATION_MS;
        }
        return nowMs < leaderRefreshEndMs;
    }

    boolean claimMetadataRefresh(long connectionId) {
        return refreshedConnectionIds != null && refreshedConnectionIds.add(connectionId);
    }

    void recordFault(Fault fault, long nowMs) {
        lastTimesMs.put(fault, nowMs);
    }

    /** Call in each tick. Beyond the default {@code failover_timeout}, no reader waits for a silence. */
    void updateSilence(long silenceMs, long nowMs) {
        if (silenceMs != FaultDetector.NO_SILENCE) {
            longestSilenceMs = Math.max(longestSilenceMs, silenceMs);
        } else if (longestSilenceMs > 0) {
            if (longestSilenceMs < FaultDetector.FAILOVER_TIMEOUT_MS) {
                refusalAges.recordDelay(longestSilenceMs, nowMs);
            }
            longestSilenceMs = 0;
        }
    }

    /** Clients could not reach a node for {@code durationMs}, and may be backing off. */
    void recordReconnect(long durationMs, long nowMs) {
        recordFault(Fault.RECONNECT, nowMs);
        refusalAges.recordFault(durationMs, FaultDetector.RECONNECT_TIMEOUT_MS, nowMs);
    }

    void recordUnreachability(long silenceStartMs) {
        recordUnreachability(silenceStartMs, silenceStartMs);
    }

    void recordUnreachability(long silenceStartMs, long waitOriginMs) {
        waitOriginsByStartMs.merge(silenceStartMs, waitOriginMs, Math::max);
    }

    /** Returns false if an earlier refusal stands for this one. */
    boolean recordRefusal(boolean noSpace, long ageMs, long nowMs) {
        Fault fault = noSpace ? Fault.NO_SPACE : Fault.REFUSAL;
        boolean isRepeated = hasOccurredSince(fault, nowMs - REFUSAL_INTERVAL_MS);
        if (isRepeated && (noSpace || ageMs <= refusedAgeMs + REFUSAL_INTERVAL_MS)) {
            return false;
        }
        refusedAgeMs = noSpace ? refusedAgeMs : ageMs;
        recordFault(fault, nowMs);
        return true;
    }

    /** When each fault last occurred or ended. */
    Map<Fault, Long> getLastTimesMs() {
        return lastTimesMs;
    }

    boolean lacksSpace(long nowMs) {
        return hasOccurredSince(Fault.NO_SPACE, nowMs - NO_SPACE_MEMORY_MS);
    }

    boolean hasOccurredSince(Fault fault, long sinceMs) {
        return lastTimesMs.getOrDefault(fault, Long.MIN_VALUE) > sinceMs;
    }

    void extendIrregularPeriod(long untilMs) {
        irregularUntilMs = Math.max(irregularUntilMs, untilMs);
    }

    long getIrregularForMs(long nowMs) {
        return Math.max(nowMs, irregularUntilMs) - nowMs;
    }
}
