package dev.gangway.operators.watermark;

import dev.gangway.protocol.log.RecordBatches;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Open-loop Kafka producers, modelled by the millisecond: Poisson arrivals, 20 ms of disorder, 5 ms of linger, 1%
 * duplicates up to 30 s old, and three shards. Producer 0 pauses every 5 s and then drains its backlog at three times
 * its rate.
 */
record TrafficModel(Partitioner partitioner, int eventsPerSecond, int partitionCount, int producerCount, int pauseMs) {
    private static final int WARM_UP_MS = 4000;
    private static final int PAUSE_PERIOD_MS = 5000;
    private static final int DISORDER_MS = 20;
    private static final int LINGER_MS = 5;

    enum Partitioner {
        /** A partition chosen for each record. */
        HASH,
        /** The Java client: a random partition for each 16 KiB, which is about 360 records. */
        STICKY_BYTES,
        /** librdkafka: a random partition every 10 ms. */
        STICKY_TIME
    }

    /** {@code p99LagMs} is how far the minimum of the partitions' watermarks trails the clock. */
    record Outcome(double lateShare, long p99LagMs) {}

    Outcome runTraffic(Supplier<PartitionWatermark> rule, int durationMs) {
        Run run = new Run(Stream.generate(rule).limit(partitionCount).toList());
        List<Producer> producers = new ArrayList<>();
        for (int id = 0; id < producerCount; id++) {
            producers.add(new Producer(id, run));
        }
        long[] lagsMs = new long[durationMs];
        for (long nowMs = 0; nowMs < WARM_UP_MS + durationMs; nowMs++) {
            for (Producer producer : producers) {
                producer.sendEvents(nowMs);
            }
            long minimum = Long.MAX_VALUE;
            for (PartitionWatermark watermark : run.watermarks) {
                watermark.advanceClock(nowMs);
                minimum = Math.min(minimum, watermark.getWatermark());
            }
            lagsMs[(int) Math.max(0, nowMs - WARM_UP_MS)] = nowMs - minimum;
        }
        Arrays.sort(lagsMs);
        return new Outcome((double) run.lateCount / run.recordCount, lagsMs[durationMs * 99 / 100]);
    }

    private static final class Run {
        final Random random = new Random(1);
        final BatchSummary summary = new BatchSummary();
        final List<PartitionWatermark> watermarks;
        long recordCount;
        long lateCount;

        Run(List<PartitionWatermark> watermarks) {
            this.watermarks = watermarks;
        }
    }

    private final class Producer {
        private final int id;
        private final Run run;
        private final List<List<Long>> openBatches = Stream.<List<Long>>generate(ArrayList::new)
                .limit(partitionCount)
                .toList();
        private final long[] batchStartsMs = new long[partitionCount];
        private final long[] lastAppendsMs = new long[partitionCount];
        private double nextEventMs;
        private long scheduleMs;
        private long eventCount;
        private long stickyPeriod = -1;
        private int partition;

        Producer(int id, Run run) {
            this.id = id;
            this.run = run;
            Arrays.fill(lastAppendsMs, Integer.MIN_VALUE);
        }

        void sendEvents(long nowMs) {
            if (id == 0 && nowMs >= PAUSE_PERIOD_MS && nowMs % PAUSE_PERIOD_MS < pauseMs) {
                return;
            }
            scheduleMs = Math.min(nowMs, scheduleMs + 3);
            while (nextEventMs < scheduleMs) {
                long period =
                        switch (partitioner) {
                            case HASH -> eventCount++;
                            case STICKY_BYTES -> eventCount++ / 360;
                            case STICKY_TIME -> nowMs / 10;
                        };
                if (period != stickyPeriod) {
                    stickyPeriod = period;
                    partition = run.random.nextInt(partitionCount);
                }
                if (openBatches.get(partition).isEmpty()) {
                    batchStartsMs[partition] = nowMs;
                }
                openBatches.get(partition).add((long) nextEventMs - run.random.nextInt(DISORDER_MS + 1));
                nextEventMs += run.random.nextExponential() * 1000 * producerCount / eventsPerSecond;
            }
            for (int index = 0; index < partitionCount; index++) {
                if (!openBatches.get(index).isEmpty() && nowMs - batchStartsMs[index] >= LINGER_MS) {
                    appendBatch(index, nowMs);
                }
            }
        }

        private void appendBatch(int target, long nowMs) {
            boolean first = lastAppendsMs[target] < 0;
            lastAppendsMs[target] = nowMs;
            int shardCount = Math.max(1, Math.min(3, partitionCount / 2));
            boolean allPartitions = true;
            for (int index = 0; index < partitionCount; index++) {
                boolean sameShard = index * shardCount / partitionCount == target * shardCount / partitionCount;
                allPartitions &= !sameShard || nowMs - lastAppendsMs[index] <= 200;
            }
            PartitionWatermark watermark = run.watermarks.get(target);
            watermark.advanceClock(nowMs);
            run.summary.resetSummary(id, nowMs, first ? 0 : 1, allPartitions ? RecordBatches.ALL_PARTITIONS_FLAG : 0);
            for (long eventTimeMs : openBatches.get(target)) {
                run.summary.addEventTime(eventTimeMs, watermark.getWatermark());
                if (run.random.nextInt(100) == 0) {
                    run.summary.addEventTime(eventTimeMs - run.random.nextInt(30_000), watermark.getWatermark());
                }
                if (nowMs >= WARM_UP_MS) {
                    run.recordCount++;
                    run.lateCount += eventTimeMs < watermark.getWatermark() ? 1 : 0;
                }
            }
            watermark.observeBatch(run.summary);
            openBatches.get(target).clear();
        }
    }
}
