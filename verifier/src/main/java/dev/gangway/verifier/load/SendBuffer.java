package dev.gangway.verifier.load;

import dev.gangway.verifier.lateness.Send;
import dev.gangway.verifier.load.EventGenerator.Event;
import java.nio.LongBuffer;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.RecordMetadata;

/**
 * Delayed sends of one producer, in a primitive array. A producer that is behind its schedule records every send, so
 * objects or a thread handoff per send would keep it from catching up. Not thread-safe.
 */
final class SendBuffer {
    private static final int CAPACITY = 512;
    private static final int FIELD_COUNT = 11;

    private final int producerIndex;
    private final LongBuffer fields = LongBuffer.allocate(CAPACITY * FIELD_COUNT);

    SendBuffer(int producerIndex) {
        this.producerIndex = producerIndex;
    }

    /** The parameters are those of {@link Send}. */
    void addSend(
            RecordMetadata metadata,
            Event event,
            boolean isCopy,
            long readyTimeMs,
            long idleSinceMs,
            long activeSinceMs,
            boolean isFirst) {
        fields.put(metadata.partition()).put(metadata.offset());
        fields.put(event.idHigh()).put(event.idLow()).put(isCopy ? 1 : 0);
        fields.put(event.eventTimeMs()).put(readyTimeMs).put(metadata.timestamp());
        fields.put(idleSinceMs).put(activeSinceMs).put(isFirst ? 1 : 0);
    }

    boolean isFull() {
        return !fields.hasRemaining();
    }

    void forEachSend(Consumer<Send> action) {
        LongBuffer input = fields.duplicate().flip();
        while (input.hasRemaining()) {
            action.accept(new Send(
                    (int) input.get(),
                    input.get(),
                    producerIndex,
                    new UUID(input.get(), input.get()).toString(),
                    input.get() == 1,
                    input.get(),
                    input.get(),
                    input.get(),
                    input.get(),
                    input.get(),
                    input.get() == 1));
        }
    }
}
