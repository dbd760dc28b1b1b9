package dev.gangway.log.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.testsupport.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProducerMonitorTest {
    private static final long START_MS = 1_800_000_000_000L;

    /** A log that answers once a second makes a steady producer append to all partitions in bursts. */
    @ParameterizedTest
    @CsvSource({"1, 0", "5, 10000", "12, 30000", "100, 60000"})
    void irregularProducerIsRememberedInProportionToItsDuration(int burstCount, long expectedMs) {
        ProducerMonitor monitor =
                new ProducerMonitor(new TopicInfo(1, "input", TopicKind.INPUT, 2, List.of(1), 0, 0), 1);
        for (int index = 0; index <= burstCount; index++) {
            monitor.recordAppend(7, index, 1, 0, 100, START_MS + 1000L * index);
            monitor.recordAppend(7, index, 1, 1, 100, START_MS + 1000L * index);
        }
        assertThat(monitor.pollIrregularForMs()).isEqualTo(expectedMs);
    }

    /** After {@code regularMs} of frequent requests, the producer sends one every 300 ms, which commits after {@code commitMs}. */
    @ParameterizedTest
    @CsvSource({"1000, 298, 2, false", "1000, 5, 2, true", "1000, 100, 2, true", "1000, 298, 1, true", "0, 298, 2, true"
    })
    void producerStaysRegularWhileSlowCommitsBlockIt(
            long regularMs, long commitMs, int partitionCount, boolean expectedIrregular) {
        ProducerMonitor monitor =
                new ProducerMonitor(new TopicInfo(1, "input", TopicKind.INPUT, 2, List.of(1), 0, 0), 1);
        List<Integer> flags = new ArrayList<>();
        for (long elapsedMs = 0; elapsedMs < 20_000; elapsedMs += elapsedMs < regularMs ? 10 : 300) {
            long timeMs = START_MS + elapsedMs;
            for (int partition = 0; partition < (elapsedMs < regularMs ? 2 : partitionCount); partition++) {
                flags.add(monitor.recordAppend(7, 1, 1, partition, 100, timeMs) & RecordBatches.ALL_PARTITIONS_FLAG);
            }
            monitor.recordCommit(timeMs, timeMs + (elapsedMs < regularMs ? 1 : commitMs));
        }

        assertThat(monitor.pollIrregularForMs() > 0).isEqualTo(expectedIrregular);
        assertThat(flags.subList(1, flags.size()).contains(0)).isEqualTo(expectedIrregular);
    }

    /** Beside a steady producer, each of the others sends one batch. Sequence -1 is that of a producer without an id. */
    @ParameterizedTest
    @CsvSource({
        "0, 1000, 4, 0",
        "0, 6000, 1, 10000",
        "-1, 6000, 3, 36000",
        "0, 30000, 2, 60000",
        "0, 70000, 2, 10000",
        "9, 30000, 1, 0",
        "9, 70000, 1, 10000"
    })
    void producersThatStartAfterTheOthersAreIrregular(int baseSequence, long intervalMs, int count, long expectedMs) {
        ProducerMonitor monitor =
                new ProducerMonitor(new TopicInfo(1, "input", TopicKind.INPUT, 1, List.of(1), 0, 0), 1);
        for (int elapsedMs = 0; elapsedMs <= count * intervalMs; elapsedMs += 10) {
            monitor.recordAppend(7, elapsedMs, 1, 0, 100, START_MS + elapsedMs);
            if (elapsedMs > 0 && elapsedMs % intervalMs == 0) {
                monitor.recordAppend(elapsedMs, baseSequence, elapsedMs, 0, 100, START_MS + elapsedMs);
            }
        }
        assertThat(monitor.pollIrregularForMs()).isEqualTo(expectedMs);
    }

    /** Returns the flagged batches of each visit. The producer sends 100 bytes every millisecond, to one partition at a time. */
    private static List<Integer> countFlaggedBatches(int visitBytes, int visitCount) {
        ProducerMonitor monitor =
                new ProducerMonitor(new TopicInfo(1, "input", TopicKind.INPUT, 4, List.of(1), 0, 0), 1);
        List<Integer> counts = new ArrayList<>();
        long timeMs = START_MS;
        for (int visit = 0; visit < visitCount; visit++) {
            int count = 0;
            for (int index = 0; index < visitBytes / 100; index++) {
                int flags = monitor.recordAppend(7, 1, 1, visit % 2, 100, timeMs++);
                count += (flags & RecordBatches.ALL_PARTITIONS_FLAG) == 0 ? 0 : 1;
            }
            counts.add(count);
        }
        return counts;
    }

    @Test
    void flagsProducerThatStaysOnOnePartition() {
        assertThat(countFlaggedBatches(3_000_000, 1).get(0)).isGreaterThan(9_000);
    }

    /** Up to 2 MiB, a sticky producer with a large {@code batch.size} sends the same. */
    @Test
    void flagsProducerThatStaysOnOnePartitionWithinItsFirst200Kilobytes() throws Exception {
        int flaggedCount = countFlaggedBatches(200_000, 1).get(0);

        KnownIssue.expectFailure(
                "F108", "to be greater than", () -> assertThat(flaggedCount).isGreaterThan(1_300));
    }

    /** The producer appends to 60 partitions in turn, and starts a round every {@code roundMs}. */
    @ParameterizedTest
    @CsvSource({"2, 120, true", "3, 180, true", "0, 100, false", "5, 300, false"})
    void flagsABusyProducerUnlessItSendsBursts(long batchIntervalMs, long roundMs, boolean expectedBusy) {
        ProducerMonitor monitor =
                new ProducerMonitor(new TopicInfo(1, "input", TopicKind.INPUT, 60, List.of(1), 0, 0), 1);
        int flags = 0;
        for (int index = 0; index < 3000; index++) {
            long timeMs = START_MS + index / 60 * roundMs + index % 60 * batchIntervalMs;
            flags = monitor.recordAppend(7, 1, 1, index % 60, 100, timeMs);
        }
        assertThat((flags & RecordBatches.BUSY_PRODUCER_FLAG) != 0).isEqualTo(expectedBusy);
    }

    @Test
    void flagsProducerThatAlternatesBetweenSomePartitions() {
        assertThat(countFlaggedBatches(100, 100).subList(40, 100)).containsOnly(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {32 << 10, 256 << 10, 2 << 20})
    void flagsNoStickyProducer(int visitBytes) {
        assertThat(countFlaggedBatches(visitBytes, 20)).containsOnly(0);
    }
}
