package dev.gangway.simulation.client;

import static dev.gangway.simulation.Invariants.require;

import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.scenario.Choices;
import dev.gangway.verifier.recount.LogRecord;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.Record;
import org.apache.kafka.common.record.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/**
 * Reads one partition into the {@link History}. It sometimes asks a replica that is not the leader, and sometimes
 * reads old offsets again. It fails the simulation on a gap, a changed record or a valid offset that is out of range.
 */
final class PartitionConsumer {
    private static final long REQUEST_TIMEOUT_MS = 500;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final RandomGenerator random;
    private final History history;
    private final TopicInfo topic;
    private final int partition;
    private long position;
    private boolean finishing;
    private boolean finished;

    /** A read, with the partition's offsets before it. */
    private record Fetch(PartitionService.OffsetRange range, PartitionService.Status status, byte[] batches) {}

    PartitionConsumer(SimulatedCluster cluster, History history, TopicInfo topic, int partition) {
        this.cluster = cluster;
        this.history = history;
        this.topic = topic;
        this.partition = partition;
        simulator = cluster.getSimulator();
        random = simulator.getRandom();
        scheduleFetch();
    }

    /** Reads the whole partition once more from its leader, and then stops. */
    void finishReading() {
        finishing = true;
        position = 0;
    }

    boolean isFinished() {
        return finished;
    }

    private void scheduleFetch() {
        simulator.scheduleAction(Duration.ofMillis(finishing ? 1 : random.nextInt(400)), this::sendFetch);
    }

    private void sendFetch() {
        // A submission that is refused deletes its output topics, which must still be empty.
        if (cluster.refreshTopology().topics().stream().noneMatch(known -> known.id() == topic.id())) {
            require(position == 0, "topic=%s was deleted after it showed records", topic.name());
            finished = true;
            return;
        }
        ShardInfo shard = cluster.getShard(topic, partition);
        boolean finalPass = finishing;
        String nodeId = !finalPass && Choices.choosePercent(random, 25)
                ? Choices.chooseElement(random, shard.replicas())
                : shard.leader();
        long offset = !finalPass && Choices.choosePercent(random, 10) ? chooseOldOffset() : position;
        int maxBytes = !finalPass && Choices.choosePercent(random, 20) ? 1_000 : 1 << 20;
        cluster.getLogEndpoint(nodeId)
                .<Fetch>sendRequest(
                        REQUEST_TIMEOUT_MS,
                        (service, reply) -> {
                            PartitionService.OffsetRange range = service.getOffsetRange(topic.id(), partition);
                            service.readPartition(topic.id(), partition, offset, maxBytes, result -> {
                                reply.accept(new Fetch(range, result.status(), ByteBufUtil.getBytes(result.batches())));
                                result.batches().release();
                            });
                        },
                        response -> {
                            response.filter(fetch -> finalPass == finishing)
                                    .ifPresent(fetch -> handleFetch(offset, fetch));
                            if (!finished) {
                                scheduleFetch();
                            }
                        });
    }

    /** After a gap, almost every random offset lies in it, so it selects a record instead. */
    private long chooseOldOffset() {
        long offset = random.nextLong(position + 1);
        if (position <= Integer.MAX_VALUE) {
            return offset;
        }
        List<Long> offsets = List.copyOf(
                history.getPartition(topic.name(), partition).headMap(position).keySet());
        return offsets.get((int) (offset % offsets.size()));
    }

    private void handleFetch(long offset, Fetch fetch) {
        if (fetch.status() == PartitionService.Status.OFFSET_OUT_OF_RANGE) {
            skipExpiredRecords(offset, fetch.range().startOffset());
        } else if (fetch.status() == PartitionService.Status.OK) {
            position = Math.max(position, readBatches(offset, fetch.batches()));
            finished = finishing && position >= fetch.range().endOffset();
            require(
                    !finished || history.getPartition(topic.name(), partition).ceilingKey(position) == null,
                    "topic=%s partition=%d ends at offset=%d, before a record that was acknowledged or read",
                    topic.name(),
                    partition,
                    position);
        }
    }

    private void skipExpiredRecords(long offset, long startOffset) {
        Map.Entry<Long, LogRecord> newestDeleted =
                history.getPartition(topic.name(), partition).lowerEntry(startOffset);
        require(
                offset < startOffset
                        && newestDeleted != null
                        && simulator.getCurrentTimeMs()
                                        - newestDeleted.getValue().timestampMs()
                                > topic.retentionMs(),
                "valid offset=%d of topic=%s partition=%d is out of range; startOffset=%d",
                offset,
                topic.name(),
                partition,
                startOffset);
        position = Math.max(position, startOffset);
    }

    /** Returns the offset after the last record. */
    private long readBatches(long offset, byte[] batches) {
        long nextOffset = offset;
        for (RecordBatch batch :
                MemoryRecords.readableRecords(ByteBuffer.wrap(batches)).batches()) {
            batch.ensureValid();
            require(
                    (cluster.lossApprovals.canFollow(nextOffset, batch.baseOffset())
                                    || (nextOffset == offset && batch.baseOffset() < offset))
                            && batch.lastOffset() >= nextOffset,
                    "topic=%s partition=%d returned baseOffset=%d for offset=%d",
                    topic.name(),
                    partition,
                    batch.baseOffset(),
                    nextOffset);
            for (Record record : batch) {
                history.addRecord(new LogRecord(
                        topic.name(),
                        partition,
                        record.offset(),
                        record.timestamp(),
                        Utils.toNullableArray(record.key()),
                        Utils.toNullableArray(record.value())));
            }
            nextOffset = batch.nextOffset();
        }
        return nextOffset;
    }
}
