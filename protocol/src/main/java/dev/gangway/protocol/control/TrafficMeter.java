package dev.gangway.protocol.control;

import dev.gangway.protocol.cluster.ShardReport;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Measures a log node's {@link Traffic}. The node keeps the usual rates, so a new coordinator knows them at once. */
public final class TrafficMeter {
    private static final long RATE_PERIOD_MS = 1_000;

    /** A higher rate becomes the usual one after half as many periods, which is as long as a recovery may take. */
    private static final int MAX_RATE_COUNT = 120;

    private final ByteCounter stored;
    private final ByteCounter read;
    /** Of the replicas that were not recovering at the last report, since such a replica may skip to the tail. */
    private Map<Integer, Long> syncedPositionsByShardId = new HashMap<>();

    private static final class ByteCounter {
        /** In bytes per second, of the last periods. */
        final ArrayDeque<Long> rates = new ArrayDeque<>();

        long totalBytes;
        long periodStartMs;
        long periodStartBytes;
        long medianRate;

        ByteCounter(long nowMs) {
            periodStartMs = nowMs;
        }

        Traffic.Counter createReport(long nowMs) {
            if (nowMs - periodStartMs >= RATE_PERIOD_MS) {
                rates.add(1_000 * (totalBytes - periodStartBytes) / (nowMs - periodStartMs));
                periodStartMs = nowMs;
                periodStartBytes = totalBytes;
                if (rates.size() > MAX_RATE_COUNT) {
                    rates.remove();
                }
                medianRate = rates.stream()
                        .sorted()
                        .skip(rates.size() / 2)
                        .findFirst()
                        .orElseThrow();
            }
            return new Traffic.Counter(totalBytes, medianRate);
        }
    }

    /** All times are monotonic. */
    public TrafficMeter(long nowMs) {
        stored = new ByteCounter(nowMs);
        read = new ByteCounter(nowMs);
    }

    public void addReadBytes(long byteCount) {
        read.totalBytes += byteCount;
    }

    /** {@code shards} are the reports of the same heartbeat. */
    public Traffic createReport(long nowMs, List<ShardReport> shards, boolean omitsUnchangedShards) {
        Map<Integer, Long> positions = omitsUnchangedShards ? syncedPositionsByShardId : new HashMap<>();
        for (ShardReport shard : shards) {
            long position = shard.progress().syncedPosition();
            stored.totalBytes +=
                    Math.max(0, position - syncedPositionsByShardId.getOrDefault(shard.shardId(), position));
            if (shard.state() != ShardReport.State.RECOVERING) {
                positions.put(shard.shardId(), position);
            } else {
                positions.remove(shard.shardId());
            }
        }
        syncedPositionsByShardId = positions;
        return new Traffic(stored.createReport(nowMs), read.createReport(nowMs));
    }
}
