package dev.gangway.operators.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The JSON values of the exceptions topic. */
public final class ExceptionRows {
    private static final JsonFactory JSON = new JsonFactory();

    public enum Reason {
        MALFORMED,
        FUTURE,
        EXPIRED,
        LATE
    }

    private ExceptionRows() {}

    /** The row of a late event, whose effective time is {@code watermark}. */
    public static byte[] encodeLateRow(
            String eventTimeField, @Nullable Key id, long eventTimeMs, long watermark, int partition, long offset) {
        String detail = eventTimeField + "=" + eventTimeMs + " is " + (watermark - eventTimeMs)
                + " ms behind the watermark; only windows that were still open count it";
        return encodeRow(Reason.LATE, id, watermark, partition, offset, detail);
    }

    /** {@code detail} must not contain a window key or any other input text. */
    public static byte[] encodeRow(
            Reason reason, @Nullable Key id, long watermark, int partition, long offset, String detail) {
        ByteArrayOutputStream row = new ByteArrayOutputStream(256);
        try (JsonGenerator json = JSON.createGenerator(row)) {
            json.writeStartObject();
            json.writeStringField("reason", reason.name().toLowerCase(Locale.ROOT));
            json.writeNumberField("partition", partition);
            json.writeNumberField("offset", offset);
            json.writeNumberField("watermark", watermark);
            json.writeStringField("event_id", id == null ? null : id.formatText());
            json.writeStringField("detail", detail);
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return row.toByteArray();
    }
}
