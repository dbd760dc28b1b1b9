package dev.gangway.log.fault;

import static dev.gangway.protocol.log.ProducerIntervals.LONG_GAP_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PartitionRunsTest {
    private static final long START_MS = 1_000_000;
    private static final int MAX_STICKY_BYTES = 2 << 20;

    /** The model has an element for each partition, and forgets nothing. */
    @Test
    void agreesWithPlainArrays() {
        for (int seed = 0; seed < 60; seed++) {
            Random random = new Random(seed);
            int partitionCount = 1 + random.nextInt(1 << random.nextInt(10));
            PartitionRuns runs = new PartitionRuns(partitionCount);
            long[] timesMs = new long[partitionCount];
            long[] runBytes = new long[partitionCount];
            int[] returnCounts = new int[partitionCount];
            long timeMs = START_MS;
            int partition = 0;
            for (int phase = 0, spread = 1; phase < 12; phase++, spread += random.nextInt(2 * spread)) {
                timeMs += random.nextInt(7_000);
                int firstPartition = random.nextInt(partitionCount);
                int maxGapMs = random.nextInt(3) * random.nextInt(150);
                for (int step = 0; step < 600; step++) {
                    int previous = partition;
                    partition = (firstPartition + step % spread) % partitionCount;
                    timeMs += random.nextInt(maxGapMs + 1);
                    long gapMs = timeMs - timesMs[partition];
                    if (gapMs > (runBytes[partition] > MAX_STICKY_BYTES ? 5_000 : LONG_GAP_MS)) {
                        runBytes[partition] = 0;
                        returnCounts[partition] = 0;
                    }
                    boolean dedicated = runBytes[partition] > MAX_STICKY_BYTES || returnCounts[partition] > 16;
                    int batchBytes = random.nextInt(400_000);
                    runBytes[partition] += batchBytes;
                    returnCounts[partition] += !dedicated && partition != previous ? 1 : 0;
                    timesMs[partition] = timeMs;
                    long slotBytes = runs.getSlotBytes();
                    boolean needsGrowth = runs.needsGrowth(partition, timeMs);

                    assertThat(Math.min(5_001, timeMs - runs.getAppendTimeMs(partition)))
                            .isEqualTo(Math.min(5_001, gapMs));
                    assertThat(runs.extendRun(partition, batchBytes, timeMs)).isEqualTo(dedicated);
                    assertThat(runs.getSlotBytes() > slotBytes).isEqualTo(needsGrowth);
                    long minTimeMs = timeMs - LONG_GAP_MS;
                    assertThat(Math.max(minTimeMs - 1, runs.findOldestAppendMs(minTimeMs)))
                            .isEqualTo(Math.max(
                                    minTimeMs - 1, Arrays.stream(timesMs).min().orElseThrow()));
                }
            }
        }
    }

    @Test
    void producerThatMovesThroughAllPartitionsSlowlyStaysSmall() {
        PartitionRuns runs = new PartitionRuns(4_096);
        for (int partition = 0; partition < 4_096; partition++) {
            runs.extendRun(partition, 100, START_MS + 1_000L * partition);
            assertThat(runs.getSlotBytes()).isLessThanOrEqualTo(512);
        }
    }
}
