package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.LogSession;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.TailDelays;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the leaders of the live jobs' shards to the replicas with the lowest {@linkplain TailDelays tail delay}. Every row waits for each
 * input leader and for one output leader, but for no single follower. Moves at one time delay the same rows, so they are made in
 * <em>rounds</em>, and only if a round saves more delay than it causes. See journal/decisions/fast-leaders.md.
 */
final class FastLeaderPlanner {
    /** The cost of a round's elections: the delay that they add to rows, in ms, times the seconds of rows. {@link MoveCosts} covers any stall. */
    private static final double ROUND_COST_MS_S = 5;

    /** A round must repay its cost within this time, and within the time since the previous round. */
    private static final long MAX_PAYBACK_PERIOD_MS = 60_000;

    /** A node's mean delay, as a share of its tail delay. */
    private static final double MEAN_DELAY_SHARE = 0.25;

    /** Two nodes are equally fast unless their delays differ by both of these. */
    private static final double MIN_GAIN_MS = 10;

    private static final double MIN_GAIN_FACTOR = 2;

    /** A node leads at most this multiple of an even share of each kind of shard. */
    private static final int MAX_SHARE_FACTOR = 2;

    /** A node gets no shard that would keep its event loop busier than this. */
    private static final double MAX_BUSY_RATIO = 0.75;

    /** The part of a node's work that it does as a leader, if it leads an even share. */
    private static final double LEADER_WORK_SHARE = 0.5;

    private static final Logger LOG = LoggerFactory.getLogger(FastLeaderPlanner.class);
    private static final List<TopicKind> KINDS_BY_PRIORITY =
            List.of(TopicKind.INPUT, TopicKind.OUTPUT, TopicKind.CHANGELOG);

    record Move(ShardInfo shard, LogSession leader, LogSession successor) {}

    /** The shards that the job with {@code source} reads, or those that it writes. */
    private record ShardGroup(List<ShardInfo> shards, JobSpec.Source source) {}

    private final LeaderClock clock;
    private final Membership membership;
    private final TailDelays delays;
    private final MoveCosts costs;
    private final Function<ShardInfo, List<LogSession>> listReadySuccessors;
    private long lastRoundMs = -MAX_PAYBACK_PERIOD_MS;

    /** {@code listReadySuccessors} returns the followers that could lead a shard at once. */
    FastLeaderPlanner(
            LeaderClock clock,
            Membership membership,
            MoveCosts costs,
            Function<ShardInfo, List<LogSession>> listReadySuccessors) {
        this.clock = clock;
        this.membership = membership;
        this.costs = costs;
        this.listReadySuccessors = listReadySuccessors;
        delays = membership.getTailDelays();
    }

    /** Returns the moves that are due, which the caller must make. Call once in each {@link TailDelays#INTERVAL_MS}. */
    List<Move> planRound(Metadata metadata) {
        List<ShardGroup> groups = listLiveJobGroups(metadata);
        List<ShardInfo> shards = groups.stream()
                .flatMap(group -> group.shards().stream())
                .distinct()
                .toList();
        Predicate<ShardInfo> isSettled = shard -> !costs.hasUnfinishedHandover(shard);
        costs.recordInterval(shards, computeMeanGainsMs(groups, new Draft(shards).planMoves(isSettled)));
        Set<ShardInfo> costlyShards = groups.stream()
                .filter(group -> !costs.isMoveAffordable(group.shards(), group.source()))
                .flatMap(group -> group.shards().stream())
                .collect(Collectors.toSet());
        List<Move> moves = new Draft(shards).planMoves(isSettled.and(shard -> !costlyShards.contains(shard)));
        double gainMs = computeMaxGainMs(moves, TopicKind.INPUT)
                + moves.stream()
                        .filter(move -> move.shard().kind() == TopicKind.OUTPUT)
                        .mapToDouble(move -> computeGainMs(move) / countShardsOfJob(shards, move.shard()))
                        .sum();
        long paybackMs = Math.min(MAX_PAYBACK_PERIOD_MS, clock.getTimeMs() - lastRoundMs);
        if (MEAN_DELAY_SHARE * gainMs * (double) paybackMs / 1000 < ROUND_COST_MS_S) {
            return List.of();
        }
        lastRoundMs = clock.getTimeMs();
        LOG.info("{} shards get faster leaders: gainMs={}", moves.size(), Math.round(gainMs));
        for (Move move : moves) {
            LOG.info(
                    "{} shard {} leaves {} for {}",
                    move.shard().kind(),
                    move.shard().id(),
                    TailDelays.formatFigures(move.leader()),
                    TailDelays.formatFigures(move.successor()));
            delays.recordDemotion(move.leader(), delays.computeDelayMs(move.leader()));
        }
        return moves;
    }

