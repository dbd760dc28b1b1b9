package dev.gangway.log.service;

import dev.gangway.log.partition.PartitionTable;
import dev.gangway.log.partition.ShardState;
import dev.gangway.log.partition.StoredBatchReader;
import dev.gangway.log.replication.FlushPolicy;
import dev.gangway.log.replication.Leader;
import dev.gangway.log.storage.Entries;
import dev.gangway.log.storage.EntryType;
import dev.gangway.protocol.cluster.JobCommit;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import io.netty.util.collection.LongObjectHashMap;

/** Builds the entries of a job's shard during one term: workers' batches, fences and epoch commits. */
final class JobWriter {

    private static final int MAX_BODY_BYTES = Entries.MAX_BYTES - Entries.HEADER_BYTES - 2 * Long.BYTES;

    private final Leader leader;
    private final ShardState state;
    private final MedianClock clock;

    private EpochAppendCounter appends = new EpochAppendCounter();

    JobWriter(Leader leader, MedianClock clock) {
        this.leader = leader;
        this.clock = clock;
        state = leader.getStore().getState();
    }

    /** Appends the coordinator's decisions that the log lacks. */
    void applyCommit(JobCommit commit) {
        if (commit.attempt() > state.getJob().getAttempt()) {
            // An attempt commits nothing before its fence is replicated, so a commit without a fence proves a loss.
            boolean dataLost = commit.committedEpoch() > commit.baseEpoch()
                    || (state.getJob().getAttempt() == 0 && commit.baseEpoch() > 0);
            appendEntry(
                    leader.allocateEntry(EntryType.FENCE, 2 * Long.BYTES + 1)
                            .writeLong(commit.attempt())
                            .writeLong(commit.baseEpoch())
                            .writeBoolean(dataLost),
                    FlushPolicy.IMMEDIATE);
            appends = new EpochAppendCounter();
        }
        if (commit.attempt() == state.getJob().getAttempt()
                && commit.committedEpoch() > state.getJob().getCommittedEpoch()) {
            appendEntry(
                    leader.allocateEntry(EntryType.COMMIT, Long.BYTES).writeLong(commit.committedEpoch()),
                    FlushPolicy.AT_TICK);
            appends.recordCommit(commit.committedEpoch());
        }
    }

    /** Appends the validated batches of the fenced attempt's next sequence. Does not release {@code payload}. */
    void appendBatches(LogRequest.Append request, ByteBuf payload) {
        int batchCount = request.partitions().length;
        ByteBuf entry = leader.allocateEntry(
                EntryType.JOB_BATCHES,
                2 * Long.BYTES + batchCount * PartitionTable.BATCH_PREFIX_BYTES + payload.readableBytes());
        entry.writeLong(request.epoch()).writeInt(request.memberIndex()).writeInt(batchCount);
        LongObjectHashMap<Long> nextOffsetByKey = new LongObjectHashMap<>(2 * batchCount);
        for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
            int topicId = request.topicIds()[batchIndex];
            int partition = request.partitions()[batchIndex];
            int index = entry.writeInt(topicId).writeInt(partition).writerIndex();
            entry.writeBytes(payload, RecordBatches.getSize(payload, payload.readerIndex()));
            long key = PartitionTable.toKey(topicId, partition);
            Long repeatedOffset = nextOffsetByKey.get(key);
            PartitionTable partitions = state.getPartitions();
            long baseOffset = repeatedOffset != null
                    ? repeatedOffset
                    : partitions.getNextOffset(partitions.findSlot(topicId, partition));
            entry.setLong(index + RecordBatches.BASE_OFFSET_OFFSET, baseOffset);
            entry.setInt(index + RecordBatches.LEADER_EPOCH_OFFSET, StoredBatchReader.NO_LEADER_EPOCH);
            nextOffsetByKey.put(
                    key, Long.valueOf(baseOffset + entry.getInt(index + RecordBatches.LAST_OFFSET_DELTA_OFFSET) + 1));
        }
        appendEntry(entry, appends.recordAppend(request.epoch()));
    }

    /** Throws unless {@code payload} is exactly one intact batch for each partition of the request. */
    static void validatePayload(LogRequest.Append request, ByteBuf payload) {
        int batchCount = request.partitions().length;
        if (payload.readableBytes() + (long) batchCount * PartitionTable.BATCH_PREFIX_BYTES > MAX_BODY_BYTES) {
            throw new MalformedFrameException(
                    "append of " + payload.readableBytes() + " bytes exceeds " + MAX_BODY_BYTES);
        }
        int index = payload.readerIndex();
        for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
            int remainingBytes = payload.writerIndex() - index;
            int size = remainingBytes < RecordBatches.HEADER_BYTES ? 0 : RecordBatches.getSize(payload, index);
            if (size < RecordBatches.HEADER_BYTES
                    || size > remainingBytes
                    || payload.getByte(index + RecordBatches.MAGIC_OFFSET) != RecordBatches.MAGIC
                    || payload.getInt(index + RecordBatches.LAST_OFFSET_DELTA_OFFSET) < 0
                    || payload.getInt(index + RecordBatches.CRC_OFFSET) != RecordBatches.computeCrc(payload, index)) {
                throw new MalformedFrameException("append has an invalid record batch at batchIndex=" + batchIndex);
            }
            index += size;
        }
        if (index != payload.writerIndex()) {
            throw new MalformedFrameException("append has bytes after its batchCount=" + batchCount + " batches");
        }
    }

    private void appendEntry(ByteBuf entry, FlushPolicy flushPolicy) {
        leader.appendEntry(entry, Math.max(state.getClockMs(), clock.getTimeMs()), flushPolicy);
    }
}
