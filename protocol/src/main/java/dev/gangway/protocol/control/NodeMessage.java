package dev.gangway.protocol.control;

import dev.gangway.protocol.admin.LookupCounts;
import dev.gangway.protocol.cluster.BarrierTrace;
import dev.gangway.protocol.cluster.DiskForecast;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.cluster.InputEnd;
import dev.gangway.protocol.cluster.MemberMetrics;
import dev.gangway.protocol.cluster.MetadataExcerpt;
import dev.gangway.protocol.cluster.MetadataPosition;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.log.LogPosition;
import dev.gangway.protocol.wire.MessageCodec;
import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.ProcessUsage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Messages from a worker or log node to the active coordinator. A session begins with a registration. */
public sealed interface NodeMessage {
    MessageCodec<NodeMessage> CODEC = new MessageCodec<>(
            ControlFormats.VERSION,
            List.of(ControlFormats.EPOCH_PREPARED, ControlFormats.PROBE_REPLY, ControlFormats.WORKER_HEARTBEAT),
            List.of(
                    RegisterWorker.class,
                    RegisterLogNode.class,
                    LogHeartbeat.class,
                    Prepared.class,
                    AttemptFailed.class,
                    Preloaded.class,
                    CreateTopic.class,
                    CommitOffsets.class,
                    FetchOffsets.class,
                    DeleteTopic.class,
                    StoreMembership.class,
                    ListGroups.class,
                    DeleteGroup.class,
                    Reconnecting.class,
                    Restored.class,
                    InputArrived.class,
                    RedirectReport.class,
                    NeedSchemas.class,
                    TaskCrashed.class,
                    FetchJobSchema.class,
                    SubscribeLookupRoutes.class,
                    FindLeader.class,
                    Unreachable.class,
                    FetchVersions.class,
                    FetchJobWatermark.class,
                    UsageReport.class,
                    LookupReport.class,
                    NeedEarlierStart.class,
                    PathChecked.class,
                    OverlapProgress.class));

    record UsageReport(ProcessUsage usage) implements NodeMessage {}

    /** The first message of a connection. */
    sealed interface Registration extends NodeMessage {
        String nodeId();
    }

    /**
     * Opens a worker's session. The coordinator answers with any newer topology, and repeats what it expects of the
     * worker.
     *
     * @param incarnation random for each process start
     * @param loopAddresses the shuffle address of each data loop
     * @param lookupAddress at which clients reach its lookup server; null if it has none
     * @param clusterId of the worker's topology; null if it has none. A different cluster refuses the worker
     * @param topologyVersion of the newest topology that the worker has, or -1
     * @param position at which that topology was sent
     * @param attempts the attempts that the worker holds; the coordinator aborts the outdated ones
     */
    record RegisterWorker(
            String nodeId,
            long incarnation,
            String host,
            @Nullable String zone,
            int slotCount,
            List<Address> loopAddresses,
            @Nullable Address lookupAddress,
            long memoryLimitBytes,
            @Nullable String clusterId,
            long topologyVersion,
            MetadataPosition position,
            List<Long> attempts,
            VersionRange versions)
            implements Registration {}

    /**
     * Opens a log node's session.
     *
     * @param metadata null if the data directory is empty. A different cluster refuses the node
     * @param storedShardIds the shards that have files in the data directory
     * @param hasOpenShards whether this process runs replicas
     * @param startPosition of the first assignment that this process has received; null without one
     * @param committedPositions those that the node has committed, and that the coordinators may not have recorded; null for none
     */
    record RegisterLogNode(
            String nodeId,
            long incarnation,
            String host,
            @Nullable String zone,
            Address address,
            Address kafkaAddress,
            @Nullable MetadataExcerpt metadata,
            List<Integer> storedShardIds,
            boolean hasOpenShards,
            VersionRange versions,
            @Since(VersionRange.VERSION_8) @Nullable MetadataPosition startPosition,
            @Since(VersionRange.VERSION_8) @Nullable List<ShardPosition> committedPositions)
            implements Registration {
        /** Returns this registration with the {@linkplain MetadataExcerpt#createSummary summary} of {@code metadata}. */
        public RegisterLogNode createSummary() {
            return new RegisterLogNode(
                    nodeId,
                    incarnation,
                    host,
                    zone,
                    address,
                    kafkaAddress,
                    metadata == null ? null : metadata.createSummary(),
                    storedShardIds,
                    hasOpenShards,
                    versions,
                    startPosition,
                    committedPositions);
        }
    }

