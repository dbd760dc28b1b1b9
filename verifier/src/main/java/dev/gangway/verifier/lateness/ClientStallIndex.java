package dev.gangway.verifier.lateness;

import dev.gangway.verifier.lateness.ClientStall.Kind;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Adds the stalls of a client to the ready times of the records that they delayed. */
public final class ClientStallIndex {
    /** A stall's recorded end may follow its true end by the monitor's sample interval and its own delay. */
    private static final long END_TOLERANCE_MS = 10;

    private record Source(Kind kind, int producer) {}

    private final Map<Source, TreeMap<Long, ClientStall>> stallsByEnd = new HashMap<>();

    public ClientStallIndex(Collection<ClientStall> stalls) {
        for (ClientStall stall : stalls) {
            stallsByEnd
                    .computeIfAbsent(new Source(stall.kind(), stall.producer()), unused -> new TreeMap<>())
                    .put(stall.endMs(), stall);
        }
    }

    /**
     * A record reaches an idle log once its client has run for {@link SendRecord#TRANSIT_MS}. Only the stalls before
     * that time count, so those during a wait for the log excuse nothing.
     */
    public Send applyStalls(Send send) {
        long timeMs = send.readyTimeMs();
        long runMs = 0;
        for (ClientStall stall = findNextStall(send, timeMs);
                stall != null && runMs + stall.startMs() - timeMs <= SendRecord.TRANSIT_MS;
                stall = findNextStall(send, timeMs)) {
            runMs += Math.max(0, stall.startMs() - timeMs);
            timeMs = stall.endMs();
        }
        return timeMs == send.readyTimeMs() ? send : send.withReadyTime(timeMs - runMs);
    }

    /** Returns the stall with the earliest start among those that may delay {@code send} after {@code timeMs}. */
    private @Nullable ClientStall findNextStall(Send send, long timeMs) {
        ClientStall next = null;
        for (Kind kind : Kind.values()) {
            var stalls = stallsByEnd.get(new Source(kind, kind == Kind.PAUSE ? 0 : send.producer()));
            var entry = stalls == null ? null : stalls.higherEntry(timeMs);
            if (entry != null
                    && canDelay(entry.getValue(), send)
                    && (next == null || entry.getValue().startMs() < next.startMs())) {
                next = entry.getValue();
            }
        }
        return next;
    }

    /** An append during a stall proves that the record had left. A slow call does not delay earlier records. */
    private static boolean canDelay(ClientStall stall, Send send) {
        return stall.endMs() <= send.appendTimeMs() + END_TOLERANCE_MS
                && (stall.kind() != Kind.SLOW_CALL || stall.startMs() <= send.readyTimeMs());
    }
}
