package dev.gangway.simulation.client;

import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.scenario.Choices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * An open-loop producer. An event's time is its scheduled send time. When one partition's queue is full the producer
 * blocks for all partitions, as a stock producer with a full buffer does, and afterwards it sends its backlog.
 */
public final class ModelProducer implements SimulatedProducer {
    /** A steady producer is active one second after its first batch. */
    public static final Duration WARM_UP = Duration.ofMillis(1_100);

    private static final long BATCH_INTERVAL_MS = 40;
    private static final long SPARSE_BATCH_INTERVAL_MS = 20;

    /** A sparse producer has a gap of this many batch intervals in one partition. */
    private static final int SKIPPED_INTERVAL_COUNT = 4;

    private static final long HISTORY_MS = 20_000;
    private static final int MAX_BACKLOG_INTERVALS_PER_BATCH = 16;

    /** By producer id. The larger buffer takes seconds to fill, so the producer blocks long after a failover. */
    private static final List<Integer> BUFFER_BATCH_COUNTS = List.of(300, 8);

    private static final long PAUSE_MS = 1_000;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final RandomGenerator random;
    private final ProducerSettings settings;
    private final EventSource events;
    private final List<PartitionWriter> writers;
    private final long activeSinceMs;
    /** Whether a batch waits from its first record on, as a stock producer's does, or holds only fresh records. */
    private final boolean lingering;
    /** Every event that is scheduled up to this time has been queued. */
    private long scheduleTimeMs;

    private long pauseEndMs;
    private long endTimeMs = Long.MAX_VALUE;
    private boolean closed;

    public ModelProducer(SimulatedCluster cluster, History history, ProducerSettings settings, EventSource events) {
        this.cluster = cluster;
        this.settings = settings;
        this.events = events;
        simulator = cluster.getSimulator();
        random = simulator.getRandom();
        lingering = Choices.choosePercent(random, 70);
        writers = IntStream.range(0, cluster.getTopic(settings.topic()).partitionCount())
                .mapToObj(partition -> new PartitionWriter(cluster, history, settings, partition))
                .toList();
        scheduleTimeMs = simulator.getCurrentTimeMs();
        activeSinceMs = scheduleTimeMs + WARM_UP.toMillis();
        if (settings.traffic() == ProducerSettings.Traffic.HISTORICAL) {
            endTimeMs = scheduleTimeMs;
            scheduleTimeMs -= HISTORY_MS;
        }
        simulator.scheduleAction(Duration.ofMillis(random.nextLong(BATCH_INTERVAL_MS)), this::runTick);
    }

    /** Pauses for one second, unless the producer is behind already. */
    public void pauseBriefly() {
        long nowMs = simulator.getCurrentTimeMs();
        if (nowMs - scheduleTimeMs <= BATCH_INTERVAL_MS && nowMs > pauseEndMs + PAUSE_MS && countQueuedBatches() <= 1) {
            pauseEndMs = nowMs + PAUSE_MS;
        }
    }

    @Override
    public void endSchedule() {
        endTimeMs = Math.min(endTimeMs, simulator.getCurrentTimeMs());
    }

    @Override
    public boolean isClosed() {
        return closed;
    }

    private int countQueuedBatches() {
        return writers.stream()
                .mapToInt(PartitionWriter::getUnacknowledgedCount)
                .max()
                .orElseThrow();
    }

    private void runTick() {
        if (scheduleTimeMs >= endTimeMs && countQueuedBatches() == 0) {
            closed = true;
            SimulatedProducer.closeConnections(cluster, settings.producerId());
            return;
        }
        boolean sparse = settings.traffic() == ProducerSettings.Traffic.SPARSE;
        simulator.scheduleAction(
                Duration.ofMillis(sparse ? SPARSE_BATCH_INTERVAL_MS : BATCH_INTERVAL_MS), this::runTick);
        long nowMs = simulator.getCurrentTimeMs();
        long throughMs = Math.min(
                Math.min(nowMs, endTimeMs), scheduleTimeMs + MAX_BACKLOG_INTERVALS_PER_BATCH * BATCH_INTERVAL_MS);
        if (nowMs < pauseEndMs || isBufferFull() || throughMs <= scheduleTimeMs) {
            return;
        }
        if (sparse) {
            addSparseBatches(throughMs);
        } else if (settings.traffic() != ProducerSettings.Traffic.IRREGULAR) {
            writers.forEach(writer -> writer.addBatch(generateSteadyValues(throughMs)));
        } else if (Choices.choosePercent(random, 30)) {
            Choices.chooseElement(random, writers).addBatch(List.of(events.generateIrregularValue(throughMs)));
        }
        scheduleTimeMs = throughMs;
    }

    /** Even partitions get a batch at every tick. Only its own pause may make a record late. */
    private void addSparseBatches(long throughMs) {
        boolean allPartitions = throughMs / SPARSE_BATCH_INTERVAL_MS % SKIPPED_INTERVAL_COUNT == 0;
        for (int partition = 0; partition < writers.size(); partition += allPartitions ? 1 : 2) {
            writers.get(partition).addBatch(List.of(events.generateOnTimeValue(throughMs, pauseEndMs == 0)));
        }
    }

    private List<EventSource.Value> generateSteadyValues(long throughMs) {
        List<EventSource.Value> values = new ArrayList<>();
        boolean active = scheduleTimeMs >= activeSinceMs;
        long firstTimeMs = lingering ? scheduleTimeMs : Math.min(throughMs, scheduleTimeMs + BATCH_INTERVAL_MS);
        // The batches of a history are in no order of event time.
        long shiftMs = settings.traffic() == ProducerSettings.Traffic.HISTORICAL ? random.nextLong(HISTORY_MS) : 0;
        values.add(
                lingering
                        ? events.generateOnTimeValue(firstTimeMs - shiftMs, active)
                        : events.generateOrderedValue(firstTimeMs - shiftMs, active));
        for (long timeMs = firstTimeMs + chooseGapMs(); timeMs < throughMs; timeMs += chooseGapMs()) {
            values.add(events.generateSteadyValue(timeMs - shiftMs, active));
        }
        return values;
    }

    private boolean isBufferFull() {
        return countQueuedBatches()
                >= BUFFER_BATCH_COUNTS.get((int) (settings.producerId() % BUFFER_BATCH_COUNTS.size()));
    }

    private long chooseGapMs() {
        return random.nextLong(1, 2 * BATCH_INTERVAL_MS);
    }
}
