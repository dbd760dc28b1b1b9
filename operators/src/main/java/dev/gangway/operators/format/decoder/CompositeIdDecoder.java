package dev.gangway.operators.format.decoder;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.json.JsonText;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.EventField;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.format.value.MissingKeyCause;
import dev.gangway.protocol.job.JobSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins the parts of a composite deduplication key to one string: the JSON array of their texts. Different parts give different
 * arrays, and no later stage needs to know of them.
 */
final class CompositeIdDecoder implements EventDecoder {
    private final List<String> fieldNames;
    private final DecodedEvent event;
    private final EventDecoder partDecoder;
    private final ByteWriter text = new ByteWriter(Key.MAX_CONTENT_BYTES);

    private CompositeIdDecoder(List<String> fieldNames, DecodedEvent event, EventDecoder partDecoder) {
        this.fieldNames = fieldNames;
        this.event = event;
        this.partDecoder = partDecoder;
    }

    /** Returns {@code decoder}, which sets {@code event}, unless the job's ids are composite. */
    static EventDecoder wrapDecoder(JobSpec job, DecodedEvent event, EventDecoder decoder) {
        return job.listIdFields().size() > 1 ? new CompositeIdDecoder(job.listIdFields(), event, decoder) : decoder;
    }

    @Override
    public DecodedEvent decodeValue(byte[] value, int offset, int length) {
        for (Key part : event.getIdParts()) {
            part.setMissing(MissingKeyCause.ABSENT);
        }
        partDecoder.decodeValue(value, offset, length);
        joinParts();
        return event;
    }

    private Key joinParts() {
        text.clear();
        for (int index = 0; index < fieldNames.size(); index++) {
            Key part = event.getIdParts()[index];
            if (part.isMissing() || part.isEmpty()) {
                throw EventField.describeFailure(fieldNames.get(index), new MalformedDataException("value is empty"));
            }
            text.writeByte(index == 0 ? '[' : ',');
            JsonText.writeString(part, text);
        }
        text.writeByte(']');
        if (text.getLength() > Key.MAX_CONTENT_BYTES) {
            throw EventField.describeFailure(
                    String.join(", ", fieldNames), new MalformedDataException(MissingKeyCause.TOO_LONG.getDetail()));
        }
        return event.getId().setString(text.getArray(), 0, text.getLength());
    }

    @Override
    public @Nullable Key getReadableId() {
        // This also reads the parts that a malformed value has.
        partDecoder.getReadableId();
        try {
            return joinParts();
        } catch (MalformedDataException e) {
            return null;
        }
    }
}