    /** Whether a move of {@code shard} to {@code successor} is likely to add delay. A former delay does not keep it on an overloaded leader. */
    boolean isSlowerSuccessor(ShardInfo shard, LogSession successor) {
        LogSession leader = membership.findLiveLogNode(shard.leader());
        double delayMs =
                isDisplacedForSpeed(shard) ? delays.predictDelayMs(successor) : delays.computeDelayMs(successor);
        return leader != null && delayMs - delays.computeDelayMs(leader) >= MIN_GAIN_MS / 2;
    }

    /** Lower for a faster leader, and equal for about equally fast ones. 0 if the delay is unknown. */
    long computeDelayRank(LogSession node) {
        return (long) (Math.log(Math.max(1, delays.predictDelayMs(node) / MIN_GAIN_MS)) / Math.log(MIN_GAIN_FACTOR));
    }

    /** Whether the shard has left its preferred leader for speed, and the present one has capacity to keep it. */
    boolean isDisplacedForSpeed(ShardInfo shard) {
        LogSession leader = membership.findLiveLogNode(shard.leader());
        return delays.isDemoted(shard.targetReplicas().get(0))
                && leader != null
                && leader.getBusiestThreadRatio() <= MAX_BUSY_RATIO;
    }

    private double computeMaxGainMs(List<Move> moves, TopicKind kind) {
        return moves.stream()
                .filter(move -> move.shard().kind() == kind)
                .mapToDouble(this::computeGainMs)
                .max()
                .orElse(0);
    }

    private double computeGainMs(Move move) {
        return delays.computeDelayMs(move.leader()) - delays.predictDelayMs(move.successor());
    }

    private static long countShardsOfJob(List<ShardInfo> shards, ShardInfo shard) {
        return shards.stream()
                .filter(other -> other.kind() == shard.kind() && other.jobId() == shard.jobId())
                .count();
    }

    private static List<ShardGroup> listLiveJobGroups(Metadata metadata) {
        return metadata.getJobs().stream()
                .filter(job -> job.needsSlots() && job.spec().source().mode() != JobSpec.Mode.BACKFILL)
                .flatMap(job -> streamGroups(metadata, job))
                .toList();
    }

    private static Stream<ShardGroup> streamGroups(Metadata metadata, Job job) {
        Topic input = metadata.findTopic(job.definition().inputTopicId());
        return Stream.of(
                        input == null ? List.<Integer>of() : input.info().shardIds(),
                        job.definition().listShardIds())
                .map(shardIds -> new ShardGroup(
                        shardIds.stream()
                                .map(metadata::findShard)
                                .filter(Objects::nonNull)
                                .toList(),
                        job.spec().source()));
    }