    /**
     * The only message of a connection from the inactive coordinator {@code nodeId}. It opens no session.
     *
     * @param redirectedNodeIds the nodes that have recently tried that coordinator, and so are running
     */
    record RedirectReport(String nodeId, List<String> redirectedNodeIds) implements Registration {}

    /** Opens no session. Any coordinator, the active one too, answers with {@link CoordinatorMessage.NotLeader}. */
    record FindLeader(String nodeId) implements Registration {}

    /** From the active coordinator {@code nodeId}. Another answers with {@link CoordinatorMessage.Versions}, and opens no session. */
    record FetchVersions(String nodeId) implements Registration {}

    /** Sent every {@link CoordinatorSession#HEARTBEAT_INTERVAL_MS}, or less often while the worker holds no attempt. */
    record WorkerHeartbeat(long wallClockMs, List<MemberProgress> members) implements NodeMessage {}

    /**
     * What keeps a member's {@code durableWatermark} from advancing.
     *
     * @param stalledMs how long the member has made no progress
     * @param waitingFor the worker or log node ids that it waits for; empty if it is busy itself
     * @param shuffleStep how many hops of the shuffle, over all rounds, have delivered a later barrier to it
     * @param restoring whether it is still reading state from the changelog
     * @param passMs the running time of its longest pass over its key groups since the previous report. A pass has a bounded size
     * @param metrics present about once a second
     * @param seenPositions of the shards that have not advanced since the previous report
     */
    record MemberProgress(
            long attempt,
            int memberIndex,
            long durableWatermark,
            long stalledMs,
            List<String> waitingFor,
            int shuffleStep,
            boolean restoring,
            long passMs,
            @Nullable MemberMetrics metrics,
            List<ShardPosition> seenPositions) {}

    /** The shard has committed its log up to {@code position}. */
    record ShardPosition(int shardId, LogPosition position) {}

    /**
     * Sent every {@link CoordinatorSession#HEARTBEAT_INTERVAL_MS}, and at once when a state or a fence changes.
     *
     * @param unreachablePeers log nodes that do not answer this one
     * @param inputEnds of the replicas that recover or wait, and of all without a serving leader while a log node is down
     * @param clockErrorMs the wall clock minus the log's clock; 0 if they agree; {@link #CLOCK_NOT_READY} while
     *     the node does not know the log's clock
     * @param omitsUnchangedShards whether {@code shards} has only the reports that differ from the connection's last ones
     */
    record LogHeartbeat(
            long wallClockMs,
            long freeDiskBytes,
            long totalDiskBytes,
            List<ShardReport> shards,
            List<String> unreachablePeers,
            List<InputEnd> inputEnds,
            DiskForecast disk,
            long clockErrorMs,
            Traffic traffic,
            boolean omitsUnchangedShards)
            implements NodeMessage {
        public static final long CLOCK_NOT_READY = Long.MIN_VALUE;

        /** Adds the reports that this heartbeat omits. {@code previous} are all reports as of the connection's last one. */
        public LogHeartbeat addUnchangedShards(List<ShardReport> previous) {
            if (!omitsUnchangedShards) {
                return this;
            }
            Map<Integer, ShardReport> changed = new HashMap<>();
            shards.forEach(report -> changed.put(report.shardId(), report));
            List<ShardReport> all = shards.isEmpty()
                    ? previous
                    : previous.stream()
                            .map(report -> changed.getOrDefault(report.shardId(), report))
                            .toList();
            return new LogHeartbeat(
                    wallClockMs,
                    freeDiskBytes,
                    totalDiskBytes,
                    all,
                    unreachablePeers,
                    inputEnds,
                    disk,
                    clockErrorMs,
                    traffic,
                    false);
        }

        public boolean hasLogTime() {
            return wallClockMs != 0 && clockErrorMs != CLOCK_NOT_READY;
        }

        /** {@code clockErrorMs}, or 0 if it is unknown. */
        public long findKnownClockErrorMs() {
            return hasLogTime() ? clockErrorMs : 0;
        }
    }

