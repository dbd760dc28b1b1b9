package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.membership.TailDelays;
import dev.gangway.protocol.cluster.HandoverCost;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides whether a leader change that stalls rows is worth that stall. Nobody knows for how long a host stays slow, so its shards
 * move once it has cost their rows as much as the move and the later return would. See journal/decisions/move-costs.md.
 */
final class MoveCosts {
    /** The default {@code fetch.error.backoff.ms} of librdkafka, and the hold for a producer that backs off for 100 ms. */
    private static final long BACKOFF_STALL_MS = 500;

    /** A leader must have been slow for this multiple of the stall, so that stalls delay less than 1% of the rows. */
    private static final long MIN_SLOW_TIME_FACTOR = 100;

    /** The share of a loss that remains after an interval in which the shard has no faster successor. */
    private static final double LOSS_DECAY_FACTOR = 0.9;

    /** The other log nodes report a longer pause as a silence, which holds the watermark. */
    private static final long MAX_UNHELD_PAUSE_MS = 400;

    private final ShardHealth health;
    private Map<Integer, Loss> lossesByShardId = Map.of();

    /** What a leader has added to the rows' delay: ms times seconds of rows, over {@code durationMs}. */
    private record Loss(long leaderEpoch, double delayMsS, double durationMs) {
        Loss addInterval(double meanDelayMs) {
            return meanDelayMs > 0
                    ? new Loss(
                            leaderEpoch,
                            delayMsS + meanDelayMs * TailDelays.INTERVAL_MS / 1000,
                            durationMs + TailDelays.INTERVAL_MS)
                    : new Loss(leaderEpoch, delayMsS * LOSS_DECAY_FACTOR, durationMs * LOSS_DECAY_FACTOR);
        }
    }

    MoveCosts(ShardHealth health) {
        this.health = health;
    }

    /** Call once in each {@link TailDelays#INTERVAL_MS}, with the mean delay that a move would save each shard's rows. */
    void recordInterval(List<ShardInfo> shards, Map<Integer, Double> meanGainsMsByShardId) {
        Map<Integer, Loss> losses = new HashMap<>();
        for (ShardInfo shard : shards) {
            losses.put(shard.id(), getLoss(shard).addInterval(meanGainsMsByShardId.getOrDefault(shard.id(), 0.0)));
        }
        lossesByShardId = losses;
    }

    private Loss getLoss(ShardInfo shard) {
        Loss loss = lossesByShardId.get(shard.id());
        return loss != null && loss.leaderEpoch == shard.leaderEpoch() ? loss : new Loss(shard.leaderEpoch(), 0, 0);
    }

    /** Whether {@code shards}, which the job with {@code source} reads or writes, may move now. They then share one stall. */
    boolean isMoveAffordable(List<ShardInfo> shards, JobSpec.Source source) {
        if (shards.stream().anyMatch(shard -> risksLateRecords(shard, source))) {
            return false;
        }
        long stallMs = shards.stream()
                .mapToLong(shard -> predictStallMs(shard, source))
                .max()
                .orElse(0);
        // The rows of one stall wait for half of it on average, and the return is a second stall.
        double costMsS = (double) stallMs * stallMs / 1000;
        return shards.stream()
                .map(this::getLoss)
                .anyMatch(loss -> loss.delayMsS >= costMsS && loss.durationMs >= MIN_SLOW_TIME_FACTOR * stallMs);
    }

    /** A slow host pauses, and no read clock covers a request that waits in a former leader's socket after the read passes. */
    private boolean risksLateRecords(ShardInfo shard, JobSpec.Source source) {
        HandoverCost cost = findCost(shard);
        return shard.kind() == TopicKind.INPUT
                && cost != HandoverCost.NONE
                && cost != HandoverCost.UNFINISHED_HANDOVER
                && source.eventTimeField() != null
                && source.maxOutOfOrdernessMs() < MAX_UNHELD_PAUSE_MS;
    }

    /** Whether another change of the leader would turn the last one into a fault. */
    boolean hasUnfinishedHandover(ShardInfo shard) {
        return findCost(shard) == HandoverCost.UNFINISHED_HANDOVER;
    }

    private long predictStallMs(ShardInfo shard, JobSpec.Source source) {
        return switch (findCost(shard)) {
            // Such a shard stays, and the others of its topic have the same clients.
            case UNFINISHED_HANDOVER -> 0;
            case NONE, LATE_REDIRECT -> 0;
            case BACKOFF -> BACKOFF_STALL_MS;
            case PRODUCER_TIMEOUT -> Math.max(BACKOFF_STALL_MS, source.producerTimeoutMs());
            case RETRY_TIMEOUT -> Math.max(source.retryTimeoutMs(), source.producerTimeoutMs());
        };
    }

    /** Before cluster version 8, no leader forwards requests or reports its clients. */
    private HandoverCost findCost(ShardInfo shard) {
        ShardReport report = health.findServingReport(shard);
        if (report == null) {
            return HandoverCost.UNFINISHED_HANDOVER;
        } else if (report.handoverCost() != null) {
            return report.handoverCost();
        }
        return switch (shard.kind()) {
            case INPUT -> HandoverCost.RETRY_TIMEOUT;
            case OUTPUT -> HandoverCost.BACKOFF;
            case CHANGELOG -> HandoverCost.NONE;
        };
    }
}
