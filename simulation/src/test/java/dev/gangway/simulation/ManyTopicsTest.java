package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.simulatedruntime.SimulatedHost;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The work that one fault causes on a node with many shards. */
class ManyTopicsTest {
    private static final int TOPIC_COUNT = 150;

    private final RecoveryFixture fixture = new RecoveryFixture(3);

    @Test
    void idleShardsStoreAPauseSuccessively() {
        for (int index = 1; index < TOPIC_COUNT; index++) {
            fixture.createTopic("topic-" + index);
        }
        fixture.runForSeconds(2);
        Map<String, Integer> formerSizes = fixture.getLogNode(0).getDisk().listFiles().stream()
                .filter(path -> path.endsWith("/log"))
                .collect(Collectors.toMap(path -> path, this::readSizeBytes));

        fixture.cluster.getLogNodes().forEach(SimulatedHost::pauseProcess);
        fixture.simulator.runFor(Duration.ofMillis(100));
        fixture.cluster.getLogNodes().forEach(SimulatedHost::resumeProcess);
        fixture.simulator.runFor(Duration.ofMillis(75));

        assertThat(countGrownFiles(formerSizes)).isBetween(1L, TOPIC_COUNT / 2L);
        fixture.runForSeconds(1);
        assertThat(countGrownFiles(formerSizes)).isEqualTo(TOPIC_COUNT);
    }

    private long countGrownFiles(Map<String, Integer> formerSizes) {
        return formerSizes.entrySet().stream()
                .filter(entry -> readSizeBytes(entry.getKey()) > entry.getValue())
                .count();
    }

    private int readSizeBytes(String path) {
        return fixture.getLogNode(0).getDisk().readFile(path).length;
    }
}
