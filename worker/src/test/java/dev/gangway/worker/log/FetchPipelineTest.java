package dev.gangway.worker.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.log.FetchStreams;
import dev.gangway.protocol.log.LogPosition;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogRequest.FetchInput;
import dev.gangway.protocol.log.LogRequest.InputPosition;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.simulatedruntime.Simulator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A partition gets one record in each millisecond, and is read at each step, over a round trip of four steps. */
class FetchPipelineTest {
    private static final Address ADDRESS = new Address("log", 1);
    private static final long STEP_MS = 10;
    private static final long LATENCY_MS = 20;

    private final Simulator simulator = new Simulator(1);
    private final Environment worker = simulator.addHost("worker").start().createEnvironment();
    private final Environment leader = simulator.addHost("log").start().createEnvironment();
    private final LogClient client = new LogClient(worker);
    private final FetchPipeline pipeline = new FetchPipeline(client, worker.loop(), this);
    private final List<Long> delaysMs = new ArrayList<>();
    private final List<LogResponse> failures = new ArrayList<>();
    private UnaryOperator<LogResponse> nextResponseChange = UnaryOperator.identity();
    private long offset = simulator.getCurrentTimeMs();
    private long repeatedCount;
    private boolean hasLostInput;
    private int payloadBytes;
    private boolean continuesReading = true;
    private boolean hasBacklog;
    private long decodingMs;

    private final class FakeLeader implements Connection.Listener {
        final Connection connection;
        final FetchStreams streams = new FetchStreams();

        FakeLeader(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void onFrame(ByteBuf frame) {
            if (LogRequest.CODEC.decodeMessage(frame) instanceof FetchInput fetch) {
                long waitMs = Math.max(0, fetch.minClockMs() - simulator.getCurrentTimeMs());
                leader.loop().scheduleTask(waitMs * 1_000_000, () -> answerFetch(streams.continueStream(fetch)));
            }
        }

        void answerFetch(FetchInput fetch) {
            long nowMs = simulator.getCurrentTimeMs();
            streams.recordEnds(fetch.streamId(), List.of(new InputPosition(0, nowMs, nowMs, 0)));
            var partition = new LogResponse.InputPartition(0, 0, nowMs, nowMs, List.of());
            LogResponse response = nextResponseChange.apply(
                    new LogResponse.Input(fetch.requestId(), fetch.positions(), List.of(partition), LogPosition.NONE));
            nextResponseChange = UnaryOperator.identity();
            connection.sendFrame(LogResponse.CODEC
                    .encodeMessage(UnpooledByteBufAllocator.DEFAULT, hasLostInput ? createFailure(response) : response)
                    .writeZero(payloadBytes));
        }

        @Override
        public void onClose() {}
    }

    private static LogResponse createFailure(LogResponse response) {
        return new LogResponse.Failure(response.requestId(), LogResponse.Code.OUT_OF_RANGE, "deleted");
    }

    @BeforeEach
    void startReading() {
        simulator.getNetwork().setLatency(Duration.ofMillis(LATENCY_MS), Duration.ofMillis(LATENCY_MS));
        leader.network().listen(ADDRESS, FakeLeader::new);
        client.updateTopology(new LogTopology(
                "cluster",
                1,
                List.of(new LogNodeInfo("log", 0, ADDRESS, ADDRESS, true)),
                List.of(),
                List.of(new ShardInfo(1, TopicKind.INPUT, 0, List.of("log"), "log", 0, 1, List.of(), List.of()))));
        submitRead();
        simulator.runFor(Duration.ofSeconds(1));
        delaysMs.clear();
        repeatedCount = 0;
    }

    private void submitRead() {
        long readMs = hasBacklog ? 0 : (offset / STEP_MS + 1) * STEP_MS;
        var fetch = new FetchInput(
                0,
                1,
                1,
                1,
                readMs,
                readMs,
                FetchStreams.NO_STREAM,
                false,
                List.of(new InputPosition(0, offset, offset, 1)));
        List<Long> laterTicksMs = LongStream.rangeClosed(1, hasBacklog ? 0 : 5)
                .map(index -> readMs + index * STEP_MS)
                .boxed()
                .toList();
        pipeline.submitRead(new FetchPipeline.Read(
                fetch, true, hasBacklog, laterTicksMs, (response, payload, tickMs) -> {
                    if (response instanceof LogResponse.Input input) {
                        assertThat(input.starts().get(0).offset()).isLessThanOrEqualTo(offset);
                        repeatedCount += offset - input.starts().get(0).offset();
                        offset = Math.max(offset, input.partitions().get(0).endOffset());
                        delaysMs.add(simulator.getCurrentTimeMs() - tickMs);
                        if (decodingMs > 0) {
                            worker.loop().scheduleTask(decodingMs * 1_000_000, this::submitRead);
                        } else if (continuesReading) {
                            submitRead();
                        }
                    } else {
                        failures.add(response);
                    }
                }));
    }

    private void assertEachStepArrivesOnceAndPromptly() {
        delaysMs.clear();
        repeatedCount = 0;
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(delaysMs).hasSizeBetween(99, 101).allMatch(delayMs -> delayMs <= LATENCY_MS + 1);
        assertThat(repeatedCount).isZero();
        assertThat(failures).isEmpty();
    }

    @Test
    void readWaitsForNoRoundTrip() {
        assertEachStepArrivesOnceAndPromptly();
    }

    @Test
    void fetchOfABacklogOverlapsTheDecodingOfThePreviousOne() {
        hasBacklog = true;
        decodingMs = 50;
        simulator.runFor(Duration.ofSeconds(1));
        delaysMs.clear();
        repeatedCount = 0;
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(delaysMs).as("one response for each decoding").hasSizeBetween(19, 21);
        assertThat(repeatedCount).isZero();
    }

    @Test
    void responsesAfterADiscardedOneAreNotUsed() {
        nextResponseChange = response -> new LogResponse.Failure(response.requestId(), LogResponse.Code.RETRY, "busy");
        simulator.runFor(Duration.ofSeconds(1));

        assertEachStepArrivesOnceAndPromptly();
    }

    @Test
    void continuesOnANewConnection() {
        simulator.getNetwork().resetConnections(simulator.getHost("log"));
        simulator.runFor(Duration.ofSeconds(1));

        assertEachStepArrivesOnceAndPromptly();
    }

    @Test
    void failureOfAnEarlierReadsPositionsIsNotReported() {
        nextResponseChange = FetchPipelineTest::createFailure;
        simulator.runFor(Duration.ofSeconds(1));

        assertEachStepArrivesOnceAndPromptly();
    }

    @Test
    void lastingFailureIsReportedOnce() {
        hasLostInput = true;
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(failures).hasSize(1);
    }

    @Test
    void largeResponsesThatNoReadAwaitsAreDroppedAndFetchedAgain() {
        continuesReading = false;
        payloadBytes = 9 << 20;
        simulator.runFor(Duration.ofMillis(200));
        assertThat(client.addPrefetchedBytes(0)).as("within the limit").isTrue();

        payloadBytes = 0;
        continuesReading = true;
        submitRead();
        simulator.runFor(Duration.ofSeconds(1));

        assertEachStepArrivesOnceAndPromptly();
    }
}
