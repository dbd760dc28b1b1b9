package dev.gangway.protocol.control;

import static dev.gangway.protocol.wire.BinaryFormat.readBytes;
import static dev.gangway.protocol.wire.BinaryFormat.readInts;
import static dev.gangway.protocol.wire.BinaryFormat.readStrings;
import static dev.gangway.protocol.wire.BinaryFormat.writeBytes;
import static dev.gangway.protocol.wire.BinaryFormat.writeInts;
import static dev.gangway.protocol.wire.BinaryFormat.writeStrings;

import dev.gangway.protocol.cluster.BarrierTrace;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.cluster.MemberMetrics;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.control.CoordinatorMessage.Heartbeat;
import dev.gangway.protocol.control.CoordinatorMessage.Probe;
import dev.gangway.protocol.control.NodeMessage.EpochPrepared;
import dev.gangway.protocol.control.NodeMessage.MemberProgress;
import dev.gangway.protocol.control.NodeMessage.ProbeReply;
import dev.gangway.protocol.control.NodeMessage.WorkerHeartbeat;
import dev.gangway.protocol.log.LogPosition;
import dev.gangway.protocol.wire.BinaryFormat;
import dev.gangway.protocol.wire.MessageCodec;

/**
 * The formats of the messages that every worker exchanges in every epoch, or while it is idle. A change needs a new
 * {@link #VERSION}.
 */
final class ControlFormats {
    static final int VERSION = 7;

    private static final BinaryFormat<SourceCheckpoint> CHECKPOINT = new BinaryFormat<>(
            SourceCheckpoint.class,
            (out, checkpoint) ->
                    writeBytes(out.writeInt(checkpoint.partition()).writeLong(checkpoint.offset()), checkpoint.state()),
            in -> new SourceCheckpoint(in.readInt(), in.readLong(), readBytes(in)));

    private static final BinaryFormat<EmitPosition> EMIT_POSITION = new BinaryFormat<>(
            EmitPosition.class,
            (out, position) -> out.writeInt(position.stageId())
                    .writeInt(position.keyGroup())
                    .writeLong(position.emittedThrough())
                    .writeBoolean(position.corrections()),
            in -> new EmitPosition(in.readInt(), in.readInt(), in.readLong(), in.readBoolean()));

    static final BinaryFormat<CoordinatorMessage.PrepareEpoch> PREPARE_EPOCH = new BinaryFormat<>(
            CoordinatorMessage.PrepareEpoch.class,
            (out, request) -> out.writeLong(request.attempt())
                    .writeLong(request.epoch())
                    .writeLong(request.watermark())
                    .writeLong(request.committedEpoch())
                    .writeLong(request.committedWatermark())
                    .writeBoolean(request.idle())
                    .writeBoolean(request.backlog())
                    .writeInt(request.minBarrierIntervalMs())
                    .writeLong(request.inputWatermark()),
            in -> new CoordinatorMessage.PrepareEpoch(
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readBoolean(),
                    in.readBoolean(),
                    in.readInt(),
                    in.readLong()));

    private static final BinaryFormat<NodeMessage.ShardPosition> SHARD_POSITION = new BinaryFormat<>(
            NodeMessage.ShardPosition.class,
            (out, seen) -> out.writeInt(seen.shardId())
                    .writeLong(seen.position().term())
                    .writeLong(seen.position().position()),
            in -> new NodeMessage.ShardPosition(in.readInt(), new LogPosition(in.readLong(), in.readLong())));

