package dev.gangway.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.gangway.protocol.cluster.BarrierTrace;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.MetadataPosition;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.LogPosition;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.OutputPosition;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.MalformedFrameException;
import dev.gangway.runtime.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

final class MessageCodecTest {
    private static final ByteBufAllocator ALLOCATOR = new UnpooledByteBufAllocator(false);

    /** Every field of a message has a different value, so that two swapped fields are detected. */
    static Stream<Arguments> listMessages() {
        LogEvent event = new LogEvent(LogEvent.Kind.PRODUCER_CLOSED, 6, 7, 8);
        return Stream.of(
                arguments(
                        LogRequest.CODEC,
                        new LogRequest.Append(
                                1,
                                2,
                                3,
                                List.of(new LogRequest.Range(
                                        4,
                                        5,
                                        new OutputPosition(6, 7),
                                        new OutputPosition(8, 9),
                                        new OutputPosition(10, 11),
                                        12)))),
                arguments(
                        LogRequest.CODEC,
                        new LogRequest.FetchInput(
                                1, 2, 3, 4, 9, 8, 10, true, List.of(new LogRequest.InputPosition(5, 6, 7, 8)))),
                arguments(LogRequest.CODEC, new LogRequest.FetchChangelog(1, 2, 3, 4, 5, Long.MIN_VALUE, 7, 8)),
                arguments(
                        LogResponse.CODEC,
                        new LogResponse.Appended(1, List.of(new LogResponse.Refusal(2, new OutputPosition(3, 4))))),
                arguments(
                        LogResponse.CODEC,
                        new LogResponse.Input(
                                1,
                                List.of(new LogRequest.InputPosition(2, 6, 7, 8)),
                                List.of(new LogResponse.InputPartition(2, 3, 4, 5, List.of(event))),
                                LogPosition.NONE)),
                arguments(LogResponse.CODEC, new LogResponse.Changelog(1, true)),
                arguments(LogResponse.CODEC, new LogResponse.Failure(1, LogResponse.Code.FENCED, "x".repeat(1000))),
                arguments(
                        CoordinatorMessage.CODEC,
                        new CoordinatorMessage.PrepareEpoch(1, 2, 3, 4, 5, true, false, 6, 7)),
                arguments(CoordinatorMessage.CODEC, new CoordinatorMessage.Prepare(createDeployment())),
                arguments(
                        NodeMessage.CODEC,
                        new NodeMessage.EpochPrepared(
                                1,
                                2,
                                3,
                                4,
                                13,
                                true,
                                false,
                                true,
                                List.of(new SourceCheckpoint(5, 6, new byte[] {7})),
                                List.of(new EmitPosition(8, 9, 10)),
                                new RecordCounts(14, 15, 16, 17, 18, 19),
                                List.of("amount", "café"),
                                20,
                                true,
                                new BarrierTrace(21, new int[] {11, 12}),
                                List.of(new NodeMessage.ShardPosition(22, new LogPosition(23, 24))))));
    }

    private static Deployment createDeployment() {
        JobSpec.Source source = new SourceBuilder("events", JobSpec.Format.JSON).buildSource();
        return new Deployment(
                1,
                2,
                new JobSpec("job", 1, 1, 1, source, new JobSpec.Deduplicate("id", 6, null), List.of(), "exceptions"),
                List.of(new Deployment.Member("worker", 3, new Address("host", 4), 5, false)),
                6,
                7,
                70,
                new int[] {8},
                IntStream.range(0, 2_000).map(keyGroup -> keyGroup / 4).toArray(),
                List.of(new Deployment.Stage(10, 11, 12, 13, new int[] {14}, new int[] {15})),
                16,
                17,
                18,
                new Deployment.Bounds(19, 20, 22, 21, true, 0, false, 0),
                new Deployment.CommittedEpoch(
                        22,
                        23,
                        24,
                        List.of(new SourceCheckpoint(25, 26, new byte[] {27})),
                        List.of(new EmitPosition(28, 29, 30))));
    }

    @Test
    void compressesALargeMessage() {
        LogResponse message = new LogResponse.Failure(1, LogResponse.Code.RETRY, "x".repeat(100_000));
        assertThat(LogResponse.CODEC.encodeMessage(ALLOCATOR, message).readableBytes())
                .isLessThan(1_000);
    }

    @Test
    void assignmentAboveAFrameFitsOnceCompressed() {
        int jobBytes = Network.MAX_FRAME_BYTES + 1;
        ByteBuf frame = CoordinatorMessage.CODEC.encodeMessage(
                ALLOCATOR,
                new CoordinatorMessage.LogAssignment(
                        new LogTopology("cluster", 1, List.of(), List.of(), List.of()),
                        List.of(),
                        List.of(),
                        List.of(),
                        MetadataPosition.INITIAL,
                        ByteBuffer.allocate(jobBytes)));

        assertThat(frame.readableBytes()).isLessThan(Network.MAX_FRAME_BYTES);
        var decoded = (CoordinatorMessage.LogAssignment) CoordinatorMessage.CODEC.decodeMessage(frame);
        assertThat(decoded.encodedJobs().remaining()).isEqualTo(jobBytes);
    }

    @ParameterizedTest
    @MethodSource("listMessages")
    <M> void decodesTheMessageAndStopsAtItsPayload(MessageCodec<M> codec, M message) {
        ByteBuf frame = codec.encodeMessage(ALLOCATOR, message, 3).writeMedium(42);

        assertThat(codec.decodeMessage(frame)).usingRecursiveComparison().isEqualTo(message);
        assertThat(frame.readableBytes()).isEqualTo(3);
    }

    @ParameterizedTest
    @MethodSource("listMessages")
    <M> void refusesEveryTruncatedFrame(MessageCodec<M> codec, M message) {
        ByteBuf frame = codec.encodeMessage(ALLOCATOR, message);

        for (int length = 0; length < frame.readableBytes(); length++) {
            ByteBuf prefix = frame.slice(0, length);
            assertThatThrownBy(() -> codec.decodeMessage(prefix)).isInstanceOf(MalformedFrameException.class);
        }
    }
}
