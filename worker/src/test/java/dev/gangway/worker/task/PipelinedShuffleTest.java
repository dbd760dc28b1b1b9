package dev.gangway.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogPosition;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.runtime.Address;
import dev.gangway.simulatedruntime.Simulator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A source task on one worker and a deduplicate task on another, with a log that has one record. */
final class PipelinedShuffleTest {
    private static final List<Deployment.Member> MEMBERS = List.of(
            new Deployment.Member("upstream", 0, new Address("upstream", 1), 1, false),
            new Deployment.Member("downstream", 0, new Address("downstream", 1), 1, false));

    private final MemberFixture fixture = new MemberFixture();

    @Test
    void downstreamTaskReceivesARecordWhileUpstreamRunsAndTheEpochIsOpen() {
        fixture.startLog((request, connection) -> connection.sendFrame(answerRequest(request)));

        GroupMember downstream = fixture.prepareMember(buildDeployment(), 1);
        GroupMember upstream = fixture.prepareMember(buildDeployment(), 0);
        downstream.start();
        fixture.simulator.runFor(Duration.ofSeconds(1));
        long emptyBytes = downstream.getMemory().getUsedBytes();

        upstream.start();
        fixture.simulator.runFor(Duration.ofSeconds(1));

        assertThat(upstream.readMetrics(0).recordCount()).isEqualTo(1);
        assertThat(downstream.getMemory().getUsedBytes()).isGreaterThan(emptyBytes);
        assertThat(upstream.isRunning()).isTrue();
        assertThat(fixture.reports).noneMatch(NodeMessage.EpochPrepared.class::isInstance);
    }

    private static Deployment buildDeployment() {
        JobSpec spec = new JobSpec(
                "job",
                1,
                1,
                1,
                MemberFixture.SOURCE,
                new JobSpec.Deduplicate("id", 60_000, null),
                List.of(),
                "exceptions");
        Deployment.Stage stage = new Deployment.Stage(
                JobSpec.DEDUPLICATE_STAGE_ID,
                Deployment.NO_TOPIC,
                Deployment.NO_TOPIC,
                Watermarks.MIN,
                new int[] {1},
                new int[0]);
        return MemberFixture.buildDeployment(spec, MEMBERS, stage, MemberFixture.NO_COMMIT);
    }

    private static ByteBuf answerRequest(LogRequest request) {
        ByteBufAllocator allocator = UnpooledByteBufAllocator.DEFAULT;
        if (!(request instanceof LogRequest.FetchInput fetch)) {
            return LogResponse.CODEC.encodeMessage(
                    allocator,
                    new LogResponse.Offsets(request.requestId(), new long[] {0}, new long[] {1}, Long.MIN_VALUE));
        }
        long timeMs = Simulator.START_TIME_MS;
        ByteBuf batches = Unpooled.buffer();
        if (fetch.positions().get(0).offset() == 0) {
            byte[] value = ("{\"id\": 7, \"time\": " + timeMs + "}").getBytes(StandardCharsets.UTF_8);
            RecordBatchWriter writer = new RecordBatchWriter();
            writer.start((partition, batch, offset, length) -> batches.writeBytes(batch, offset, length), 0, timeMs);
            writer.appendRow(null, value, 0, value.length);
            writer.finishBatch();
        }
        LogResponse.InputPartition partition =
                new LogResponse.InputPartition(0, batches.readableBytes(), timeMs, 1, List.of());
        return LogResponse.CODEC
                .encodeMessage(
                        allocator,
                        new LogResponse.Input(
                                request.requestId(), fetch.positions(), List.of(partition), LogPosition.NONE))
                .writeBytes(batches);
    }
}
