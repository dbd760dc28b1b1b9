package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.testsupport.KnownIssue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixed seeds. {@code simulation/run-seeds SEED} prints the trace of one that fails. */
@Execution(ExecutionMode.CONCURRENT)
class ClusterSimulationTest {
    private static final int SEED_COUNT = 80;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, SEED_COUNT);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void keepsEveryGuaranteeUnderFaults(long seed) {
        assertThat(runSeed(seed).faultCount()).isPositive();
    }

    /** A schema is extended while a held watermark stands below the end of a deferred switch. */
    @Test
    void deferredSwitchDefersNoSchema() {
        assertThat(runSeed(3066).faultCount()).isPositive();
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {81, 82, 83})
    void repeatsTheRunOfASeed(long seed) {
        assertThat(runSeed(seed)).isEqualTo(runSeed(seed));
    }

    /** A fault delays the bootstrap, which then finds its input deleted. */
    @Test
    void startsAnAddedStageAtTheAnnouncedWindow() {
        assertThat(runSeed(1_001_275).faultCount()).isPositive();
    }

    /** The log's clocks step back while an isolated log node is replaced. */
    @Test
    void makesNoRecordLateWhileAnIsolatedLogNodeIsReplaced() {
        assertThat(runSeed(4_002_827).faultCount()).isPositive();
    }

    /** A bootstrap shares one data loop of 256 KiB with its job, and in the second seed also with another job. */
    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {9_100_037, 9_101_106})
    void bootstrapFitsOnASharedDataLoop(long seed) throws Exception {
        KnownIssue.expectFailure(
                "least-memory", "loopMemoryBytes=262144: the added stages have failed", () -> runSeed(seed));
    }

    private static ClusterSimulation.Summary runSeed(long seed) {
        return new ClusterSimulation(new Simulator(seed)).runSimulation();
    }
}
