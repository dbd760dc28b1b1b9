package dev.gangway.verifier.lateness;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Why a record was late. */
public enum LateCause {
    /** The application passed it to its client too late to reach even an idle, healthy log in time. */
    SENT_LATE,
    /** One of the first records of a producer that was idle or not yet started during an outage. */
    IDLE_PRODUCER,
    /** It was sent to a node that stayed silent beyond {@code failover_timeout}. */
    SILENT_NODE,
    /** The network delayed it between its client and a healthy log. */
    NETWORK_DELAY,
    /** Its client first retried after the watermark's wait, like at most 1% of the producers in that outage. */
    SLOW_RETRY,
    /** The guarantees allow no such record. */
    UNEXPLAINED;

    /** Returns a mutable map with a count for every cause. */
    public static Map<LateCause, Long> countCauses(List<LateCause> causes) {
        Map<LateCause, Long> counts = new EnumMap<>(LateCause.class);
        Stream.of(values()).forEach(cause -> counts.put(cause, 0L));
        causes.forEach(cause -> counts.merge(cause, 1L, Long::sum));
        return counts;
    }
}
