package dev.gangway.systemtests.support;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;

/** A card authorization with the schema {@code examples/authorization.avsc}. */
public record Event(long id, long cardId, long eventTimeMs) {
    private static final long MERCHANT_ID = 77;
    private static final long AMOUNT_CENTS = 1250;
    /** Lets a test's event reach the log on time, even if the test's JVM is delayed. */
    private static final long LEAD_TIME_MS = 2000;

    /** An event time that the watermark has not reached for a while. */
    public static long getUpcomingTimeMs() {
        return System.currentTimeMillis() + LEAD_TIME_MS;
    }

    public String formatId() {
        return new UUID(0, id).toString();
    }

    public byte[] encodeAvro() {
        try {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            Encoder encoder = EncoderFactory.get().directBinaryEncoder(output, null);
            encoder.writeFixed(ByteBuffer.allocate(16).putLong(0).putLong(id).array());
            for (long value : new long[] {cardId, MERCHANT_ID, AMOUNT_CENTS, eventTimeMs}) {
                encoder.writeLong(value);
            }
            return output.toByteArray();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    public String formatJson() {
        return "{\"event_id\": \"%s\", \"card_id\": %d, \"merchant_id\": %d, \"event_time\": %d}"
                .formatted(formatId(), cardId, MERCHANT_ID, eventTimeMs);
    }
}
