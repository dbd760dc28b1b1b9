package dev.gangway.log.service;

import dev.gangway.log.replication.Replica;
import dev.gangway.log.replication.SpaceReport;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.runtime.Disk;
import java.util.Arrays;
import java.util.Collection;

/**
 * Divides the node's disk between the kinds of shards. Input and output are trimmed to their shares. Changelogs use
 * what their jobs pin. Producers are refused while there is still space for jobs to commit, which is what frees space.
 */
final class DiskBudget {
    private static final double INPUT_SHARE = 0.4;
    private static final double OUTPUT_SHARE = 0.25;
    private static final double MAX_PINNED_INPUT_SHARE = 0.5;
    private static final double MAX_TOTAL_SHARE = 0.9;
    private static final double RESERVE_SHARE = 0.05;
    private static final long MAX_RESERVE_BYTES = 4L << 30;
    private static final long MIN_DISK_BYTES = 64 << 20;

    private final Disk disk;
    private final long limitBytes;

    /** Never decreases, even at a restart, so another program that fills the disk causes refusals, not deletions. */
    private long diskBytes;

    private SpaceReport report = new SpaceReport(Long.MAX_VALUE, Long.MAX_VALUE, false);

    DiskBudget(Disk disk, long limitBytes) {
        this.disk = disk;
        this.limitBytes = limitBytes;
    }

    void updateUsage(Collection<Replica> replicas) {
        long usedBytes = replicas.stream().mapToLong(Replica::getSizeBytes).sum();
        diskBytes = Math.max(diskBytes, usedBytes + disk.getFreeBytes());
        long capacityBytes = getCapacityBytes();
        long[] inputSizes = getSortedSizes(replicas, TopicKind.INPUT);
        boolean full = Arrays.stream(inputSizes).sum() > MAX_PINNED_INPUT_SHARE * capacityBytes
                || usedBytes > MAX_TOTAL_SHARE * capacityBytes
                || disk.getFreeBytes() <= Math.min(MAX_RESERVE_BYTES, (long) (RESERVE_SHARE * capacityBytes));
        // Changelogs above their share reduce the others, or the total would stay at the limit for good.
        long changelogBytes =
                Arrays.stream(getSortedSizes(replicas, TopicKind.CHANGELOG)).sum();
        double remainingBytes = Math.max(0, (MAX_TOTAL_SHARE - RESERVE_SHARE) * capacityBytes - changelogBytes);
        double baseBytes = Math.min((double) capacityBytes, remainingBytes / (INPUT_SHARE + OUTPUT_SHARE));
        report = !hasEverHadSpace()
                ? new SpaceReport(Long.MAX_VALUE, Long.MAX_VALUE, true)
                : new SpaceReport(
                        findShardLimit(inputSizes, (long) (INPUT_SHARE * baseBytes)),
                        findShardLimit(getSortedSizes(replicas, TopicKind.OUTPUT), (long) (OUTPUT_SHARE * baseBytes)),
                        full);
    }

    /** A disk that was full from the start says nothing about its capacity, so nothing is deleted to fit it. */
    private boolean hasEverHadSpace() {
        return diskBytes >= Math.min(MIN_DISK_BYTES, disk.getTotalBytes() / 100);
    }

    private static long[] getSortedSizes(Collection<Replica> replicas, TopicKind kind) {
        return replicas.stream()
                .filter(replica -> replica.getShard().kind() == kind)
                .mapToLong(Replica::getSizeBytes)
                .sorted()
                .toArray();
    }

    /** Max-min fairness: shards below an equal part keep their size, and the larger ones divide the rest. */
    private static long findShardLimit(long[] sortedSizes, long shareBytes) {
        long remainingBytes = shareBytes;
        for (int index = 0; index < sortedSizes.length - 1; index++) {
            long equalPartBytes = remainingBytes / (sortedSizes.length - index);
            if (sortedSizes[index] > equalPartBytes) {
                return equalPartBytes;
            }
            remainingBytes -= sortedSizes[index];
        }
        return remainingBytes;
    }

    SpaceReport getReport() {
        return report;
    }

    long getCapacityBytes() {
        return Math.min(limitBytes, Math.min(diskBytes, disk.getTotalBytes()));
    }

    long getDiskBytes() {
        return diskBytes;
    }

    void restoreDiskBytes(long bytes) {
        diskBytes = bytes;
    }

    long getFreeBytes(long usedBytes) {
        return Math.max(0, Math.min(disk.getFreeBytes(), getCapacityBytes() - usedBytes));
    }
}
