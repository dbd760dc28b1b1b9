package dev.gangway.operators.format.decoder;

import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.EventField;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.JobSpec;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Validates a record's whole value and extracts the fields that a job uses. */
public interface EventDecoder {
    static EventDecoder createDecoder(JobSpec job) {
        DecodedEvent event = new DecodedEvent(job);
        EventDecoder decoder =
                switch (job.source().format()) {
                    case AVRO ->
                        new AvroEventDecoder(
                                Objects.requireNonNull(job.source().schema()),
                                event,
                                EventField.bindFields(job, event),
                                true);
                    case JSON -> new JsonEventDecoder(job, event);
                };
        return CompositeIdDecoder.wrapDecoder(job, event, decoder);
    }

    /**
     * Returns the event in an object that the next call overwrites; its value is not set. Whether a value is
     * malformed does not depend on the window stages: a window key that it lacks is {@link Key#isMissing() missing}.
     *
     * @throws MalformedDataException with the cause and the name of the field
     */
    DecodedEvent decodeValue(byte[] value, int offset, int length);

    /** The deduplication key of the last value, even a malformed one; null if there is none or it was not readable. */
    @Nullable
    Key getReadableId();
}
