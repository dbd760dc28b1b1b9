package dev.gangway.benchmarks;

import java.util.Arrays;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.benchmarks.Workload.Option;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.protocol.registry.SchemaPrefix;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.MemoryRecordsBuilder;
import org.apache.kafka.common.record.TimestampType;

/** Generates the record batches of a member's partitions, from steady producers: 1% duplicates, 20 ms of disorder, Zipf cards and a hot merchant. */
final class InputGenerator {
    private static final int RECORDS_PER_BATCH = 8;
    private static final int PRODUCER_COUNT = 4;
    private static final int STEADY_PRODUCER_FLAGS = RecordBatches.ALL_PARTITIONS_FLAG | RecordBatches.FAULT_REPORTS_FLAG | RecordBatches.READ_CLOCK_FLAG | RecordBatches.IGNORES_FUTURE_TIMES_FLAG;

    private final Workload workload;
    private final Compression compression;
    private final SplittableRandom random = new SplittableRandom(1);
    private final ByteWriter value = new ByteWriter(256);
    private final ByteBuffer batch = ByteBuffer.allocate(1 << 16);
    private final ByteBuf[] batchesByPartition;
    private final long[] nextOffsets;
    private long generatedCount;
    private long batchCount;

    InputGenerator(Workload workload) {
        this.workload = workload;
        nextOffsets = new long[workload.getPartitionCount()];
        batchesByPartition = new ByteBuf[nextOffsets.length];
        Arrays.setAll(batchesByPartition, partition -> Unpooled.directBuffer());
        compression = Compression.of(Stream.of(Option.GZIP, Option.LZ4, Option.SNAPPY, Option.ZSTD)
                        .filter(workload::hasOption)
                        .map(option -> option.name().toLowerCase(Locale.ROOT))
                        .findFirst()
                        .orElse("none"))
                .build();
    }

    /** Returns each partition's batches that are appended in {@code durationMs}, in buffers that the next call overwrites. */
    ByteBuf[] generateBatches(long startMs, int durationMs) {
        Stream.of(batchesByPartition).forEach(ByteBuf::clear);
        int eventCount = durationMs * workload.eventsPerMs();
        for (int first = 0; first < eventCount; first += RECORDS_PER_BATCH) {
            generateBatch(startMs + 1 + first / workload.eventsPerMs(), Math.min(RECORDS_PER_BATCH, eventCount - first));
        }
        return batchesByPartition;
    }

    private void generateBatch(long appendTimeMs, int recordCount) {
        int partition = (int) (batchCount % nextOffsets.length);
        long producerId = batchCount++ / nextOffsets.length % PRODUCER_COUNT;
        long delayMs = workload.hasOption(Option.LATE) ? 3000
                : workload.hasOption(Option.LATE_PRODUCER) && random.nextInt(40) == 0 ? 10_000 : 0;
        MemoryRecordsBuilder builder =
                MemoryRecords.builder(batch.clear(), compression, TimestampType.CREATE_TIME, nextOffsets[partition]);
        for (int index = 0; index < recordCount; index++) {
            generateValue(appendTimeMs - delayMs - random.nextInt(20), producerId % 2 == 1);
            int length = value.getLength() - (workload.hasOption(Option.MALFORMED) ? 1 : 0);
            builder.append(0, null, ByteBuffer.wrap(value.getArray(), 0, length));
            generatedCount++;
        }
        nextOffsets[partition] += recordCount;
        ByteBuf batches = batchesByPartition[partition];
        int start = batches.writerIndex();
        batches.writeBytes(builder.build().buffer());
        batches.setLong(start + RecordBatches.MAX_TIMESTAMP_OFFSET, appendTimeMs);
        if (delayMs == 0) {
            int attributesIndex = start + RecordBatches.ATTRIBUTES_OFFSET;
            batches.setShort(attributesIndex, batches.getShort(attributesIndex) | STEADY_PRODUCER_FLAGS);
            batches.setLong(start + RecordBatches.BASE_TIMESTAMP_OFFSET, appendTimeMs);
            batches.setLong(start + RecordBatches.PRODUCER_ID_OFFSET, producerId);
        }
    }

    private void generateValue(long eventTimeMs, boolean isOddBatch) {
        long sequence = generatedCount - (random.nextInt(100) == 0 ? random.nextInt(workload.eventsPerMs() * 30_000) : 0);
        UUID id = new UUID(sequence * 0x9E3779B97F4A7C15L, sequence * 0xBF58476D1CE4E5B9L);
        long cardRank = workload.hasOption(Option.HOT_CARD) && random.nextBoolean()
                ? 0
                : drawZipfRank(workload.getCardCount(), 0.6);
        long card = cardRank * 2_654_435_761L % 134_217_689;
        long merchant = random.nextInt(5) == 0 ? 0 : drawZipfRank(workload.getMerchantCount(), 0.9);
        String cardText = workload.hasOption(Option.STRING_CARDS) ? "card-" + (10_000_000_000_000L + card) : null;
        int amount = random.nextInt(50_000);
        value.clear();
        if (workload.hasOption(Option.JSON)) {
            String cardMember = "\"card_id\":" + (cardText == null ? card : '"' + cardText + '"');
            String paymentMembers = "\"merchant_id\":" + merchant + ",\"amount_cents\":"
                    + BigDecimal.valueOf(amount, workload.hasOption(Option.DECIMAL) ? 2 : 0) + ",\"event_time\":"
                    + eventTimeMs;
            String members = workload.hasOption(Option.NESTED)
                    ? "\"card\":{" + cardMember + "},\"payment\":{" + paymentMembers + "}"
                    : cardMember + "," + paymentMembers;
            value.writeBytes(("{\"event_id\":\"" + id + "\"," + members + "}").getBytes(UTF_8));
            return;
        }
        boolean isOtherVersion = isOddBatch && workload.hasOption(Option.REGISTRY);
        if (workload.hasOption(Option.REGISTRY)) {
            value.writeBytes(SchemaPrefix.addPrefix(
                    isOtherVersion ? InputSchemas.OTHER_SCHEMA_ID : InputSchemas.JOB_SCHEMA_ID, new byte[0]));
        }
        if (isOtherVersion) {
            writeString("online");
        }
        if (workload.hasOption(Option.STRING_IDS)) {
            writeString(id.toString());
        } else {
            value.writeLong(id.getMostSignificantBits());
            value.writeLong(id.getLeastSignificantBits());
        }
        if (cardText == null) {
            value.writeZigzag(card);
        } else {
            writeString(cardText);
        }
        if (!isOtherVersion) {
            value.writeZigzag(merchant);
        }
        if (workload.hasOption(Option.DECIMAL)) {
            value.writeAvroDecimal(amount);
        } else {
            value.writeZigzag(amount);
        }
        value.writeZigzag(eventTimeMs);
        if (isOtherVersion) {
            value.writeZigzag(merchant);
        }
    }

    private void writeString(String text) {
        value.writeZigzag(text.length());
        value.writeBytes(text.getBytes(UTF_8));
    }

    /** Inverts the distribution function of the continuous approximation. */
    private long drawZipfRank(double keyCount, double exponent) {
        return (long) Math.pow(1 + random.nextDouble() * (Math.pow(keyCount, 1 - exponent) - 1), 1 / (1 - exponent));
    }
}
