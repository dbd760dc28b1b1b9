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
import dev.gangway.protocol.log.OutputPosition;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.simulatedruntime.Simulator;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two copies of a job write the same changelog step in about 30 parts. The log answers after each group commit. */
class CompetingPartsTest {
    private static final Address ADDRESS = new Address("log", 1);
    private static final int CHANGELOG_ID = 1;
    private static final long COMMIT_INTERVAL_MS = 10;

    private final Simulator simulator = new Simulator(1);
    private final Environment leader = simulator.addHost("log").start().createEnvironment();
    private OutputPosition position = OutputPosition.MIN;
    private int acceptedCount;

    @Test
    void oneWriterCompletesTheStepWithoutStartingAgain() {
        leader.network().listen(ADDRESS, connection -> new Connection.Listener() {
            @Override
            public void onFrame(ByteBuf frame) {
                if (LogRequest.CODEC.decodeMessage(frame) instanceof LogRequest.Append append) {
                    appendRange(append, connection);
                }
            }

            @Override
            public void onClose() {}
        });
        List<PartitionWriter> writers = List.of(writeStep("first"), writeStep("second"));
        simulator.runFor(Duration.ofSeconds(2));

        assertThat(writers).extracting(PartitionWriter::getDurableTime).containsOnly((long) Watermarks.STEP_MS);
        assertThat(acceptedCount).isBetween(20, 60);
    }

    private void appendRange(LogRequest.Append append, Connection connection) {
        LogRequest.Range range = append.ranges().get(0);
        boolean accepted = range.continuesAt(position);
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

    private PartitionWriter writeStep(String hostName) {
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
                        CHANGELOG_ID, TopicKind.CHANGELOG, 0, List.of("log"), "log", 0, 1, List.of(), List.of()))));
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
