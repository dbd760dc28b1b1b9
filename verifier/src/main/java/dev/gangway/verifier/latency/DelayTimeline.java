package dev.gangway.verifier.latency;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The stalls and slow rows of all topics over time, from which each fault's stall and catch-up follow. Thread-safe. */
final class DelayTimeline {
    static final long SLOW_ROW_MS = 250;
    private static final long CATCH_UP_GAP_MS = 5000;
    private static final long INTERVAL_MS = 100;

    /** The deliveries of one interval. {@code slowFromMs} is when the first of its slow rows became overdue. */
    private static final class Interval {
        long stallMs;
        long slowFromMs = Long.MAX_VALUE;
        long lastSlowRowMs;
    }

    private final TreeMap<Long, Interval> intervals = new TreeMap<>();

    synchronized void recordStall(long receiveTimeMs, long stallMs) {
        Interval interval = getOrCreateInterval(receiveTimeMs);
        interval.stallMs = Math.max(interval.stallMs, stallMs);
    }

    synchronized void recordSlowRow(long overdueFromMs, long receiveTimeMs) {
        Interval interval = getOrCreateInterval(receiveTimeMs);
        interval.slowFromMs = Math.min(interval.slowFromMs, overdueFromMs);
        interval.lastSlowRowMs = Math.max(interval.lastSlowRowMs, receiveTimeMs);
    }

    synchronized List<LatencyReport.Recovery> measureRecoveries(List<Fault> faults) {
        List<Fault> sorted =
                faults.stream().sorted(Comparator.comparingLong(Fault::timeMs)).toList();
        List<LatencyReport.Recovery> recoveries = new ArrayList<>();
        for (int index = 0; index < sorted.size(); index++) {
            long nextFaultMs = index + 1 < sorted.size() ? sorted.get(index + 1).timeMs() : Long.MAX_VALUE;
            recoveries.add(measureRecovery(sorted.get(index), nextFaultMs));
        }
        return recoveries;
    }

    /** A row is slow from the moment it is overdue, so a stall of over 5 s does not end the catch-up. */
    private LatencyReport.Recovery measureRecovery(Fault fault, long nextFaultMs) {
        long caughtUpMs = fault.timeMs();
        long stallMs = 0;
        for (Map.Entry<Long, Interval> entry : intervals
                .subMap(fault.timeMs() / INTERVAL_MS, nextFaultMs / INTERVAL_MS)
                .entrySet()) {
            Interval interval = entry.getValue();
            if (interval.slowFromMs <= caughtUpMs + CATCH_UP_GAP_MS) {
                caughtUpMs = Math.max(caughtUpMs, interval.lastSlowRowMs);
            }
            if (entry.getKey() * INTERVAL_MS <= caughtUpMs + CATCH_UP_GAP_MS) {
                stallMs = Math.max(stallMs, interval.stallMs);
            }
        }
        // A stall that outlasts the next fault, such as the resumption after a pause, belongs to both.
        for (Map.Entry<Long, Interval> entry :
                intervals.tailMap(nextFaultMs / INTERVAL_MS).entrySet()) {
            long stallStartMs = (entry.getKey() + 1) * INTERVAL_MS - entry.getValue().stallMs;
            if (stallStartMs < nextFaultMs && stallStartMs <= caughtUpMs + CATCH_UP_GAP_MS) {
                stallMs = Math.max(stallMs, entry.getValue().stallMs);
            }
        }
        return new LatencyReport.Recovery(fault.timeMs(), fault.label(), stallMs, caughtUpMs - fault.timeMs());
    }

    private Interval getOrCreateInterval(long timeMs) {
        return intervals.computeIfAbsent(timeMs / INTERVAL_MS, unused -> new Interval());
    }
}
