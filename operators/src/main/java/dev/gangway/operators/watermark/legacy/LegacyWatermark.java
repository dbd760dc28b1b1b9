package dev.gangway.operators.watermark.legacy;

import dev.gangway.operators.format.ByteReader;
import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.watermark.BatchSummary;
import dev.gangway.operators.watermark.PartitionWatermark;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The rules of releases 0.1.0 and 0.2.0, for the input that they stored. They must never change, since a replay has to
 * repeat every class that a commit depends on.
 */
final class LegacyWatermark implements PartitionWatermark {
    /** How long the watermark waits after an outage, for producers that are not active. */
    static final long OUTAGE_WAIT_MS = 250;

    /** An outage event this soon after the previous one repeats it. The log repeats at least every 200 ms. */
    private static final long OUTAGE_REPEAT_MS = 500;

    /** A larger step of the clock at an outage event shows that this shard itself was unavailable. */
    private static final long UNAVAILABLE_CLOCK_STEP_MS = 100;

    private final JobSpec.Source source;
    private final List<ProducerActivity> producers = new ArrayList<>();
    private long watermark = Watermarks.MIN;
    private long clockMs = Watermarks.MIN;
    private long lastOutageMs = Watermarks.MIN;
    private long waitUntilMs = Watermarks.MIN;
    /**
     * State version 1 had no regular runs, and restarted {@code failover_timeout} at every outage event. A replay must
     * repeat every decision that a commit depends on, so its rules apply below the watermark that it had committed.
     */
    private long version1UntilMs = Watermarks.MIN;

    LegacyWatermark(JobSpec.Source source) {
        this.source = source;
    }

    @Override
    public long getWatermark() {
        return watermark;
    }

    @Override
    public void advanceClock(long newClockMs) {
        clockMs = Math.max(clockMs, newClockMs);
        long boundMs = clockMs;
        for (int index = 0; index < producers.size(); index++) {
            ProducerActivity producer = producers.get(index);
            long progressMs = producer.getProgressMs(clockMs);
            if (progressMs < boundMs && producer.holdsWatermark(clockMs)) {
                boundMs = progressMs;
            }
        }
        if (clockMs >= waitUntilMs) {
            watermark = Math.max(watermark, source.buildOutOfOrderness().subtractFrom(boundMs));
        }
    }

    @Override
    public void observeBatch(BatchSummary batch) {
        ProducerActivity sender = null;
        for (int index = producers.size() - 1; index >= 0; index--) {
            ProducerActivity producer = producers.get(index);
            if (producer.isObsolete(clockMs)) {
                producers.remove(index);
            } else if (producer.getProducerId() == batch.getProducerId()) {
                sender = producer;
            }
        }
        if (sender == null) {
            sender = new ProducerActivity(source, batch);
            producers.add(sender);
        }
        boolean activeBefore = sender.hasBeenActive();
        sender.observeBatch(batch, lastOutageMs);
        if (watermark < version1UntilMs) {
            sender.resetRegularRun();
        }
        if (!activeBefore && sender.hasBeenActive()) {
            replacePredecessor(sender);
        }
    }

    /**
     * Lets a producer that is not idempotent end the wait for its earlier connection. It is unknown which one that was,
     * so the one that is furthest behind holds the watermark until all have a successor.
     */
    private void replacePredecessor(ProducerActivity successor) {
        producers.stream()
                .filter(successor::maySucceed)
                .max(Comparator.comparingLong(ProducerActivity::getNewestTimeMs))
                .ifPresent(predecessor -> {
                    producers.remove(predecessor);
                    successor.inheritProtection();
                });
    }

    @Override
    public void observeLogEvent(LogEvent event) {
        switch (event.kind()) {
            case FAULTS -> throw new IllegalArgumentException("kind=FAULTS needs the current rules");
            case OUTAGE -> observeOutage(event.sinceMs(), event.timeMs());
            case PRODUCER_PAUSED, PRODUCER_RESUMED -> {
                advanceClock(event.sinceMs());
                for (ProducerActivity producer : producers) {
                    if (producer.getProducerId() == event.value()) {
                        producer.getSparseProgress().setPaused(event.kind() == LogEvent.Kind.PRODUCER_PAUSED, clockMs);
                    }
                }
            }
            case PRODUCER_CLOSED -> {
                advanceClock(event.timeMs());
                producers.removeIf(
                        producer -> producer.getProducerId() == event.value() && !producer.observeClose(clockMs));
            }
        }
    }

    private void observeOutage(long sinceMs, long timeMs) {
        advanceClock(sinceMs);
        boolean repeated = sinceMs - lastOutageMs <= OUTAGE_REPEAT_MS;
        for (ProducerActivity producer : producers) {
            producer.observeOutage(clockMs, repeated ? lastOutageMs : sinceMs, timeMs);
            if (watermark < version1UntilMs) {
                producer.restartFailoverTimeout(timeMs);
            }
        }
        // The repeats of another shard's outage must not stop this partition for as long as they last.
        if (!repeated || timeMs - sinceMs > UNAVAILABLE_CLOCK_STEP_MS) {
            waitUntilMs = timeMs + OUTAGE_WAIT_MS;
        }
        lastOutageMs = timeMs;
        clockMs = Math.max(clockMs, timeMs);
    }

    @Override
    public void writeState(ByteWriter output) {
        output.writeZigzag(watermark);
        output.writeZigzag(clockMs);
        output.writeZigzag(lastOutageMs);
        output.writeZigzag(waitUntilMs);
        output.writeZigzag(version1UntilMs);
        output.writeVarint(producers.size());
        for (ProducerActivity producer : producers) {
            producer.writeState(output, clockMs);
        }
    }

    @Override
    public void readState(ByteReader input, int stateVersion, long committedWatermark) {
        watermark = input.readZigzag();
        clockMs = input.readZigzag();
        lastOutageMs = input.readZigzag();
        waitUntilMs = input.readZigzag();
        version1UntilMs = stateVersion == 1 ? committedWatermark : input.readZigzag();
        for (long count = input.readVarint(); count > 0; count--) {
            ProducerActivity producer = new ProducerActivity(source, input, stateVersion, clockMs);
            if (stateVersion == 1) {
                producer.restartFailoverTimeout(lastOutageMs);
            }
            producers.add(producer);
        }
    }
}
