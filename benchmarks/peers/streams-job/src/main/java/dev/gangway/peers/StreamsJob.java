package dev.gangway.peers;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.processor.StreamPartitioner;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.RocksDBConfigSetter;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowStore;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;

/**
 * One instance of the card-velocity job on Kafka Streams with exactly_once_v2.
 *
 * <p>Kafka Streams has no watermarks across repartition topics, so the job carries its own. In those topics a record
 * with a null key is data; any other record is a watermark, keyed by the sender's partition and sent to all partitions.
 */
public final class StreamsJob {
    private static final String ID_SHUFFLE = "shuffle-by-id";
    private static final String CARD_SHUFFLE = "shuffle-by-card";
    private static final String MERCHANT_SHUFFLE = "shuffle-by-merchant";
    private static final String SEEN_STORE = "seen";

    private final int partitionCount;
    private final int watermarkIntervalMs;
    private final boolean persistent;

    private StreamsJob(Arguments arguments) {
        partitionCount = arguments.getInt("--partitions", 16);
        watermarkIntervalMs = arguments.getInt("--watermark-interval-ms", 10);
        persistent = arguments.getString("--state").equals("rocksdb");
    }

    public static void main(String[] commandLine) throws Exception {
        Arguments arguments = new Arguments(commandLine);
        StreamsJob job = new StreamsJob(arguments);
        job.createShuffleTopics(arguments.getString("--bootstrap"));
        KafkaStreams streams = new KafkaStreams(job.buildTopology(), buildProperties(arguments));
        streams.setStateListener((newState, oldState) -> System.out.println(newState));
        streams.start();
    }

    private static Properties buildProperties(Arguments arguments) {
        Properties properties = new Properties();
        properties.put("application.id", "card-velocity");
        properties.put("bootstrap.servers", arguments.getString("--bootstrap"));
        properties.put("state.dir", arguments.getString("--state-dir"));
        properties.put("processing.guarantee", "exactly_once_v2");
        properties.put("commit.interval.ms", arguments.getInt("--commit-interval-ms", 100));
        properties.put("num.stream.threads", arguments.getInt("--threads", 4));
        properties.put("default.key.serde", Serdes.ByteArraySerde.class);
        properties.put("default.value.serde", Serdes.ByteArraySerde.class);
        properties.put("rocksdb.config.setter", RocksDbTuning.class);
        properties.put("statestore.cache.max.bytes", 256L << 20);
        properties.put("max.task.idle.ms", -1);
        properties.put("poll.ms", 5);
        properties.put("retry.backoff.ms", 2);
        properties.put("enable.metrics.push", false);
        properties.put("main.consumer.fetch.max.wait.ms", 10);
        properties.put("main.consumer.max.poll.records", 2000);
        properties.put("consumer.receive.buffer.bytes", -1);
        properties.put("producer.send.buffer.bytes", -1);
        properties.put("producer.linger.ms", 20);
        properties.put("producer.batch.size", 65_536);
        if (arguments.getInt("--fast-failover", 0) == 1) {
            properties.put("num.standby.replicas", 1);
            properties.put("main.consumer.session.timeout.ms", 2000);
            properties.put("main.consumer.heartbeat.interval.ms", 200);
            properties.put("producer.transaction.timeout.ms", 3000);
        }
        return properties;
    }

