package dev.gangway.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are simulated. Without a fault, a barrier takes up to 8 ms. */
final class DetourTest {
    private static final long STALL_MS = 350;
    private static final long MAX_LATENCY_MS = 60;
    private static final long MAX_DETOUR_MS = TimeUnit.NANOSECONDS.toMillis(Detour.MAX_DURATION_NS);

    @ParameterizedTest
    @CsvSource({"3,1,2", "6,2,2", "17,1,1", "17,1,2", "20,2,2"})
    void bypassesTheStallOfAnyPairOfHosts(int memberCount, int membersPerHost, int roundCount) {
        SteadyGroup group = new SteadyGroup(1, memberCount, membersPerHost, roundCount);
        for (int first = 0; first < memberCount; first += membersPerHost) {
            for (int second = first + membersPerHost; second < memberCount; second += membersPerHost) {
                group.stallHosts(first, second, STALL_MS);

                assertThat(group.measureMaxLatencyMs(STALL_MS + 57))
                        .as("first=%d second=%d", first, second)
                        .isLessThan(MAX_LATENCY_MS);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bypassesAStallInOneDirection(boolean fromRelay) {
        SteadyGroup group = new SteadyGroup(1, 17, 1, 2);
        int relay = group.cells.findRelay(1, 0);
        int member = group.cells.findRelay(2, 0);

        group.simulator
                .getNetwork()
                .cutOneWay(group.getHost(fromRelay ? relay : member), group.getHost(fromRelay ? member : relay));

        assertThat(group.measureMaxLatencyMs(STALL_MS)).isLessThan(MAX_LATENCY_MS);
    }

    @Test
    void returnsCreditsThroughTheDetour() {
        SteadyGroup group = new SteadyGroup(1, 4, 1, 2);
        // A channel's window is 350 KB, and it carries 30 KB for each barrier.
        group.setRecordBytes(30_000);

        group.stallHosts(0, 1, STALL_MS);

        assertThat(group.measureMaxLatencyMs(2 * STALL_MS)).isLessThan(MAX_LATENCY_MS);
    }

    @Test
    void stallsDuringALastingCutAndContinuesAfterIt() {
        SteadyGroup group = new SteadyGroup(1, 4, 1, 2);
        group.simulator.getNetwork().cutLink(group.getHost(0), group.getHost(1));

        assertThat(group.measureMaxLatencyMs(MAX_DETOUR_MS)).isLessThan(MAX_LATENCY_MS);
        assertThat(group.measureMaxLatencyMs(1_000)).isGreaterThan(900);

        group.simulator.getNetwork().healAllLinks();
        group.measureMaxLatencyMs(100);
        group.stallHosts(0, 1, STALL_MS);

        assertThat(group.measureMaxLatencyMs(2 * STALL_MS)).isLessThan(MAX_LATENCY_MS);
    }

    @Test
    void boundsTheQueueOfACutConnection() {
        SteadyGroup group = new SteadyGroup(1, 4, 1, 2);
        group.setRecordBytes(100_000);

        group.simulator.getNetwork().cutLink(group.getHost(0), group.getHost(1));

        // The link carries 200 KB for each barrier, so its bytes are used after about 200 ms.
        assertThat(group.measureMaxLatencyMs(1_000)).isGreaterThan(600);
        assertThat(group.getAllocatedBytes()).isLessThan(4 * SteadyGroup.MEMORY_BYTES);
    }

    @Test
    void addsFewFramesWithoutAFaultAndNoneWithinAHost() {
        long oneHostCount = new SteadyGroup(1, 50, 50, 2).countFrames(1_000);

        assertThat(new SteadyGroup(1, 50, 1, 2).countFrames(1_000)).isBetween(oneHostCount, oneHostCount * 5 / 4);
    }

    @ParameterizedTest
    @ValueSource(longs = {20, 200})
    void duplicatesAlmostNothingIfEveryFrameIsLate(long delayMs) {
        SteadyGroup group = new SteadyGroup(1, 17, 1, 2);
        group.simulator.getNetwork().setLatency(Duration.ofMillis(delayMs), Duration.ofMillis(delayMs * 3 / 2));
        // The timeout adapts within three round trips, and the duplicates of that time take another.
        group.countFrames(4 * 3 * delayMs + 100);

        assertThat(group.measureDuplicateShare(() -> group.countFrames(10_000))).isLessThan(0.01);
    }

    @Test
    void limitsTheShareOfDuplicatesIfStallsAreFrequent() {
        SteadyGroup group = new SteadyGroup(1, 3, 1, 2);
        group.setRecordBytes(20_000);
        Runnable stallRepeatedly = () -> {
            for (int count = 0; count < 30; count++) {
                group.stallHosts(count % 3, (count + 1) % 3, STALL_MS);
                group.countFrames(400);
            }
        };
        stallRepeatedly.run();

        assertThat(group.measureDuplicateShare(stallRepeatedly)).isBetween(0.05, 0.14);
    }

    @Test
    void sendsNoMoreFramesWhileARelayIsPaused() {
        SteadyGroup group = new SteadyGroup(1, 17, 1, 2);
        long usualCount = group.countFrames(1_000);

        group.getHost(group.cells.findRelay(1, 0)).pauseProcess();

        assertThat(group.countFrames(1_000)).isLessThan(usualCount);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void deliversEveryRecordOnceUnderOverlappingStallsAndReleasesAllFrames(long seed) {
        int memberCount = seed % 2 == 0 ? 5 : 18;
        SteadyGroup group = new SteadyGroup(seed, memberCount, 1, 2);
        RandomGenerator random = group.simulator.getRandom();
        for (int count = 0; count < 200; count++) {
            group.setRecordBytes(16 << random.nextInt(13));
            group.stallHosts(random.nextInt(memberCount), random.nextInt(memberCount), random.nextInt(500));
            group.simulator.getNetwork().setLossProbability(random.nextInt(10) == 0 ? 0.05 : 0);
            group.simulator.runFor(Duration.ofMillis(random.nextInt(40)));
        }
        group.simulator.getNetwork().setLossProbability(0);
        group.measureMaxLatencyMs(2_000);

        assertThat(group.measureMaxLatencyMs(100)).isLessThan(MAX_LATENCY_MS);

        group.stallHosts(0, 1, STALL_MS);
        group.simulator.runFor(Duration.ofMillis(100));
        group.close();

        assertThat(group.getAllocatedBytes()).isZero();
    }
}
