package dev.gangway.log.partition;

import dev.gangway.protocol.log.LogEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What readers may see of a shard: the effects that no failure can undo. */
public final class ShardIndex {
    /** Ascending; the last one is open. */
    private final List<SegmentIndex> segments = new ArrayList<>();

    private final NavigableMap<Long, List<LogEvent>> eventsByTimeMs = new TreeMap<>();
    private LogStart logStart = LogStart.createInitial();
    private long batchCount;
    private long clockMs;
    private long attempt;

    void applyEffect(EntryEffect effect) {
        SegmentIndex newSegment = effect.newSegment();
        if (newSegment != null) {
            segments.add(newSegment);
        }
        getOpenSegment().addEffect(effect);
        addEvents(effect.events());
        batchCount += effect.batches().size();
        clockMs = effect.clockMs();
        attempt = effect.attempt();
        logStart = effect.logStart();
        while (segments.get(0).getBasePosition() < logStart.indexPosition()) {
            eventsByTimeMs.headMap(segments.remove(0).getEndClockMs(), true).clear();
        }
    }

    void addSealedSegment(SegmentIndex segment) {
        segments.add(segment);
        addEvents(segment.getEvents());
    }

    private void addEvents(List<LogEvent> events) {
        for (LogEvent event : events) {
            eventsByTimeMs
                    .computeIfAbsent(event.timeMs(), timeMs -> new ArrayList<>())
                    .add(event);
        }
    }

    /** The events with a time above {@code afterMs} and at most {@code throughMs}. */
    public List<LogEvent> findEvents(long afterMs, long throughMs) {
        if (afterMs >= throughMs || eventsByTimeMs.higherKey(afterMs) == null) {
            return List.of();
        }
        List<LogEvent> events = new ArrayList<>();
        eventsByTimeMs.subMap(afterMs, false, throughMs, true).values().forEach(events::addAll);
        return events;
    }

    /** The clock, lowered so that about {@code maxEventCount} events at most lie between {@code afterMs} and it. */
    public long limitClockMs(long afterMs, int maxEventCount) {
        int eventCount = 0;
        for (Map.Entry<Long, List<LogEvent>> entry :
                eventsByTimeMs.tailMap(afterMs, false).entrySet()) {
            eventCount += entry.getValue().size();
            if (eventCount >= maxEventCount) {
                return entry.getKey();
            }
        }
        return clockMs;
    }

    /** Whether no sealed segment has a batch that {@code query} selects. */
    boolean startsInOpenSegment(BatchQuery query) {
        return segments.size() == 1
                || (segments.size() > 1
                        && !query.isReached(segments.get(segments.size() - 2).getEndBounds()));
    }

    public List<SegmentIndex> getSegments() {
        return Collections.unmodifiableList(segments);
    }

    /** Exists once an entry is committed. */
    public SegmentIndex getOpenSegment() {
        return segments.get(segments.size() - 1);
    }

    public LogStart getLogStart() {
        return logStart;
    }

    public long getStartOffset(int slot) {
        return logStart.bounds().getEndOffset(slot);
    }

    public long getEndOffset(int slot) {
        return getOpenSegment().getEndBounds().getEndOffset(slot);
    }

    /** The batches that have become visible since the replica was loaded. */
    public long getBatchCount() {
        return batchCount;
    }

    public long getClockMs() {
        return clockMs;
    }

    public long getAttempt() {
        return attempt;
    }
}