    /** Answers the {@link CoordinatorMessage.Probe} with {@code timeNs}. */
    record ProbeReply(long timeNs) implements NodeMessage {}

    /** Answers {@link CoordinatorMessage.CheckPath}. The path is not {@code usable} if it is cut, or loses many packets. */
    @Since(VersionRange.VERSION_8)
    record PathChecked(long checkId, String nodeId, boolean usable) implements NodeMessage {}

    /** The node is alive, and is about to close this connection because the coordinator was silent. */
    record Reconnecting() implements NodeMessage {}

    /** The worker has lookup clients, and needs {@link CoordinatorMessage.LookupRoutes} for the rest of this session. */
    record SubscribeLookupRoutes() implements NodeMessage {}

    /** Follows {@link SubscribeLookupRoutes}, and then each second in which the counts have changed. */
    record LookupReport(LookupCounts counts) implements NodeMessage {}

    /** A worker's message about one attempt. */
    sealed interface AttemptReport extends NodeMessage {
        long attempt();
    }

    /** All members of this worker are ready for {@link CoordinatorMessage.Start}. No task has run. */
    record Prepared(long attempt) implements AttemptReport {}

    /**
     * One member has prepared the overlap whose id is {@code attempt}. It has {@code caughtUp} once a barrier beyond the base has
     * arrived from all sources.
     */
    @Since(VersionRange.VERSION_8)
    record OverlapProgress(long attempt, int memberIndex, boolean caughtUp) implements AttemptReport {}

    /** One member has read the ids that it lacked from the changelog. Only the restart's timings depend on it. */
    record Restored(long attempt) implements AttemptReport {}

    /** A member waits for the worker or log node {@code nodeId}, and cannot open a connection to it. */
    record Unreachable(long attempt, String nodeId) implements AttemptReport {}

    /** A member of an idle attempt has read a record, and needs the other members' barriers. */
    record InputArrived(long attempt) implements AttemptReport {}

    /**
     * A member's answer to {@link CoordinatorMessage.PrepareEpoch}. The epoch can be committed if all members answer
     * with the same {@code watermark}.
     *
     * @param watermark the requested one, unless a former leader has requested a higher one
     * @param durableWatermark the log has synced the member's changelog entries, unique rows and exceptions below it
     * @param awaitsInput whether only the watermark of its own input keeps {@code durableWatermark} from advancing
     * @param idle whether no row of the input that it has read needs frequent barriers
     * @param backlog whether one of the partitions that it reads has many unread records
     * @param checkpoints valid at {@code watermark}; of some of its partitions, and of all before the job's first commit
     * @param emitPositions all of its window key groups whose durable rows are behind {@code watermark}
     * @param counts the attempt's records below {@code watermark}
     * @param absentFields the input fields in which no record that the member has read in this attempt has a value
     * @param inputDeletedThroughMs before the job's first commit, the largest append time of the input that the member
     *     would have read if retention had not deleted it; otherwise {@link dev.gangway.protocol.job.Watermarks#MIN}
     * @param ambiguousStart whether its input before {@code checkUntilMs} depends on input that the job has not read
     * @param slowestBarrier among those that have become durable since the previous answer
     * @param changelogPositions they cover the member's changelog entries below {@code durableWatermark}
     */
    record EpochPrepared(
            long attempt,
            int memberIndex,
            long epoch,
            long watermark,
            long durableWatermark,
            boolean awaitsInput,
            boolean idle,
            boolean backlog,
            List<SourceCheckpoint> checkpoints,
            List<EmitPosition> emitPositions,
            RecordCounts counts,
            List<String> absentFields,
            long inputDeletedThroughMs,
            boolean ambiguousStart,
            @Nullable BarrierTrace slowestBarrier,
            List<ShardPosition> changelogPositions)
            implements AttemptReport {}

