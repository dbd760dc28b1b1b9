package dev.gangway.worker.task;

import static dev.gangway.worker.task.MemberFixture.END_MS;
import static dev.gangway.worker.task.MemberFixture.OUTPUT_TOPIC_ID;
import static dev.gangway.worker.task.MemberFixture.encodeResponse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.runtime.Connection;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One member drains a backlog into a log that answers appends slowly, so a barrier always waits for it. */
final class SaturatedMemberTest {
    private final MemberFixture fixture = new MemberFixture();
    private long rowTime = Simulator.START_TIME_MS;
    private long maxRowLagMs;
    private long maxRangeMs;

    @Test
    void rowsOfAWindowKeepUpWithItsChangelog() {
        fixture.startLog(this::answerRequest);
        GroupMember member = fixture.prepareMember(MemberFixture.buildWindowDeployment(MemberFixture.NO_COMMIT), 0);
        member.start();
        for (int epoch = 1; rowTime < END_MS - 1_000; epoch++) {
            assertThat(epoch).as("rowTime=%d", rowTime).isLessThan(200);
            long watermark = member.readProgress(null).durableWatermark();
            member.prepareEpoch(new CoordinatorMessage.PrepareEpoch(1, epoch + 1, watermark, epoch, watermark, false));
            fixture.simulator.runFor(Duration.ofMillis(100));
        }

        assertThat(maxRowLagMs).as("at most one pass").isLessThan(300);
        assertThat(maxRangeMs)
                .as("a pass, whose time the slow-worker rule judges, does not grow with the input")
                .isLessThan(300);
    }

    @Test
    void firstRowsOfABacklogLeaveBeforeTheRestOfTheirResponseIsDecoded() throws Exception {
        List<Long> rowLagsMs = new ArrayList<>();
        Set<Long> fetchedOffsets = new HashSet<>();
        fixture.startLog((request, connection) -> {
            if (request instanceof LogRequest.FetchInput fetch
                    && fetchedOffsets.add(fetch.positions().get(0).offset())) {
                rowLagsMs.add(fetch.positions().get(0).clockMs() - rowTime);
            }
            answerRequest(request, connection);
        });
        GroupMember member = fixture.prepareMember(MemberFixture.buildWindowDeployment(MemberFixture.NO_COMMIT), 0);
        member.start();
        long watermark = member.getCommittedWatermark();
        member.prepareEpoch(new CoordinatorMessage.PrepareEpoch(1, 2, watermark, 1, watermark, false));
        fixture.simulator.runFor(Duration.ofMillis(500));

        assertThat(rowLagsMs.subList(3, 6))
                .as("at the end of a response, which has 200 ms")
                .allSatisfy(lagMs -> assertThat(lagMs).isLessThan(200));
        KnownIssue.expectFailure(
                "backlog-row-lag",
                "lags at later responses",
                () -> assertThat(rowLagsMs.subList(6, 8))
                        .as("lags at later responses")
                        .allSatisfy(lagMs -> assertThat(lagMs).isLessThan(200)));
    }

    @Test
    void memberWithoutALagLearnsOfTheBacklogFromTheCoordinator() {
        fixture.startLog((request, connection) -> {});
        GroupMember member = fixture.prepareMember(MemberFixture.buildWindowDeployment(MemberFixture.NO_COMMIT), 0);
        member.start();
        long watermark = member.getCommittedWatermark();

        for (boolean backlog : new boolean[] {true, false}) {
            member.prepareEpoch(
                    new CoordinatorMessage.PrepareEpoch(1, 1, watermark, 0, watermark, false, backlog, 0, watermark));
            assertThat(member.isCatchingUp()).isEqualTo(backlog);
        }
    }

    private void answerRequest(LogRequest request, Connection connection) {
        if (request instanceof LogRequest.ResolveOffsets) {
            var offsets = new LogResponse.Offsets(request.requestId(), new long[] {0}, new long[] {0}, Long.MIN_VALUE);
            connection.sendFrame(encodeResponse(offsets));
        } else if (request instanceof LogRequest.FetchInput fetch) {
            MemberFixture.sendInput(fetch, connection);
        } else if (request instanceof LogRequest.Append append) {
            for (LogRequest.Range range : append.ranges()) {
                long startMs = Math.max(Simulator.START_TIME_MS, range.start().time());
                maxRangeMs = Math.max(maxRangeMs, range.end().time() - startMs);
                rowTime = range.topicId() == OUTPUT_TOPIC_ID ? range.end().time() : rowTime;
                maxRowLagMs = Math.max(maxRowLagMs, range.end().time() - rowTime);
            }
            fixture.simulator.scheduleAction(
                    Duration.ofSeconds(1),
                    () -> connection.sendFrame(
                            encodeResponse(new LogResponse.Appended(request.requestId(), List.of()))));
        }
    }
}
