package dev.gangway.operators.source;

import dev.gangway.operators.event.EventRecords;
import dev.gangway.operators.format.DecodedEvent;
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
    private final @Nullable WriterSchemas schemas;
    private final RecordCursor cursor = new RecordCursor();

    /** It shares the writer schemas of {@code source}. */
    public UniqueRowDecoder(JobSpec job, SourceOperator source, EventSink sink) {
        this.sink = sink;
        usesAppendTime = job.source().eventTimeField() == null;
        currentRulesFromMs = job.source().decoding().rules().currentFromMs();
        maxClockSkewMs = job.source().maxClockSkewMs();
        schemas = source.schemas;
        decoders = new EventDecoders(job, schemas);
    }

    /**
     * Emits the rows of the batch at {@code index} whose timestamps are in [{@code startMs}, {@code endMs}). Throws {@link
     * UnknownSchemasException} before it emits any.
     */
    public void decodeBatch(ByteBuf batches, int index, long startMs, long endMs) {
        byte[] batch = ByteBufUtil.getBytes(batches, index, RecordBatches.getSize(batches, index));
        long baseTimeMs = batches.getLong(index + RecordBatches.BASE_TIMESTAMP_OFFSET);
        visitRows(batch, baseTimeMs, startMs, endMs, this::requireSchema);
        visitRows(batch, baseTimeMs, startMs, endMs, this::emitEvent);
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
            schemas.startBatch(timeMs);
            int id = SchemaPrefix.readId(cursor.getArray(), cursor.getValueOffset(), cursor.getValueLength());
            if (id != SchemaPrefix.NO_ID && !schemas.isDecided(id)) {
                throw new UnknownSchemasException(new int[] {id}, timeMs);
            }
        }
    }

    private void emitEvent(long timeMs) {
        requireSchema(timeMs);
        DecodedEvent event = decodeRow(timeMs);
        if (event == null) {
            return;
        }
        event.setEventTimeMs(usesAppendTime ? timeMs : Math.min(timeMs, event.getEventTimeMs()));
        event.setValue(cursor.getArray(), cursor.getValueOffset(), cursor.getValueLength());
        sink.onEvent(event, timeMs, event.getEventTimeMs() < timeMs, EventRecords.RESTORED, 0);
    }

    /**
     * With {@code event_time}, a row's {@code timeMs} may not tell whether its record was appended before {@link #currentRulesFromMs}.
     * Returns null if the id depends on that, because a record that is still in the input could then be counted twice.
     */
    private @Nullable DecodedEvent decodeRow(long timeMs) {
        DecodedEvent event = decodeValue(timeMs, timeMs);
        if (usesAppendTime || timeMs >= currentRulesFromMs + maxClockSkewMs) {
            return event;
        }
        DecodedEvent otherRulesEvent =
                decodeValue(timeMs, timeMs < currentRulesFromMs ? currentRulesFromMs : currentRulesFromMs - 1);
        if (event == null) {
            return otherRulesEvent;
        }
        return otherRulesEvent == null || event.getId().hasSameValue(otherRulesEvent.getId()) ? event : null;
    }

    private @Nullable DecodedEvent decodeValue(long timeMs, long appendTimeMs) {
        try {
            return decoders.selectDecoder(timeMs, appendTimeMs)
                    .decodeValue(cursor.getArray(), cursor.getValueOffset(), cursor.getValueLength());
        } catch (MalformedDataException e) {
            // A loss of metadata can take the schema with which the job had read the record.
            return null;
        }
    }
}
