package dev.gangway.operators.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.sun.management.ThreadMXBean;
import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.format.DecodedEvent;
import dev.gangway.operators.format.EventDecoder;
import dev.gangway.operators.format.Key;
import dev.gangway.protocol.job.JobFileParser;
import dev.gangway.protocol.job.JobSpec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.apache.kafka.common.compress.Compression;
import org.jspecify.annotations.Nullable;

/**
 * Prints CPU time and allocation per event of the example job. Run from the repository root, one JVM for each case.
 * Arguments: {@code avro}, {@code json} or {@code json-iso}; then {@code decode}, {@code jackson}, or a compression
 * codec for the whole source operator on batches of 50 records.
 */
public final class SourceBenchmark {
    private static final int EVENT_COUNT = 200_000;
    private static final int BATCH_SIZE = 50;
    private static final long START_MS = 1_800_000_000_000L;
    private static final JsonFactory JSON = new JsonFactory();

    private SourceBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        JobSpec job = createJob(arguments[0].equals("avro") ? JobSpec.Format.AVRO : JobSpec.Format.JSON);
        List<byte[]> values = generateValues(arguments[0]);
        Callable<Long> pass =
                switch (arguments[1]) {
                    case "decode" -> () -> decodeValues(job, values);
                    case "jackson" -> () -> decodeWithJackson(values);
                    default ->
                        createSourcePass(
                                job, values, Compression.of(arguments[1]).build());
                };
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long[] timesNs = new long[31];
        long allocatedBytes = 0;
        long checksum = 0;
        for (int index = 0; index < timesNs.length; index++) {
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            long startNs = threads.getCurrentThreadCpuTime();
            checksum = pass.call();
            timesNs[index] = (threads.getCurrentThreadCpuTime() - startNs) / EVENT_COUNT;
            allocatedBytes = (threads.getCurrentThreadAllocatedBytes() - startBytes) / EVENT_COUNT;
        }
        Arrays.sort(timesNs);
        System.out.printf(
                "%s %s: median %d ns, %d bytes allocated, checksum %d%n",
                arguments[0], arguments[1], timesNs[timesNs.length / 2], allocatedBytes, checksum);
    }

    private static JobSpec createJob(JobSpec.Format format) throws Exception {
        JobSpec job = JobFileParser.parseJobFile(Path.of("examples/card-velocity.yaml"));
        JobSpec.Source source = new JobSpec.Source(
                "input", format, job.source().schema(), "event_time", 50, 60_000, 2000, 45_000, JobSpec.Mode.LIVE, 0);
        return new JobSpec("job", 1, 1, 1, source, job.deduplicate(), job.windows(), "exceptions");
    }

    private static List<byte[]> generateValues(String format) {
        Random random = new Random(1);
        List<byte[]> values = new ArrayList<>();
        for (int index = 0; index < EVENT_COUNT; index++) {
            UUID id = new UUID(random.nextLong(), random.nextLong());
            long timeMs = START_MS + index / BATCH_SIZE - random.nextInt(20);
            long[] fields = {random.nextInt(40_000_000), random.nextInt(1_000_000), random.nextInt(50_000), timeMs};
            if (format.equals("avro")) {
                ByteWriter value = new ByteWriter(64);
                value.writeLong(Long.reverseBytes(id.getMostSignificantBits()));
                value.writeLong(Long.reverseBytes(id.getLeastSignificantBits()));
                Arrays.stream(fields).forEach(value::writeZigzag);
                values.add(value.toByteArray());
            } else {
                Object time = format.equals("json") ? timeMs : "\"" + Instant.ofEpochMilli(timeMs) + "\"";
                values.add(
                        "{\"event_id\":\"%s\",\"card_id\":%d,\"merchant_id\":%d,\"amount_cents\":%d,\"event_time\":%s}"
                                .formatted(id, fields[0], fields[1], fields[2], time)
                                .getBytes(UTF_8));
            }
        }
        return values;
    }

    private static long computeChecksum(DecodedEvent event) {
        return event.getEventTimeMs()
                + event.getId().getBytes()[16]
                + event.getWindowKey(0).getLong();
    }

    private static long decodeValues(JobSpec job, List<byte[]> values) {
        EventDecoder decoder = EventDecoder.createDecoder(job);
        long checksum = 0;
        for (byte[] value : values) {
            checksum += computeChecksum(decoder.decodeValue(value, 0, value.length));
        }
        return checksum;
    }

    /** The least that a decoder on Jackson's streaming parser must do. */
    private static long decodeWithJackson(List<byte[]> values) throws IOException {
        DecodedEvent event = new DecodedEvent(2);
        byte[] idText = new byte[Key.MAX_CONTENT_BYTES];
        long checksum = 0;
        for (byte[] value : values) {
            try (JsonParser parser = JSON.createParser(value)) {
                parser.nextToken();
                for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                    JsonToken token = parser.nextToken();
                    switch (name) {
                        case "event_id" -> {
                            char[] characters = parser.getTextCharacters();
                            int length = parser.getTextLength();
                            for (int index = 0; index < length; index++) {
                                idText[index] = (byte) characters[index];
                            }
                            event.getId().setString(idText, 0, length);
                        }
                        case "card_id" -> event.getWindowKey(0).setLong(parser.getLongValue());
                        case "merchant_id" -> event.getWindowKey(1).setLong(parser.getLongValue());
                        case "event_time" ->
                            event.setEventTimeMs(
                                    token.isNumeric()
                                            ? parser.getLongValue()
                                            : Instant.parse(parser.getText()).toEpochMilli());
                        default -> parser.skipChildren();
                    }
                }
                checksum += parser.nextToken() == null ? computeChecksum(event) : 0;
            }
        }
        return checksum;
    }

    private static Callable<Long> createSourcePass(JobSpec job, List<byte[]> values, Compression compression) {
        ByteBuf batches = Unpooled.directBuffer();
        for (int offset = 0; offset < EVENT_COUNT; offset += BATCH_SIZE) {
            batches.writeBytes(InputBatches.createBatch(
                    offset,
                    START_MS + offset / BATCH_SIZE,
                    1,
                    compression,
                    values.subList(offset, offset + BATCH_SIZE)));
        }
        return () -> {
            ChecksumSink sink = new ChecksumSink();
            new SourceOperator(job, sink).startReader(0, 0, 0).readBatches(batches, List.of(), START_MS + EVENT_COUNT);
            return sink.checksum;
        };
    }

    private static final class ChecksumSink implements EventSink {
        long checksum;

        @Override
        public void onEvent(DecodedEvent event, long effectiveTime, boolean late, int partition, long offset) {
            checksum += computeChecksum(event);
        }

        @Override
        public void onException(@Nullable Key id, long effectiveTime, int partition, long offset, ByteWriter row) {
            throw new IllegalStateException(new String(row.toByteArray(), UTF_8));
        }
    }
}
