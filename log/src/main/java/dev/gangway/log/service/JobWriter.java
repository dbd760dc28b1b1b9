package dev.gangway.log.service;

import dev.gangway.log.clock.LogClock;
import dev.gangway.log.partition.JobProgress;
import dev.gangway.log.partition.PartitionTable;
import dev.gangway.log.partition.ShardState;
import dev.gangway.log.partition.StoredBatchReader;
import dev.gangway.log.replication.Leader;
import dev.gangway.log.storage.Entries;
import dev.gangway.log.storage.EntryType;
import dev.gangway.protocol.cluster.JobFence;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.log.AcceptedParts;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.OutputPosition;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import io.netty.util.collection.LongObjectHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;

/** Builds the entries of a job's shard during one term: workers' ranges and the coordinator's fences. */
final class JobWriter {

    private static final int MAX_BODY_BYTES = Entries.MAX_BYTES - Entries.HEADER_BYTES;

    private final Leader leader;
    private final ShardState state;
    private final LogClock clock;
    private final LongSupplier nanoClock;
    private final AppendRounds rounds;
    private final AcceptedParts parts = new AcceptedParts();

    JobWriter(Leader leader, TopicKind kind, LogClock clock, LongSupplier nanoClock) {
        this.leader = leader;
        this.clock = clock;
        this.nanoClock = nanoClock;
        rounds = new AppendRounds(kind);
        state = leader.getStore().getState();
    }

    /** Appends the fence unless the log has it. */
    void applyFence(JobFence fence) {
        long storedFence = state.getJob().getFence();
        if (fence.number() > storedFence) {
            boolean dataLost = fence.confirmed() || (storedFence == 0 && fence.baseEpoch() > 0);
            appendEntry(
                    leader.allocateEntry(EntryType.FENCE, 2 * Long.BYTES + 1)
                            .writeLong(fence.number())
                            .writeLong(fence.baseEpoch())
                            .writeBoolean(dataLost),
                    0);
        }
    }

    /**
     * Appends, as one entry, the validated ranges that continue their partitions, and returns the others. Does not
     * release {@code payload}.
     */
    List<LogResponse.Refusal> appendRanges(
            Connection writer, List<LogRequest.Range> ranges, List<LogRequest.PartLink> links, ByteBuf payload) {
        List<LogResponse.Refusal> refusals = new ArrayList<>(0);
        List<AcceptedRange> accepted = new ArrayList<>(ranges.size());
        PartitionTable partitions = state.getPartitions();
        long rowTimeMs = Long.MIN_VALUE;
        for (int rangeIndex = 0; rangeIndex < ranges.size(); rangeIndex++) {
            LogRequest.Range range = ranges.get(rangeIndex);
            ByteBuf batches = payload.readSlice(range.byteCount());
            int ordinal = partitions.findOrdinal(range.topicId(), range.partition());
            OutputPosition position = state.getJob().getPosition(ordinal, range);
            if (range.continuesAt(position) && parts.tryAcceptRange(writer, range, rangeIndex, links)) {
                long firstOffset = Math.max(partitions.getNextOffset(ordinal), leader.getOffsetFloor());
                accepted.add(new AcceptedRange(range, batches, firstOffset));
                rowTimeMs = Math.max(rowTimeMs, range.end().time());
            } else {
                refusals.add(new LogResponse.Refusal(rangeIndex, position));
            }
        }
        if (!accepted.isEmpty()) {
            int headerBytes =
                    Integer.BYTES + accepted.size() * (JobProgress.RANGE_BYTES + PartitionTable.BATCH_PREFIX_BYTES);
            ByteBuf entry = leader.allocateEntry(EntryType.JOB_RANGES, headerBytes + payload.readerIndex())
                    .writeInt(accepted.size());
            accepted.forEach(range -> range.writeHeader(entry));
            // Several streams of a partition may share the entry.
            LongObjectHashMap<Long> endOffsets = new LongObjectHashMap<>(2 * accepted.size());
            accepted.forEach(range -> range.writeBatches(entry, endOffsets));
            appendEntry(entry, rounds.recordAppend(writer, rowTimeMs, nanoClock.getAsLong()));
        }
        return refusals;
    }

