package dev.gangway.operators.watermark;

import static dev.gangway.protocol.log.Fault.LEADER_CHANGE;

import dev.gangway.log.fault.ProducerMonitor;
import dev.gangway.operators.source.SourceJobs;
import dev.gangway.operators.source.WatermarkFactory;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.RecordBatches;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Open-loop Kafka producers, modelled by the millisecond: Poisson arrivals, 20 ms of disorder, 5 ms of linger, 1%
 * duplicates up to 30 s old, and three shards with the log's own {@link ProducerMonitor}. A fault of {@code faultMs}
 * begins every 5 s, after which a producer drains its backlog at three times its rate.
 */
record TrafficModel(
        Partitioner partitioner, int eventsPerSecond, int partitionCount, int producerCount, Fault fault, int faultMs) {
    private static final long START_MS = 1_800_000_000_000L;
    private static final int WARM_UP_MS = 4000;
    private static final int FAULT_PERIOD_MS = 5000;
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

    enum Fault {
        /** Producer 0 sends nothing. */
        PAUSE,
        /** Producer 0 sends nothing for a quarter of the time, as a JVM with a full heap does. */
        FREQUENT_PAUSES,
        /** Producer 0 sends at half its rate. */
        SLOWDOWN,
        /** No shard has a leader. Producer 0 returns to the new leaders 500 ms after the others. */
        FAILOVER
    }

    /** The lags are how far the minimum of the partitions' watermarks trails the clock. */
    record Outcome(double lateShare, long medianLagMs, long p99LagMs) {}

    /** Steady traffic. */
    TrafficModel(Partitioner partitioner, int eventsPerSecond, int partitionCount, int producerCount) {
        this(partitioner, eventsPerSecond, partitionCount, producerCount, Fault.PAUSE, 0);
    }

    Outcome runTraffic(int durationMs) {
        Run run = new Run();
        List<Producer> producers = IntStream.range(0, producerCount)
                .mapToObj(id -> new Producer(id, run))
                .toList();
        long[] lagsMs = new long[durationMs];
        for (int elapsedMs = 0; elapsedMs < WARM_UP_MS + durationMs; elapsedMs++) {
            long nowMs = START_MS + elapsedMs;
            if (!isFaultActive(Fault.FAILOVER, nowMs, 0)) {
                run.advanceClock(nowMs);
                producers.forEach(producer -> producer.sendEvents(nowMs));
            }
            lagsMs[Math.max(0, elapsedMs - WARM_UP_MS)] = nowMs - run.findJobWatermark();
        }
        Arrays.sort(lagsMs);
        return new Outcome(
                (double) run.lateCount / run.recordCount, lagsMs[durationMs / 2], lagsMs[durationMs * 99 / 100]);
    }

    private boolean isFaultActive(Fault kind, long nowMs, int extraMs) {
        long elapsedMs = nowMs - START_MS;
        long periodMs = kind == Fault.FREQUENT_PAUSES ? 4L * faultMs : FAULT_PERIOD_MS;
        return fault == kind && elapsedMs >= FAULT_PERIOD_MS && elapsedMs % periodMs < faultMs + extraMs;
    }

    private final class Run {
        final Random random = new Random(1);
        final BatchSummary summary = new BatchSummary();
        final List<Integer> shardIds = IntStream.range(0, Math.max(1, Math.min(3, partitionCount / 2)))
                .boxed()
                .toList();
        final TopicInfo topic = new TopicInfo(1, "input", TopicKind.INPUT, partitionCount, shardIds, 0, 0);
        final List<PartitionWatermark> watermarks = Stream.generate(() -> WatermarkFactory.createForSource(
                        SourceJobs.createJsonJob().source()))
                .limit(partitionCount)
                .toList();
        List<ProducerMonitor> leaders = createLeaders();
        long clockMs = START_MS;
        long recordCount;
        long lateCount;

        private List<ProducerMonitor> createLeaders() {
            return shardIds.stream()
                    .map(shardId -> new ProducerMonitor(topic, shardId))
                    .toList();
        }

        void advanceClock(long nowMs) {
            if (nowMs > clockMs + 1) {
                leaders = createLeaders();
                FaultReport report = new FaultReport(Set.of(), Set.of(LEADER_CHANGE), false, 0, 0);
                LogEvent event = new LogEvent(LogEvent.Kind.FAULTS, nowMs, clockMs, report.encodeReport());
                watermarks.forEach(watermark -> watermark.observeLogEvent(event));
            }
            for (int shardId : shardIds) {
                ProducerMonitor.Transitions transitions = leaders.get(shardId).advanceClock(nowMs);
                deliverEvents(shardId, LogEvent.Kind.PRODUCER_RESUMED, transitions.resumedProducerIds(), nowMs);
                deliverEvents(shardId, LogEvent.Kind.PRODUCER_PAUSED, transitions.pausedProducerIds(), nowMs);
            }
            clockMs = nowMs;
        }

        private void deliverEvents(int shardId, LogEvent.Kind kind, List<Long> producerIds, long nowMs) {
            for (long producerId : producerIds) {
                IntStream.range(0, partitionCount)
                        .filter(partition -> topic.findShardId(partition) == shardId)
                        .forEach(partition -> watermarks
                                .get(partition)
                                .observeLogEvent(new LogEvent(kind, nowMs, clockMs, producerId)));
            }
        }

        long findJobWatermark() {
            long minimum = Long.MAX_VALUE;
            for (PartitionWatermark watermark : watermarks) {
                watermark.advanceClock(clockMs);
                minimum = Math.min(minimum, watermark.getWatermark());
            }
            return minimum;
        }

        void appendBatch(int producerId, int partition, int baseSequence, List<Long> eventTimesMs) {
            int flags = leaders.get(topic.findShardId(partition))
                    .recordAppend(
                            producerId,
                            baseSequence,
                            producerId,
                            partition,
                            RecordBatches.HEADER_BYTES + 50 * eventTimesMs.size(),
                            clockMs);
            PartitionWatermark watermark = watermarks.get(partition);
            watermark.advanceClock(clockMs);
            summary.resetSummary(producerId, clockMs, baseSequence, flags);
            watermark.startBatch(summary, Watermarks.MIN);
            for (long eventTimeMs : eventTimesMs) {
                boolean duplicate = random.nextInt(100) == 0;
                summary.addEventTime(eventTimeMs - (duplicate ? random.nextInt(30_000) : 0), watermark.getWatermark());
                if (!duplicate && clockMs >= START_MS + WARM_UP_MS) {
                    recordCount++;
                    lateCount += eventTimeMs < watermark.getWatermark() ? 1 : 0;
                }
            }
            watermark.observeBatch(summary);
        }
    }

    private final class Producer {
        private final int id;
        private final Run run;
        private final List<List<Long>> openBatches = Stream.<List<Long>>generate(ArrayList::new)
                .limit(partitionCount)
                .toList();
        private final long[] batchStartsMs = new long[partitionCount];
        private final BitSet writtenPartitions = new BitSet();
        private double nextEventMs = START_MS;
        private double scheduleMs = START_MS;
        private long eventCount;
        private long stickyPeriod = -1;
        private int partition;

        Producer(int id, Run run) {
            this.id = id;
            this.run = run;
        }

        void sendEvents(long nowMs) {
            if (id == 0
                    && (isFaultActive(Fault.PAUSE, nowMs, 0)
                            || isFaultActive(Fault.FREQUENT_PAUSES, nowMs, 0)
                            || isFaultActive(Fault.FAILOVER, nowMs, 500))) {
                return;
            }
            boolean slow = id == 0 && isFaultActive(Fault.SLOWDOWN, nowMs, 0);
            scheduleMs = Math.min((double) nowMs, scheduleMs + (slow ? 0.5 : 3));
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
                List<Long> batch = openBatches.get(index);
                if (!batch.isEmpty() && nowMs - batchStartsMs[index] >= LINGER_MS) {
                    run.appendBatch(id, index, writtenPartitions.get(index) ? 1 : 0, batch);
                    writtenPartitions.set(index);
                    batch.clear();
                }
            }
        }
    }
}
