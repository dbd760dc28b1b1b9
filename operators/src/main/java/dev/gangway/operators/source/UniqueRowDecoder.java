package dev.gangway.operators.source;

import dev.gangway.operators.event.EventRecords;
import dev.gangway.operators.format.DecodedEvent;
import dev.gangway.operators.format.EventDecoder;
import dev.gangway.operators.format.EventDecoders;
import dev.gangway.operators.format.MalformedDataException;
import dev.gangway.operators.format.RecordCursor;
import dev.gangway.operators.format.WriterSchemas;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.protocol.registry.SchemaPrefix;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Converts the unique rows of a job back to events. Their partition is {@link EventRecords#RESTORED}. */
public final class UniqueRowDecoder {
    private final EventDecoders decoders;
    private final EventSink sink;
    private final boolean usesAppendTime;
    private final long currentRulesFromMs;
    private final long maxClockSkewMs;
    private final int keyGroupCount;
    private final @Nullable WriterSchemas schemas;
    private final RecordCursor cursor = new RecordCursor();

    /** It shares the writer schemas of {@code source}. */
    public UniqueRowDecoder(JobSpec job, SourceOperator source, EventSink sink) {
        this.sink = sink;
        usesAppendTime = job.source().eventTimeField() == null;
        currentRulesFromMs = job.source().decoding().rules().currentFromMs();
        maxClockSkewMs = job.source().maxClockSkewMs();
        keyGroupCount = job.maxParallelism();
        schemas = source.schemas;
        decoders = new EventDecoders(job, schemas);
    }

    /**
     * Emits the rows of the batch at {@code index} whose timestamps are in [{@code startMs}, {@code endMs}). Throws {@link
     * UnknownSchemasException} before it emits any. {@code keyGroup} is the batch's partition.
     */
    public void decodeBatch(int keyGroup, ByteBuf batches, int index, long startMs, long endMs) {
        byte[] batch = ByteBufUtil.getBytes(batches, index, RecordBatches.getSize(batches, index));
        long baseTimeMs = batches.getLong(index + RecordBatches.BASE_TIMESTAMP_OFFSET);
        visitRows(batch, baseTimeMs, startMs, endMs, this::requireSchema);
        visitRows(batch, baseTimeMs, startMs, endMs, timeMs -> emitEvent(keyGroup, timeMs));
    }

    private void visitRows(byte[] batch, long baseTimeMs, long startMs, long endMs, LongConsumer visitor) {
        cursor.wrapBatch(batch, 0, batch.length);
        while (cursor.hasNextRecord()) {
            long timeMs = baseTimeMs + cursor.peekTimestampDelta();
            cursor.readNextRecord();
            if (timeMs >= startMs && timeMs < endMs) {
                visitor.accept(timeMs);
            }
        }
    }

    private void requireSchema(long timeMs) {
        if (schemas != null) {
            // The record was valid, so it was appended after any denial of its schema id, even if timeMs is earlier.
            schemas.startBatch(Long.MAX_VALUE);
            int id = SchemaPrefix.readId(cursor.getArray(), cursor.getValueOffset(), cursor.getValueLength());
            if (id != SchemaPrefix.NO_ID && !schemas.isDecided(id)) {
                schemas.startBatch(timeMs);
                if (!schemas.isDecided(id)) {
                    throw new UnknownSchemasException(new int[] {id}, timeMs);
                }
            }
        }
    }

    private void emitEvent(int keyGroup, long timeMs) {
        requireSchema(timeMs);
        DecodedEvent event = decodeRow(keyGroup, timeMs);
        if (event == null) {
            return;
        }
        event.setEventTimeMs(usesAppendTime ? timeMs : Math.min(timeMs, event.getEventTimeMs()));
        event.setValue(cursor.getArray(), cursor.getValueOffset(), cursor.getValueLength());
        sink.onEvent(event, timeMs, event.getEventTimeMs() < timeMs, EventRecords.RESTORED, 0);
    }

    /**
     * With {@code event_time}, a row's {@code timeMs} may not tell whether its record was appended before {@link #currentRulesFromMs}.
     * Returns null if both rules give an id of {@code keyGroup} and these differ, because a record that is still in the input
     * could then be counted twice.
     */
    private @Nullable DecodedEvent decodeRow(int keyGroup, long timeMs) {
        boolean precedesUpgrade = timeMs < currentRulesFromMs;
        DecodedEvent event = decodeWithAnySchema(keyGroup, timeMs, precedesUpgrade);
        if (usesAppendTime || timeMs >= currentRulesFromMs + maxClockSkewMs) {
            return event;
        }
        DecodedEvent otherRulesEvent = decodeWithAnySchema(keyGroup, timeMs, !precedesUpgrade);
        if (event == null) {
            return otherRulesEvent;
        }
        return otherRulesEvent == null || event.getId().hasSameValue(otherRulesEvent.getId()) ? event : null;
    }

    /**
     * A row lacks the append time and the watermark that selected its record's schema; that watermark was at most {@code
     * timeMs}. Tries the schema at {@code timeMs}, then the later ones, and then the earlier ones, newest first.
     */
    private @Nullable DecodedEvent decodeWithAnySchema(int keyGroup, long timeMs, boolean usesFormerRules) {
        int startIndex = decoders.findSchemaIndex(timeMs, timeMs);
        int maxIndex = decoders.findSchemaIndex(timeMs, Long.MAX_VALUE);
        DecodedEvent event = null;
        for (int index = startIndex; event == null && index <= maxIndex; index++) {
            event = decodeValue(keyGroup, decoders.getDecoder(index, usesFormerRules));
        }
        for (int index = startIndex - 1; event == null && index >= 0; index--) {
            event = decodeValue(keyGroup, decoders.getDecoder(index, usesFormerRules));
        }
        return event;
    }

    /** Returns null if {@code decoder} cannot have produced a row in the partition {@code keyGroup} from the value. */
    private @Nullable DecodedEvent decodeValue(int keyGroup, EventDecoder decoder) {
        try {
            DecodedEvent event =
                    decoder.decodeValue(cursor.getArray(), cursor.getValueOffset(), cursor.getValueLength());
            return event.getId().computeKeyGroup(keyGroupCount) == keyGroup ? event : null;
        } catch (MalformedDataException e) {
            return null;
        }
    }
}
