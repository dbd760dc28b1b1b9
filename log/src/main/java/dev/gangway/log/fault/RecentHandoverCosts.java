package dev.gangway.log.fault;

import dev.gangway.protocol.cluster.HandoverCost;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The highest {@link HandoverCost} among the clients that have used one shard within {@link #PERIOD_NS}. */
public final class RecentHandoverCosts {
    /** The time after which a leader forgets an idle producer. */
    public static final long PERIOD_NS = TimeUnit.MINUTES.toNanos(1);

    private final Map<HandoverCost, Long> lastUseNsByCost = new EnumMap<>(HandoverCost.class);

    public void recordClient(HandoverCost cost, long nowNs) {
        if (cost != HandoverCost.NONE) {
            lastUseNsByCost.put(cost, nowNs);
        }
    }

    public HandoverCost findMaxCost(long nowNs) {
        lastUseNsByCost.values().removeIf(useNs -> nowNs - useNs >= PERIOD_NS);
        return lastUseNsByCost.keySet().stream().max(Comparator.naturalOrder()).orElse(HandoverCost.NONE);
    }
}
