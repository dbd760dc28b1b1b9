package dev.gangway.log.input;

import dev.gangway.log.clock.LogClock;
import dev.gangway.log.fault.AcceptedBatch;
import dev.gangway.log.fault.ClientQueueMonitor;
import dev.gangway.log.fault.FaultReporter;
import dev.gangway.log.fault.ProducerClient;
import dev.gangway.log.fault.ProducerMonitor;
import dev.gangway.log.fault.RecentHandoverCosts;
import dev.gangway.log.memory.ReplicaMemory;
import dev.gangway.log.node.NodeServices;
import dev.gangway.log.node.PartitionService.ProduceResult;
import dev.gangway.log.node.PartitionService.ProducedBatch;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.log.partition.PartitionTable;
import dev.gangway.log.partition.ProducerTable;
import dev.gangway.log.partition.ShardState;
import dev.gangway.log.partition.StoredBatchReader;
import dev.gangway.log.replication.Leader;
import dev.gangway.log.replication.LocalNode;
import dev.gangway.log.storage.Buffers;
import dev.gangway.log.storage.EntryType;
import dev.gangway.protocol.cluster.HandoverCost;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the entries of an input shard during one term: producers' batches, clock entries and log events.
 *
 * <p>Invariant: the clock advances only in {@link #advanceClock}, which first writes the events that are due. So an
 * event's time is above that of every earlier entry, and no reader sees a time inside a fault before its event.
 */
public final class InputWriter {
    /** The watermark of a topic without space is held, so frequent clock entries would only use up the disk's reserve. */
    private static final long NO_SPACE_CLOCK_INTERVAL_MS = 250;

    /** Readers hold the watermark only for a producer whose batches have one of these. */
    private static final int STEADY_PRODUCER_FLAGS =
            RecordBatches.ALL_PARTITIONS_FLAG | RecordBatches.CONTINUOUS_PRODUCER_FLAG;

    private final NodeServices services;
    private final LocalNode node;
    private final Leader leader;
    private final ShardState state;
    private final ReplicaMemory memory;
    private final int topicId;
    private final MissingSequences missingSequences;
    private final LogClock clock;
    private final ReadClock readClock;
    private final ReadTimer readTimer;
    private final InputCadence cadence;
    private final ClientQueueMonitor clientQueues;
    private final FaultReporter faults;
    private final ReportRepeater repeater;
    private final ProducerMonitor producers;
    private final RecentHandoverCosts handoverCosts;
    private final Predicate<ProducedBatch> gapListener;

    private final List<Long> closedProducerIds = new ArrayList<>();
    private boolean finished;

    private record Answer(Consumer<ProduceResult> callback, ProduceResult result) {}

    /**
     * @param previous null unless the previous leader forwards its requests
     * @param gapListener receives a batch that is refused for a gap, and returns whether the read clock waits for its retry
     * @param readClockListener runs when {@link #getReadClockMs} advances without a commit
     */
    public InputWriter(
            NodeServices services,
            Leader leader,
            TopicInfo topic,
            int shardId,
            @Nullable TermEnd previous,
            RecentHandoverCosts handoverCosts,
            Predicate<ProducedBatch> gapListener,
            Runnable readClockListener) {
        this.services = services;
        node = services.node();
        missingSequences = new MissingSequences(node::getNanoTime);
        clock = services.clock();
        this.leader = leader;
        this.handoverCosts = handoverCosts;
        this.gapListener = gapListener;
        repeater = new ReportRepeater(leader.getStore());
        state = leader.getStore().getState();
        memory = leader.getStore().getMemory();
        topicId = topic.id();
        producers = previous == null ? new ProducerMonitor(topic, shardId) : previous.producers();
        long readClockMs = previous == null ? state.getClockMs() : previous.readClockMs();
        readClock = new ReadClock(
                node.getLoop(), leader, services.faults(), producers, topicId, readClockMs, readClockListener);
        readTimer = new ReadTimer(node.getLoop(), clock::getTimeMs, this::advanceClockTo);
        cadence = new InputCadence(node.getNanoTime());
        SlowSyncGate gate = new SlowSyncGate(node.getLoop(), leader, services.faults(), topicId);
        leader.setFlushDeferral(gate::deferFlush);
        leader.setFlushListener(() -> {
            cadence.recordFlush(node.getNanoTime());
            readClock.recordFlush();
            gate.recordFlush();
        });
        clientQueues = services.faults().getClientQueues();
        long clockAgeMs = state.getClockMs() == 0
                ? -1
                : services.faults().correctClockAgeMs(shardId, clock.getTimeMs() - state.getClockMs());
        faults = new FaultReporter(services.faults(), leader, topicId, clockAgeMs, previous != null, clock::getTimeMs);
        if (hasRecords(topic, shardId)) {
            faults.recordAppend();
        }
    }

    private boolean hasRecords(TopicInfo topic, int shardId) {
        PartitionTable partitions = state.getPartitions();
        return IntStream.range(0, topic.partitionCount())
                .filter(partition -> topic.findShardId(partition) == shardId)
                .anyMatch(partition -> partitions.getNextOffset(partitions.findOrdinal(topicId, partition)) > 0);
    }

    /** A batch is checked against the entries before its own, so a repeated partition starts another entry. */
    public void appendBatches(long connectionId, ProducerClient client, List<ProducedBatch> batches) {
        BitSet partitions = new BitSet();
        int firstIndex = 0;
        for (int index = 0; index < batches.size(); index++) {
            int partition = batches.get(index).partition();
            if (partitions.get(partition)) {
                appendEntry(connectionId, client, batches.subList(firstIndex, index));
                partitions.clear();
                firstIndex = index;
            }
            partitions.set(partition);
        }
        appendEntry(connectionId, client, batches.subList(firstIndex, batches.size()));
    }

    /** Writes the events that are due, and a clock entry, so that the next leader knows when this one stopped. */
    public TermEnd finishTerm() {
        leader.appendEntry(leader.allocateEntry(EntryType.CLOCK, 0), advanceClock(), 0);
        close();
        return new TermEnd(state.getClockMs(), readClock.getTimeMs(), producers);
    }

    /** A clock entry during a handover would be uncommitted at its end, and be truncated. */
    public void close() {
        finished = true;
    }

    /** Whether the idempotent producer of {@code header} has no reason to retry that batch. */
    public boolean containsBatch(int partition, ByteBuf header) {
        int ordinal = state.getPartitions().findOrdinal(topicId, partition);
        return switch (state.getProducers().checkSequence(ordinal, header, 0).verdict()) {
            case DUPLICATE, OLD_DUPLICATE, STALE_EPOCH -> true;
            case NEXT, OUT_OF_ORDER, UNKNOWN_PRODUCER, EVICTED_PRODUCER, TABLE_FULL -> false;
        };
    }

    public long getProducerBytes() {
        return producers.getSizeBytes();
    }

    public MissingSequences getSequenceGaps() {
        return missingSequences;
    }

    /** Topic ids count from 1, so the topology shows whether an older topic was deleted, though not its name. */
    private boolean followsDeletedTopic() {
        return node.getTopology().topics().stream()
                        .filter(other -> other.id() < topicId)
                        .count()
                < topicId - 1;
    }

    public static ProduceResult createRefusal(Status status) {
        return new ProduceResult(status, -1, -1);
    }

    /** Appends those of {@code batches} that are next in their sequence, and answers all of them. */
    private void appendEntry(long connectionId, ProducerClient client, List<ProducedBatch> batches) {
        int bodyBytes = 0;
        for (ProducedBatch batch : batches) {
            bodyBytes += PartitionTable.BATCH_PREFIX_BYTES + batch.data().readableBytes();
        }
        faults.recordAppend();
        long timeMs = advanceClock();
        ByteBuf entry = leader.allocateEntry(EntryType.INPUT_BATCHES, bodyBytes);
        List<Answer> answers = new ArrayList<>(batches.size());
        long readClockMs = -1;
        long newPartitionBytes = 0;
        if (state.getProducers().isAtCapacity()) {
            state.getProducers().evictAtCapacity(clock.subtractElapsedMs(ProducerTable.IDLE_TIMEOUT_MS));
        }
        for (ProducedBatch batch : batches) {
            int ordinal = state.getPartitions().findOrdinal(topicId, batch.partition());
            newPartitionBytes += ordinal == PartitionTable.NO_ORDINAL ? ShardState.PARTITION_BYTES : 0;
            ProducerTable.SequenceCheck check = ordinal == PartitionTable.NO_ORDINAL
                            && leader.getMemoryLimits().isPartitionTableFull(newPartitionBytes)
                    ? ProducerTable.SequenceCheck.TABLE_FULL
                    : checkSequence(connectionId, batch, ordinal, timeMs);
            if (missingSequences.requiresRetry(connectionId, batch.partition(), batch.data(), check.verdict())) {
                answers.add(
                        gapListener.test(batch)
                                ? new Answer(batch.callback(), createRefusal(Status.NOT_LEADER))
                                : requestRetry(connectionId, batch, check.verdict(), Status.NOT_LEADER));
                continue;
            }
            // The producer may have sent its earlier batches to a deleted topic of the same name.
            boolean continuesFormerTopic =
                    check.verdict() == ProducerTable.Verdict.UNKNOWN_PRODUCER && followsDeletedTopic();
            if (faults.isCollectingEvidence()) {
                recordSequence(client, batch, ordinal, check.verdict(), timeMs);
            }
            switch (continuesFormerTopic ? ProducerTable.Verdict.NEXT : check.verdict()) {
                case TABLE_FULL -> {
                    Status status = state.getProducers().isAtCapacity() ? Status.TOO_MANY_PRODUCERS : Status.NO_MEMORY;
                    leader.recordMemoryRefusal();
                    answers.add(requestRetry(connectionId, batch, check.verdict(), status));
                }
                case OUT_OF_ORDER, UNKNOWN_PRODUCER ->
                    answers.add(new Answer(batch.callback(), createRefusal(Status.OUT_OF_ORDER_SEQUENCE)));
                case OLD_DUPLICATE ->
                    answers.add(new Answer(batch.callback(), createRefusal(Status.DUPLICATE_SEQUENCE)));
                case STALE_EPOCH ->
                    answers.add(new Answer(batch.callback(), createRefusal(Status.STALE_PRODUCER_EPOCH)));
                case DUPLICATE ->
                    answers.add(new Answer(
                            batch.callback(), new ProduceResult(Status.OK, check.baseOffset(), check.appendTimeMs())));
                case NEXT, EVICTED_PRODUCER -> {
                    long endOffset = state.getPartitions().getNextOffset(ordinal);
                    long baseOffset = Math.max(endOffset, leader.getOffsetFloor());
                    if (expectsOtherOffset(batch.data(), endOffset)) {
                        answers.add(new Answer(batch.callback(), createRefusal(Status.OFFSET_OUT_OF_RANGE)));
                    } else {
                        faults.recordAcceptedBatch(connectionId, batch.partition());
                        int index = writeBatch(entry, connectionId, batch, baseOffset, timeMs);
                        // After the first batch, which ends its producer's silence.
                        readClockMs = readClockMs < 0 ? readClock.updateTimeMs(timeMs) : readClockMs;
                        sealBatch(entry, index, readClockMs);
                        answers.add(new Answer(batch.callback(), new ProduceResult(Status.OK, baseOffset, timeMs)));
                    }
                }
            }
        }
        updateMemory();
        long flushDelayNs = cadence.recordEntry(
                connectionId, client.requestLimit(), readTimer.findRemainingNs(), node.getNanoTime());
        // Even without a batch, the entry carries the time that advanceClock has accounted for.
        leader.appendEntry(entry, timeMs, clientQueues.hasLimitedProducer(topicId) ? 0 : flushDelayNs);
        // A refusal waits too: a deposed leader lacks the batches that its successor has accepted.
        boolean isIdempotent = batches.get(0).isIdempotent();
        leader.awaitCommit(committed -> {
            if (!committed && !isIdempotent) {
                services.faults().recordUnorderedRetry(topicId);
            }
            producers.recordCommit(timeMs, clock.getTimeMs());
            answers.forEach(
                    answer -> answer.callback.accept(committed ? answer.result : createRefusal(Status.NOT_LEADER)));
        });
    }

    private void recordSequence(
            ProducerClient client, ProducedBatch batch, int ordinal, ProducerTable.Verdict verdict, long timeMs) {
        boolean isDuplicate =
                verdict == ProducerTable.Verdict.DUPLICATE || verdict == ProducerTable.Verdict.OLD_DUPLICATE;
        if (isDuplicate || verdict == ProducerTable.Verdict.NEXT) {
            long producerId = batch.data().getLong(batch.data().readerIndex() + RecordBatches.PRODUCER_ID_OFFSET);
            faults.recordSequence(new AcceptedBatch(
                    client,
                    producerId,
                    batch.partition(),
                    isDuplicate,
                    state.getProducers().usesOnlyOtherPartition(producerId, ordinal),
                    timeMs - Math.max(0, batch.getCreationTimeMs())));
        }
    }

    /** A batch that needs more memory for its producer than there is counts as {@code TABLE_FULL}. */
    private ProducerTable.SequenceCheck checkSequence(
            long connectionId, ProducedBatch batch, int ordinal, long timeMs) {
        ByteBuf data = batch.data();
        int index = data.readerIndex();
        if (leader.getMemoryLimits().isProducerTableFull()
                && state.getProducers().needsWindow(ordinal, data, index)) {
            return ProducerTable.SequenceCheck.TABLE_FULL;
        }
        ProducerTable.SequenceCheck check = state.getProducers().checkSequence(ordinal, data, index);
        boolean mayBeAppended =
                switch (check.verdict()) {
                    case NEXT, EVICTED_PRODUCER, UNKNOWN_PRODUCER -> true;
                    case DUPLICATE, OLD_DUPLICATE, OUT_OF_ORDER, STALE_EPOCH, TABLE_FULL -> false;
                };
        if (mayBeAppended && memory.producerMonitor().isFull()) {
            long producerId = ProducerTable.hasSequence(data, index)
                    ? data.getLong(index + RecordBatches.PRODUCER_ID_OFFSET)
                    : createProducerId(connectionId);
            if (producers.needsMemory(producerId, batch.partition(), timeMs)) {
                return ProducerTable.SequenceCheck.TABLE_FULL;
            }
        }
        return check;
    }

    private void updateMemory() {
        memory.producerMonitor().setBytes(producers.getSizeBytes());
        missingSequences.limitMemory(memory.sequenceGaps());
    }

    /** The watermark waits for the retry as after any {@code REFUSAL}, since the disks have space. */
    private Answer requestRetry(long connectionId, ProducedBatch batch, ProducerTable.Verdict verdict, Status status) {
        if (!missingSequences.followsFinalGap(batch.partition(), batch.data())) {
            if (verdict != ProducerTable.Verdict.OUT_OF_ORDER) {
                // No reader knows the refused producer.
                faults.extendIrregularPeriod(ProducerMonitor.MIN_IRREGULAR_MEMORY_MS);
            }
            long maxAgeMs = verdict == ProducerTable.Verdict.TABLE_FULL
                    ? FaultReport.MAX_REFUSED_AGE_MS
                    : FaultReport.MAX_DELAY_MS - 1;
            services.reportRefusal(connectionId, topicId, List.of(batch), Status.NOT_LEADER, maxAgeMs);
        }
        return new Answer(batch.callback(), createRefusal(status));
    }

    private static boolean expectsOtherOffset(ByteBuf batch, long endOffset) {
        int index = batch.readerIndex();
        return (batch.getShort(index + RecordBatches.ATTRIBUTES_OFFSET) & RecordBatches.EXPECTED_OFFSET_FLAG) != 0
                && batch.getLong(index + RecordBatches.BASE_OFFSET_OFFSET) != endOffset;
    }

    /** Returns the index of the batch in {@code entry}. */
    private int writeBatch(ByteBuf entry, long connectionId, ProducedBatch batch, long baseOffset, long timeMs) {
        int partition = batch.partition();
        int index = entry.writeInt(topicId).writeInt(partition).writerIndex();
        entry.writeBytes(batch.data(), batch.data().readerIndex(), batch.data().readableBytes());
        if (!ProducerTable.hasSequence(entry, index)) {
            entry.setLong(index + RecordBatches.PRODUCER_ID_OFFSET, createProducerId(connectionId));
            entry.setInt(index + RecordBatches.BASE_SEQUENCE_OFFSET, -1);
        }
        long producerId = entry.getLong(index + RecordBatches.PRODUCER_ID_OFFSET);
        if (!closedProducerIds.isEmpty()) {
            closedProducerIds.remove(Long.valueOf(producerId));
        }
        int attributes = (entry.getShort(index + RecordBatches.ATTRIBUTES_OFFSET)
                        & ~(RecordBatches.LEADER_FLAGS | RecordBatches.EXPECTED_OFFSET_FLAG))
                | RecordBatches.LOG_APPEND_TIME_FLAG;
        int baseSequence = entry.getInt(index + RecordBatches.BASE_SEQUENCE_OFFSET);
        attributes |= producers.recordAppend(
                producerId, baseSequence, connectionId, partition, batch.data().readableBytes(), timeMs);
        if (baseSequence < 0 && (attributes & STEADY_PRODUCER_FLAGS) != 0) {
            handoverCosts.recordClient(HandoverCost.PRODUCER_TIMEOUT, node.getNanoTime());
        }
        entry.setLong(index + RecordBatches.BASE_OFFSET_OFFSET, baseOffset);
        entry.setInt(index + RecordBatches.LEADER_EPOCH_OFFSET, StoredBatchReader.NO_LEADER_EPOCH);
        entry.setShort(index + RecordBatches.ATTRIBUTES_OFFSET, attributes);
        entry.setLong(index + RecordBatches.MAX_TIMESTAMP_OFFSET, timeMs);
        return index;
    }

    private static void sealBatch(ByteBuf entry, int index, long readClockMs) {
        // With a log append time, consumers ignore the base timestamp.
        entry.setLong(index + RecordBatches.BASE_TIMESTAMP_OFFSET, readClockMs);
        entry.setInt(index + RecordBatches.CRC_OFFSET, RecordBatches.computeCrc(entry, index));
    }

    /** The identity of a producer without an id. The random incarnation separates nodes and restarts. */
    private long createProducerId(long connectionId) {
        return ((node.getIncarnation() + connectionId) & Long.MAX_VALUE) | 1L << 62;
    }

    public void closeConnection(long connectionId) {
        closedProducerIds.addAll(producers.removeProducers(connectionId, clock.getTimeMs()));
    }

    /** Returns the time of the next entry. */
    private long advanceClock() {
        long previousMs = state.getClockMs();
        long timeMs = clock.getTimeMs();
        if (timeMs <= previousMs || !clock.isStorable()) {
            return previousMs;
        }
        FaultReport report = repeater.selectReport(faults.pollReport(), timeMs);
        ProducerMonitor.Transitions transitions = producers.advanceClock(timeMs);
        if (report != null || !closedProducerIds.isEmpty() || !transitions.isEmpty()) {
            ByteBuf entry = leader.allocateEntry(EntryType.EVENTS, 64);
            writeLongs(entry, report == null ? List.of() : List.of(report.encodeReport()));
            writeLongs(entry, closedProducerIds);
            writeLongs(entry, transitions.resumedProducerIds());
            writeLongs(entry, transitions.pausedProducerIds());
            closedProducerIds.clear();
            leader.appendEntry(
                    entry, timeMs, cadence.computeDelayNs(true, readTimer.findRemainingNs(), node.getNanoTime()));
        }

        return timeMs;
    }

    private static void writeLongs(ByteBuf entry, List<Long> values) {
        Buffers.writeLongs(entry, values.stream().mapToLong(Long::longValue).toArray());
    }

    /** With {@code writesEvents}, writes the events that no batch or clock entry has carried, so that the log has them without a reader too. */
    public void handleTick(boolean writesEvents, boolean usedByJob) {
        faults.extendIrregularPeriod(producers.pollIrregularForMs());
        if (writesEvents
                && (faults.isReportDue() || (usedByJob && repeater.detectDeletion()) || !closedProducerIds.isEmpty())
                && leader.isResponsive()) {
            advanceClock();
        }
        // The clock of a shard without batches and readers stands still.
        producers.removeIdleProducers(
                memory.producerMonitor().isScarce() && clock.isStorable() ? clock.getTimeMs() : state.getClockMs());
        updateMemory();
    }

    /** Makes {@link #getReadClockMs} reach {@code minClockMs}. */
    public void requestRead(long minClockMs, boolean isReaderIdle) {
        readTimer.requestRead(minClockMs, isReaderIdle);
    }

    /**
     * Writes a clock entry unless a batch has carried {@code readMs}. So a shard syncs once for each barrier, and an idle one
     * not at all without readers.
     */
    private long advanceClockTo(long readMs) {
        if (!leader.isElected() || finished) {
            return state.getClockMs();
        }
        if (state.getClockMs() < readMs) {
            if (repeater.isOngoing(Fault.NO_SPACE)
                    && clock.getTimeMs() - state.getClockMs() < NO_SPACE_CLOCK_INTERVAL_MS) {
                // The fetch repeats its request with each tick.
                return state.getClockMs();
            }
            long timeMs = advanceClock();
            if (timeMs > state.getClockMs()) {
                leader.appendEntry(leader.allocateEntry(EntryType.CLOCK, 0), timeMs, InputCadence.READ_GRACE_NS);
            }
        }
        readClock.requestAdvance();
        return state.getClockMs();
    }

    /** See {@link ReadClock#getCommittedMs}. */
    public long getReadClockMs() {
        return readClock.getCommittedMs();
    }
}
