package dev.gangway.log.partition;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The fenced attempt of a job shard, its committed epoch, and the batches of later epochs, at the end of the log. */
public final class JobProgress {
    private final Map<Integer, Long> nextSequenceByMember = new HashMap<>();
    private List<UndecidedBatch> undecidedBatches = new ArrayList<>();
    private long attempt;
    private long committedEpoch;
    private boolean dataLost;
    private long[] lastEpochBySlot = new long[0];

    private record UndecidedBatch(long epoch, StoredBatch batch) {}

    public long getAttempt() {
        return attempt;
    }

    public long getCommittedEpoch() {
        return committedEpoch;
    }

    public long getNextSequence(int memberIndex) {
        return nextSequenceByMember.getOrDefault(memberIndex, 0L);
    }

    /** Whether the shard has provably lost a committed epoch. It stays so. */
    public boolean isDataLost() {
        return dataLost;
    }

    /** Whether the partition has an undecided batch of a later epoch, behind which a commit would leave a gap. */
    public boolean hasLaterEpoch(int slot, long epoch) {
        return slot < lastEpochBySlot.length && lastEpochBySlot[slot] > Math.max(epoch, committedEpoch);
    }

    /** The position of the oldest undecided batch, or {@code fallback}. */
    long findOldestUndecidedPosition(long fallback) {
        return undecidedBatches.isEmpty()
                ? fallback
                : undecidedBatches.get(0).batch.position();
    }

    void addBatches(ByteBuf body, long entryPosition, PartitionTable partitions) {
        long epoch = body.readLong();
        nextSequenceByMember.merge(body.readInt(), 1L, Long::sum);
        for (int batchCount = body.readInt(); batchCount > 0; batchCount--) {
            addBatch(epoch, partitions.addBatch(body, entryPosition));
        }
    }

    private void addBatch(long epoch, StoredBatch batch) {
        undecidedBatches.add(new UndecidedBatch(epoch, batch));
        if (batch.slot() >= lastEpochBySlot.length) {
            lastEpochBySlot = Arrays.copyOf(lastEpochBySlot, 2 * batch.slot() + 1);
        }
        lastEpochBySlot[batch.slot()] = epoch;
    }

    /** Returns the batches that the commit decides, in log order. */
    List<StoredBatch> commitEpoch(long epoch, PartitionTable partitions) {
        committedEpoch = epoch;
        List<StoredBatch> decidedBatches = new ArrayList<>();
        List<UndecidedBatch> remainingBatches = new ArrayList<>();
        for (UndecidedBatch undecided : undecidedBatches) {
            if (undecided.epoch <= epoch) {
                decidedBatches.add(partitions.decideBatch(undecided.batch));
            } else {
                remainingBatches.add(undecided);
            }
        }
        undecidedBatches = remainingBatches;
        return decidedBatches;
    }

    /**
     * Commits the previous attempt up to the base epoch, discards its other batches, and returns the committed ones.
     */
    List<StoredBatch> fenceAttempt(ByteBuf body, PartitionTable partitions) {
        attempt = body.readLong();
        List<StoredBatch> decidedBatches = commitEpoch(body.readLong(), partitions);
        dataLost |= body.readBoolean();
        Arrays.fill(lastEpochBySlot, 0);
        undecidedBatches.clear();
        partitions.discardUndecidedBatches();
        nextSequenceByMember.clear();
        return decidedBatches;
    }

    static JobProgress readFrom(ByteBuf input) {
        JobProgress progress = new JobProgress();
        progress.attempt = input.readLong();
        progress.committedEpoch = input.readLong();
        progress.dataLost = input.readBoolean();
        for (int memberCount = input.readInt(); memberCount > 0; memberCount--) {
            progress.nextSequenceByMember.put(input.readInt(), input.readLong());
        }
        for (int batchCount = input.readInt(); batchCount > 0; batchCount--) {
            progress.addBatch(input.readLong(), StoredBatch.readFrom(input));
        }
        return progress;
    }

    void writeTo(ByteBuf output) {
        output.writeLong(attempt)
                .writeLong(committedEpoch)
                .writeBoolean(dataLost)
                .writeInt(nextSequenceByMember.size());
        nextSequenceByMember.forEach(
                (member, sequence) -> output.writeInt(member).writeLong(sequence));
        output.writeInt(undecidedBatches.size());
        for (UndecidedBatch undecided : undecidedBatches) {
            undecided.batch.writeTo(output.writeLong(undecided.epoch));
        }
    }
}
