package dev.gangway.protocol.log;

import dev.gangway.protocol.log.LogRequest.Append;
import dev.gangway.protocol.log.LogRequest.FetchChangelog;
import dev.gangway.protocol.log.LogRequest.FetchInput;
import dev.gangway.protocol.log.LogRequest.InputPosition;
import dev.gangway.protocol.log.LogResponse.Appended;
import dev.gangway.protocol.log.LogResponse.Changelog;
import dev.gangway.protocol.log.LogResponse.Input;
import dev.gangway.protocol.log.LogResponse.InputPartition;
import dev.gangway.protocol.wire.BinaryFormat;
import io.netty.buffer.ByteBuf;

/** The formats of the frequent requests and responses. A change needs a new {@link #VERSION}. */
final class LogFormats {
    /** Log nodes share their port with replication, whose frames begin with a version of at least 128. */
    static final int VERSION = 7;

    private static final BinaryFormat<InputPosition> INPUT_POSITION = new BinaryFormat<>(
            InputPosition.class,
            (out, position) -> out.writeInt(position.partition())
                    .writeLong(position.offset())
                    .writeLong(position.clockMs())
                    .writeInt(position.maxBytes()),
            in -> new InputPosition(in.readInt(), in.readLong(), in.readLong(), in.readInt()));

    @SuppressWarnings("EnumOrdinal") // The wire form of a kind is its position.
    private static final BinaryFormat<LogEvent> EVENT = new BinaryFormat<>(
            LogEvent.class,
            (out, event) -> out.writeByte(event.kind().ordinal())
                    .writeLong(event.timeMs())
                    .writeLong(event.sinceMs())
                    .writeLong(event.value()),
            in -> new LogEvent(LogEvent.Kind.values()[in.readByte()], in.readLong(), in.readLong(), in.readLong()));

    private static final BinaryFormat<InputPartition> INPUT_PARTITION = new BinaryFormat<>(
            InputPartition.class,
            (out, input) -> {
                out.writeInt(input.partition())
                        .writeInt(input.byteCount())
                        .writeLong(input.clockMs())
                        .writeLong(input.readClockMs())
                        .writeLong(input.endOffset());
                EVENT.writeList(out, input.events());
            },
            in -> new InputPartition(
                    in.readInt(), in.readInt(), in.readLong(), in.readLong(), in.readLong(), EVENT.readList(in)));

    private static final BinaryFormat<LogRequest.Range> RANGE = new BinaryFormat<>(
            LogRequest.Range.class,
            (out, range) -> {
                out.writeInt(range.topicId()).writeInt(range.partition()).writeByte(range.stream());
                range.previousEnd().writeTo(out);
                range.start().writeTo(out);
                range.end().writeTo(out);
                out.writeInt(range.byteCount());
            },
            in -> new LogRequest.Range(
                    in.readInt(),
                    in.readInt(),
                    in.readUnsignedByte(),
                    OutputPosition.readFrom(in),
                    OutputPosition.readFrom(in),
                    OutputPosition.readFrom(in),
                    in.readInt()));

    private static final BinaryFormat<LogResponse.Refusal> REFUSAL = new BinaryFormat<>(
            LogResponse.Refusal.class,
            (out, refusal) -> refusal.position().writeTo(out.writeInt(refusal.rangeIndex())),
            in -> new LogResponse.Refusal(in.readInt(), OutputPosition.readFrom(in)));

    static final BinaryFormat<Append> APPEND = new BinaryFormat<>(
            Append.class,
            (out, append) -> RANGE.writeList(
                    out.writeLong(append.requestId()).writeInt(append.shardId()).writeLong(append.fence()),
                    append.ranges()),
            in -> new Append(in.readLong(), in.readInt(), in.readLong(), RANGE.readList(in)));

    static final BinaryFormat<FetchInput> FETCH_INPUT = new BinaryFormat<>(
            FetchInput.class,
            (out, fetch) -> {
                out.writeLong(fetch.requestId())
                        .writeInt(fetch.shardId())
                        .writeInt(fetch.topicId())
                        .writeLong(fetch.topologyVersion())
                        .writeLong(fetch.minClockMs())
                        .writeLong(fetch.minReadClockMs())
                        .writeLong(fetch.streamId())
                        .writeBoolean(fetch.untilFirstRecord());
                INPUT_POSITION.writeList(out, fetch.positions());
            },
            in -> new FetchInput(
                    in.readLong(),
                    in.readInt(),
                    in.readInt(),
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readBoolean(),
                    INPUT_POSITION.readList(in)));

    static final BinaryFormat<FetchChangelog> FETCH_CHANGELOG = new BinaryFormat<>(
            FetchChangelog.class,
            (out, fetch) -> out.writeLong(fetch.requestId())
                    .writeInt(fetch.shardId())
                    .writeInt(fetch.topicId())
                    .writeInt(fetch.partition())
                    .writeLong(fetch.topologyVersion())
                    .writeLong(fetch.afterTimestampMs())
                    .writeLong(fetch.offset())
                    .writeInt(fetch.maxBytes()),
            in -> new FetchChangelog(
                    in.readLong(),
                    in.readInt(),
                    in.readInt(),
                    in.readInt(),
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readInt()));

    static final BinaryFormat<Appended> APPENDED = new BinaryFormat<>(
            Appended.class,
            (out, appended) -> REFUSAL.writeList(writeHeader(out, appended), appended.refusals()),
            in -> {
                LogPosition committed = new LogPosition(in.readLong(), in.readLong());
                return new Appended(in.readLong(), REFUSAL.readList(in), committed);
            });

    static final BinaryFormat<Input> INPUT = new BinaryFormat<>(
            Input.class,
            (out, input) -> {
                INPUT_POSITION.writeList(writeHeader(out, input), input.starts());
                INPUT_PARTITION.writeList(out, input.partitions());
            },
            in -> {
                LogPosition committed = new LogPosition(in.readLong(), in.readLong());
                return new Input(in.readLong(), INPUT_POSITION.readList(in), INPUT_PARTITION.readList(in), committed);
            });

    static final BinaryFormat<Changelog> CHANGELOG = new BinaryFormat<>(
            Changelog.class,
            (out, changelog) -> out.writeLong(changelog.requestId()).writeBoolean(changelog.complete()),
            in -> new Changelog(in.readLong(), in.readBoolean()));

    private LogFormats() {}

    private static ByteBuf writeHeader(ByteBuf out, LogResponse response) {
        return out.writeLong(response.committed().term())
                .writeLong(response.committed().position())
                .writeLong(response.requestId());
    }
}
