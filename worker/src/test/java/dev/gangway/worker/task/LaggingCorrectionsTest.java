package dev.gangway.worker.task;

import static dev.gangway.worker.task.MemberFixture.encodeResponse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.window.Increments;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.OutputPosition;
import dev.gangway.runtime.Connection;
import dev.gangway.simulatedruntime.Simulator;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member restarts from a commit whose corrections lag, and the log is slow to answer their reads. */
final class LaggingCorrectionsTest {
    private static final long ROUND_END = Simulator.START_TIME_MS - 4_000;
    private static final EmitPosition LAGGING_POSITION = new EmitPosition(1, 0, ROUND_END - 1, true);

    private final MemberFixture fixture = new MemberFixture();
    private final List<LogRequest.Range> ranges = new ArrayList<>();
    private final List<Runnable> heldResponses = new ArrayList<>();

    @Test
    void rowsAndEpochsAdvanceWhileCorrectionsWaitForTheChangelog() {
        fixture.startLog(this::answerRequest);
        Deployment.CommittedEpoch base = new Deployment.CommittedEpoch(
                0,
                1,
                Simulator.START_TIME_MS,
                MemberRestartTest.createCommit().checkpoints(),
                List.of(LAGGING_POSITION));
        GroupMember member = fixture.prepareMember(MemberFixture.buildWindowDeployment(base), 0);
        member.start();
        fixture.simulator.runFor(Duration.ofSeconds(1));

        NodeMessage.EpochPrepared report = prepareEpoch(member);
        assertThat(report.watermark()).isGreaterThan(Simulator.START_TIME_MS + 1_000);
        assertThat(report.emitPositions()).containsExactly(LAGGING_POSITION);

        while (!heldResponses.isEmpty()) {
            heldResponses.remove(0).run();
            fixture.simulator.runFor(Duration.ofMillis(100));
        }
        assertThat(prepareEpoch(member).emitPositions()).isEmpty();
        // The row at the event time is inserted, and that at the effective time deleted.
        assertThat(ranges)
                .filteredOn(range -> range.stream() == 1)
                .extracting(LogRequest.Range::end)
                .containsExactly(new OutputPosition(ROUND_END - 1, 2));
    }

    private NodeMessage.EpochPrepared prepareEpoch(GroupMember member) {
        long watermark = member.readProgress(null).durableWatermark();
        member.prepareEpoch(new CoordinatorMessage.PrepareEpoch(1, 2, watermark, 1, Simulator.START_TIME_MS, false));
        return (NodeMessage.EpochPrepared) fixture.reports.get(fixture.reports.size() - 1);
    }

    private void answerRequest(LogRequest request, Connection connection) {
        if (request instanceof LogRequest.FetchInput fetch) {
            MemberFixture.sendInput(fetch, connection);
        } else if (request instanceof LogRequest.FetchChangelog fetch && fetch.afterTimestampMs() < ROUND_END) {
            heldResponses.add(() -> connection.sendFrame(encodeLateEntry(fetch)));
        } else if (request instanceof LogRequest.FetchChangelog) {
            connection.sendFrame(encodeResponse(new LogResponse.Changelog(request.requestId(), true)));
        } else if (request instanceof LogRequest.Append append) {
            append.ranges().stream().filter(range -> range.byteCount() > 0).forEach(ranges::add);
            connection.sendFrame(encodeResponse(new LogResponse.Appended(request.requestId(), List.of())));
        }
    }

    private static ByteBuf encodeLateEntry(LogRequest.FetchChangelog fetch) {
        ByteBuf response = encodeResponse(new LogResponse.Changelog(fetch.requestId(), true));
        ChangelogWriter writer = new ChangelogWriter();
        writer.start((partition, batch, offset, length) -> response.writeBytes(batch, offset, length), 0);
        Key key = new Key().setLong(7);
        writer.appendEntry(ROUND_END - 500, Increments.encodeLate(100), key.getBytes(), 0, key.getLength());
        writer.finishBatch();
        return response;
    }
}
