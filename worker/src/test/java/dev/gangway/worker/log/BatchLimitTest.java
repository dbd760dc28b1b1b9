package dev.gangway.worker.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.Key;
import dev.gangway.operators.output.RowCutter;
import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.StateLimitException;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.runtime.Environment;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.testsupport.KnownIssue;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchLimitTest {
    private static final int TOPIC_ID = 1;

    private final MemoryAccount memory = MemoryAccount.createRoot(64 << 20);

    private OutputAppender createAppender(TopicKind kind) {
        Environment environment = new Simulator(1).addHost("worker").start().createEnvironment();
        LogClient log = new LogClient(environment);
        TopicInfo topic = new TopicInfo(TOPIC_ID, "topic", kind, 4, List.of(1), 1000, TopicInfo.UNLIMITED);
        log.updateTopology(new LogTopology("cluster", 1, List.of(), List.of(topic), List.of()));
        return new OutputAppender(environment.loop(), log, 1, 10, 50, 1 << 20, 1 << 20, memory, () -> {}, reason -> {});
    }

    @Test
    void rowsOfOneTimeThatExceedTheFreeMemoryFailTheJob() {
        PartitionWriter rows = createAppender(TopicKind.OUTPUT).createWriter(TOPIC_ID, 3, RowCutter.COUNTS, 0, 0);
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
    void changelogEntriesOfOneTimeMayExceedOneBatch() throws Exception {
        ChangelogWriter writer = new ChangelogWriter();
        writer.start(
                createAppender(TopicKind.CHANGELOG).createWriter(TOPIC_ID, 3, ChangelogBatches::cutRange, 0, 0), 3);
        Key id = new Key();
        ByteBuffer content = ByteBuffer.allocate(Key.MAX_CONTENT_BYTES);
        for (int index = 0; index < PartitionWriter.MAX_BATCH_BYTES / content.capacity(); index++) {
            content.putInt(0, index);
            id.setBytes(content.array(), 0, content.capacity());
            writer.appendEntry(0, 0, id.getBytes(), 0, id.getLength());
        }

        KnownIssue.expectFailure(
                "K29",
                "higher max_parallelism",
                () -> assertThatCode(writer::finishBatch).doesNotThrowAnyException());
    }

    @Test
    void batchThatFitsNoFrameIsRefusedBeforeItIsSent() {
        OutputAppender appender = createAppender(TopicKind.CHANGELOG);
        BatchSink changelog = appender.createWriter(TOPIC_ID, 3, ChangelogBatches::cutRange, 0, 0);
        byte[] batch = new byte[PartitionWriter.MAX_BATCH_BYTES + 1];

        assertThatThrownBy(() -> changelog.writeBatch(3, batch, 0, batch.length))
                .isInstanceOf(StateLimitException.class)
                .hasMessageContainingAll("keyGroup=3", batch.length + " bytes", "max_parallelism");
        assertThat(appender.isWritable()).isTrue();
    }
}
