package dev.gangway.worker.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.runtime.Environment;
import dev.gangway.simulatedruntime.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangelogPacingTest {
    private static final int BARRIER_INTERVAL_MS = 60;
    private static final int EPOCH_INTERVAL_MS = 200;

    @Test
    void sendsTheChangelogWithAPassOncePerEpochAndAfterTheLastPass() {
        Simulator simulator = new Simulator(1);
        Environment environment = simulator.addHost("worker").start().createEnvironment();
        LogClient log = new LogClient(environment);
        TopicInfo topic = new TopicInfo(1, "ids", TopicKind.CHANGELOG, 1, List.of(1), 1000, TopicInfo.UNLIMITED);
        log.updateTopology(new LogTopology("cluster", 1, List.of(), List.of(topic), List.of()));
        OutputAppender appender = new OutputAppender(
                environment.loop(),
                log,
                1,
                BARRIER_INTERVAL_MS,
                EPOCH_INTERVAL_MS,
                1 << 20,
                1 << 20,
                MemoryAccount.createUnlimited(),
                () -> {},
                reason -> {});
        PartitionWriter writer = appender.createWriter(topic.id(), 0, ChangelogBatches::cutRange, 0, Watermarks.MIN);

        List<Integer> sendingPasses = new ArrayList<>();
        for (int pass = 0; pass < 8; pass++) {
            ChangelogWriter entries = new ChangelogWriter();
            entries.start(writer, 0);
            entries.appendEntry((long) pass * BARRIER_INTERVAL_MS, 0, new byte[1], 0, 1);
            entries.finishBatch();
            writer.sealRange((pass + 1L) * BARRIER_INTERVAL_MS);
            appender.flushRanges((pass + 1L) * BARRIER_INTERVAL_MS);
            boolean pending = writer.canSendRange();
            if (!pending) {
                sendingPasses.add(pass);
            }
            simulator.runFor(Duration.ofMillis(BARRIER_INTERVAL_MS));
            assertThat(writer.canSendRange())
                    .as("no timer sends between passes")
                    .isEqualTo(pending);
        }
        assertThat(sendingPasses).containsExactly(0, 3, 6);

        simulator.runFor(Duration.ofMillis(EPOCH_INTERVAL_MS));
        assertThat(writer.canSendRange()).isFalse();
    }
}
