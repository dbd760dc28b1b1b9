package dev.gangway.log.partition;

import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The last batches of each idempotent producer in each partition, in the order of their last append. */
public final class ProducerTable {
    /** A Kafka producer has at most this many batches of a partition in flight. */
    private static final int RETAINED_BATCH_COUNT = 5;

    private static final int MAX_STATE_COUNT = 50_000;
    private static final long EXPIRY_MS = TimeUnit.DAYS.toMillis(7);

    private final Map<StateKey, ProducerState> states = new LinkedHashMap<>();
    private ForgottenProducers forgottenProducers = new ForgottenProducers();

    /** What the sequence number of a batch means. */
    public enum Verdict {
        NEXT,
        DUPLICATE,
        OUT_OF_ORDER,
        STALE_EPOCH
    }

    /** Offset and append time are those of the first copy of a {@code DUPLICATE}, and otherwise -1. */
    public record SequenceCheck(Verdict verdict, long baseOffset, long appendTimeMs) {
        private SequenceCheck(Verdict verdict) {
            this(verdict, -1, -1);
        }
    }

    private record StateKey(long producerId, int slot) {}

    private record RecentBatch(int baseSequence, int nextSequence, long baseOffset, long appendTimeMs) {}

    private record ProducerState(short producerEpoch, Deque<RecentBatch> batches) {}

    /** Whether the batch at {@code index} comes from an idempotent producer. */
    public static boolean hasSequence(ByteBuf buffer, int index) {
        return buffer.getLong(index + RecordBatches.PRODUCER_ID_OFFSET) >= 0
                && buffer.getInt(index + RecordBatches.BASE_SEQUENCE_OFFSET) >= 0;
    }

    /**
     * Classifies the batch at {@code index}. A new producer must start at sequence 0: a later batch that was
     * accepted first would make the retry of an earlier one fail for good. An evicted one continues at any sequence.
     */
    public SequenceCheck checkSequence(int slot, ByteBuf buffer, int index) {
        if (!hasSequence(buffer, index)) {
            return new SequenceCheck(Verdict.NEXT);
        }
        long producerId = buffer.getLong(index + RecordBatches.PRODUCER_ID_OFFSET);
        ProducerState state = states.get(new StateKey(producerId, slot));
        if (state == null && forgottenProducers.mayContain(producerId)) {
            return new SequenceCheck(Verdict.NEXT);
        }
        short producerEpoch = buffer.getShort(index + RecordBatches.PRODUCER_EPOCH_OFFSET);
        int baseSequence = buffer.getInt(index + RecordBatches.BASE_SEQUENCE_OFFSET);
        if (state != null && producerEpoch < state.producerEpoch) {
            return new SequenceCheck(Verdict.STALE_EPOCH);
        }
        if (state == null || producerEpoch > state.producerEpoch) {
            return new SequenceCheck(baseSequence == 0 ? Verdict.NEXT : Verdict.OUT_OF_ORDER);
        }
        if (baseSequence == state.batches.getLast().nextSequence) {
            return new SequenceCheck(Verdict.NEXT);
        }
        for (RecentBatch batch : state.batches) {
            if (batch.baseSequence == baseSequence && batch.nextSequence == getNextSequence(buffer, index)) {
                return new SequenceCheck(Verdict.DUPLICATE, batch.baseOffset, batch.appendTimeMs);
            }
        }
        return new SequenceCheck(Verdict.OUT_OF_ORDER);
    }

    /** Returns the last append time of the {@code maxCount} producers that appended last, newest first. */
    public Map<Long, Long> findLastAppendTimes(int maxCount) {
        Map<Long, Long> timesMs = new LinkedHashMap<>();
        List<Map.Entry<StateKey, ProducerState>> entries = new ArrayList<>(states.entrySet());
        for (int index = entries.size() - 1; index >= 0 && timesMs.size() < maxCount; index--) {
            Map.Entry<StateKey, ProducerState> entry = entries.get(index);
            timesMs.putIfAbsent(
                    entry.getKey().producerId, entry.getValue().batches.getLast().appendTimeMs);
        }
        return timesMs;
    }

    /** Sequence numbers wrap from {@link Integer#MAX_VALUE} to 0. */
    private static int getNextSequence(ByteBuf buffer, int index) {
        int baseSequence = buffer.getInt(index + RecordBatches.BASE_SEQUENCE_OFFSET);
        return (baseSequence + buffer.getInt(index + RecordBatches.LAST_OFFSET_DELTA_OFFSET) + 1) & Integer.MAX_VALUE;
    }

    void addBatch(StoredBatch batch, ByteBuf buffer, int index) {
        if (!hasSequence(buffer, index)) {
            return;
        }
        StateKey key = new StateKey(buffer.getLong(index + RecordBatches.PRODUCER_ID_OFFSET), batch.slot());
        short producerEpoch = buffer.getShort(index + RecordBatches.PRODUCER_EPOCH_OFFSET);
        ProducerState state = states.remove(key);
        if (state == null || state.producerEpoch != producerEpoch) {
            state = new ProducerState(producerEpoch, new ArrayDeque<>(RETAINED_BATCH_COUNT));
        } else if (state.batches.size() == RETAINED_BATCH_COUNT) {
            state.batches.removeFirst();
        }
        int baseSequence = buffer.getInt(index + RecordBatches.BASE_SEQUENCE_OFFSET);
        state.batches.add(
                new RecentBatch(baseSequence, getNextSequence(buffer, index), batch.baseOffset(), batch.timestampMs()));
        states.put(key, state);
        evictStates(batch.timestampMs() - EXPIRY_MS);
    }

    private void evictStates(long minAppendTimeMs) {
        for (var oldestFirst = states.entrySet().iterator(); oldestFirst.hasNext(); ) {
            Map.Entry<StateKey, ProducerState> oldest = oldestFirst.next();
            if (oldest.getValue().batches.getLast().appendTimeMs >= minAppendTimeMs
                    && states.size() <= MAX_STATE_COUNT) {
                return;
            }
            forgottenProducers.add(oldest.getKey().producerId);
            oldestFirst.remove();
        }
    }

    static ProducerTable read(ByteBuf input, int formatVersion) {
        ProducerTable table = new ProducerTable();
        if (formatVersion >= 2) {
            table.forgottenProducers = ForgottenProducers.read(input);
        }
        for (int stateCount = input.readInt(); stateCount > 0; stateCount--) {
            StateKey key = new StateKey(input.readLong(), input.readInt());
            ProducerState state = new ProducerState(input.readShort(), new ArrayDeque<>(RETAINED_BATCH_COUNT));
            for (int batchCount = input.readByte(); batchCount > 0; batchCount--) {
                state.batches.add(
                        new RecentBatch(input.readInt(), input.readInt(), input.readLong(), input.readLong()));
            }
            table.states.put(key, state);
        }
        return table;
    }

    void write(ByteBuf output) {
        forgottenProducers.write(output);
        output.writeInt(states.size());
        states.forEach((key, state) -> {
            output.writeLong(key.producerId).writeInt(key.slot);
            output.writeShort(state.producerEpoch).writeByte(state.batches.size());
            for (RecentBatch batch : state.batches) {
                output.writeInt(batch.baseSequence).writeInt(batch.nextSequence);
                output.writeLong(batch.baseOffset).writeLong(batch.appendTimeMs);
            }
        });
    }
}