    /**
     * The worker cannot continue {@code attempt}.
     *
     * @param peer the worker whose connection broke, if that is the cause
     * @param fatal true if a restart would fail again, so the job becomes FAILED until it is resumed
     * @param outOfMemory whether the fatal cause is the memory limit, which more workers may cure
     */
    record AttemptFailed(
            long attempt, String reason, @Nullable String peer, boolean fatal, boolean outOfMemory)
            implements AttemptReport {
        public AttemptFailed(long attempt, String reason, @Nullable String peer, boolean fatal) {
            this(attempt, reason, peer, fatal, false);
        }
    }

    /** An exception has ended the worker's tasks of {@code attempt}, and the worker has dropped the job's state. */
    record TaskCrashed(long attempt, String exception) implements AttemptReport {}

    /**
     * A member waits at a batch with {@code schemaIds}, and repeats this message until {@link CoordinatorMessage.Schemas}
     * covers the batch's {@code appendTimeMs}. It includes the ids of later batches, up to {@code lastAppendTimeMs}.
     */
    record NeedSchemas(long attempt, int[] schemaIds, long appendTimeMs, long lastAppendTimeMs)
            implements AttemptReport {}

    /** Every key group of the {@link CoordinatorMessage.Preload} with {@code preloadId} has caught up. */
    record Preloaded(long jobId, long preloadId) implements NodeMessage {}

    /**
     * The client connection on which a change arrived.
     *
     * @param version of the coordinator's history; the changes up to it precede every request on the connection
     * @param probed whether the client's host has acknowledged a probe during this request
     */
    record Origin(long connectionId, long version, boolean probed) {}

    /**
     * From a Kafka admin client. Negative retention values select the defaults.
     *
     * @param changeId equal in the node's retries, so that the change is applied once
     */
    record CreateTopic(
            long requestId,
            String changeId,
            Origin origin,
            String name,
            int partitionCount,
            long retentionMs,
            long retentionBytes,
            boolean validateOnly)
            implements NodeMessage {}

    /**
     * See {@link CreateTopic}.
     *
     * @param knownTopicId a topic that the client can have known, or -1. No other topic is deleted
     * @param byId whether another topic of that name yields {@code NOT_FOUND} instead of {@code SUPERSEDED}
     */
    record DeleteTopic(
            long requestId,
            String changeId,
            Origin origin,
            String name,
            int knownTopicId,
            boolean byId,
            boolean validateOnly)
            implements NodeMessage {}

    /**
     * Without offsets, it only checks {@code groupVersion}.
     *
     * @param groupVersion in every change of a group: that of the reply from which the node has loaded it
     * @param memberId empty if the client is no member
     */
    record CommitOffsets(
            long requestId,
            long groupVersion,
            Origin origin,
            String consumerGroup,
            String memberId,
            List<ConsumerOffset> offsets)
            implements NodeMessage {}

    record FetchOffsets(long requestId, String consumerGroup) implements NodeMessage {}

    /** The reply's detail is the Avro schema that the job reads. */
    record FetchJobSchema(long requestId, String jobName) implements NodeMessage {}

    /** The reply's detail is the {@code committed_watermark} of a job that has not ended. */
    record FetchJobWatermark(long requestId, String jobName) implements NodeMessage {}

    /** Replaces the membership that {@link FetchOffsets} returns. */
    record StoreMembership(long requestId, long groupVersion, String consumerGroup, GroupMembership membership)
            implements NodeMessage {}

    /** Requests the next {@link GroupListing#PAGE_SIZE} consumer groups after {@code previousName}, ordered by name. */
    record ListGroups(long requestId, String previousName) implements NodeMessage {}

    /** Deletes the committed offsets of a group without members. */
    record DeleteGroup(long requestId, long groupVersion, Origin origin, String consumerGroup) implements NodeMessage {}

    /**
     * A record from after {@code Bounds.submissionEndMs} has an effective time before the job's start. The member sends no
     * further barrier, and repeats this with each {@link EpochPrepared}.
     *
     * @param watermark that of the record's partition
     */
    @Since(VersionRange.VERSION_8)
    record NeedEarlierStart(long attempt, long watermark) implements AttemptReport {}
}