    static final BinaryFormat<EpochPrepared> EPOCH_PREPARED = new BinaryFormat<>(
            EpochPrepared.class,
            (out, report) -> {
                out.writeLong(report.attempt())
                        .writeInt(report.memberIndex())
                        .writeLong(report.epoch())
                        .writeLong(report.watermark())
                        .writeLong(report.durableWatermark())
                        .writeBoolean(report.awaitsInput())
                        .writeBoolean(report.idle())
                        .writeBoolean(report.backlog());
                CHECKPOINT.writeList(out, report.checkpoints());
                EMIT_POSITION.writeList(out, report.emitPositions());
                RecordCounts counts = report.counts();
                out.writeLong(counts.valid())
                        .writeLong(counts.late())
                        .writeLong(counts.duplicate())
                        .writeLong(counts.expired())
                        .writeLong(counts.future())
                        .writeLong(counts.malformed());
                writeStrings(out, report.absentFields());
                BarrierTrace trace = report.slowestBarrier();
                out.writeLong(report.inputDeletedThroughMs())
                        .writeBoolean(report.ambiguousStart())
                        .writeBoolean(trace != null);
                if (trace != null) {
                    writeInts(out.writeLong(trace.watermarkLagMs()), trace.stepDurationsUs());
                }
                SHARD_POSITION.writeList(out, report.changelogPositions());
            },
            in -> new EpochPrepared(
                    in.readLong(),
                    in.readInt(),
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readBoolean(),
                    in.readBoolean(),
                    in.readBoolean(),
                    CHECKPOINT.readList(in),
                    EMIT_POSITION.readList(in),
                    new RecordCounts(
                            in.readLong(), in.readLong(), in.readLong(), in.readLong(), in.readLong(), in.readLong()),
                    readStrings(in),
                    in.readLong(),
                    in.readBoolean(),
                    in.readBoolean() ? new BarrierTrace(in.readLong(), readInts(in)) : null,
                    SHARD_POSITION.readList(in)));

    private static final BinaryFormat<MemberMetrics> METRICS = MessageCodec.createCborFormat(MemberMetrics.class);

    private static final BinaryFormat<MemberProgress> PROGRESS = new BinaryFormat<>(
            MemberProgress.class,
            (out, progress) -> {
                out.writeLong(progress.attempt())
                        .writeInt(progress.memberIndex())
                        .writeLong(progress.durableWatermark())
                        .writeLong(progress.stalledMs());
                writeStrings(out, progress.waitingFor());
                MemberMetrics metrics = progress.metrics();
                out.writeInt(progress.shuffleStep())
                        .writeBoolean(progress.restoring())
                        .writeLong(progress.passMs())
                        .writeBoolean(metrics != null);
                if (metrics != null) {
                    METRICS.writer().accept(out, metrics);
                }
                SHARD_POSITION.writeList(out, progress.seenPositions());
            },
            in -> new MemberProgress(
                    in.readLong(),
                    in.readInt(),
                    in.readLong(),
                    in.readLong(),
                    readStrings(in),
                    in.readInt(),
                    in.readBoolean(),
                    in.readLong(),
                    in.readBoolean() ? METRICS.reader().apply(in) : null,
                    SHARD_POSITION.readList(in)));

    static final BinaryFormat<WorkerHeartbeat> WORKER_HEARTBEAT = new BinaryFormat<>(
            WorkerHeartbeat.class,
            (out, heartbeat) -> PROGRESS.writeList(out.writeLong(heartbeat.wallClockMs()), heartbeat.members()),
            in -> new WorkerHeartbeat(in.readLong(), PROGRESS.readList(in)));

    static final BinaryFormat<Heartbeat> HEARTBEAT = new BinaryFormat<>(
            Heartbeat.class,
            (out, heartbeat) -> out.writeLong(heartbeat.wallClockMs()).writeBoolean(heartbeat.idle()),
            in -> new Heartbeat(in.readLong(), in.readBoolean()));

    static final BinaryFormat<Probe> PROBE = new BinaryFormat<>(
            Probe.class, (out, probe) -> out.writeLong(probe.timeNs()), in -> new Probe(in.readLong()));

    static final BinaryFormat<ProbeReply> PROBE_REPLY = new BinaryFormat<>(
            ProbeReply.class, (out, reply) -> out.writeLong(reply.timeNs()), in -> new ProbeReply(in.readLong()));

    private ControlFormats() {}
}
