package dev.gangway.verifier.recount;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Takes the records of some partitions of one topic, in offset order, from one thread at a time. */
public final class TopicSink {
    /** The input may start at any offset; an output topic starts at 0. */
    static final long ANY_OFFSET = -1;

    /** After an accepted loss, a partition continues at a multiple of this. The recount reports the rows that are missing. */
    static final long OFFSET_FLOOR_UNIT = 100_000_000_000L;

    private final Int2LongOpenHashMap nextOffsets = new Int2LongOpenHashMap();
    private final List<String> offsetGaps = new ArrayList<>();
    private final String topic;
    private final ToLongFunction<LogRecord> handler;
    private final Violations violations;
    private long recordCount;

    TopicSink(String topic, long firstOffset, ToLongFunction<LogRecord> handler, Violations violations) {
        this.topic = topic;
        this.handler = handler;
        this.violations = violations;
        nextOffsets.defaultReturnValue(firstOffset);
    }

    /** Returns the record's time on the scale of {@link Recount#advanceHorizon}, for aligning the readers. */
    public long addRecord(LogRecord record) {
        long expectedOffset = nextOffsets.put(record.partition(), record.offset() + 1);
        boolean followsAcceptedLoss =
                record.offset() > Math.max(0, expectedOffset) && record.offset() % OFFSET_FLOOR_UNIT == 0;
        if (followsAcceptedLoss) {
            offsetGaps.add("topic=" + topic + " " + record.describeLocation());
        } else if (expectedOffset != ANY_OFFSET && expectedOffset != record.offset()) {
            violations.addViolation(
                    Violation.OFFSET_GAP, topic, () -> record.describeLocation() + ", expected " + expectedOffset);
        }
        recordCount++;
        return handler.applyAsLong(record);
    }

    String getTopic() {
        return topic;
    }

    List<String> getOffsetGaps() {
        return offsetGaps;
    }

    long getRecordCount() {
        return recordCount;
    }
}
