package dev.gangway.worker.task;

import static dev.gangway.worker.task.MemberFixture.CHANGELOG_TOPIC_ID;
import static dev.gangway.worker.task.MemberFixture.OUTPUT_TOPIC_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.RecordBatchWriter;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.simulatedruntime.Simulator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One member drains a backlog into a log that answers appends slowly, so a barrier always waits for it. */
final class SaturatedMemberTest {
    private static final int RECORDS_PER_MS = 100;
    private static final int BACKLOG_MS = 6_000;
    private static final int FETCH_MS = 200;
    private static final long END_MS = Simulator.START_TIME_MS + BACKLOG_MS;

    private final MemberFixture fixture = new MemberFixture();
    private long rowTime = Simulator.START_TIME_MS;
    private long maxRowLagMs;
    private long maxRangeMs;

    @Test
    void rowsOfAWindowKeepUpWithItsChangelog() {
        fixture.startLog(this::answerRequest);
        JobSpec.Window window =
                new JobSpec.Window(1, "key", List.of(1_000L), List.of("count"), 1, JobSpec.Emit.ON_EVENT, "rows");
        GroupMember member = fixture.prepareMember(
                MemberFixture.buildDeployment(
                        new JobSpec("job", 1, 1, 1, MemberFixture.SOURCE, null, List.of(window), "exceptions"),
                        List.of(new Deployment.Member("worker", 0, new Address("worker", 1), 2)),
                        new Deployment.Stage(
                                1, OUTPUT_TOPIC_ID, CHANGELOG_TOPIC_ID, Watermarks.MIN, new int[] {0}, new int[0])),
                0);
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

    private void answerRequest(LogRequest request, Connection connection) {
        if (request instanceof LogRequest.ResolveOffsets) {
            var offsets = new LogResponse.Offsets(request.requestId(), new long[] {0}, new long[] {0}, Long.MIN_VALUE);
            connection.sendFrame(encodeResponse(offsets));
        } else if (request instanceof LogRequest.FetchInput fetch) {
            sendInput(fetch, connection);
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

    /** Each record has its own key, and so its own row. */
    private static void sendInput(LogRequest.FetchInput fetch, Connection connection) {
        long offset = fetch.positions().get(0).offset();
        long clockMs = Simulator.START_TIME_MS + offset / RECORDS_PER_MS;
        if (clockMs >= END_MS) {
            return;
        }
        ByteBuf batches = Unpooled.buffer();
        RecordBatchWriter writer = new RecordBatchWriter();
        for (long timeMs = clockMs; timeMs < clockMs + FETCH_MS; timeMs++) {
            int index = batches.writerIndex();
            writer.start((partition, batch, start, length) -> batches.writeBytes(batch, start, length), 0, timeMs);
            for (long key = offset; key < offset + RECORDS_PER_MS; key++) {
                byte[] value = ("{\"key\":" + key + ",\"time\":" + timeMs + "}").getBytes(StandardCharsets.UTF_8);
                writer.appendRow(null, value, 0, value.length);
            }
            writer.finishBatch();
            batches.setLong(index + RecordBatches.BASE_OFFSET_OFFSET, offset);
            offset += RECORDS_PER_MS;
        }
        var partition = new LogResponse.InputPartition(
                0, batches.readableBytes(), clockMs + FETCH_MS - 1, (long) BACKLOG_MS * RECORDS_PER_MS, List.of());
        connection.sendFrame(encodeResponse(new LogResponse.Input(fetch.requestId(), List.of(partition)))
                .writeBytes(batches));
    }

    private static ByteBuf encodeResponse(LogResponse response) {
        return LogResponse.CODEC.encodeMessage(UnpooledByteBufAllocator.DEFAULT, response);
    }
}