    /** The mean delay that each of {@code moves} would save. Rows still wait for the input leaders that stay. */
    private Map<Integer, Double> computeMeanGainsMs(List<ShardGroup> groups, List<Move> moves) {
        Map<Integer, Move> movesByShardId =
                moves.stream().collect(Collectors.toMap(move -> move.shard().id(), move -> move));
        Map<Integer, Double> gainsMs = new HashMap<>();
        for (ShardGroup group : groups) {
            double remainingMs = group.shards().stream()
                    .filter(shard -> shard.kind() == TopicKind.INPUT && !movesByShardId.containsKey(shard.id()))
                    .flatMap(shard -> Stream.ofNullable(membership.findLiveLogNode(shard.leader())))
                    .mapToDouble(delays::computeDelayMs)
                    .max()
                    .orElse(0);
            for (ShardInfo shard : group.shards()) {
                Move move = movesByShardId.get(shard.id());
                if (move != null) {
                    double gainMs = Math.min(computeGainMs(move), delays.computeDelayMs(move.leader()) - remainingMs);
                    gainsMs.put(shard.id(), MEAN_DELAY_SHARE * gainMs);
                }
            }
        }
        return gainsMs;
    }

    /** The leaders as the moves so far would leave them. */
    private final class Draft {
        private final List<ShardInfo> shards;
        private final LeaderCounts counts;
        private final Map<String, Integer> addedCountsByNodeId = new HashMap<>();
        private final int nodeCount = Math.max(1, membership.getLogNodes().size());

        Draft(List<ShardInfo> shards) {
            this.shards = shards;
            counts = new LeaderCounts(shards);
        }

        /** The slowest leaders have the first choice. */
        List<Move> planMoves(Predicate<ShardInfo> isMovable) {
            List<Move> moves = new ArrayList<>();
            List<LogSession> nodes = membership.getLogNodes().stream()
                    .filter(node -> delays.computeDelayMs(node) >= MIN_GAIN_MS)
                    .sorted(Comparator.comparingDouble(delays::computeDelayMs).reversed())
                    .toList();
            for (TopicKind kind : KINDS_BY_PRIORITY) {
                List<ShardInfo> shardsOfKind =
                        shards.stream().filter(shard -> shard.kind() == kind).toList();
                int maxCount = MAX_SHARE_FACTOR * ((shardsOfKind.size() + nodeCount - 1) / nodeCount);
                for (LogSession leader : nodes) {
                    for (ShardInfo shard : shardsOfKind) {
                        LogSession successor = shard.leader().equals(leader.getNodeId()) && isMovable.test(shard)
                                ? chooseSuccessor(shard, leader, maxCount)
                                : null;
                        if (successor != null) {
                            moves.add(new Move(shard, leader, successor));
                            counts.replaceShard(shard, ShardChanges.appointLeader(shard, successor));
                            addedCountsByNodeId.merge(successor.getNodeId(), 1, Integer::sum);
                        }
                    }
                }
            }
            return moves;
        }

        private @Nullable LogSession chooseSuccessor(ShardInfo shard, LogSession leader, int maxCount) {
            double delayMs = delays.computeDelayMs(leader);
            double maxDelayMs = Math.min(delayMs - MIN_GAIN_MS, delayMs / MIN_GAIN_FACTOR);
            return listReadySuccessors.apply(shard).stream()
                    .filter(node -> delays.predictDelayMs(node) <= maxDelayMs
                            && counts.countShards(node.getNodeId(), shard.kind()) < maxCount
                            && predictBusyRatio(node) <= MAX_BUSY_RATIO)
                    .min(Comparator.comparing((LogSession node) -> !counts.leadsPairedShard(node.getNodeId(), shard))
                            .thenComparingLong(FastLeaderPlanner.this::computeDelayRank)
                            .thenComparingInt(node -> counts.countShards(node.getNodeId()))
                            .thenComparingDouble(delays::predictDelayMs))
                    .orElse(null);
        }

        /** With the shards that this round has given to {@code node}, and one more. */
        private double predictBusyRatio(LogSession node) {
            int addedCount = addedCountsByNodeId.getOrDefault(node.getNodeId(), 0) + 1;
            return node.getBusiestThreadRatio() * (1 + LEADER_WORK_SHARE * addedCount * nodeCount / shards.size());
        }
    }
}
