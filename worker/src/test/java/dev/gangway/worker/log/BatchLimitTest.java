package dev.gangway.worker.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.operators.state.StateLimitException;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.runtime.Environment;
import dev.gangway.simulatedruntime.Simulator;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchLimitTest {
    @Test
    void batchThatFitsNoFrameIsRefusedBeforeItIsSent() {
        Environment environment = new Simulator(1).addHost("worker").start().createEnvironment();
        LogClient log = new LogClient(environment);
        TopicInfo topic = new TopicInfo(1, "changelog", TopicKind.CHANGELOG, 4, List.of(1), 1000, TopicInfo.UNLIMITED);
        log.updateTopology(new LogTopology("cluster", 1, List.of(), List.of(topic), List.of()));
        OutputAppender appender =
                new OutputAppender(environment.loop(), log, 1, 10, 50, 1 << 20, 1 << 20, () -> {}, reason -> {});
        BatchSink changelog = appender.createWriter(topic.id(), 3, ChangelogBatches::cutRange, 0, 0);
        byte[] batch = new byte[PartitionWriter.MAX_BATCH_BYTES + 1];

        assertThatThrownBy(() -> changelog.writeBatch(3, batch, 0, batch.length))
                .isInstanceOf(StateLimitException.class)
                .hasMessageContainingAll("keyGroup=3", batch.length + " bytes", "max_parallelism");
        assertThat(appender.isWritable()).isTrue();
    }
}
