package dev.gangway.operators.watermark;

import dev.gangway.log.fault.ProducerMonitor;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.RecordBatches;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Generates what the log stores for partition 0 of a shard with two partitions. Each producer has an event every 10 ms, and changes
 * between {@linkplain Phase phases} that may outlast any read-back. The flags come from the log's own {@link ProducerMonitor}.
 */
final class ProducerHistory {
    static final long START_MS = 1_800_000_000_000L;
    private static final int TICK_MS = 10;
    private static final TopicInfo TOPIC = new TopicInfo(1, "input", TopicKind.INPUT, 2, List.of(1), 0, 0);

    enum Phase {
        /** A batch every 10 ms. */
        STEADY,
        /** A batch every 100 ms. */
        SHORT_LINGER,
        /** A batch every 300 ms. */
        LONG_LINGER,
        /** A batch every 10 to 80 ms. */
        JITTERING,
        /** A batch every 10 ms, to partition 0 only. */
        ONE_PARTITION,
        /** No event. */
        IDLE
    }

    /** A batch, or else a log event. */
    record Entry(
            long timeMs,
            long readClockMs,
            long producerId,
            int baseSequence,
            int flags,
            long[] eventTimesMs,
            @Nullable LogEvent event) {}

    private final Random random;
    private final JobSpec.Source source;
    private final List<Phase> phases;
    private final boolean hasFaults;
    private final List<Entry> entries = new ArrayList<>();
    private ProducerMonitor monitor = new ProducerMonitor(TOPIC, 1);
    private long clockMs = START_MS;
    private long blockedUntilMs;

    /** The end of the fault that the last report lists as ongoing, or 0. */
    private long faultEndMs;

    private ProducerHistory(Random random, JobSpec.Source source, List<Phase> phases, boolean hasFaults) {
        this.random = random;
        this.source = source;
        this.phases = phases;
        this.hasFaults = hasFaults;
    }

    static List<Entry> generateEntries(
            Random random, JobSpec.Source source, List<Phase> phases, boolean hasFaults, long durationMs) {
        ProducerHistory history = new ProducerHistory(random, source, phases, hasFaults);
        history.generateTraffic(START_MS + durationMs);
        return history.entries;
    }

    private void generateTraffic(long endMs) {
        List<Producer> producers = new ArrayList<>();
        for (int count = 1 + random.nextInt(2); count > 0; count--) {
            producers.add(new Producer(count));
        }
        addReport(0, Set.of(Fault.COLD_START), Set.of(), 0);
        faultEndMs = clockMs + TICK_MS;
        while (clockMs < endMs) {
            long sinceMs = clockMs;
            clockMs += TICK_MS;
            if (faultEndMs != 0 && clockMs >= faultEndMs) {
                faultEndMs = 0;
                addReport(sinceMs, Set.of(), Set.of(), 0);
            } else if (hasFaults && faultEndMs == 0 && random.nextInt(4_000) == 0) {
                addFault(sinceMs);
            }
            ProducerMonitor.Transitions transitions = monitor.advanceClock(clockMs);
            transitions.resumedProducerIds().forEach(id -> addEvent(LogEvent.Kind.PRODUCER_RESUMED, sinceMs, id));
            transitions.pausedProducerIds().forEach(id -> addEvent(LogEvent.Kind.PRODUCER_PAUSED, sinceMs, id));
            if (clockMs >= blockedUntilMs) {
                producers.forEach(Producer::sendEvents);
            }
        }
    }

    private void addFault(long sinceMs) {
        long durationMs = 50 + random.nextLong(random.nextInt(3) == 0 ? source.failoverTimeoutMs() : 1_000);
        blockedUntilMs = clockMs + durationMs;
        switch (random.nextInt(12)) {
            case 0 -> {
                clockMs += 2 * durationMs;
                monitor = new ProducerMonitor(TOPIC, 1);
                addReport(sinceMs, Set.of(), Set.of(Fault.LEADER_CHANGE, Fault.RECONNECT), 0);
                blockedUntilMs = clockMs + random.nextLong(source.reconnectTimeoutMs());
            }
            case 1, 2, 3 -> {
                Fault[] faults = {Fault.SILENT_NODE, Fault.NO_SPACE, Fault.UNAVAILABLE, Fault.OTHER_TOPIC};
                addReport(sinceMs, Set.of(faults[random.nextInt(faults.length)]), Set.of(), 0);
                faultEndMs = blockedUntilMs;
            }
            default -> {
                clockMs += durationMs % 500;
                blockedUntilMs = clockMs;
                addReport(sinceMs, Set.of(), Set.of(Fault.DELAY), clockMs - sinceMs);
            }
        }
    }

    private void addReport(long sinceMs, Set<Fault> ongoing, Set<Fault> occurred, long delayMs) {
        FaultReport report = new FaultReport(ongoing, occurred, random.nextBoolean(), delayMs, 0);
        addEvent(LogEvent.Kind.FAULTS, sinceMs, report.encodeReport());
    }

    private void addEvent(LogEvent.Kind kind, long sinceMs, long value) {
        entries.add(new Entry(clockMs, 0, 0, 0, 0, new long[0], new LogEvent(kind, clockMs, sinceMs, value)));
    }

    private final class Producer {
        private final long id;
        private Phase phase = Phase.STEADY;
        private long phaseEndMs;
        private long nextEventMs = START_MS;
        private long nextSendMs;
        private int sequence;

        /** The events that it can send in each tick while it has a backlog. */
        private final int maxRate = random.nextBoolean() ? 2 : 20;

        Producer(long id) {
            this.id = id;
        }

        void sendEvents() {
            if (clockMs >= phaseEndMs) {
                phase = phases.get(random.nextInt(phases.size()));
                phaseEndMs = clockMs + 2_000 + random.nextInt(random.nextBoolean() ? 10_000 : 400_000);
            }
            if (phase == Phase.IDLE) {
                nextEventMs = clockMs;
            } else if (clockMs >= nextSendMs) {
                int gapMs =
                        switch (phase) {
                            case SHORT_LINGER -> 100;
                            case LONG_LINGER -> 300;
                            case JITTERING -> TICK_MS * (1 + random.nextInt(8));
                            default -> TICK_MS;
                        };
                long maxPauseMs = source.producerTimeoutMs() * 9 / 10;
                boolean pauses = random.nextLong(10 * source.producerTimeoutMs() / gapMs + 1) == 0;
                nextSendMs = clockMs + (pauses ? TICK_MS + random.nextLong(maxPauseMs) : gapMs);
                appendBatch((int) Math.min((clockMs - nextEventMs) / TICK_MS + 1, (long) maxRate * gapMs / TICK_MS));
            }
        }

        private void appendBatch(int count) {
            long[] timesMs = new long[count];
            for (int index = 0; index < count; index++) {
                timesMs[index] = nextEventMs;
                nextEventMs += TICK_MS;
            }
            int bytes = RecordBatches.HEADER_BYTES + 50 * count;
            if (phase != Phase.ONE_PARTITION) {
                monitor.recordAppend(id, sequence, id, 1, bytes, clockMs);
            }
            int flags = monitor.recordAppend(id, sequence, id, 0, bytes, clockMs);
            entries.add(new Entry(clockMs, clockMs - clockMs / TICK_MS % 7, id, sequence++, flags, timesMs, null));
        }
    }
}
