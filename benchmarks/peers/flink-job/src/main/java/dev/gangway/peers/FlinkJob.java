package dev.gangway.peers;

import java.time.Duration;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.serialization.AbstractDeserializationSchema;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.GlobalConfiguration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.metrics.Counter;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.connectors.kafka.partitioner.FlinkFixedPartitioner;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.util.Collector;

/** Submits the card-velocity job. Arguments: --bootstrap, --config-dir, [--linger-ms]. Prints the job id. */
public final class FlinkJob {
    private static final TypeInformation<SlideCount> SLIDE_COUNT_TYPE = TypeInformation.of(SlideCount.class);

    public static void main(String[] commandLine) throws Exception {
        Arguments arguments = new Arguments(commandLine);
        StreamExecutionEnvironment environment = new StreamExecutionEnvironment(
                GlobalConfiguration.loadConfiguration(arguments.getString("--config-dir")));

        WatermarkStrategy<byte[]> watermarks = WatermarkStrategy
                .<byte[]>forBoundedOutOfOrderness(Duration.ofMillis(JobDefinition.MAX_OUT_OF_ORDERNESS_MS))
                .withTimestampAssigner((value, appendTime) -> Authorization.decodeAvro(value).eventTime());
        DataStream<byte[]> unique = environment.fromSource(createSource(arguments), watermarks, "source")
                .keyBy(EventId::extractId, TypeInformation.of(EventId.class))
                .process(new Deduplicator()).name("deduplicate");
        unique.sinkTo(createSink(arguments, JobDefinition.UNIQUE_TOPIC));

        unique.map(FlinkJob::createCardCount, SLIDE_COUNT_TYPE)
                .keyBy(count -> count.key, Types.LONG)
                .process(new WindowCounter()).name("card-windows")
                .sinkTo(createSink(arguments, JobDefinition.CARD_TOPIC));

        unique.transform("combine-merchants", SLIDE_COUNT_TYPE, new MerchantCombiner())
                .keyBy(count -> count.key, Types.LONG)
                .process(new WindowCounter()).name("merchant-windows")
                .sinkTo(createSink(arguments, JobDefinition.MERCHANT_TOPIC));

        System.out.println(environment.executeAsync("card-velocity").getJobID());
    }

    private static SlideCount createCardCount(byte[] value) {
        Authorization event = Authorization.decodeAvro(value);
        return new SlideCount(
                event.cardId(), JobDefinition.computeWindowEnd(event.eventTime(), JobDefinition.CARD_SLIDE_MS), 1);
    }

    private static KafkaSource<byte[]> createSource(Arguments arguments) {
        return KafkaSource.<byte[]>builder()
                .setBootstrapServers(arguments.getString("--bootstrap"))
                .setTopics(JobDefinition.INPUT_TOPIC)
                .setStartingOffsets(OffsetsInitializer.earliest())
                .setValueOnlyDeserializer(new AbstractDeserializationSchema<byte[]>() {
                    @Override
                    public byte[] deserialize(byte[] value) {
                        return value;
                    }
                })
                .setProperty("commit.offsets.on.checkpoint", "false")
                .setProperty("max.poll.records", "2000")
                .setProperty("enable.metrics.push", "false")
                .build();
    }

    /** Each subtask writes one partition, which minimizes transaction markers and keeps a key in one partition. */
    private static KafkaSink<byte[]> createSink(Arguments arguments, String topic) {
        return KafkaSink.<byte[]>builder()
                .setBootstrapServers(arguments.getString("--bootstrap"))
                .setRecordSerializer(KafkaRecordSerializationSchema.<byte[]>builder()
                        .setTopic(topic)
                        .setPartitioner(new FlinkFixedPartitioner<byte[]>())
                        .setValueSerializationSchema(new IdentitySerializer())
                        .build())
                .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
                .setTransactionalIdPrefix(topic)
                .setTransactionNamingStrategy(TransactionNamingStrategy.POOLING)
                .setProperty("transaction.timeout.ms", "600000")
                .setProperty("linger.ms", Integer.toString(arguments.getInt("--linger-ms", 20)))
                .setProperty("batch.size", "131072")
                .setProperty("retry.backoff.ms", "2")
                .setProperty("enable.metrics.push", "false")
                .setProperty("register.producer.metrics", "false")
                .build();
    }

