package dev.gangway.worker.task;

import static dev.gangway.worker.task.MemberFixture.CHANGELOG_TOPIC_ID;
import static dev.gangway.worker.task.MemberFixture.OUTPUT_TOPIC_ID;
import static dev.gangway.worker.task.MemberFixture.encodeResponse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogPosition;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.runtime.Connection;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.worker.log.PartitionWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One barrier covers many window ends, as after an outage of the log or at the end of a backfill. */
final class LongBarrierTest {
    private static final int SLIDE_MS = 1_000;
    private static final long GAP_END_MS = Simulator.START_TIME_MS + 150 * SLIDE_MS;

    private final MemberFixture fixture = new MemberFixture();
    private long rowTime = Simulator.START_TIME_MS;
    private boolean gapSent;

    @Test
    void barrierBecomesDurableBeforeMostOfItsRows() {
        fixture.startLog(this::answerRequest);
        GroupMember member = startMember(SLIDE_MS);
        long rowTimeAtBarrier = rowTime;
        for (int epoch = 1; rowTime < GAP_END_MS; epoch++) {
            assertThat(epoch).as("rowTime=%d", rowTime).isLessThan(1_000);
            long previousRowTime = rowTime;
            rowTimeAtBarrier = runEpoch(member, epoch) < GAP_END_MS ? previousRowTime : rowTimeAtBarrier;
        }

        assertThat((rowTimeAtBarrier - Simulator.START_TIME_MS) / SLIDE_MS)
                .as("window ends of 20,000 keys that the durable watermark waits for")
                .isLessThan(75);
    }

    @Test
    void sparseBacklogWaitsForLaggingRows() {
        long backlogEndMs = GAP_END_MS + 3_000 * SLIDE_MS;
        ArrayDeque<Runnable> delayedResponses = new ArrayDeque<>();
        fixture.startLog((request, connection) -> {
            if (gapSent && request instanceof LogRequest.FetchInput fetch) {
                delayedResponses.add(() -> sendGap(fetch, connection, backlogEndMs));
            } else {
                answerRequest(request, connection);
            }
        });
        GroupMember member = startMember(SLIDE_MS);
        boolean backlogSent = false;
        long watermark = Watermarks.MIN;
        for (int epoch = 1; watermark < backlogEndMs; epoch++) {
            assertThat(epoch).as("watermark=%d", watermark).isLessThan(1_000);
            watermark = runEpoch(member, epoch);
            if (!backlogSent && watermark >= GAP_END_MS) {
                backlogSent = true;
                delayedResponses.removeLast().run();
            }
        }

        assertThat(rowTime).as("row time when the backlog is durable").isGreaterThanOrEqualTo(GAP_END_MS);
    }

    /** The log retains the changelog from the rows' position, so on a full disk only rows make space for it. */
    @Test
    void laggingRowsContinueWhileTheLogRefusesTheChangelog() {
        boolean[] isDiskFull = {false};
        fixture.startLog((request, connection) -> {
            if (isDiskFull[0]
                    && request instanceof LogRequest.Append append
                    && append.shardId() == CHANGELOG_TOPIC_ID) {
                connection.sendFrame(encodeResponse(
                        new LogResponse.Failure(request.requestId(), LogResponse.Code.RETRY, "no disk space")));
            } else {
                answerRequest(request, connection);
            }
        });
        GroupMember member = startMember(SLIDE_MS);
        int epoch = 1;
        while (runEpoch(member, epoch++) < GAP_END_MS) {
            assertThat(epoch).isLessThan(1_000);
        }
        isDiskFull[0] = true;
        PartitionWriter changelog =
                member.getAppender().createWriter(CHANGELOG_TOPIC_ID, 0, ChangelogBatches::cutRange, 0, 0);
        for (long time = 10; time <= 160; time += 10) {
            changelog.addBatch(new byte[1 << 20]);
            changelog.sealRange(time);
        }
        assertThat(rowTime).isLessThan(GAP_END_MS - 50 * SLIDE_MS);

        while (rowTime < GAP_END_MS) {
            assertThat(epoch).as("rowTime=%d", rowTime).isLessThan(200);
            runEpoch(member, epoch++);
        }
        assertThat(member.getAppender().isWritable()).isFalse();
    }

    @Test
    void memberReportsTheLogNodeThatBlocksTheFinalRowsOfABackfill() {
        fixture.startLog((request, connection) -> {});
        var base = new Deployment.CommittedEpoch(
                0,
                1,
                Watermarks.MAX,
                MemberRestartTest.createCommit().checkpoints(),
                List.of(new EmitPosition(1, 0, Simulator.START_TIME_MS)));
        GroupMember member = fixture.prepareMember(MemberFixture.buildWindowDeployment(base), 0);
        member.start();
        fixture.simulator.runFor(Duration.ofSeconds(5));

        NodeMessage.MemberProgress progress = member.readProgress(null);
        assertThat(progress.stalledMs()).isGreaterThan(4_000);
        assertThat(progress.waitingFor()).containsExactly("log");
    }

    private GroupMember startMember(int slideMs) {
        JobSpec.Window window = new JobSpec.Window(
                1, "key", List.of(3_600_000L), List.of("count"), slideMs, JobSpec.Emit.EVERY_WINDOW, "rows");
        GroupMember member =
                fixture.prepareMember(MemberFixture.buildWindowDeployment(window, MemberFixture.NO_COMMIT), 0);
        member.start();
        return member;
    }

    /** Returns the durable watermark at the start of the epoch. */
    private long runEpoch(GroupMember member, int epoch) {
        long watermark = member.readProgress(null).durableWatermark();
        member.prepareEpoch(new CoordinatorMessage.PrepareEpoch(1, epoch + 1, watermark, epoch, watermark, false));
        fixture.simulator.runFor(Duration.ofMillis(100));
        return watermark;
    }

    private void answerRequest(LogRequest request, Connection connection) {
        if (request instanceof LogRequest.ResolveOffsets) {
            var offsets = new LogResponse.Offsets(request.requestId(), new long[] {0}, new long[] {0}, Long.MIN_VALUE);
            connection.sendFrame(encodeResponse(offsets));
        } else if (request instanceof LogRequest.FetchInput fetch) {
            answerFetch(fetch, connection);
        } else if (request instanceof LogRequest.Append append) {
            for (LogRequest.Range range : append.ranges()) {
                if (range.topicId() == OUTPUT_TOPIC_ID) {
                    rowTime = range.end().time();
                }
            }
            fixture.simulator.scheduleAction(
                    Duration.ofMillis(100),
                    () -> connection.sendFrame(
                            encodeResponse(new LogResponse.Appended(request.requestId(), List.of()))));
        }
    }

    private void answerFetch(LogRequest.FetchInput fetch, Connection connection) {
        long offset = fetch.positions().get(0).offset();
        if (offset == 0) {
            MemberFixture.sendInput(fetch, connection);
        } else if (!gapSent) {
            gapSent = true;
            sendGap(fetch, connection, GAP_END_MS);
        }
    }

    private static void sendGap(LogRequest.FetchInput fetch, Connection connection, long endMs) {
        long offset = fetch.positions().get(0).offset();
        var partition = new LogResponse.InputPartition(0, 0, endMs + 2 * SLIDE_MS, offset, List.of());
        connection.sendFrame(encodeResponse(
                new LogResponse.Input(fetch.requestId(), fetch.positions(), List.of(partition), LogPosition.NONE)));
    }
}
