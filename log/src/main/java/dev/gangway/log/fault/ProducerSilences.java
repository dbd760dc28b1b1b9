package dev.gangway.log.fault;

import static dev.gangway.protocol.log.ProducerIntervals.PAUSE_MS;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Makes one shard's read clock wait for producers that append frequently, but cannot become steady. Such a producer that
 * falls silent has paused, or has moved to another shard. The leader cannot tell which, so the wait is short.
 */
final class ProducerSilences {
    /** With a {@code max_out_of_orderness} of 50 ms, this leaves 100 ms of the promised latency. */
    private static final long MAX_WAIT_MS = 100;

    /** The last append of each such producer that is not silent, oldest first. */
    private final Map<Long, Long> appendTimesByProducerIdMs = new LinkedHashMap<>();

    /** In ascending order. A wait outlasts the producer's return, since its backlog may take several requests. */
    private final Deque<Long> silenceStartsMs = new ArrayDeque<>();

    void recordAppend(long producerId, boolean expectsNextAppend, long timeMs) {
        updateSilences(timeMs);
        appendTimesByProducerIdMs.remove(producerId);
        if (expectsNextAppend) {
            appendTimesByProducerIdMs.put(producerId, timeMs);
        }
    }

    long findWaitMs(long timeMs) {
        updateSilences(timeMs);
        Iterator<Long> oldestFirst =
                (silenceStartsMs.isEmpty() ? appendTimesByProducerIdMs.values() : silenceStartsMs).iterator();
        return oldestFirst.hasNext() ? timeMs - oldestFirst.next() : 0;
    }

    void writeState(ByteBuf output) {
        output.writeInt(appendTimesByProducerIdMs.size());
        appendTimesByProducerIdMs.forEach(
                (producerId, timeMs) -> output.writeLong(producerId).writeLong(timeMs));
        output.writeInt(silenceStartsMs.size());
        silenceStartsMs.forEach(output::writeLong);
    }

    void readState(ByteBuf input) {
        for (int count = input.readInt(); count > 0; count--) {
            appendTimesByProducerIdMs.put(input.readLong(), input.readLong());
        }
        for (int count = input.readInt(); count > 0; count--) {
            silenceStartsMs.add(input.readLong());
        }
    }

    private void updateSilences(long timeMs) {
        for (var oldestFirst = appendTimesByProducerIdMs.values().iterator(); oldestFirst.hasNext(); ) {
            long appendTimeMs = oldestFirst.next();
            if (timeMs - appendTimeMs <= PAUSE_MS) {
                break;
            }
            oldestFirst.remove();
            silenceStartsMs.add(appendTimeMs);
        }
        while (!silenceStartsMs.isEmpty() && timeMs - silenceStartsMs.getFirst() > MAX_WAIT_MS) {
            silenceStartsMs.removeFirst();
        }
    }
}
