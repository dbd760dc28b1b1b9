package dev.gangway.log.partition;

import dev.gangway.protocol.log.LogEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** What readers may see of a shard: the effects that no failure can undo. */
public final class ShardIndex {
    /** Ascending and consecutive, with a {@linkplain SegmentIndex#isGap placeholder} for each gap; the last one is open. */
    private final List<SegmentIndex> segments = new ArrayList<>();

    /** The segments that have events. Events of one time are in one entry, so the keys differ. */
    private final NavigableMap<Long, SegmentIndex> segmentsByLastEventMs = new TreeMap<>();

    private final StoredHolds holds = new StoredHolds();

    private final NavigableMap<Long, SegmentIndex> gapsByBase = new TreeMap<>();
    private LogStart logStart = LogStart.createInitial();
    private PartitionBounds removedBounds = new PartitionBounds();

    /** The result of {@link #getPackedSummaryBytes}, or -1 after a change of the segments. */
    private long packedSummaryBytes = -1;

    private long batchCount;
    private long clockMs;
    private long fence;

    void applyEffect(EntryEffect effect) {
        SegmentIndex newSegment = effect.newSegment();
        if (newSegment != null) {
            if (!segments.isEmpty()) {
                packSummary(segments.size() - 1);
            }
            if (newSegment.getBasePosition() > getEndPosition()) {
                addGap(SegmentStart.fromEffect(effect));
            }
            segments.add(newSegment);
        }
        if (effect.events().isEmpty()) {
            getOpenSegment().addEffect(effect);
        } else {
            removeEvents(getOpenSegment());
            getOpenSegment().addEffect(effect);
            addEvents(getOpenSegment());
            effect.events().forEach(holds::recordEvent);
        }
        batchCount += effect.batches().size();
        clockMs = effect.clockMs();
        fence = effect.fence();
        logStart = effect.logStart();
        if (segments.get(0).getBasePosition() < logStart.indexPosition()) {
            removeTrimmedSegments();
        }
    }

    private void packSummary(int segmentIndex) {
        segments.get(segmentIndex).packSummary(segmentIndex == 0 ? null : segments.get(segmentIndex - 1));
        packedSummaryBytes = -1;
    }

    /** The heap of the sealed segments' summaries. */
    long getPackedSummaryBytes() {
        if (packedSummaryBytes < 0) {
            packedSummaryBytes = segments.stream()
                    .mapToLong(SegmentIndex::getPackedSummaryBytes)
                    .sum();
        }
        return packedSummaryBytes;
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
            segmentsByLastEventMs
                    .headMap(segments.get(trimCount - 1).getEndClockMs(), true)
                    .clear();
            segments.subList(0, trimCount).clear();
            packedSummaryBytes = -1;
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
        // Gaps are filled newest first.
        segment.packSummary(gapIndex + 1 < segments.size() ? segments.get(gapIndex + 1) : null);
        packedSummaryBytes = -1;
        if (gap.getBasePosition() < segment.getBasePosition()) {
            segments.add(gapIndex, createGap(gap.getBasePosition(), gap.getDataPosition(), start));
        }
        addEvents(segment);
    }

    /** Removes the segments from {@code base} on, which become a gap once the next segment starts. */
    void removeSegments(long base) {
        List<SegmentIndex> removed = segments.subList(findSegmentIndex(base), segments.size());
        removed.forEach(this::removeEvents);
        removed.clear();
        packedSummaryBytes = -1;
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
        addEvents(segment);
    }

    private void addEvents(SegmentIndex segment) {
        if (segment.getEventCount() > 0) {
            segmentsByLastEventMs.put(segment.getLastEventTimeMs(), segment);
        }
    }

    private void removeEvents(SegmentIndex segment) {
        segmentsByLastEventMs.remove(segment.getLastEventTimeMs(), segment);
    }

    /** The segments that hold the first {@code eventCount} events after {@code afterMs}, or all if there are fewer. */
    List<SegmentIndex> selectEventSegments(long afterMs, int eventCount) {
        List<SegmentIndex> selected = new ArrayList<>();
        long selectedCount = 0;
        for (SegmentIndex segment :
                segmentsByLastEventMs.tailMap(afterMs, false).values()) {
            selectedCount += selected.isEmpty() ? 1 : segment.getEventCount();
            selected.add(segment);
            if (selectedCount >= eventCount) {
                break;
            }
        }
        return selected;
    }

    public StoredHolds getHolds() {
        return holds;
    }

    Optional<LogEvent> findLastFaultEvent() {
        return segmentsByLastEventMs.descendingMap().values().stream()
                .map(SegmentIndex::getLastFaultEvent)
                .filter(Objects::nonNull)
                .findFirst();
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
