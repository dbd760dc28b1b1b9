package dev.gangway.protocol.control;

import static dev.gangway.protocol.wire.BinaryFormat.readBytes;
import static dev.gangway.protocol.wire.BinaryFormat.readInts;
import static dev.gangway.protocol.wire.BinaryFormat.writeBytes;
import static dev.gangway.protocol.wire.BinaryFormat.writeInts;

import dev.gangway.protocol.cluster.BarrierTrace;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.control.CoordinatorMessage.Heartbeat;
import dev.gangway.protocol.control.CoordinatorMessage.Probe;
import dev.gangway.protocol.control.NodeMessage.EpochPrepared;
import dev.gangway.protocol.control.NodeMessage.ProbeReply;
import dev.gangway.protocol.wire.BinaryFormat;

/**
 * The formats of the messages that every worker exchanges in every epoch, or while it is idle. A change needs a new
 * {@link #VERSION}.
 */
final class ControlFormats {
    static final int VERSION = 4;

    private static final BinaryFormat<SourceCheckpoint> CHECKPOINT = new BinaryFormat<>(
            SourceCheckpoint.class,
            (out, checkpoint) ->
                    writeBytes(out.writeInt(checkpoint.partition()).writeLong(checkpoint.offset()), checkpoint.state()),
            in -> new SourceCheckpoint(in.readInt(), in.readLong(), readBytes(in)));

    private static final BinaryFormat<EmitPosition> EMIT_POSITION = new BinaryFormat<>(
            EmitPosition.class,
            (out, position) -> out.writeInt(position.stageId())
                    .writeInt(position.keyGroup())
                    .writeLong(position.emittedThrough()),
            in -> new EmitPosition(in.readInt(), in.readInt(), in.readLong()));

    static final BinaryFormat<CoordinatorMessage.PrepareEpoch> PREPARE_EPOCH = new BinaryFormat<>(
            CoordinatorMessage.PrepareEpoch.class,
            (out, request) -> out.writeLong(request.attempt())
                    .writeLong(request.epoch())
                    .writeLong(request.watermark())
                    .writeLong(request.committedEpoch())
                    .writeLong(request.committedWatermark())
                    .writeBoolean(request.idle())
                    .writeLong(request.inputWatermark()),
            in -> new CoordinatorMessage.PrepareEpoch(
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readBoolean(),
                    in.readLong()));

    static final BinaryFormat<EpochPrepared> EPOCH_PREPARED = new BinaryFormat<>(
            EpochPrepared.class,
            (out, report) -> {
                out.writeLong(report.attempt())
                        .writeInt(report.memberIndex())
                        .writeLong(report.epoch())
                        .writeLong(report.watermark())
                        .writeLong(report.durableWatermark())
                        .writeBoolean(report.awaitsInput())
                        .writeBoolean(report.idle());
                CHECKPOINT.writeList(out, report.checkpoints());
                EMIT_POSITION.writeList(out, report.emitPositions());
                RecordCounts counts = report.counts();
                out.writeLong(counts.valid())
                        .writeLong(counts.late())
                        .writeLong(counts.duplicate())
                        .writeLong(counts.expired())
                        .writeLong(counts.future())
                        .writeLong(counts.malformed());
                BarrierTrace trace = report.slowestBarrier();
                out.writeLong(report.inputDeletedThroughMs()).writeBoolean(trace != null);
                if (trace != null) {
                    writeInts(out.writeLong(trace.watermarkLagMs()), trace.stepDurationsUs());
                }
            },
            in -> new EpochPrepared(
                    in.readLong(),
                    in.readInt(),
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readBoolean(),
                    in.readBoolean(),
                    CHECKPOINT.readList(in),
                    EMIT_POSITION.readList(in),
                    new RecordCounts(
                            in.readLong(), in.readLong(), in.readLong(), in.readLong(), in.readLong(), in.readLong()),
                    in.readLong(),
                    in.readBoolean() ? new BarrierTrace(in.readLong(), readInts(in)) : null));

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
