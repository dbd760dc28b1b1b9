package dev.gangway.protocol.control;

import static dev.gangway.protocol.wire.BinaryFormat.readInts;
import static dev.gangway.protocol.wire.BinaryFormat.readString;
import static dev.gangway.protocol.wire.BinaryFormat.writeInts;
import static dev.gangway.protocol.wire.BinaryFormat.writeString;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.wire.BinaryFormat;
import dev.gangway.protocol.wire.MessageCodec;
import dev.gangway.runtime.Address;
import io.netty.buffer.ByteBuf;

/**
 * A restart waits while every worker decodes its {@link Deployment}. That has thousands of fields in a large group, and
 * is too rare for CBOR's decoder to be compiled.
 */
final class PrepareFormat {
    static final BinaryFormat<CoordinatorMessage.Prepare> FORMAT = new BinaryFormat<>(
            CoordinatorMessage.Prepare.class,
            (out, prepare) -> writeDeployment(out, prepare.deployment()),
            in -> new CoordinatorMessage.Prepare(readDeployment(in)));

    private static final BinaryFormat<JobSpec> SPEC = MessageCodec.createCborFormat(JobSpec.class);

    private static final BinaryFormat<Deployment.Member> MEMBER = new BinaryFormat<>(
            Deployment.Member.class,
            (out, member) -> {
                writeString(out, member.workerId());
                writeString(out.writeInt(member.loopIndex()), member.address().host());
                out.writeInt(member.address().port()).writeInt(member.taskCount());
            },
            in -> new Deployment.Member(
                    readString(in), in.readInt(), new Address(readString(in), in.readInt()), in.readInt()));

    private static final BinaryFormat<Deployment.Stage> STAGE = new BinaryFormat<>(
            Deployment.Stage.class,
            (out, stage) -> {
                out.writeInt(stage.stageId())
                        .writeInt(stage.outputTopicId())
                        .writeInt(stage.changelogTopicId())
                        .writeLong(stage.historyStart());
                writeInts(out, stage.keyGroupOwners());
                writeInts(out, stage.standbyMembers());
            },
            in -> new Deployment.Stage(
                    in.readInt(), in.readInt(), in.readInt(), in.readLong(), readInts(in), readInts(in)));

    private PrepareFormat() {}

    private static void writeDeployment(ByteBuf out, Deployment deployment) {
        SPEC.writer().accept(out.writeLong(deployment.jobId()).writeLong(deployment.attempt()), deployment.spec());
        MEMBER.writeList(out, deployment.members());
        out.writeInt(deployment.inputTopicId()).writeInt(deployment.exceptionsTopicId());
        writeInts(out, deployment.partitionOwners());
        writeInts(out, deployment.exceptionOwners());
        STAGE.writeList(out, deployment.stages());
        Deployment.Bounds bounds = deployment.bounds();
        Deployment.CommittedEpoch base = deployment.base();
        out.writeLong(deployment.topologyVersion())
                .writeLong(deployment.fence())
                .writeInt(deployment.barrierIntervalMs())
                .writeLong(bounds.readFromMs())
                .writeLong(bounds.startMs())
                .writeLong(bounds.endWatermark())
                .writeBoolean(bounds.fill())
                .writeLong(base.attempt())
                .writeLong(base.epoch())
                .writeLong(base.watermark());
        ControlFormats.CHECKPOINT.writeList(out, base.checkpoints());
        ControlFormats.EMIT_POSITION.writeList(out, base.emitPositions());
    }

    private static Deployment readDeployment(ByteBuf in) {
        return new Deployment(
                in.readLong(),
                in.readLong(),
                SPEC.reader().apply(in),
                MEMBER.readList(in),
                in.readInt(),
                in.readInt(),
                readInts(in),
                readInts(in),
                STAGE.readList(in),
                in.readLong(),
                in.readLong(),
                in.readInt(),
                new Deployment.Bounds(in.readLong(), in.readLong(), in.readLong(), in.readBoolean()),
                new Deployment.CommittedEpoch(
                        in.readLong(),
                        in.readLong(),
                        in.readLong(),
                        ControlFormats.CHECKPOINT.readList(in),
                        ControlFormats.EMIT_POSITION.readList(in)));
    }
}
