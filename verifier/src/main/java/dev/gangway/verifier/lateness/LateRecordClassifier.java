package dev.gangway.verifier.lateness;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Attributes late records to their application or to one of the four exceptions of the guarantees. It uses only what
 * the clients saw and the times of the outages. A late record proves that the watermark's wait ended before it arrived.
 */
public final class LateRecordClassifier {
    /** A record that is ready later than this after an outage's end was not delayed by it. */
    private static final long MAX_RECONNECT_MS = 13_000;

    private static final int PRODUCERS_PER_SLOW_RETRY = 100;

    private record Connection(Outage outage, int producer, int partition) {}

    private final SendRecord sendRecord;
    private final List<Outage> outages;
    private final long maxOutOfOrdernessMs;
    private final long failoverTimeoutMs;

    public LateRecordClassifier(
            SendRecord sendRecord, List<Outage> outages, long maxOutOfOrdernessMs, long failoverTimeoutMs) {
        this.sendRecord = sendRecord;
        this.outages = outages.stream()
                .sorted(Comparator.comparingLong(Outage::startMs).reversed())
                .toList();
        this.maxOutOfOrdernessMs = maxOutOfOrdernessMs;
        this.failoverTimeoutMs = failoverTimeoutMs;
    }

    /** Returns the cause of each of {@code lateSends}, which belong to the send record, in their order. */
    public List<LateCause> classifySends(List<Send> lateSends) {
        Map<Connection, Long> firstRetriesMs = findTimelyRetries(new HashSet<>(lateSends));
        List<LateCause> causes = new ArrayList<>();
        Map<Outage, Set<Integer>> slowProducers = new HashMap<>();
        for (Send send : lateSends) {
            LateCause cause = classifySend(send, firstRetriesMs);
            causes.add(cause);
            if (cause == LateCause.SLOW_RETRY) {
                slowProducers
                        .computeIfAbsent(findOutage(send).orElseThrow(), unused -> new HashSet<>())
                        .add(send.producer());
            }
        }
        int maxSlowCount = sendRecord.producerCount() / PRODUCERS_PER_SLOW_RETRY;
        for (int index = 0; index < causes.size(); index++) {
            if (causes.get(index) == LateCause.SLOW_RETRY
                    && slowProducers
                                    .getOrDefault(
                                            findOutage(lateSends.get(index)).orElseThrow(), Set.of())
                                    .size()
                            > maxSlowCount) {
                causes.set(index, LateCause.UNEXPLAINED);
            }
        }
        return causes;
    }

    private LateCause classifySend(Send send, Map<Connection, Long> firstRetriesMs) {
        if (isSentLate(send)) {
            return LateCause.SENT_LATE;
        }
        if (outages.stream()
                .anyMatch(outage -> outage.kind() == Outage.Kind.NETWORK
                        && overlapsPeriod(send, outage.startMs(), outage.endMs()))) {
            return LateCause.NETWORK_DELAY;
        }
        if (outages.stream()
                .anyMatch(outage -> outlastsFailoverTimeout(outage)
                        && overlapsPeriod(send, outage.startMs() + failoverTimeoutMs, outage.endMs()))) {
            return LateCause.SILENT_NODE;
        }
        if (send.isFirst() && outages.stream().anyMatch(outage -> wasIdleDuring(send, outage))) {
            return LateCause.IDLE_PRODUCER;
        }
        // After a retry that was in time, the watermark must wait for the rest of the backlog.
        return findOutage(send)
                .map(outage -> new Connection(outage, send.producer(), send.partition()))
                .filter(connection -> firstRetriesMs.getOrDefault(connection, Long.MAX_VALUE) > send.appendTimeMs())
                .map(connection -> LateCause.SLOW_RETRY)
                .orElse(LateCause.UNEXPLAINED);
    }

    private boolean isSentLate(Send send) {
        return send.readyTimeMs() + SendRecord.TRANSIT_MS - send.eventTimeMs() > maxOutOfOrdernessMs;
    }

    private boolean outlastsFailoverTimeout(Outage outage) {
        return outage.kind() == Outage.Kind.SILENCE && outage.endMs() - outage.startMs() > failoverTimeoutMs;
    }

    /** The clients cannot see the end of the wait, so this uses the earliest time at which it may end. */
    private boolean wasIdleDuring(Send send, Outage outage) {
        long minWaitEndMs = outage.kind() == Outage.Kind.SILENCE && !sendRecord.followsRedirects()
                ? Math.min(outage.endMs(), outage.startMs() + failoverTimeoutMs)
                : outage.startMs();
        return outage.kind() != Outage.Kind.NETWORK
                && send.idleSinceMs() <= outage.endMs()
                && send.activeSinceMs() >= outage.startMs()
                && send.readyTimeMs() >= minWaitEndMs;
    }

    /** Returns the first append times of the records that an outage delayed and that were nevertheless on time. */
    private Map<Connection, Long> findTimelyRetries(Set<Send> lateSends) {
        Map<Connection, Long> firstRetriesMs = new HashMap<>();
        for (Send send : sendRecord.sends()) {
            if (!send.isCopy()
                    && send.appendTimeMs() - send.readyTimeMs() > maxOutOfOrdernessMs
                    && !lateSends.contains(send)) {
                findOutage(send)
                        .ifPresent(outage -> firstRetriesMs.merge(
                                new Connection(outage, send.producer(), send.partition()),
                                send.appendTimeMs(),
                                Math::min));
            }
        }
        return firstRetriesMs;
    }

    /** Returns the latest outage that may have delayed {@code send}. */
    private Optional<Outage> findOutage(Send send) {
        return outages.stream()
                .filter(outage -> overlapsPeriod(send, outage.startMs(), outage.endMs() + MAX_RECONNECT_MS))
                .findFirst();
    }

    private static boolean overlapsPeriod(Send send, long startMs, long endMs) {
        return send.appendTimeMs() >= startMs && send.readyTimeMs() <= endMs;
    }
}
