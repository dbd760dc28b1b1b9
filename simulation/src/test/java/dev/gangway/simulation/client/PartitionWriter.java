package dev.gangway.simulation.client;

import static dev.gangway.simulation.Invariants.require;

import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.cluster.Endpoint;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.verifier.lateness.Outage;
import dev.gangway.verifier.recount.LogRecord;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.jspecify.annotations.Nullable;

/** An idempotent producer's queue for one partition. Like a stock producer, it retries until it is acknowledged. */
public final class PartitionWriter {
    static final int MAX_IN_FLIGHT = 5;
    private static final Duration RETRY_BACKOFF = Duration.ofMillis(100);
    private static final long MAX_STOCK_BACKOFF_MS = 1_000;
    private static final double STOCK_BACKOFF_JITTER = 0.2;
    /** The log's clock is a median of readings that were taken over the network. */
    static final long CLOCK_TOLERANCE_MS = 30;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final History history;
    private final ProducerSettings settings;
    private final TopicInfo topic;
    private final int partition;
    private final List<Batch> unacknowledgedBatches = new ArrayList<>();
    private String leaderId;
    private @Nullable Endpoint<PartitionService> lastEndpoint;
    private @Nullable Outage lastSilence;
    private int nextSequence;
    private int sentCount;
    /** Responses to requests from before the last retry are ignored, as on a closed connection. */
    private int retryCount;

    private int consecutiveFailureCount;
    private boolean backingOff;

    private record Batch(
            int sequence,
            long createdMs,
            List<EventSource.Value> values,
            Consumer<PartitionService.ProduceResult> callback) {}

    public PartitionWriter(SimulatedCluster cluster, History history, ProducerSettings settings, int partition) {
        this.cluster = cluster;
        this.history = history;
        this.settings = settings;
        this.partition = partition;
        simulator = cluster.getSimulator();
        topic = cluster.getTopic(settings.topic());
        leaderId = cluster.getShard(topic, partition).leader();
    }

    public void addBatch(List<EventSource.Value> values) {
        addBatch(values, result -> {});
    }

    /** {@code callback} receives the acknowledgement. */
    void addBatch(List<EventSource.Value> values, Consumer<PartitionService.ProduceResult> callback) {
        unacknowledgedBatches.add(new Batch(nextSequence, simulator.getCurrentTimeMs(), values, callback));
        nextSequence += values.size();
        sendBatches();
    }

    int getUnacknowledgedCount() {
        return unacknowledgedBatches.size();
    }

    /** From the power loss of the last host on which a request timed out, until the retry of that request. */
    @Nullable
    Outage getLastSilence() {
        return lastSilence;
    }

    private void sendBatches() {
        // A stock client refreshes its metadata when a connection closes, even if no request is in flight.
        if (sentCount == 0 && lastEndpoint != null && lastEndpoint.wasClosed()) {
            leaderId = cluster.getShard(topic, partition).leader();
        }
        while (!backingOff && sentCount < Math.min(MAX_IN_FLIGHT, unacknowledgedBatches.size())) {
            Batch batch = unacknowledgedBatches.get(sentCount++);
            int retryCountAtSend = retryCount;
            lastEndpoint = cluster.getLogEndpoint(leaderId);
            lastEndpoint.<PartitionService.ProduceResult>sendRequest(
                    settings.requestTimeoutMs(),
                    PartitionService::isIsolated,
                    (service, reply) -> {
                        ByteBuf data = encodeBatch(batch);
                        service.appendBatches(
                                settings.producerId(),
                                topic.id(),
                                List.of(new PartitionService.ProducedBatch(partition, data, reply)));
                        data.release();
                    },
                    result -> {
                        if (retryCount == retryCountAtSend) {
                            handleResult(batch, result);
                        }
                    });
        }
    }

    private ByteBuf encodeBatch(Batch batch) {
        SimpleRecord[] records = batch.values().stream()
                .map(value -> new SimpleRecord(batch.createdMs(), value.bytes()))
                .toArray(SimpleRecord[]::new);
        return Unpooled.wrappedBuffer(MemoryRecords.withIdempotentRecords(
                        Compression.NONE, settings.producerId(), (short) 0, batch.sequence(), records)
                .buffer());
    }

    private void handleResult(Batch batch, Optional<PartitionService.ProduceResult> response) {
        PartitionService.Status status =
                response.map(PartitionService.ProduceResult::status).orElse(PartitionService.Status.NOT_LEADER);
        boolean oldest = batch.sequence() == unacknowledgedBatches.get(0).sequence();
        require(
                !oldest || status != PartitionService.Status.OUT_OF_ORDER_SEQUENCE,
                "topic=%s partition=%d has lost an acknowledged batch of producerId=%d before sequence=%d",
                topic.name(),
                partition,
                settings.producerId(),
                batch.sequence());
        if (status == PartitionService.Status.OK && oldest) {
            recordAcknowledgement(batch, response.orElseThrow());
            unacknowledgedBatches.remove(0);
            sentCount--;
            consecutiveFailureCount = 0;
            sendBatches();
            batch.callback().accept(response.orElseThrow());
            return;
        }
        retryCount++;
        sentCount = 0;
        backingOff = true;
        Duration backoff = computeBackoff(consecutiveFailureCount++);
        long downtimeMs = lastEndpoint.process().getHost().getDowntimeMs();
        if (response.isEmpty() && downtimeMs > 0) {
            long nowMs = simulator.getCurrentTimeMs();
            lastSilence = new Outage(Outage.Kind.SILENCE, nowMs - downtimeMs, nowMs + backoff.toMillis());
        }
        simulator.scheduleAction(backoff, () -> {
            backingOff = false;
            leaderId = cluster.getShard(topic, partition).leader();
            sendBatches();
        });
    }

    /** A stock producer doubles its backoff with each failure. */
    private Duration computeBackoff(int failureCount) {
        if (settings.traffic() != ProducerSettings.Traffic.FLEET) {
            return RETRY_BACKOFF;
        }
        double jitter = simulator.getRandom().nextDouble(1 - STOCK_BACKOFF_JITTER, 1 + STOCK_BACKOFF_JITTER);
        return Duration.ofMillis(
                (long) Math.min(RETRY_BACKOFF.toMillis() * Math.pow(2, failureCount) * jitter, MAX_STOCK_BACKOFF_MS));
    }

    private void recordAcknowledgement(Batch batch, PartitionService.ProduceResult result) {
        require(
                result.appendTimeMs() >= batch.createdMs() - CLOCK_TOLERANCE_MS
                        && result.appendTimeMs() <= simulator.getCurrentTimeMs() + CLOCK_TOLERANCE_MS,
                "appendTimeMs=%d is outside the request's period from %d to %d",
                result.appendTimeMs(),
                batch.createdMs(),
                simulator.getCurrentTimeMs());
        long offset = result.baseOffset();
        for (EventSource.Value value : batch.values()) {
            LogRecord record =
                    new LogRecord(topic.name(), partition, offset++, result.appendTimeMs(), null, value.bytes());
            history.addRecord(record);
            if (value.onTime()) {
                history.markOnTime(record);
            }
        }
    }
}
