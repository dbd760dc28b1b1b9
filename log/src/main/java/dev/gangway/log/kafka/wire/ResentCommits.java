package dev.gangway.log.kafka.wire;

import dev.gangway.protocol.control.ConsumerOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * The offsets that a group member has stored with the first requests of a connection on which it has not joined. After an error,
 * librdkafka reconnects and resends each unanswered commit after a random backoff, so an older one may follow a newer one.
 */
public final class ResentCommits {
    /** Three times librdkafka's {@code retry.backoff.max.ms}. */
    private static final long RESEND_PERIOD_NS = TimeUnit.SECONDS.toNanos(3);

    private final long openNs;
    private final Map<Key, Long> storedOffsets = new HashMap<>(0);

    /** The requests that have arrived within {@link #RESEND_PERIOD_NS}, and have not started. */
    private int earlyRequestCount;

    private boolean hasEnded;

    private record Key(String memberId, int topicId, int partition) {}

    ResentCommits(long openNs) {
        this.openNs = openNs;
    }

    void recordArrival(long nowNs) {
        if (nowNs - openNs < RESEND_PERIOD_NS) {
            earlyRequestCount++;
        }
    }

    void recordStart(ApiKeys key) {
        if (!hasEnded && (--earlyRequestCount < 0 || key == ApiKeys.JOIN_GROUP)) {
            hasEnded = true;
            storedOffsets.clear();
        }
    }

    /** For the running request. */
    public void recordStoredOffsets(String memberId, List<ConsumerOffset> offsets) {
        if (!hasEnded) {
            offsets.forEach(offset ->
                    storedOffsets.put(new Key(memberId, offset.topicId(), offset.partition()), offset.offset()));
        }
    }

    /** Whether the running request may be a resent commit that a newer one has overtaken. */
    public boolean isOvertaken(String memberId, int topicId, int partition, long offset) {
        return !storedOffsets.isEmpty()
                && offset < storedOffsets.getOrDefault(new Key(memberId, topicId, partition), Long.MIN_VALUE);
    }
}
