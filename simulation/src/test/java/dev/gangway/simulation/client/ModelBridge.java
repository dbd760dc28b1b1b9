package dev.gangway.simulation.client;

import static dev.gangway.simulation.Invariants.require;
import static dev.gangway.simulation.scenario.Choices.chooseInt;
import static dev.gangway.simulation.scenario.Choices.choosePercent;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.log.ProgressHeader;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.cluster.Endpoint;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.scenario.Features;
import dev.gangway.verifier.recount.LogRecord;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;

/**
 * Another log that receives events all the time, and a bridge with outages that copies them as {@code bridge import}
 * does: one batch at a time, each at an expected offset and with its progress. Only a record of progress has no value.
 */
public final class ModelBridge implements SimulatedProducer {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(40);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final long REQUEST_TIMEOUT_MS = 1_000;
    private static final int MAX_BATCH_RECORDS = 100;
    private static final long CONNECTION_ID = 500;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final History history;
    private final EventSource events;
    private final TopicInfo topic;
    private final RandomGenerator random;
    private final List<Partition> partitions;
    private long outageEndMs;
    private boolean ended;

    public ModelBridge(SimulatedCluster cluster, History history, EventSource events, String topicName) {
        this.cluster = cluster;
        this.history = history;
        this.events = events;
        simulator = cluster.getSimulator();
        topic = cluster.getTopic(topicName);
        random = Features.createRandom(simulator.getSeed(), "bridge");
        partitions = IntStream.range(0, topic.partitionCount())
                .mapToObj(Partition::new)
                .toList();
        runTick();
    }

    /** Some outages outlast every timeout of a job. */
    public void scheduleOutages(long periodMs) {
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            long durationMs = choosePercent(random, 5) ? 65_000 : random.nextInt(chooseInt(random, 500, 5_000));
            simulator.scheduleAction(
                    Duration.ofMillis(random.nextLong(periodMs)),
                    () -> outageEndMs = Math.max(outageEndMs, simulator.getCurrentTimeMs() + durationMs));
        }
    }

    @Override
    public void endSchedule() {
        ended = true;
    }

    /** It goes on reporting its progress. */
    @Override
    public boolean isClosed() {
        return ended && partitions.stream().allMatch(partition -> partition.uncopiedCount == 0);
    }

    /** Requires each event once, in its order and at its offset. The topic has been read to its end. */
    public void checkCopy() {
        for (Partition partition : partitions) {
            for (long offset : partition.copied.keySet()) {
                LogRecord record =
                        history.getPartition(topic.name(), partition.index).get(offset);
                require(
                        Arrays.equals(partition.copied.get(offset).bytes(), record == null ? null : record.value()),
                        "partition=%d offset=%d is not the record that the bridge copied",
                        partition.index,
                        offset);
            }
        }
    }

    private void runTick() {
        simulator.scheduleAction(TICK_INTERVAL, this::runTick);
        long nowMs = simulator.getCurrentTimeMs();
        for (int count = ended ? 0 : random.nextInt(8); count > 0; count--) {
            EventSource.Value value = choosePercent(random, 8)
                    ? events.generateIrregularValue(nowMs)
                    : events.generateSteadyValue(nowMs, true);
            Partition partition = partitions.get(random.nextInt(partitions.size()));
            partition.pending.add(
                    new EventSource.Value(Objects.requireNonNullElse(value.bytes(), new byte[0]), value.onTime()));
            partition.uncopiedCount++;
        }
        partitions.forEach(Partition::startBatch);
    }

    private final class Partition {
        final int index;
        final ArrayDeque<EventSource.Value> pending = new ArrayDeque<>();

        /** By offset. */
        final Map<Long, EventSource.Value> copied = new TreeMap<>();

        final List<EventSource.Value> batch = new ArrayList<>();
        int uncopiedCount;
        long endOffset;
        long progressMs;

        Partition(int index) {
            this.index = index;
        }

        void startBatch() {
            if (!batch.isEmpty() || simulator.getCurrentTimeMs() < outageEndMs) {
                return;
            }
            while (!pending.isEmpty() && batch.size() < MAX_BATCH_RECORDS) {
                batch.add(pending.remove());
            }
            if (batch.isEmpty()) {
                batch.add(new EventSource.Value(null, false));
            }
            if (pending.isEmpty()) {
                progressMs = simulator.getCurrentTimeMs() - PartitionWriter.CLOCK_TOLERANCE_MS;
            }
            sendBatch();
        }

        private void sendBatch() {
            byte[] encoded = encodeBatch(endOffset);
            findLeader()
                    .<PartitionService.ProduceResult>sendRequest(
                            REQUEST_TIMEOUT_MS,
                            (service, reply) -> service.appendBatches(
                                    CONNECTION_ID,
                                    topic.id(),
                                    List.of(new PartitionService.ProducedBatch(
                                            index, Unpooled.wrappedBuffer(encoded), reply))),
                            response -> response.filter(result -> result.status() == PartitionService.Status.OK)
                                    .ifPresentOrElse(
                                            result -> finishBatch(result.baseOffset()), this::scheduleRecovery));
        }

        /** The failed batch may be stored, now or later. */
        private void scheduleRecovery() {
            simulator.scheduleAction(
                    RETRY_DELAY,
                    () -> findLeader()
                            .<PartitionService.OffsetRange>sendRequest(
                                    REQUEST_TIMEOUT_MS,
                                    (service, reply) -> reply.accept(service.getOffsetRange(topic.id(), index)),
                                    response -> response.filter(range -> range.status() == PartitionService.Status.OK
                                                    && range.endOffset() > endOffset)
                                            .ifPresentOrElse(
                                                    range -> finishBatch(range.endOffset() - batch.size()),
                                                    this::sendBatch)));
        }

        private void finishBatch(long baseOffset) {
            require(
                    cluster.lossApprovals.canFollow(endOffset, baseOffset),
                    "partition=%d has the bridge's batch at offset=%d instead of %d",
                    index,
                    baseOffset,
                    endOffset);
            endOffset = baseOffset;
            for (EventSource.Value value : batch) {
                if (value.onTime()) {
                    history.markOnTime(new LogRecord(topic.name(), index, endOffset, 0, null, null));
                }
                uncopiedCount -= value.bytes() == null ? 0 : 1;
                copied.put(endOffset++, value);
            }
            batch.clear();
        }

        private Endpoint<PartitionService> findLeader() {
            return cluster.getLogEndpoint(cluster.getShard(topic, index).leader());
        }

        private byte[] encodeBatch(long offset) {
            Header[] headers = {
                new RecordHeader(ProgressHeader.NAME, Long.toString(progressMs).getBytes(US_ASCII))
            };
            SimpleRecord[] records = batch.stream()
                    .map(value -> new SimpleRecord(simulator.getCurrentTimeMs(), null, value.bytes(), headers))
                    .toArray(SimpleRecord[]::new);
            ByteBuf encoded = Unpooled.wrappedBuffer(
                    MemoryRecords.withRecords(offset, Compression.NONE, records).buffer());
            encoded.setShort(RecordBatches.ATTRIBUTES_OFFSET, RecordBatches.EXPECTED_OFFSET_FLAG);
            encoded.setInt(RecordBatches.CRC_OFFSET, RecordBatches.computeCrc(encoded, 0));
            return ByteBufUtil.getBytes(encoded);
        }
    }
}
