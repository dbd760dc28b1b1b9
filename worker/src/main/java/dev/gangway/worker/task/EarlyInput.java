package dev.gangway.worker.task;

import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.shuffle.Shuffle;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/** What the shuffle delivers to a member that has no stages yet. The sources' limits on uncommitted input bound it. */
final class EarlyInput {
    private final MemoryAccount memory;

    /** Each record follows its stage id, key group and length. */
    private final ByteBuf records = Unpooled.buffer(0);

    private @Nullable CanonicalPosition barrier;

    EarlyInput(MemoryAccount memory) {
        this.memory = memory;
    }

    void addRecord(int stageId, int keyGroup, byte[] record, int offset, int length) {
        int previousCapacity = records.capacity();
        records.writeInt(stageId).writeInt(keyGroup).writeInt(length).writeBytes(record, offset, length);
        memory.addBytes(records.capacity() - previousCapacity);
    }

    /** {@code newBarrier} is of the first round. */
    void setBarrier(CanonicalPosition newBarrier) {
        barrier = newBarrier;
    }

    /** Call it once. */
    void replayTo(Shuffle.Receiver receiver) {
        memory.addBytes(-records.capacity());
        while (records.isReadable()) {
            int stageId = records.readInt();
            int keyGroup = records.readInt();
            int length = records.readInt();
            receiver.onRecord(stageId, keyGroup, records.array(), records.readerIndex(), length);
            records.skipBytes(length);
        }
        if (barrier != null) {
            receiver.onBarrier(SourceTask.ROUND, barrier);
        }
    }
}
