package dev.gangway.peers;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.substring;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.spark.api.java.function.FlatMapFunction;
import org.apache.spark.sql.Encoder;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.OutputMode;
import org.apache.spark.sql.streaming.StatefulProcessor;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.TTLConfig;
import org.apache.spark.sql.streaming.TimeMode;
import org.apache.spark.sql.streaming.TimerValues;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.streaming.ValueState;
import scala.Tuple2;
import scala.collection.Iterator;

/**
 * The nearest job to card-velocity in Spark's Real-Time Mode. Its watermark advances only between batches, so each event
 * gets a running count at once, instead of a final one. Ids never expire, and the Kafka sink is at-least-once. A stage
 * has one consumer, so the unique rows pass the second shuffle too. Arguments: --bootstrap, --checkpoint-dir, --batch-ms.
 */
public final class SparkJob {
    private static final Encoder<Tuple2<Long, byte[]>> ROUTED = Encoders.tuple(Encoders.LONG(), Encoders.BINARY());
    private static final Encoder<Tuple2<String, byte[]>> ROW = Encoders.tuple(Encoders.STRING(), Encoders.BINARY());
    /** The low two bits of a routing key. */
    private static final int UNIQUE = 0;
    private static final int CARD = 1;
    private static final int MERCHANT = 2;

    private static final class Counter extends StatefulProcessor<Long, Tuple2<Long, byte[]>, Tuple2<String, byte[]>> {
        private transient ValueState<byte[]> state;

        @Override
        public void init(OutputMode outputMode, TimeMode timeMode) {
            state = getHandle().getValueState("slides", Encoders.BINARY(), TTLConfig.NONE());
        }

        @Override
        public Iterator<Tuple2<String, byte[]>> handleInputRows(
                Long routingKey, Iterator<Tuple2<Long, byte[]>> events, TimerValues timers) {
            return events.map(event -> (routingKey & 3) == UNIQUE
                    ? new Tuple2<>(JobDefinition.UNIQUE_TOPIC, event._2())
                    : countEvent(routingKey, Authorization.decodeAvro(event._2()).eventTime()));
        }

        private Tuple2<String, byte[]> countEvent(long routingKey, long eventTime) {
            boolean isCard = (routingKey & 3) == CARD;
            long windowEnd = JobDefinition.computeWindowEnd(
                    eventTime, isCard ? JobDefinition.CARD_SLIDE_MS : JobDefinition.MERCHANT_SLIDE_MS);
            byte[] stored = state.get();
            long[] history = new long[stored == null ? 0 : stored.length / Long.BYTES];
            if (stored != null) {
                ByteBuffer.wrap(stored).asLongBuffer().get(history);
            }
            history = SlideHistory.addCount(history, windowEnd, 1, eventTime - JobDefinition.MAX_OUT_OF_ORDERNESS_MS);
            ByteBuffer updated = ByteBuffer.allocate(history.length * Long.BYTES);
            updated.asLongBuffer().put(history);
            state.update(updated.array());
            return new Tuple2<>(isCard ? JobDefinition.CARD_TOPIC : JobDefinition.MERCHANT_TOPIC,
                    SlideHistory.computeRow(routingKey >> 2, history, windowEnd).encodeAvro());
        }
    }

    public static void main(String[] commandLine) throws Exception {
        Arguments arguments = new Arguments(commandLine);
        String bootstrapServers = arguments.getString("--bootstrap");
        StreamingQuery query = SparkSession.builder().appName("card-velocity").getOrCreate()
                .readStream().format("kafka")
                .option("kafka.bootstrap.servers", bootstrapServers)
                .option("subscribe", JobDefinition.INPUT_TOPIC)
                .option("startingOffsets", "earliest")
                .load()
                .select(substring(col("value"), 1, Authorization.ID_LENGTH).as("event_id"), col("value"))
                .dropDuplicates("event_id")
                .select("value").as(Encoders.BINARY())
                .flatMap((FlatMapFunction<byte[], Tuple2<Long, byte[]>>) SparkJob::routeEvent, ROUTED)
                .groupBy(col("_1")).as(Encoders.LONG(), ROUTED)
                .transformWithState(new Counter(), TimeMode.None(), OutputMode.Update(), ROW)
                .toDF("topic", "value")
                .writeStream().format("kafka")
                .option("kafka.bootstrap.servers", bootstrapServers)
                .option("kafka.linger.ms", 5)
                .option("kafka.batch.size", 131_072)
                .option("checkpointLocation", arguments.getString("--checkpoint-dir"))
                .outputMode(OutputMode.Update())
                .trigger(Trigger.RealTime(arguments.getInt("--batch-ms", 300_000)))
                .start();
        while (!query.awaitTermination(1000)) {
            System.out.println(query.status().isTriggerActive() ? "RUNNING" : "STARTED");
        }
    }

    private static java.util.Iterator<Tuple2<Long, byte[]>> routeEvent(byte[] value) {
        Authorization event = Authorization.decodeAvro(value);
        return List.of(
                new Tuple2<>(event.idLow() << 2 | UNIQUE, value),
                new Tuple2<>(event.cardId() << 2 | CARD, value),
                new Tuple2<>(event.merchantId() << 2 | MERCHANT, value)).iterator();
    }
}