    private record AcceptedRange(LogRequest.Range range, ByteBuf batches, long firstOffset) {
        void writeHeader(ByteBuf entry) {
            range.end().writeTo(entry.writeInt(range.topicId()).writeInt(JobProgress.encodeStream(range)));
        }

        void writeBatches(ByteBuf entry, LongObjectHashMap<Long> endOffsets) {
            long partitionKey = PartitionTable.toKey(range.topicId(), range.partition());
            long baseOffset = Objects.requireNonNullElse(endOffsets.get(partitionKey), firstOffset);
            while (batches.isReadable()) {
                int index = entry.writeInt(range.topicId())
                        .writeInt(range.partition())
                        .writerIndex();
                entry.writeBytes(batches, RecordBatches.getSize(batches, batches.readerIndex()));
                entry.setLong(index + RecordBatches.BASE_OFFSET_OFFSET, baseOffset);
                entry.setInt(index + RecordBatches.LEADER_EPOCH_OFFSET, StoredBatchReader.NO_LEADER_EPOCH);
                baseOffset += entry.getInt(index + RecordBatches.LAST_OFFSET_DELTA_OFFSET) + 1;
            }
            endOffsets.put(partitionKey, Long.valueOf(baseOffset));
        }
    }

    /** Throws unless each range advances or queries another stream, and {@code payload} is exactly their intact batches. */
    static void validatePayload(List<LogRequest.Range> ranges, ByteBuf payload) {
        LongObjectHashMap<LogRequest.Range> rangesByKey = new LongObjectHashMap<>(2 * ranges.size());
        long bodyBytes = Integer.BYTES + (long) ranges.size() * JobProgress.RANGE_BYTES + payload.readableBytes();
        int index = payload.readerIndex();
        for (LogRequest.Range range : ranges) {
            if (range.byteCount() < 0
                    || range.byteCount() > payload.writerIndex() - index
                    || range.start().isBefore(range.end()) == (range.byteCount() == 0)
                    || rangesByKey.put(JobProgress.toStreamKey(range), range) != null) {
                throw new MalformedFrameException("append has an empty, truncated or repeated range=" + range);
            }
            for (int end = index + range.byteCount(); index < end; bodyBytes += PartitionTable.BATCH_PREFIX_BYTES) {
                index += validateBatch(payload, index, end - index);
            }
        }
        if (index != payload.writerIndex()) {
            throw new MalformedFrameException("append has bytes after its rangeCount=" + ranges.size() + " ranges");
        } else if (bodyBytes > MAX_BODY_BYTES) {
            throw new MalformedFrameException("append of " + bodyBytes + " bytes exceeds " + MAX_BODY_BYTES);
        }
    }

    /** Returns the size of the batch. */
    private static int validateBatch(ByteBuf payload, int index, int remainingBytes) {
        int size = remainingBytes < RecordBatches.HEADER_BYTES ? 0 : RecordBatches.getSize(payload, index);
        if (size < RecordBatches.HEADER_BYTES
                || size > remainingBytes
                || payload.getByte(index + RecordBatches.MAGIC_OFFSET) != RecordBatches.MAGIC
                || payload.getInt(index + RecordBatches.LAST_OFFSET_DELTA_OFFSET) < 0
                || payload.getInt(index + RecordBatches.CRC_OFFSET) != RecordBatches.computeCrc(payload, index)) {
            throw new MalformedFrameException("append has an invalid record batch at index=" + index);
        }
        return size;
    }

    private void appendEntry(ByteBuf entry, long maxFlushDelayNs) {
        leader.appendEntry(entry, Math.max(state.getClockMs(), clock.getTimeMs()), maxFlushDelayNs);
    }
}
