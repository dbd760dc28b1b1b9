package dev.gangway.simulation.client;

import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.scenario.Choices;
import dev.gangway.verifier.lateness.Send;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * An application that sends 5 to 100 events per second through a producer with default settings. It is never late
 * itself: its producer queues every event at its scheduled time, and batches what waits for the log.
 */
public final class FleetProducer implements SimulatedProducer {
    /** When the application sends. */
    public enum Lifecycle {
        CONTINUOUS,
        /** It stays connected between short bursts. */
        IDLE,
        /** It closes its producer, and later starts one with a new id. */
        RESTARTING
    }

    private static final long REQUEST_TIMEOUT_MS = 30_000;
    private static final Duration LINGER = Duration.ofMillis(5);
    private static final int MAX_DISORDER_MS = 20;
    private static final int MAX_BATCH_RECORDS = 200;
    /** Producer ids of restarted applications are this far apart. */
    private static final long RESTART_ID_STEP = 1000;

    private record PendingEvent(EventSource.Value value, long eventTimeMs, long readyTimeMs, Activity activity) {}

    private record Activity(long idleSinceMs, long activeSinceMs, Map<Integer, Long> firstAcknowledgementsMs) {}

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final RandomGenerator random;
    private final History history;
    private final EventSource events;
    private final Lifecycle lifecycle;
    private final int producerIndex;
    private final int meanGapMs;
    /** 1 models a keyed producer; more models the sticky partitioner. */
    private final int recordsPerPartition;

    private final Map<Integer, List<PendingEvent>> pendingEvents = new TreeMap<>();
    private final Map<Integer, PartitionWriter> writers = new TreeMap<>();
    private ProducerSettings settings;
    private int currentPartition;
    private long sentCount;
    private long lastSendMs;
    private boolean isEnding;
    private boolean isClosed;

    public FleetProducer(
            SimulatedCluster cluster,
            History history,
            EventSource events,
            String topic,
            int producerIndex,
            Lifecycle lifecycle) {
        this.cluster = cluster;
        this.history = history;
        this.events = events;
        this.lifecycle = lifecycle;
        this.producerIndex = producerIndex;
        simulator = cluster.getSimulator();
        random = simulator.getRandom();
        meanGapMs = Choices.chooseInt(random, 10, 40, 200, 200);
        recordsPerPartition = Choices.chooseInt(random, 1, 1, 10, 100);
        settings = new ProducerSettings(
                RESTART_ID_STEP + producerIndex, topic, ProducerSettings.Traffic.FLEET, REQUEST_TIMEOUT_MS);
        history.addFleetProducer();
        scheduleAfter(random.nextInt(lifecycle == Lifecycle.RESTARTING ? 4_000 : meanGapMs), this::startActivity);
    }

    @Override
    public void endSchedule() {
        isEnding = true;
    }

    @Override
    public boolean isClosed() {
        return isClosed;
    }

    private void startActivity() {
        long nowMs = simulator.getCurrentTimeMs();
        long endMs =
                switch (lifecycle) {
                    case CONTINUOUS -> Long.MAX_VALUE;
                    case IDLE -> nowMs + random.nextInt(1, 200);
                    case RESTARTING -> nowMs + random.nextInt(500, 4_000);
                };
        sendNextEvent(new Activity(lastSendMs, nowMs, new HashMap<>()), endMs);
    }

    private void sendNextEvent(Activity activity, long endMs) {
        long nowMs = simulator.getCurrentTimeMs();
        if (isEnding || (nowMs >= endMs && lifecycle == Lifecycle.RESTARTING)) {
            closeWhenAcknowledged();
            return;
        }
        if (nowMs >= endMs) {
            scheduleAfter(random.nextInt(1_000, 4_000), this::startActivity);
            return;
        }
        if (sentCount++ % recordsPerPartition == 0) {
            currentPartition = random.nextInt(cluster.getTopic(settings.topic()).partitionCount());
        }
        int partition = currentPartition;
        long eventTimeMs = nowMs - random.nextInt(MAX_DISORDER_MS);
        lastSendMs = nowMs;
        pendingEvents
                .computeIfAbsent(partition, unused -> new ArrayList<>())
                .add(new PendingEvent(events.generateOrderedValue(eventTimeMs, false), eventTimeMs, nowMs, activity));
        simulator.scheduleAction(LINGER, () -> sendPendingEvents(partition));
        scheduleAfter(random.nextInt(1, 2 * meanGapMs), () -> sendNextEvent(activity, endMs));
    }

    private void sendPendingEvents(int partition) {
        List<PendingEvent> pending = pendingEvents.get(partition);
        if (pending.isEmpty()) {
            return;
        }
        PartitionWriter writer = writers.computeIfAbsent(
                partition, unused -> new PartitionWriter(cluster, history, settings, partition));
        while (!pending.isEmpty() && writer.getUnacknowledgedCount() < PartitionWriter.MAX_IN_FLIGHT) {
            List<PendingEvent> batch = List.copyOf(pending.subList(0, Math.min(pending.size(), MAX_BATCH_RECORDS)));
            pending.subList(0, batch.size()).clear();
            writer.addBatch(batch.stream().map(PendingEvent::value).toList(), result -> {
                recordSends(partition, batch, result.baseOffset(), result.appendTimeMs());
                sendPendingEvents(partition);
            });
        }
    }

    private void recordSends(int partition, List<PendingEvent> batch, long baseOffset, long appendTimeMs) {
        long offset = baseOffset;
        for (PendingEvent event : batch) {
            Activity activity = event.activity();
            long firstMs = activity.firstAcknowledgementsMs()
                    .computeIfAbsent(partition, unused -> simulator.getCurrentTimeMs());
            history.addFleetSend(
                    new Send(
                            partition,
                            offset++,
                            producerIndex,
                            "",
                            false,
                            event.eventTimeMs(),
                            event.readyTimeMs(),
                            appendTimeMs,
                            activity.idleSinceMs(),
                            activity.activeSinceMs(),
                            event.readyTimeMs() <= firstMs),
                    writers.get(partition).getLastSilence());
        }
    }

    private void closeWhenAcknowledged() {
        if (!pendingEvents.values().stream().allMatch(List::isEmpty)
                || writers.values().stream().anyMatch(writer -> writer.getUnacknowledgedCount() > 0)) {
            scheduleAfter(meanGapMs, this::closeWhenAcknowledged);
            return;
        }
        SimulatedProducer.closeConnections(cluster, settings.producerId());
        writers.clear();
        settings = new ProducerSettings(
                settings.producerId() + RESTART_ID_STEP, settings.topic(), settings.traffic(), REQUEST_TIMEOUT_MS);
        isClosed = isEnding;
        if (!isClosed) {
            scheduleAfter(random.nextInt(500, 3_000), this::startActivity);
        }
    }

    private void scheduleAfter(long delayMs, Runnable action) {
        simulator.scheduleAction(Duration.ofMillis(delayMs), action);
    }
}
