package dev.gangway.operators.format;

import org.jspecify.annotations.Nullable;

/**
 * Decodes the records of a former schema that lacks a field of a stage that was added later. The former schema decides
 * whether a record is malformed, as it did in the first reading. The current schema supplies the fields, if it can.
 */
final class AddedFieldsDecoder implements EventDecoder {
    private final EventDecoder formerDecoder;
    private final EventDecoder currentDecoder;

    AddedFieldsDecoder(EventDecoder formerDecoder, EventDecoder currentDecoder) {
        this.formerDecoder = formerDecoder;
        this.currentDecoder = currentDecoder;
    }

    @Override
    public DecodedEvent decodeValue(byte[] value, int offset, int length) {
        DecodedEvent event = formerDecoder.decodeValue(value, offset, length);
        try {
            return currentDecoder.decodeValue(value, offset, length);
        } catch (MalformedDataException e) {
            return event;
        }
    }

    @Override
    public @Nullable Key getReadableId() {
        return formerDecoder.getReadableId();
    }
}
