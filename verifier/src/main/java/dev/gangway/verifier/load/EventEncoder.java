package dev.gangway.verifier.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.gangway.verifier.load.EventGenerator.Event;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import org.apache.avro.io.BinaryData;

/** Encodes events with the fields of examples/authorization.avsc. One instance per thread. */
final class EventEncoder {
    private static final String CARD_PREFIX = "card-";
    private static final int MAX_AVRO_BYTES = 128;

    private final LoadOptions options;
    private final ByteBuffer buffer = ByteBuffer.allocate(MAX_AVRO_BYTES);

    EventEncoder(LoadOptions options) {
        this.options = options;
    }

    byte[] encodeEvent(Event event) {
        return options.format == LoadOptions.Format.JSON ? encodeJson(event) : encodeAvro(event);
    }

    private byte[] encodeJson(Event event) {
        String card = options.hasStringCards ? '"' + CARD_PREFIX + event.cardId() + '"' : Long.toString(event.cardId());
        String text = "{\"event_id\":\"" + formatId(event) + "\",\"card_id\":" + card + ",\"merchant_id\":"
                + event.merchantId() + ",\"amount_cents\":" + event.amountCents() + ",\"event_time\":"
                + event.eventTimeMs() + "}";
        return text.getBytes(US_ASCII);
    }

    private byte[] encodeAvro(Event event) {
        buffer.clear();
        if (options.hasStringIds) {
            putString(formatId(event));
        } else {
            buffer.putLong(event.idHigh()).putLong(event.idLow());
        }
        if (options.hasStringCards) {
            putString(CARD_PREFIX + event.cardId());
        } else {
            putVarint(event.cardId());
        }
        putVarint(event.merchantId());
        putVarint(event.amountCents());
        putVarint(event.eventTimeMs());
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    static String formatId(Event event) {
        return new UUID(event.idHigh(), event.idLow()).toString();
    }

    private void putString(String text) {
        putVarint(text.length());
        buffer.put(text.getBytes(US_ASCII));
    }

    private void putVarint(long value) {
        buffer.position(buffer.position() + BinaryData.encodeLong(value, buffer.array(), buffer.position()));
    }
}
