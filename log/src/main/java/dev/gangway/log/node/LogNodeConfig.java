package dev.gangway.log.node;

import dev.gangway.runtime.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one log node.
 *
 * @param host names the machine, so that the coordinator can put a shard's replicas on different ones
 * @param zone names the hosts that may fail together, for the same purpose
 * @param address for workers and other log nodes
 * @param kafkaAddress advertised to Kafka clients
 * @param segmentBytes the largest size at which a shard starts a new segment
 * @param diskLimitBytes the node divides the smaller of this and the disk's available space. Nodes that share a disk
 *     need a limit each
 * @param cacheBytes memory for the newest entries of the shards that the node leads
 * @param heapBytes the size of the heap, and the least size of direct memory. The node's memory budgets are shares of it
 */
public record LogNodeConfig(
        String nodeId,
        String host,
        @Nullable String zone,
        Address address,
        Address kafkaAddress,
        List<Address> coordinators,
        long segmentBytes,
        long diskLimitBytes,
        long cacheBytes,
        long heapBytes) {
    public static final long DEFAULT_SEGMENT_BYTES = 64 << 20;
    public static final long NO_DISK_LIMIT = Long.MAX_VALUE;
    public static final long DEFAULT_CACHE_BYTES = 96 << 20;
    public static final long DEFAULT_HEAP_BYTES = 512 << 20;

    private static final long MAX_SEGMENT_BYTES = 1 << 30;

    public LogNodeConfig {
        if (segmentBytes <= 0 || segmentBytes > MAX_SEGMENT_BYTES) {
            throw new IllegalArgumentException(
                    "segmentBytes=" + segmentBytes + " must be from 1 to " + MAX_SEGMENT_BYTES);
        }
        if (diskLimitBytes <= 0) {
            throw new IllegalArgumentException("diskLimitBytes=" + diskLimitBytes + " must be positive");
        }
        if (cacheBytes < 0) {
            throw new IllegalArgumentException("cacheBytes=" + cacheBytes + " must not be negative");
        }
    }

    /** Uses the default segment and cache sizes, and no disk limit. */
    public LogNodeConfig(
            String nodeId, String host, Address address, Address kafkaAddress, List<Address> coordinators) {
        this(
                nodeId,
                host,
                null,
                address,
                kafkaAddress,
                coordinators,
                DEFAULT_SEGMENT_BYTES,
                NO_DISK_LIMIT,
                DEFAULT_CACHE_BYTES,
                DEFAULT_HEAP_BYTES);
    }

    public LogNodeConfig withZone(@Nullable String newZone) {
        return new LogNodeConfig(
                nodeId,
                host,
                newZone,
                address,
                kafkaAddress,
                coordinators,
                segmentBytes,
                diskLimitBytes,
                cacheBytes,
                heapBytes);
    }

    public LogNodeConfig withSegmentBytes(long bytes) {
        return new LogNodeConfig(
                nodeId, host, zone, address, kafkaAddress, coordinators, bytes, diskLimitBytes, cacheBytes, heapBytes);
    }

    public LogNodeConfig withDiskLimitBytes(long bytes) {
        return new LogNodeConfig(
                nodeId, host, zone, address, kafkaAddress, coordinators, segmentBytes, bytes, cacheBytes, heapBytes);
    }

    public LogNodeConfig withCacheBytes(long bytes) {
        return new LogNodeConfig(
                nodeId,
                host,
                zone,
                address,
                kafkaAddress,
                coordinators,
                segmentBytes,
                diskLimitBytes,
                bytes,
                heapBytes);
    }

    public LogNodeConfig withHeapBytes(long bytes) {
        return new LogNodeConfig(
                nodeId,
                host,
                zone,
                address,
                kafkaAddress,
                coordinators,
                segmentBytes,
                diskLimitBytes,
                cacheBytes,
                bytes);
    }
}
