package dev.gangway.log.service;

import dev.gangway.log.replication.LocalNode;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The producers that have not returned to some input shard of the cluster since its leader changed. Such a producer may
 * wait for the former leader until its request times out, and blocks for all partitions once its buffer is full.
 */
final class AbsentProducers {
    /** A stock producer's {@code delivery.timeout.ms}, after which its buffer holds nothing for the former leader. */
    static final long TIMEOUT_MS = 120_000;

    /** Limits the producers that one shard waits for, and each list of a report. */
    static final int MAX_PRODUCER_COUNT = 1024;

    /** Below a job's producer timeout, and above the silence after which a leader's shards are an outage. */
    private static final long REPORT_LIFETIME_MS = 1_000;

    private final LocalNode node;
    private final Map<String, Report> reportsByNodeId = new TreeMap<>();

    /** Both arrays are sorted. */
    @SuppressWarnings("ArrayRecordComponent") // The record is never compared.
    private record Report(long receivedNs, long[] producerIds, long[] relayedProducerIds) {}

    AbsentProducers(LocalNode node) {
        this.node = node;
    }

    static long[] sortAndLimit(LongStream producerIds) {
        return producerIds.distinct().limit(MAX_PRODUCER_COUNT).sorted().toArray();
    }

    void updateReports(long[] localProducerIds) {
        reportsByNodeId.values().removeIf(report -> node.getElapsedMs(report.receivedNs) > REPORT_LIFETIME_MS);
        addReport(node.getId(), localProducerIds, new long[0]);
    }

    void addReport(String senderId, long[] producerIds, long[] relayedProducerIds) {
        if (producerIds.length + relayedProducerIds.length == 0) {
            reportsByNodeId.remove(senderId);
        } else {
            reportsByNodeId.put(senderId, new Report(node.getNanoTime(), producerIds, relayedProducerIds));
        }
    }

    /** Only first-hand reports are relayed, so none can circulate. */
    long[] findRelayedProducerIds() {
        return sortAndLimit(reportsByNodeId.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(node.getId()))
                .flatMapToLong(entry -> Arrays.stream(entry.getValue().producerIds)));
    }

    boolean isAbsent(long producerId) {
        for (Report report : reportsByNodeId.values()) {
            if (Arrays.binarySearch(report.producerIds, producerId) >= 0
                    || Arrays.binarySearch(report.relayedProducerIds, producerId) >= 0) {
                return true;
            }
        }
        return false;
    }
}
