package dev.gangway.worker.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.output.RowCutter;
import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.StateLimitException;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.ShardDeletions;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.Network;
import dev.gangway.simulatedruntime.Simulator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class BatchLimitTest {
    static final int TOPIC_ID = 1;

    static OutputAppender createAppender(TopicKind kind, int maxRangeBytes, MemoryAccount memory) {
        return createAppender(kind, maxRangeBytes, memory, 0);
    }

    static OutputAppender createAppender(TopicKind kind, int maxRangeBytes, MemoryAccount memory, int clusterVersion) {
        Environment environment = new Simulator(1).addHost("worker").start().createEnvironment();
        LogClient log = new LogClient(environment);
        TopicInfo topic = new TopicInfo(TOPIC_ID, "topic", kind, 4, List.of(1), 1000, TopicInfo.UNLIMITED);
        log.updateTopology(new LogTopology(
                "cluster", 1, List.of(), List.of(topic), List.of(), ShardDeletions.NONE, clusterVersion));
        return new OutputAppender(
                environment.loop(), log, 1, 10, 50, 1 << 20, maxRangeBytes, memory, () -> {}, reason -> {});
    }

    @Test
    void rowsOfOneTimeThatExceedTheFreeMemoryFailTheJob() {
        MemoryAccount memory = MemoryAccount.createRoot(64 << 20);
        PartitionWriter rows =
                createAppender(TopicKind.OUTPUT, 1 << 20, memory).createWriter(TOPIC_ID, 3, RowCutter.COUNTS, 0, 0);
        memory.addBytes(32 << 20);
        byte[] batch = new byte[1 << 20];
        for (int batchCount = 0; batchCount < 16; batchCount++) {
            rows.addBatch(batch);
        }

        assertThatThrownBy(() -> rows.addBatch(batch))
                .isInstanceOf(StateLimitException.class)
                .hasMessageContainingAll("keyGroup=3", "17 MiB", "memory limit of 64 MiB");
    }

    @Test
    void changelogEntriesOfOneTimeMayExceedOneFrame() {
        PartitionWriter changelog = createAppender(
                        TopicKind.CHANGELOG, PartitionWriter.MAX_RANGE_BYTES, MemoryAccount.createUnlimited())
                .createWriter(TOPIC_ID, 3, ChangelogBatches::cutRange, 0, 0);
        ChangelogWriter writer = new ChangelogWriter();
        writer.start(changelog, 3);
        Key id = new Key();
        ByteBuffer content = ByteBuffer.allocate(Key.MAX_CONTENT_BYTES);
        for (int index = 0; index < Network.MAX_FRAME_BYTES / content.capacity(); index++) {
            content.putInt(0, index);
            id.setBytes(content.array(), 0, content.capacity());
            writer.appendEntry(0, 0, id.getBytes(), 0, id.getLength());
        }
        writer.finishBatch();
        changelog.sealRange(10);

        long sentBytes = 0;
        while (changelog.getDurableTime() < 10) {
            LogRequest.Range range = Objects.requireNonNull(changelog.sendNextRange(new ArrayList<>()));
            assertThat(range.byteCount()).isLessThan(PartitionWriter.MAX_RANGE_BYTES);
            changelog.handleAnswer(range, range.end(), true);
            sentBytes += range.byteCount();
        }
        assertThat(sentBytes).isGreaterThan(Network.MAX_FRAME_BYTES);
    }
}
