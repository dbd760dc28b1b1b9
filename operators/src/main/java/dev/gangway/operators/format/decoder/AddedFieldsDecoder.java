package dev.gangway.operators.format.decoder;

import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.EventField;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.format.value.MissingKeyCause;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the records of a former schema that lacks fields of stages that were added later. The former schema decides
 * whether a record is malformed and supplies the fields that it has, as it did in the first reading.
 */
final class AddedFieldsDecoder implements EventDecoder {
    /** {@code decoder} sets only {@code field}, in the event of the former schema's decoder. */
    record AddedField(EventField field, EventDecoder decoder) {}

    private final EventDecoder formerDecoder;
    private final AddedField[] addedFields;

    AddedFieldsDecoder(EventDecoder formerDecoder, List<AddedField> addedFields) {
        this.formerDecoder = formerDecoder;
        this.addedFields = addedFields.toArray(AddedField[]::new);
    }

    @Override
    public DecodedEvent decodeValue(byte[] value, int offset, int length) {
        DecodedEvent event = formerDecoder.decodeValue(value, offset, length);
        for (AddedField added : addedFields) {
            try {
                added.decoder.decodeValue(value, offset, length);
            } catch (MalformedDataException e) {
                added.field.markKeysMissing(MissingKeyCause.ABSENT);
            }
        }
        return event;
    }

    @Override
    public @Nullable Key getReadableId() {
        return formerDecoder.getReadableId();
    }
}
