package dev.gangway.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.operators.format.bytes.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.jspecify.annotations.Nullable;

/** A producer of JSON or raw Avro events with copies, recurring ids, late events, missing keys and backlogs. */
final class RandomInput {
    private static final int MAX_TIME_STEP_MS = 35;

    private final CountingFixture fixture;
    private final Random random;
    private final boolean isAvro;
    private final int idCount;
    private final int latePercent;
    private final List<byte[]> sentValues = new ArrayList<>();
    private int addedFieldCount;
    private long eventTimeMs;
    private boolean isPaused;
    private boolean isOrdered;
    private long minEventTimeMs;

    RandomInput(CountingFixture fixture, long seed) {
        this.fixture = fixture;
        random = new Random(seed);
        isAvro = random.nextBoolean();
        idCount = random.nextBoolean() ? random.nextInt(20, 400) : Integer.MAX_VALUE;
        latePercent = random.nextBoolean() ? 10 : 0;
        eventTimeMs = fixture.getTimeMs();
        fixture.startSending(this::sendBatches);
    }

    /** Returns null for JSON. */
    @Nullable
    String buildSchema(int extraFieldCount) {
        SchemaBuilder.FieldAssembler<Schema> fields = SchemaBuilder.record("Event")
                .fields()
                .requiredLong("id")
                .requiredLong("card")
                .requiredLong("time")
                .optionalLong("merchant");
        for (int index = 0; index < addedFieldCount + extraFieldCount; index++) {
            fields = fields.optionalLong("added" + index);
        }
        return isAvro ? fields.endRecord().toString() : null;
    }

    void addField() {
        addedFieldCount++;
    }

    /** Pauses the log node. The producer then sends the events of the pause in order. */
    void createBacklog(int pauseSeconds) {
        isPaused = true;
        fixture.base.getLogNode(0).pauseProcess();
        fixture.base.runForSeconds(pauseSeconds);
        fixture.base.getLogNode(0).resumeProcess();
        isPaused = false;
    }

    /** Ordered input has no late event and no copy of an earlier event. */
    void setOrdered(boolean isOrdered) {
        this.isOrdered = isOrdered;
    }

    /** Ends the backlog, and then sends no event whose time precedes the end of {@code durationMs}. */
    void skipEvents(long durationMs) {
        fixture.base.simulator.runUntil(() -> eventTimeMs == fixture.getTimeMs(), Duration.ofSeconds(30));
        minEventTimeMs = eventTimeMs + durationMs;
        eventTimeMs = minEventTimeMs;
        sentValues.clear();
        fixture.base.simulator.runFor(Duration.ofMillis(100));
    }

    private void sendBatches() {
        if (isPaused || fixture.getTimeMs() < minEventTimeMs) {
            return;
        }
        eventTimeMs = Math.min(fixture.getTimeMs(), eventTimeMs + MAX_TIME_STEP_MS);
        for (int partition = 0; partition < 2; partition++) {
            int delayMs = !isOrdered && random.nextInt(100) < latePercent ? random.nextInt(4_000) : 0;
            byte[] value = encodeEvent(Math.max(minEventTimeMs, eventTimeMs - delayMs));
            sentValues.add(value);
            int copyIndex = random.nextInt(Math.max(0, sentValues.size() - 150), sentValues.size());
            fixture.appendValue(
                    partition, value, !isOrdered && random.nextInt(4) == 0 ? sentValues.get(copyIndex) : value);
        }
    }

    private byte[] encodeEvent(long timeMs) {
        int id = random.nextInt(idCount);
        int card = random.nextInt(10);
        Integer merchant = random.nextInt(5) == 0 ? null : random.nextInt(3);
        if (!isAvro) {
            return "{\"id\":%d,\"card\":%d,\"time\":%d,\"merchant\":%s}"
                    .formatted(id, card, timeMs, merchant)
                    .getBytes(UTF_8);
        }
        ByteWriter value = new ByteWriter(32);
        LongStream.of(id, card, timeMs).forEach(value::writeZigzag);
        (merchant == null ? LongStream.of(0) : LongStream.of(1, merchant)).forEach(value::writeZigzag);
        value.writeBytes(new byte[addedFieldCount]);
        return value.toByteArray();
    }
}