    private static <T> ValueStateDescriptor<T> createDescriptor(String name, TypeInformation<T> type, long ttlMs) {
        ValueStateDescriptor<T> descriptor = new ValueStateDescriptor<>(name, type);
        descriptor.enableTimeToLive(StateTtlConfig.newBuilder(Duration.ofMillis(ttlMs))
                .setStateVisibility(StateTtlConfig.StateVisibility.ReturnExpiredIfNotCleanedUp)
                .cleanupIncrementally(1, false)
                .cleanupInRocksdbCompactFilter(100_000)
                .build());
        return descriptor;
    }

    private static final class IdentitySerializer implements SerializationSchema<byte[]> {
        @Override
        public byte[] serialize(byte[] value) {
            return value;
        }
    }

    /** Emits the first copy of each event id. A late first copy is counted in a metric and dropped. */
    private static final class Deduplicator extends KeyedProcessFunction<EventId, byte[], byte[]> {
        private transient ValueState<Boolean> seen;
        private transient Counter lateRecords;

        @Override
        public void open(OpenContext context) {
            seen = getRuntimeContext().getState(createDescriptor("seen", Types.BOOLEAN, JobDefinition.RETENTION_MS));
            lateRecords = getRuntimeContext().getMetricGroup().counter("lateRecords");
        }

        @Override
        public void processElement(byte[] value, Context context, Collector<byte[]> output) throws Exception {
            if (seen.value() != null) {
                return;
            }
            if (context.timestamp() <= context.timerService().currentWatermark()) {
                lateRecords.inc();
                return;
            }
            seen.update(Boolean.TRUE);
            output.collect(value);
        }
    }

    /** Emits one row per key and non-empty slide when the watermark reaches the end of the slide. */
    private static final class WindowCounter extends KeyedProcessFunction<Long, SlideCount, byte[]> {
        private transient ValueState<long[]> history;

        @Override
        public void open(OpenContext context) {
            // A TTL removes idle keys; it is cheaper than one cleanup timer per key.
            history = getRuntimeContext().getState(
                    createDescriptor("history", TypeInformation.of(long[].class), 3 * JobDefinition.LONG_WINDOW_MS));
        }

        @Override
        public void processElement(SlideCount count, Context context, Collector<byte[]> output) throws Exception {
            long watermark = context.timerService().currentWatermark();
            history.update(SlideHistory.addCount(history.value(), count.windowEnd, count.count, watermark));
            // A Flink watermark is inclusive, so windowEnd - 1 closes the window.
            context.timerService().registerEventTimeTimer(count.windowEnd - 1);
        }

        @Override
        public void onTimer(long timestamp, OnTimerContext context, Collector<byte[]> output) throws Exception {
            output.collect(
                    SlideHistory.computeRow(context.getCurrentKey(), history.value(), timestamp + 1).encodeAvro());
        }
    }

    /** Stateless pre-aggregation that removes the skew of the hot merchant. */
    private static final class MerchantCombiner extends AbstractStreamOperator<SlideCount>
            implements OneInputStreamOperator<byte[], SlideCount> {
        private transient SlideCombiner combiner;
        private transient long closedSlideIndex;

        @Override
        public void open() throws Exception {
            super.open();
            combiner = new SlideCombiner((key, windowEnd, count) ->
                    output.collect(new StreamRecord<>(new SlideCount(key, windowEnd, count))));
        }

        @Override
        public void processElement(StreamRecord<byte[]> record) {
            Authorization event = Authorization.decodeAvro(record.getValue());
            combiner.addEvent(event.merchantId(),
                    JobDefinition.computeWindowEnd(event.eventTime(), JobDefinition.MERCHANT_SLIDE_MS));
        }

        @Override
        public void processWatermark(Watermark watermark) throws Exception {
            long slideIndex = (watermark.getTimestamp() + 1) / JobDefinition.MERCHANT_SLIDE_MS;
            if (slideIndex > closedSlideIndex) {
                closedSlideIndex = slideIndex;
                combiner.flushEntries();
                super.processWatermark(watermark);
            }
        }

        @Override
        public void prepareSnapshotPreBarrier(long checkpointId) {
            combiner.flushEntries();
        }
    }
}
