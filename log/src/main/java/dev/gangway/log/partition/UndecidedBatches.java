package dev.gangway.log.partition;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** The job batches that formats 1 to 3 stored before their epoch's commit. The first fence of format 4 decides the last ones. */
final class UndecidedBatches {
    private List<EpochBatch> batches = new ArrayList<>();

    private record EpochBatch(long epoch, StoredBatch batch) {}

    /** The log position of the oldest batch, or {@code fallback}. */
    long findOldestPosition(long fallback) {
        return batches.isEmpty() ? fallback : batches.get(0).batch.position();
    }

    void addBatches(ByteBuf body, long entryPosition, PartitionTable partitions) {
        long epoch = body.readLong();
        body.skipBytes(Integer.BYTES); // member index
        for (int batchCount = body.readInt(); batchCount > 0; batchCount--) {
            batches.add(new EpochBatch(epoch, partitions.addBatch(body, entryPosition)));
        }
    }

    /** Returns the batches that the commit decides, in log order. */
    List<StoredBatch> commitEpoch(long epoch, PartitionTable partitions) {
        List<StoredBatch> decidedBatches = new ArrayList<>();
        List<EpochBatch> remainingBatches = new ArrayList<>();
        for (EpochBatch undecided : batches) {
            if (undecided.epoch <= epoch) {
                decidedBatches.add(partitions.decideBatch(undecided.batch));
            } else {
                remainingBatches.add(undecided);
            }
        }
        batches = remainingBatches;
        return decidedBatches;
    }

    void discardBatches(PartitionTable partitions) {
        batches.clear();
        partitions.discardUndecidedBatches();
    }

    void readBatches(ByteBuf input) {
        for (int batchCount = input.readInt(); batchCount > 0; batchCount--) {
            batches.add(new EpochBatch(input.readLong(), StoredBatch.readFrom(input)));
        }
    }

    void writeTo(ByteBuf output) {
        output.writeInt(batches.size());
        batches.forEach(undecided -> undecided.batch.writeTo(output.writeLong(undecided.epoch)));
    }
}
