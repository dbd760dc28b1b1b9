package dev.gangway.cli.topic;

import dev.gangway.commandsupport.CommandException;
import dev.gangway.commandsupport.TextInput;
import dev.gangway.commandsupport.codec.ValueCodec;
import dev.gangway.protocol.log.RecordBatches;
import java.io.IOException;
import java.io.InputStream;
import java.io.LineNumberReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.AbstractRecords;
import org.apache.kafka.common.record.CompressionType;
import org.apache.kafka.common.record.Record;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Appends JSON Lines to a topic. */
final class TopicProducer {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    /** The producer's default {@code max.request.size}. */
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final Map<String, Object> clientConfig;
    private final String topic;
    private final ValueCodec codec;

    TopicProducer(Map<String, Object> clientConfig, String topic, ValueCodec codec) {
        this.clientConfig = clientConfig;
        this.topic = topic;
        this.codec = codec;
    }

    /** Checks a regular file completely first, so that an invalid line appends nothing. */
    long produceFile(Path file) throws IOException {
        if (Files.isRegularFile(file)) {
            try (InputStream input = TextInput.openFile(file)) {
                readValues(input, value -> {});
            }
        }
        try (InputStream input = TextInput.openFile(file)) {
            return produceStream(input);
        }
    }

    /** Returns the number of records, all of them acknowledged. Lines before an invalid one are appended. */
    long produceStream(InputStream input) throws IOException {
        AtomicLong acknowledgedCount = new AtomicLong();
        AtomicReference<Exception> firstError = new AtomicReference<>();
        try (KafkaProducer<byte[], byte[]> producer =
                new KafkaProducer<>(clientConfig, new ByteArraySerializer(), new ByteArraySerializer())) {
            readValues(input, value -> {
                requireNoError(firstError);
                var unused = producer.send(new ProducerRecord<>(topic, value), (metadata, error) -> {
                    if (error == null) {
                        acknowledgedCount.incrementAndGet();
                    } else {
                        firstError.compareAndSet(null, error);
                    }
                });
            });
            producer.flush();
            requireNoError(firstError);
        } catch (KafkaException error) {
            throw CommandException.createFailure(
                    error.getMessage() + " (" + acknowledgedCount + " records were acknowledged)");
        } catch (CommandException error) {
            throw CommandException.createUsageError(
                    error.getMessage() + " (" + acknowledgedCount + " earlier records were acknowledged)");
        }
        return acknowledgedCount.get();
    }

    private void readValues(InputStream input, Consumer<byte[]> sink) throws IOException {
        LineNumberReader reader = TextInput.openReader(input, "the input");
        try {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                String text = (line.startsWith(BYTE_ORDER_MARK) ? line.substring(1) : line).strip();
                if (!text.isEmpty()) {
                    sink.accept(requireStorableSize(codec.encodeValue(text)));
                }
            }
        } catch (IllegalArgumentException error) {
            throw CommandException.createUsageError("line " + reader.getLineNumber() + ": " + error.getMessage());
        } catch (CharacterCodingException error) {
            throw CommandException.createUsageError("the input is not UTF-8 after line " + reader.getLineNumber());
        }
    }

    private static byte[] requireStorableSize(byte[] value) {
        int batchBytes = AbstractRecords.estimateSizeInBytesUpperBound(
                RecordBatches.MAGIC, CompressionType.NONE, null, value, Record.EMPTY_HEADERS);
        if (batchBytes > MAX_BATCH_BYTES) {
            throw new IllegalArgumentException(
                    "the value of " + value.length + " bytes does not fit a batch of " + MAX_BATCH_BYTES + " bytes");
        }
        return value;
    }

    private static void requireNoError(AtomicReference<Exception> firstError) {
        Exception error = firstError.get();
        if (error != null) {
            throw new KafkaException(error.getMessage(), error);
        }
    }
}
