package dev.gangway.worker.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.ShardDeletions;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.AcceptedParts;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.OutputPosition;
import dev.gangway.protocol.wire.VersionRange;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.simulatedruntime.Simulator;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two copies of a job write the same changelog step in 23 parts. The log answers after each group commit. */
class CompetingPartsTest {
    private static final Address ADDRESS = new Address("log", 1);
    private static final int CHANGELOG_ID = 1;
    private static final int PART_COUNT = 23;
    private static final long COMMIT_INTERVAL_MS = 10;

    private final Simulator simulator = new Simulator(1);
    private final Environment leader = simulator.addHost("log").start().createEnvironment();
    private OutputPosition position = OutputPosition.MIN;
    private final AcceptedParts parts = new AcceptedParts();
    private int acceptedCount;
    private int requestCount;

    /** The request that gets {@code RETRY}. */
    private int rejectedRequestNumber;

    @BeforeEach
    void startLeader() {
        leader.network().listen(ADDRESS, connection -> new Connection.Listener() {
            @Override
            public void onFrame(ByteBuf frame) {
                LogRequest request = LogRequest.CODEC.decodeMessage(frame);
                if (request instanceof LogRequest.Append append) {
                    appendRange(append, List.of(), connection);
                } else if (request instanceof LogRequest.LinkedAppend linked) {
                    appendRange(linked.append(), linked.links(), connection);
                }
            }

            @Override
            public void onClose() {}
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, VersionRange.VERSION_8})
    void oneWriterCompletesTheStepWithoutStartingAgain(int clusterVersion) {
        List<PartitionWriter> writers =
                List.of(writeStep("first", clusterVersion), writeStep("second", clusterVersion));
        simulator.runFor(Duration.ofSeconds(2));

        assertThat(writers).extracting(PartitionWriter::getDurableTime).containsOnly((long) Watermarks.STEP_MS);
        assertThat(acceptedCount).isBetween(20, 60);
    }

    @Test
    void partsShareOneCommit() {
        PartitionWriter writer = writeStep("first", VersionRange.VERSION_8);
        simulator.runFor(Duration.ofMillis(3 * COMMIT_INTERVAL_MS));

        assertThat(writer.getDurableTime()).isEqualTo(Watermarks.STEP_MS);
        assertThat(acceptedCount).isEqualTo(PART_COUNT);
    }

    @Test
    void aRejectedPartRepeatsNoAcceptedOne() {
        rejectedRequestNumber = PART_COUNT / 2;
        PartitionWriter writer = writeStep("first", VersionRange.VERSION_8);
        simulator.runFor(Duration.ofSeconds(2));

        assertThat(writer.getDurableTime()).isEqualTo(Watermarks.STEP_MS);
        assertThat(acceptedCount).isEqualTo(PART_COUNT);
    }

    private void appendRange(LogRequest.Append append, List<LogRequest.PartLink> links, Connection connection) {
        if (++requestCount == rejectedRequestNumber) {
            connection.sendFrame(LogResponse.CODEC.encodeMessage(
                    leader.network().getAllocator(),
                    new LogResponse.Failure(append.requestId(), LogResponse.Code.RETRY, "")));
            return;
        }
        LogRequest.Range range = append.ranges().get(0);
        boolean accepted = range.continuesAt(position) && parts.tryAcceptRange(connection, range, 0, links);
        position = accepted ? range.end() : position;
        acceptedCount += accepted ? 1 : 0;
        var response = new LogResponse.Appended(
                append.requestId(), accepted ? List.of() : List.of(new LogResponse.Refusal(0, position)));
        long delayNs = COMMIT_INTERVAL_MS * 1_000_000 - simulator.getElapsedNs() % (COMMIT_INTERVAL_MS * 1_000_000);
        leader.loop()
                .scheduleTask(
                        delayNs,
                        () -> connection.sendFrame(
                                LogResponse.CODEC.encodeMessage(leader.network().getAllocator(), response)));
    }

    private PartitionWriter writeStep(String hostName, int clusterVersion) {
        Environment worker = simulator.addHost(hostName).start().createEnvironment();
        LogClient log = new LogClient(worker);
        log.updateTopology(new LogTopology(
                "cluster",
                1,
                List.of(new LogNodeInfo("log", 0, ADDRESS, ADDRESS, true)),
                List.of(new TopicInfo(
                        CHANGELOG_ID,
                        "changelog",
                        TopicKind.CHANGELOG,
                        1,
                        List.of(CHANGELOG_ID),
                        1000,
                        TopicInfo.UNLIMITED)),
                List.of(new ShardInfo(
                        CHANGELOG_ID, TopicKind.CHANGELOG, 0, List.of("log"), "log", 0, 1, List.of(), List.of())),
                ShardDeletions.NONE,
                clusterVersion));
        OutputAppender appender = new OutputAppender(
                worker.loop(), log, 1, 10, 50, 1 << 20, 400, MemoryAccount.createUnlimited(), () -> {}, reason -> {});
        PartitionWriter writer = appender.createWriter(CHANGELOG_ID, 0, ChangelogBatches::cutRange, 0, Watermarks.MIN);
        ChangelogWriter entries = new ChangelogWriter();
        entries.start(writer, 0);
        for (int index = 0; index < 30; index++) {
            entries.appendEntry(0, index, new byte[150], 0, 150);
        }
        entries.finishBatch();
        writer.sealRange(Watermarks.STEP_MS);
        appender.flushRanges(Watermarks.STEP_MS);
        return writer;
    }
}
