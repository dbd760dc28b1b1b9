package dev.gangway.worker.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.simulatedruntime.Simulator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The log answers each request at once. Pass 0 and every fourth after it send the changelog. */
class DeferredAnswersTest {
    private static final Address ADDRESS = new Address("log", 1);
    private static final int BARRIER_INTERVAL_MS = 50;
    private static final int EPOCH_INTERVAL_MS = 200;
    private static final int MAX_PENDING_BYTES = 1 << 20;
    private static final int OUTPUT_ID = 1;
    private static final int CHANGELOG_ID = 2;

    private final Simulator simulator = new Simulator(1);
    private final Environment worker = simulator.addHost("worker").start().createEnvironment();
    private final LogClient log = new LogClient(worker);
    private final OutputAppender appender = new OutputAppender(
            worker.loop(),
            log,
            1,
            BARRIER_INTERVAL_MS,
            EPOCH_INTERVAL_MS,
            MAX_PENDING_BYTES,
            PartitionWriter.MAX_RANGE_BYTES,
            MemoryAccount.createUnlimited(),
            () -> {},
            reason -> {});
    private final PartitionWriter rows;
    private final PartitionWriter changelog;
    private long watermark = EPOCH_INTERVAL_MS - BARRIER_INTERVAL_MS;
    private boolean refusesRanges;

    DeferredAnswersTest() {
        log.updateTopology(new LogTopology(
                "cluster",
                1,
                List.of(new LogNodeInfo("log", 0, ADDRESS, ADDRESS, true)),
                List.of(createTopic(OUTPUT_ID, TopicKind.OUTPUT), createTopic(CHANGELOG_ID, TopicKind.CHANGELOG)),
                List.of(createShard(OUTPUT_ID, TopicKind.OUTPUT), createShard(CHANGELOG_ID, TopicKind.CHANGELOG))));
        rows = appender.createWriter(OUTPUT_ID, 0, ChangelogBatches::cutRange, 0, Watermarks.MIN);
        changelog = appender.createWriter(CHANGELOG_ID, 0, ChangelogBatches::cutRange, 0, Watermarks.MIN);
    }

    @BeforeEach
    void startLog() {
        Environment environment = simulator.addHost("log").start().createEnvironment();
        environment.network().listen(ADDRESS, connection -> new Connection.Listener() {
            @Override
            public void onFrame(ByteBuf frame) {
                if (LogRequest.CODEC.decodeMessage(frame) instanceof LogRequest.Append append) {
                    connection.sendFrame(LogResponse.CODEC.encodeMessage(
                            environment.network().getAllocator(), answerAppend(append)));
                }
            }

            @Override
            public void onClose() {}
        });
        simulator.runFor(Duration.ofSeconds(2));
    }

    @Test
    void readsAnswersOnlyWithTheChangelogAndAfterTheLastPass() {
        assertThat(runPasses(6, 100)).containsExactly(true, false, false, false, true, false);

        simulator.runFor(Duration.ofMillis(EPOCH_INTERVAL_MS + BARRIER_INTERVAL_MS));
        assertThat(rows.getDurableTime()).isEqualTo(watermark);
        assertThat(changelog.getDurableTime()).isEqualTo(watermark);
    }

    @Test
    void readsAnswersOnceHalfOfTheBufferIsPending() {
        assertThat(runPasses(4, MAX_PENDING_BYTES / 4)).containsExactly(true, false, true, false);
    }

    @Test
    void readsEveryAnswerAfterARefusal() {
        refusesRanges = true;

        assertThat(runPasses(4, 100)).containsOnly(true);
    }

    @Test
    void anotherOwnersRequestIsAnsweredAtOnce() {
        runPasses(2, 100);
        List<LogResponse> responses = new ArrayList<>();
        log.submitRequest(
                this,
                OUTPUT_ID,
                requestId -> new LogRequest.Append(requestId, OUTPUT_ID, 1, List.of()),
                Unpooled.EMPTY_BUFFER,
                (response, payload) -> responses.add(response));
        simulator.runFor(Duration.ofMillis(BARRIER_INTERVAL_MS));

        assertThat(responses).hasSize(1);
    }

    /** Returns for each pass whether its rows were known to be durable before the next. */
    private List<Boolean> runPasses(int passCount, int rowBytes) {
        List<Boolean> durableFlags = new ArrayList<>();
        for (int pass = 0; pass < passCount; pass++) {
            watermark += BARRIER_INTERVAL_MS;
            rows.addBatch(new byte[rowBytes]);
            rows.sealRange(watermark);
            ChangelogWriter entries = new ChangelogWriter();
            entries.start(changelog, 0);
            entries.appendEntry(watermark - 1, 0, new byte[1], 0, 1);
            entries.finishBatch();
            changelog.sealRange(watermark);
            appender.flushRanges(watermark);
            appender.deferAnswers();
            simulator.runFor(Duration.ofMillis(BARRIER_INTERVAL_MS));
            durableFlags.add(rows.getDurableTime() == watermark);
        }
        return durableFlags;
    }

    /** A refusal says that another attempt has written the range. */
    private LogResponse answerAppend(LogRequest.Append append) {
        return new LogResponse.Appended(
                append.requestId(),
                refusesRanges
                        ? List.of(new LogResponse.Refusal(
                                0, append.ranges().get(0).end()))
                        : List.of());
    }

    private static TopicInfo createTopic(int id, TopicKind kind) {
        return new TopicInfo(id, "topic-" + id, kind, 1, List.of(id), 1000, TopicInfo.UNLIMITED);
    }

    private static ShardInfo createShard(int id, TopicKind kind) {
        return new ShardInfo(id, kind, 0, List.of("log"), "log", 0, 1, List.of(), List.of());
    }
}