    private void createShuffleTopics(String bootstrap) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
            for (String topic : List.of(ID_SHUFFLE, CARD_SHUFFLE, MERCHANT_SHUFFLE)) {
                try {
                    admin.createTopics(List.of(new NewTopic(topic, partitionCount, (short) -1)
                            .configs(Map.of("retention.ms", "120000")))).all().get();
                } catch (ExecutionException exception) {
                    if (!(exception.getCause() instanceof TopicExistsException)) {
                        throw exception;
                    }
                }
            }
        }
    }

    private Topology buildTopology() {
        Duration retention = Duration.ofMillis(JobDefinition.RETENTION_MS);
        Topology topology = new Topology()
                .addSource("input", JobDefinition.INPUT_TOPIC)
                .addProcessor("assign-watermarks", WatermarkAssigner::new, "input")
                .addSink(ID_SHUFFLE, ID_SHUFFLE, createHashPartitioner(), "assign-watermarks")
                .addSource("id-input", ID_SHUFFLE)
                .addProcessor("deduplicate", Deduplicator::new, "id-input")
                .addStateStore(Stores.windowStoreBuilder(persistent
                                ? Stores.persistentWindowStore(SEEN_STORE, retention.multipliedBy(2), retention, false)
                                : Stores.inMemoryWindowStore(SEEN_STORE, retention.multipliedBy(2), retention, false),
                        Serdes.ByteArray(), Serdes.ByteArray()), "deduplicate")
                .addSink("unique", JobDefinition.UNIQUE_TOPIC, createHashPartitioner(), "deduplicate");
        addWindowStage(topology, CARD_SHUFFLE, JobDefinition.CARD_TOPIC, JobDefinition.CARD_SLIDE_MS, 40_000_000);
        addWindowStage(
                topology, MERCHANT_SHUFFLE, JobDefinition.MERCHANT_TOPIC, JobDefinition.MERCHANT_SLIDE_MS, 1_000_000);
        return topology;
    }

    private void addWindowStage(
            Topology topology, String shuffleTopic, String outputTopic, long slideMs, int keyCount) {
        String storeName = outputTopic + "-history";
        // lruMap is the only hash-based built-in store. It preallocates its table. This capacity is never reached.
        int capacity = keyCount / partitionCount + 1000;
        var store = Stores.keyValueStoreBuilder(
                persistent ? Stores.persistentKeyValueStore(storeName) : Stores.lruMap(storeName, capacity),
                Serdes.Long(), Serdes.ByteArray());
        // The record cache merges the changelog writes of the hot merchant; cards rarely repeat within a commit.
        if (persistent || slideMs == JobDefinition.MERCHANT_SLIDE_MS) {
            store.withCachingEnabled();
        }
        StreamPartitioner<byte[], byte[]> keyPartitioner = (topic, key, value, count) ->
                Optional.of(Set.of(Math.floorMod(AvroLongs.readLong(ByteBuffer.wrap(value)), count)));
        topology.addSink(shuffleTopic, shuffleTopic, createHashPartitioner(), "deduplicate")
                .addSource(outputTopic + "-input", shuffleTopic)
                .addProcessor(outputTopic, () -> new WindowCounter(storeName, slideMs), outputTopic + "-input")
                .addStateStore(store, outputTopic)
                .addSink(outputTopic + "-output", outputTopic, keyPartitioner, outputTopic);
    }

    /** Partitions data by its first eight bytes (event id or window key) and broadcasts watermarks. */
    private StreamPartitioner<byte[], byte[]> createHashPartitioner() {
        Set<Integer> allPartitions = IntStream.range(0, partitionCount).boxed().collect(Collectors.toSet());
        return (topic, key, value, count) -> Optional.of(
                key == null ? Set.of(Math.floorMod(ByteBuffer.wrap(value).getLong(), count)) : allPartitions);
    }

    private static byte[] packLongs(long... values) {
        ByteBuffer buffer = ByteBuffer.allocate(values.length * Long.BYTES);
        buffer.asLongBuffer().put(values);
        return buffer.array();
    }

    private static long[] unpackLongs(byte[] bytes) {
        if (bytes == null) {
            return null;
        }
        long[] values = new long[bytes.length / Long.BYTES];
        ByteBuffer.wrap(bytes).asLongBuffer().get(values);
        return values;
    }

    private abstract class Stage extends ContextualProcessor<byte[], byte[], byte[], byte[]> {
        private final long[] upstreamWatermarks = new long[partitionCount];
        long watermark;

        /** Applies a watermark record. Returns true if the minimum over upstream partitions has advanced. */
        boolean advanceWatermark(Record<byte[], byte[]> record) {
            upstreamWatermarks[(int) unpackLongs(record.key())[0]] = unpackLongs(record.value())[0];
            long previous = watermark;
            watermark = Math.max(watermark, Arrays.stream(upstreamWatermarks).min().orElseThrow());
            return watermark > previous;
        }

        Record<byte[], byte[]> createWatermarkRecord() {
            return new Record<>(packLongs(context().taskId().partition()), packLongs(watermark), watermark);
        }
    }

    private final class WatermarkAssigner extends Stage {
        @Override
        public void process(Record<byte[], byte[]> record) {
            context().forward(record.withKey(null));
            long candidate =
                    Authorization.decodeAvro(record.value()).eventTime() - JobDefinition.MAX_OUT_OF_ORDERNESS_MS;
            candidate -= candidate % watermarkIntervalMs;
            if (candidate > watermark) {
                watermark = candidate;
                context().forward(createWatermarkRecord());
            }
        }
    }

    /** Stores ids in generations of one retention period and looks in the current and previous one. Drops late records. */
    private final class Deduplicator extends Stage {
        private WindowStore<byte[], byte[]> seen;

        @Override
        public void init(ProcessorContext<byte[], byte[]> context) {
            super.init(context);
            seen = context.getStateStore(SEEN_STORE);
        }

        @Override
        public void process(Record<byte[], byte[]> record) {
            if (record.key() != null) {
                if (advanceWatermark(record)) {
                    context().forward(createWatermarkRecord(), CARD_SHUFFLE);
                    context().forward(createWatermarkRecord(), MERCHANT_SHUFFLE);
                }
                return;
            }
            Authorization event = Authorization.decodeAvro(record.value());
            byte[] id = Arrays.copyOf(record.value(), Authorization.ID_LENGTH);
            long generation = event.eventTime() - event.eventTime() % JobDefinition.RETENTION_MS;
            if (seen.fetch(id, generation) != null || seen.fetch(id, generation - JobDefinition.RETENTION_MS) != null
                    || event.eventTime() < watermark) {
                return;
            }
            seen.put(id, new byte[1], generation);
            context().forward(record, "unique");
            context().forward(record.withValue(packLongs(event.cardId(), event.eventTime())), CARD_SHUFFLE);
            context().forward(record.withValue(packLongs(event.merchantId(), event.eventTime())), MERCHANT_SHUFFLE);
        }
    }

    /** Pending rows are held in memory and rebuilt from the store after a restore. Idle keys are never deleted. */
    private final class WindowCounter extends Stage {
        private static final long WATERMARK_KEY = -1;
        private final TreeMap<Long, Set<Long>> pendingKeysByWindowEnd = new TreeMap<>();
        private final String storeName;
        private final long slideMs;
        private KeyValueStore<Long, byte[]> histories;

        WindowCounter(String storeName, long slideMs) {
            this.storeName = storeName;
            this.slideMs = slideMs;
        }

        @Override
        public void init(ProcessorContext<byte[], byte[]> context) {
            super.init(context);
            histories = context.getStateStore(storeName);
            pendingKeysByWindowEnd.clear();
            byte[] storedWatermark = histories.get(WATERMARK_KEY);
            watermark = storedWatermark == null ? 0 : unpackLongs(storedWatermark)[0];
            try (KeyValueIterator<Long, byte[]> entries = histories.all()) {
                entries.forEachRemaining(entry -> {
                    for (long slide : unpackLongs(entry.value)) {
                        if (entry.key != WATERMARK_KEY && SlideHistory.getSlideEnd(slide) > watermark) {
                            scheduleRow(entry.key, SlideHistory.getSlideEnd(slide));
                        }
                    }
                });
            }
        }

        @Override
        public void process(Record<byte[], byte[]> record) {
            if (record.key() == null) {
                long[] keyAndEventTime = unpackLongs(record.value());
                long key = keyAndEventTime[0];
                long windowEnd = JobDefinition.computeWindowEnd(keyAndEventTime[1], slideMs);
                histories.put(key,
                        packLongs(SlideHistory.addCount(unpackLongs(histories.get(key)), windowEnd, 1, watermark)));
                scheduleRow(key, windowEnd);
            } else if (advanceWatermark(record)) {
                emitClosedRows();
            }
        }

        private void scheduleRow(long key, long windowEnd) {
            pendingKeysByWindowEnd.computeIfAbsent(windowEnd, unused -> new HashSet<>()).add(key);
        }

        private void emitClosedRows() {
            Map<Long, Set<Long>> closed = pendingKeysByWindowEnd.headMap(watermark, true);
            closed.forEach((windowEnd, keys) -> {
                for (long key : keys) {
                    CountRow row = SlideHistory.computeRow(key, unpackLongs(histories.get(key)), windowEnd);
                    context().forward(new Record<>((byte[]) null, row.encodeAvro(), windowEnd));
                }
            });
            closed.clear();
            histories.put(WATERMARK_KEY, packLongs(watermark));
        }
    }

    /** Enlarges the block cache and the memtables. Bloom filters are on by default. */
    public static final class RocksDbTuning implements RocksDBConfigSetter {
        private static final Cache SHARED_CACHE = new LRUCache(4L << 30);

        @Override
        public void setConfig(String storeName, Options options, Map<String, Object> configuration) {
            options.setTableFormatConfig(((BlockBasedTableConfig) options.tableFormatConfig()).setBlockCache(SHARED_CACHE));
            options.setWriteBufferSize(32L << 20);
            options.setMemtablePrefixBloomSizeRatio(0.05);
            options.setMemtableWholeKeyFiltering(true);
        }

        @Override
        public void close(String storeName, Options options) {}
    }
}
