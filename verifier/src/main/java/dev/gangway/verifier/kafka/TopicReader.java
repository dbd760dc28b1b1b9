package dev.gangway.verifier.kafka;

import dev.gangway.verifier.recount.LogRecord;
import dev.gangway.verifier.recount.Recount;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;

/** Reads a share of one topic's partitions from their beginning, in steps that keep them aligned in time. */
public final class TopicReader implements AutoCloseable {
    private static final Consumers.FetchLimits FETCH_LIMITS =
            new Consumers.FetchLimits(4000, 512 << 10, 8 << 20, 5, 10_000);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    private static final class Cursor {
        /** Polled, but not yet delivered. The partition is paused until they are. */
        Iterator<ConsumerRecord<byte[], byte[]>> records = Collections.emptyIterator();

        long nextOffset;
        long endOffset;
        long timeMs = Recount.START_MS;
        boolean isPaused;
    }

    private final Map<TopicPartition, Cursor> cursors = new HashMap<>();
    private final Consumer<byte[], byte[]> consumer;
    private final ToLongFunction<LogRecord> handler;

    /** {@code handler} returns the time of the record that it is given. */
    public TopicReader(
            Consumers consumers, String topic, int shareIndex, int shareCount, ToLongFunction<LogRecord> handler) {
        this.handler = handler;
        consumer = consumers.createConsumer(FETCH_LIMITS);
        List<TopicPartition> partitions = Consumers.listPartitions(consumer, topic, shareIndex, shareCount);
        consumer.assign(partitions);
        consumer.beginningOffsets(partitions).forEach((partition, offset) -> {
            consumer.seek(partition, offset);
            cursors.computeIfAbsent(partition, unused -> new Cursor()).nextOffset = offset;
        });
    }

    /** No record at or beyond these offsets is delivered. */
    public void setEndOffsets(Map<TopicPartition, Long> endOffsets) {
        cursors.forEach((partition, cursor) -> cursor.endOffset = endOffsets.getOrDefault(partition, 0L));
    }

    /** Returns the time that every partition has reached, or {@link Recount#END_MS} if all are at their end offsets. */
    public long findProgressMs() {
        return cursors.values().stream()
                .filter(cursor -> cursor.nextOffset < cursor.endOffset)
                .mapToLong(cursor -> cursor.timeMs)
                .reduce(Recount.END_MS, Math::min);
    }

    /** Delivers records until each partition has passed {@code timeMs} or reached its end offset. */
    public void readThrough(long timeMs) {
        int activeCount = 0;
        for (var entry : cursors.entrySet()) {
            activeCount += deliverRecords(entry.getKey(), entry.getValue(), timeMs) ? 1 : 0;
        }
        long lastProgressNs = System.nanoTime();
        while (activeCount > 0) {
            ConsumerRecords<byte[], byte[]> polled = pollRecords();
            for (TopicPartition partition : polled.partitions()) {
                Cursor cursor = cursors.computeIfAbsent(partition, unused -> new Cursor());
                cursor.records = polled.records(partition).iterator();
                activeCount -= deliverRecords(partition, cursor, timeMs) ? 0 : 1;
                lastProgressNs = System.nanoTime();
            }
            if (System.nanoTime() - lastProgressNs > TimeUnit.MILLISECONDS.toNanos(Consumers.API_TIMEOUT_MS)) {
                throw new IllegalStateException("the log delivered no record below the end offsets of "
                        + cursors.keySet().stream()
                                .filter(partition -> !consumer.paused().contains(partition))
                                .toList()
                        + " for " + Consumers.API_TIMEOUT_MS + " ms");
            }
        }
    }

    /** Returns whether the partition needs more records; otherwise it is paused. */
    private boolean deliverRecords(TopicPartition partition, Cursor cursor, long timeMs) {
        while (cursor.records.hasNext() && cursor.nextOffset < cursor.endOffset) {
            ConsumerRecord<byte[], byte[]> record = cursor.records.next();
            long recordTimeMs = handler.applyAsLong(convertRecord(record));
            cursor.timeMs = Math.max(cursor.timeMs, Math.min(recordTimeMs, Recount.END_MS - 1));
            cursor.nextOffset = record.offset() + 1;
        }
        if (!cursor.records.hasNext()) {
            cursor.records = Collections.emptyIterator();
        }
        boolean isActive = cursor.nextOffset < cursor.endOffset && cursor.timeMs <= timeMs;
        if (isActive && cursor.isPaused) {
            consumer.resume(List.of(partition));
        } else if (!isActive && !cursor.isPaused) {
            consumer.pause(List.of(partition));
        }
        cursor.isPaused = !isActive;
        return isActive;
    }

    public static LogRecord convertRecord(ConsumerRecord<byte[], byte[]> record) {
        Header progress = record.value() == null ? record.headers().lastHeader("gangway.progress") : null;
        boolean isOnlyProgress = progress != null
                && progress.value() != null
                && new String(progress.value(), StandardCharsets.US_ASCII).matches("[0-9]{1,18}");
        return new LogRecord(
                record.topic(),
                record.partition(),
                record.offset(),
                record.timestamp(),
                record.key(),
                record.value(),
                isOnlyProgress);
    }

    private ConsumerRecords<byte[], byte[]> pollRecords() {
        try {
            return consumer.poll(POLL_TIMEOUT);
        } catch (OffsetOutOfRangeException e) {
            throw new IllegalStateException(
                    "retention deleted unread records, or the log lost them, at " + e.offsetOutOfRangePartitions());
        }
    }

    @Override
    public void close() {
        consumer.close();
    }
}
