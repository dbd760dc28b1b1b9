package dev.gangway.log.replication;

import dev.gangway.log.replication.PeerMessage.Ping;
import dev.gangway.log.replication.PeerMessage.Pong;
import dev.gangway.protocol.wire.BinaryFormat;
import dev.gangway.protocol.wire.MessageCodec;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The formats of the messages of every tick. Their parts that are usually absent are CBOR. A change needs a new {@link PeerMessage#VERSION}. */
final class PingFormats {
    private static final BinaryFormat<NodeReport.Refusal> REFUSAL =
            MessageCodec.createCborFormat(NodeReport.Refusal.class);
    private static final BinaryFormat<NodeReport.TopicProducers> PRODUCERS =
            MessageCodec.createCborFormat(NodeReport.TopicProducers.class);
    private static final BinaryFormat<SpaceReport.TopicSize> TOPIC_SIZE =
            MessageCodec.createCborFormat(SpaceReport.TopicSize.class);

    private static final BinaryFormat<ClockReport.Step> CLOCK_STEP = new BinaryFormat<>(
            ClockReport.Step.class,
            (out, step) -> out.writeLong(step.fromMs()).writeLong(step.toMs()),
            in -> new ClockReport.Step(in.readLong(), in.readLong()));

    private static final BinaryFormat<NodeReport.PeerState> PEER_STATE = new BinaryFormat<>(
            NodeReport.PeerState.class,
            (out, peer) -> {
                BinaryFormat.writeBytes(out, peer.nodeId().getBytes(StandardCharsets.UTF_8));
                out.writeLong(peer.incarnation()).writeLong(peer.runningTimeMs());
                out.writeBoolean(peer.ended()).writeBoolean(peer.closed());
                out.writeLong(peer.contactAgeMs()).writeLong(peer.silenceMs()).writeLong(peer.closedIncarnation());
            },
            in -> new NodeReport.PeerState(
                    new String(BinaryFormat.readBytes(in), StandardCharsets.UTF_8),
                    in.readLong(),
                    in.readLong(),
                    in.readBoolean(),
                    in.readBoolean(),
                    in.readLong(),
                    in.readLong(),
                    in.readLong()));

    private static final BinaryFormat<NodeReport.WrittenTopic> WRITTEN_TOPIC = new BinaryFormat<>(
            NodeReport.WrittenTopic.class,
            (out, topic) -> out.writeInt(topic.topicId())
                    .writeLong(topic.irregularForMs())
                    .writeLong(topic.formerSilenceMs()),
            in -> new NodeReport.WrittenTopic(in.readInt(), in.readLong(), in.readLong()));

    private static final BinaryFormat<SpaceReport.RefusedAppend> REFUSED_APPEND = new BinaryFormat<>(
            SpaceReport.RefusedAppend.class,
            (out, append) -> out.writeLong(append.jobId()).writeLong(append.requiredBytes()),
            in -> new SpaceReport.RefusedAppend(in.readLong(), in.readLong()));

    static final BinaryFormat<Ping> PING = new BinaryFormat<>(
            Ping.class,
            (out, ping) -> {
                REFUSAL.writeList(
                        out.writeLong(ping.sentNs()), ping.refusal() == null ? List.of() : List.of(ping.refusal()));
                out.writeBoolean(ping.requestsProducers());
            },
            in -> new Ping(in.readLong(), findFirst(REFUSAL.readList(in)), in.readBoolean()));

    static final BinaryFormat<Pong> PONG = new BinaryFormat<>(
            Pong.class,
            (out, pong) -> {
                writeClock(out.writeLong(pong.pingSentNs()), pong.clock());
                writeReport(out, pong.report());
                writeSpace(out, pong.space());
                BinaryFormat.writeStrings(out.writeLong(pong.topologyVersion()), pong.deadNodeIds());
            },
            in -> new Pong(
                    in.readLong(),
                    readClock(in),
                    readReport(in),
                    readSpace(in),
                    in.readLong(),
                    BinaryFormat.readStrings(in)));

    private PingFormats() {}

    private static <T> @Nullable T findFirst(List<T> values) {
        return values.isEmpty() ? null : values.get(0);
    }

    private static void writeClock(ByteBuf out, ClockReport clock) {
        out.writeLong(clock.voteMs()).writeLong(clock.wallClockMs()).writeBoolean(clock.logClockMs() != null);
        if (clock.logClockMs() != null) {
            out.writeLong(clock.logClockMs());
        }
        out.writeBoolean(clock.stepShared()).writeBoolean(clock.stepContradicted());
        out.writeBoolean(clock.producerAgreed()).writeBoolean(clock.majorityAgreed());
        CLOCK_STEP.writeList(out, clock.adoptedSteps());
    }

    private static ClockReport readClock(ByteBuf in) {
        return new ClockReport(
                in.readLong(),
                in.readLong(),
                in.readBoolean() ? in.readLong() : null,
                in.readBoolean(),
                in.readBoolean(),
                in.readBoolean(),
                in.readBoolean(),
                CLOCK_STEP.readList(in));
    }

    private static void writeReport(ByteBuf out, NodeReport report) {
        out.writeLong(report.incarnation()).writeLong(report.runningTimeMs()).writeLong(report.ageMs());
        out.writeLong(report.hostUptimeMs())
                .writeLong(report.networkNamespaceId())
                .writeLong(report.formerIsolationMs());
        writeIds(out, report.availableShardIds());
        writeIds(out, report.relayedShardIds());
        PEER_STATE.writeList(out, report.peers());
        WRITTEN_TOPIC.writeList(out, report.writtenTopics());
        out.writeBoolean(report.producers() != null);
        if (report.producers() != null) {
            PRODUCERS.writeList(out, report.producers());
        }
    }

    private static NodeReport readReport(ByteBuf in) {
        return new NodeReport(
                in.readLong(),
                in.readLong(),
                in.readLong(),
                in.readLong(),
                in.readLong(),
                in.readLong(),
                readIds(in),
                readIds(in),
                PEER_STATE.readList(in),
                WRITTEN_TOPIC.readList(in),
                in.readBoolean() ? PRODUCERS.readList(in) : null);
    }

    private static void writeSpace(ByteBuf out, SpaceReport space) {
        writeIds(out, space.refusedTopicIds());
        writeIds(out, space.refusedShardIds());
        TOPIC_SIZE.writeList(out, space.topicSizes());
        REFUSED_APPEND.writeList(out.writeLong(space.availableBytes()), space.refusedAppends());
    }

    private static SpaceReport readSpace(ByteBuf in) {
        return new SpaceReport(
                readIds(in), readIds(in), TOPIC_SIZE.readList(in), in.readLong(), REFUSED_APPEND.readList(in));
    }

    private static void writeIds(ByteBuf out, List<Integer> ids) {
        out.writeInt(ids.size());
        ids.forEach(out::writeInt);
    }

    private static List<Integer> readIds(ByteBuf in) {
        int[] values = BinaryFormat.readInts(in);
        List<Integer> ids = new ArrayList<>(values.length);
        for (int value : values) {
            ids.add(value);
        }
        return ids;
    }
}
