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
    /** Ascending and consecutive, with a {@linkplain SegmentIndex#isGap placeholder} for each gap; the last one is open. */
    private final List<SegmentIndex> segments = new ArrayList<>();

    private final NavigableMap<Long, List<LogEvent>> eventsByTimeMs = new TreeMap<>();
    private final NavigableMap<Long, SegmentIndex> gapsByBase = new TreeMap<>();
    private LogStart logStart = LogStart.createInitial();
    private PartitionBounds removedBounds = new PartitionBounds();
    private long batchCount;
    private long clockMs;
    private long fence;

    void applyEffect(EntryEffect effect) {
        SegmentIndex newSegment = effect.newSegment();
        if (newSegment != null) {
            if (newSegment.getBasePosition() > getEndPosition()) {
                addGap(SegmentStart.fromEffect(effect));
            }
            segments.add(newSegment);
        }
        getOpenSegment().addEffect(effect);
        addEvents(effect.events());
        batchCount += effect.batches().size();
        clockMs = effect.clockMs();
        fence = effect.fence();
        logStart = effect.logStart();
        if (segments.get(0).getBasePosition() < logStart.indexPosition()) {
            removeTrimmedSegments();
        }
    }

    /** Keeps every segment whose file stays, so that its expired records can be erased. */
    private void removeTrimmedSegments() {
        int trimCount = findSegmentIndex(logStart.indexPosition());
        while (trimCount > 0
                && !segments.get(trimCount - 1).isGap()
                && segments.get(trimCount - 1).getEndPosition() > logStart.dataPosition()) {
            trimCount--;
        }
        if (trimCount > 0) {
            removedBounds = segments.get(trimCount - 1).getEndBounds();
            eventsByTimeMs
                    .headMap(segments.get(trimCount - 1).getEndClockMs(), true)
                    .clear();
            segments.subList(0, trimCount).clear();
        }
        SegmentIndex first = segments.get(0);
        gapsByBase.headMap(first.getBasePosition(), true).clear();
        if (first.isGap()) {
            segments.set(0, createGap(logStart.indexPosition(), logStart.dataPosition(), first.getNextStart()));
        }
    }

    /** The index of the first segment that ends after {@code position}. */
    private int findSegmentIndex(long position) {
        return BinarySearch.findFirstIndex(
                0, segments.size(), index -> segments.get(index).getEndPosition() > position);
    }

    private long getEndPosition() {
        return segments.isEmpty() ? 0 : getOpenSegment().getEndPosition();
    }

    /** Adds a gap from the end of the last segment up to {@code next}. */
    void addGap(SegmentStart next) {
        long base = getEndPosition();
        long dataPosition = segments.isEmpty() ? 0 : getOpenSegment().getDataPosition();
        if (!segments.isEmpty() && getOpenSegment().isGap()) {
            base = segments.remove(segments.size() - 1).getBasePosition();
        }
        segments.add(createGap(base, dataPosition, next));
    }

    private SegmentIndex createGap(long base, long dataPosition, SegmentStart next) {
        SegmentIndex gap = SegmentIndex.createGap(base, dataPosition, next);
        gapsByBase.put(base, gap);
        return gap;
    }

    /** Replaces a part of a gap. A segment before the log start, which holds only data of later ones, is ignored. */
    void fillGap(SegmentStart start, SegmentIndex segment) {
        if (segment.getBasePosition() < segments.get(0).getBasePosition()) {
            return;
        }
        int gapIndex = findSegmentIndex(segment.getBasePosition());
        SegmentIndex gap = segments.remove(gapIndex);
        gapsByBase.remove(gap.getBasePosition());
        if (segment.getEndPosition() < gap.getEndPosition()) {
            segments.add(gapIndex, createGap(segment.getEndPosition(), segment.getDataPosition(), gap.getNextStart()));
        }
        segments.add(gapIndex, segment);
        if (gap.getBasePosition() < segment.getBasePosition()) {
            segments.add(gapIndex, createGap(gap.getBasePosition(), gap.getDataPosition(), start));
        }
        addEvents(segment.getEvents());
    }

    /** Removes the segments from {@code base} on, which become a gap once the next segment starts. */
    void removeSegments(long base) {
        List<SegmentIndex> removed = segments.subList(findSegmentIndex(base), segments.size());
        removed.forEach(segment -> segment.getEvents().forEach(event -> eventsByTimeMs.remove(event.timeMs())));
        removed.clear();
    }

    /**
     * The start of the first gap that may hold events after {@code afterMs}, as a clock; {@link Long#MAX_VALUE} if there is none. A
     * reader's clock must not pass it.
     */
    public long findGapClockMs(long afterMs) {
        for (SegmentIndex gap : gapsByBase.values()) {
            int gapIndex = findSegmentIndex(gap.getBasePosition());
            long startClockMs =
                    gapIndex == 0 ? Long.MIN_VALUE : segments.get(gapIndex - 1).getEndClockMs();
            if (gap.getEndClockMs() > Math.max(afterMs, startClockMs)) {
                return startClockMs;
            }
        }
        return Long.MAX_VALUE;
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

    /** The bounds before a segment. For the first one they are empty until this replica has removed a segment. */
    PartitionBounds getStartBounds(int segmentIndex) {
        return segmentIndex == 0
                ? removedBounds
                : segments.get(segmentIndex - 1).getEndBounds();
    }

    /** Exists once an entry is committed. */
    public SegmentIndex getOpenSegment() {
        return segments.get(segments.size() - 1);
    }

    public LogStart getLogStart() {
        return logStart;
    }

    public long getStartOffset(int ordinal) {
        return logStart.bounds().getEndOffset(ordinal);
    }

    public long getEndOffset(int ordinal) {
        return getOpenSegment().getEndBounds().getEndOffset(ordinal);
    }

    /** The batches that have become visible since the replica was loaded. */
    public long getBatchCount() {
        return batchCount;
    }

    public long getClockMs() {
        return clockMs;
    }

    public long getFence() {
        return fence;
    }
}
