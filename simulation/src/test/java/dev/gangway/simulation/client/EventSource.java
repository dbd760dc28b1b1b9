package dev.gangway.simulation.client;

import static dev.gangway.simulation.scenario.Choices.chooseElement;
import static dev.gangway.simulation.scenario.Choices.choosePercent;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulation.scenario.JobShapes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/** Generates the record values of one topic, with a hot key, duplicates, and late, future and malformed records. */
public final class EventSource {
    private static final int MAX_DISORDER_MS = 20;
    private static final int RECENT_EVENT_COUNT = 256;

    private final RandomGenerator random;
    private final JobSpec.Format format;
    private final boolean restampsCopies;
    private final List<Event> recentEvents = new ArrayList<>();
    private long nextId;
    private boolean writesEvenKeys;
    private boolean writesPayments;
    private @Nullable AvroVersions versions;

    /** A record value. If it is {@code punctual}, only a failure can make it late. */
    public record Value(byte @Nullable [] bytes, boolean onTime) {}

    private record Event(String id, long cardId, long merchantId, long timeMs) {
        /** Some amounts are no number. */
        String getAmount() {
            int cents = Math.floorMod(id.hashCode() * 7919, 1000);
            return cents % 37 == 0 ? "unknown" : BigDecimal.valueOf(cents, 2).toString();
        }

        int getNumber() {
            return Integer.parseInt(id.substring(id.indexOf('-') + 1));
        }

        boolean isDeclined() {
            return id.hashCode() % 3 == 0;
        }
    }

    /** With {@code restampsCopies}, some copies of an id get a new event time. */
    public EventSource(RandomGenerator random, JobSpec.Format format, boolean restampsCopies) {
        this.restampsCopies = restampsCopies;
        this.random = random;
        this.format = format;
    }

    /** Adds the optional fields of {@link JobShapes#EVEN_KEY_PREFIX} to JSON values. Avro values always have them. */
    public EventSource enableEvenKeys() {
        writesEvenKeys = true;
        return this;
    }

    /** Whether values have the optional field {@code payment}. */
    public EventSource setWritesPayments(boolean enabled) {
        writesPayments = enabled;
        return this;
    }

    public void setVersions(AvroVersions newVersions) {
        versions = newVersions;
    }

    /** No value has an event time after {@code timeMs}, so none moves the watermark past the producer's backlog. */
    Value generateSteadyValue(long timeMs, boolean activeProducer) {
        int percentile = random.nextInt(100);
        if (percentile < 20 && !recentEvents.isEmpty()) {
            Event original = chooseElement(random, recentEvents);
            if (original.timeMs() <= timeMs) {
                return new Value(encodeEvent(original), false);
            }
        } else if (percentile < 28) {
            return new Value(encodeEvent(createEvent(timeMs - random.nextLong(2 * JobShapes.MAX_RETENTION_MS))), false);
        }
        return generateOnTimeValue(timeMs, activeProducer);
    }

    Value generateOnTimeValue(long timeMs, boolean activeProducer) {
        return generateOrderedValue(timeMs - random.nextInt(MAX_DISORDER_MS), activeProducer);
    }

    public Value generateOrderedValue(long eventTimeMs, boolean activeProducer) {
        return new Value(encodeEvent(createEvent(eventTimeMs)), activeProducer);
    }

    /** A malformed, future, restamped or delayed value. */
    Value generateIrregularValue(long timeMs) {
        byte[] bytes =
                switch (random.nextInt(recentEvents.isEmpty() ? 5 : 7)) {
                    case 0 -> null;
                    case 1 -> Arrays.copyOf(encodeEvent(createEvent(timeMs)), random.nextInt(8));
                    case 2 -> encodeEvent(createEvent(timeMs + TimeUnit.DAYS.toMillis(1)));
                    case 3 -> encodeEvent(createEvent(timeMs + random.nextLong(JobShapes.MAX_CLOCK_SKEW_MS * 3 / 2)));
                    case 4 -> encodeEvent(createEvent(timeMs - random.nextInt(300)));
                    default -> {
                        Event original = chooseElement(random, recentEvents);
                        yield encodeEvent(restampsCopies ? restampEvent(original, timeMs) : original);
                    }
                };
        return new Value(bytes, false);
    }

    private static Event restampEvent(Event event, long timeMs) {
        return new Event(event.id(), event.cardId(), event.merchantId(), timeMs);
    }

    private Event createEvent(long timeMs) {
        Event event = new Event(
                "id-" + nextId++, random.nextInt(40), choosePercent(random, 50) ? 0 : random.nextInt(8), timeMs);
        // Random replacement keeps a few events beyond the deduplication retention.
        if (recentEvents.size() < RECENT_EVENT_COUNT) {
            recentEvents.add(event);
        } else {
            recentEvents.set(random.nextInt(RECENT_EVENT_COUNT), event);
        }
        return event;
    }

    private String formatEvenKey(String field, long key) {
        return writesEvenKeys && key % 2 == 0 ? ",\"" + field + "\":" + key : "";
    }

    private String formatPayment(Event event) {
        return writesPayments
                ? ",\"payment\":{\"amount\":\"%s\",\"status\":\"%s\"}"
                        .formatted(event.getAmount(), event.isDeclined() ? "declined" : "approved")
                : "";
    }

    private byte[] encodeEvent(Event event) {
        if (format == JobSpec.Format.JSON) {
            return ("{\"event_id\":\"" + event.id() + "\",\"card_id\":" + event.cardId() + ",\"merchant_id\":"
                            + event.merchantId() + ",\"event_time\":" + event.timeMs()
                            + formatEvenKey("even_card_id", event.cardId())
                            + formatEvenKey("even_merchant_id", event.merchantId()) + formatPayment(event) + "}")
                    .getBytes(StandardCharsets.UTF_8);
        }
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        Encoder encoder = EncoderFactory.get().directBinaryEncoder(output, null);
        try {
            encoder.writeString(event.id());
            encoder.writeLong(event.cardId());
            encoder.writeLong(event.merchantId());
            encoder.writeLong(event.timeMs());
            for (long key : new long[] {event.cardId(), event.merchantId()}) {
                encoder.writeIndex(key % 2 == 0 ? 1 : 0);
                if (key % 2 == 0) {
                    encoder.writeLong(key);
                }
            }
            if (writesPayments) {
                encoder.writeIndex(1);
                encoder.writeString(event.getAmount());
                encoder.writeEnum(event.isDeclined() ? 1 : 0);
            } else if (versions != null) {
                encoder.writeIndex(0);
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return versions == null ? output.toByteArray() : versions.convertDatum(event.getNumber(), output.toByteArray());
    }
}
