package dev.gangway.log.partition;

import dev.gangway.log.storage.ResultCollector;
import dev.gangway.log.storage.ShardLog;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.LostOffsets;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds and reads the batches and events that are visible when a call begins. Callbacks may run inside the call. They receive null
 * if a file is damaged or missing, which also requests its repair, or if the store has closed.
 */
public final class StoredBatchReader {
    /** Stored in every batch's leader epoch field, which the batch checksum does not cover. */
    public static final int NO_LEADER_EPOCH = -1;

    private static final int MAX_SEGMENTS_PER_READ = 512;

    private static final Result NO_BATCHES = new Result(Unpooled.EMPTY_BUFFER, null);

    private final IndexFileReader files;
    private final ShardLog log;
    private final ShardIndex index;

    /** The receiver owns {@code data}. {@code lastBatch} is null if it is empty. */
    public record Result(ByteBuf data, @Nullable StoredBatch lastBatch) {}

    /** {@code events} are all those from the start of a read through the clock {@code throughMs}. */
    public record EventRange(List<LogEvent> events, long throughMs) {
        /** A view of the events after {@code afterMs}, through {@code lastMs}. */
        public List<LogEvent> selectEvents(long afterMs, long lastMs) {
            return events.isEmpty() || lastMs <= afterMs
                    ? List.of()
                    : events.subList(findFirstIndex(events, afterMs), findFirstIndex(events, lastMs));
        }
    }

    StoredBatchReader(IndexFileReader files, ShardLog log, ShardIndex index) {
        this.files = files;
        this.log = log;
        this.index = index;
    }

    public void readBatches(BatchQuery query, Consumer<@Nullable Result> callback) {
        locateBatches(query, batches -> readData(batches, callback));
    }

    /** Reads only the index, so that the caller can reserve memory for {@link #readData}. */
    public void locateBatches(BatchQuery query, Consumer<@Nullable List<StoredBatch>> callback) {
        if (index.startsInOpenSegment(query)) {
            callback.accept(selectBatches(query, List.of(index.getOpenSegment().getRun(query.ordinal()))));
        } else {
            findBatches(query, callback);
        }
    }

    /** Reads the events after {@code afterMs}. The range ends with the time at which it has {@code maxEventCount}. */
    public void readEvents(long afterMs, int maxEventCount, Consumer<@Nullable EventRange> callback) {
        long clockMs = index.getClockMs();
        List<SegmentIndex> segments = index.selectEventSegments(afterMs, maxEventCount);
        if (segments.isEmpty()) {
            callback.accept(new EventRange(List.of(), clockMs));
            return;
        }
        ResultCollector<List<LogEvent>> collector = new ResultCollector<>(
                segments.size(),
                events -> {},
                lists -> callback.accept(lists == null ? null : selectEvents(lists, afterMs, clockMs, maxEventCount)));
        for (int segmentIndex = 0; segmentIndex < segments.size(); segmentIndex++) {
            int resultIndex = segmentIndex;
            SegmentIndex segment = segments.get(segmentIndex);
            segment.readEvents(files, events -> {
                if (events == null) {
                    log.reportDamage(segment.getBasePosition());
                }
                collector.setResult(resultIndex, events);
            });
        }
    }

    private static int findFirstIndex(List<LogEvent> events, long afterMs) {
        return BinarySearch.findFirstIndex(
                0, events.size(), index -> events.get(index).timeMs() > afterMs);
    }

    private static EventRange selectEvents(List<List<LogEvent>> lists, long afterMs, long clockMs, int maxEventCount) {
        List<LogEvent> selected = new ArrayList<>();
        long throughMs = clockMs;
        for (List<LogEvent> events : lists) {
            int eventIndex = findFirstIndex(events, afterMs);
            for (; eventIndex < events.size() && events.get(eventIndex).timeMs() <= throughMs; eventIndex++) {
                selected.add(events.get(eventIndex));
                if (selected.size() == maxEventCount) {
                    throughMs = events.get(eventIndex).timeMs();
                }
            }
        }
        return new EventRange(selected, throughMs);
    }

    /** Finds the first batch with a timestamp of at least {@code timestampMs}; the list is empty if there is none. */
    public void findFirstBatch(int ordinal, long timestampMs, Consumer<@Nullable List<StoredBatch>> callback) {
        long afterTimestampMs = Math.max(timestampMs, Long.MIN_VALUE + 1) - 1;
        findBatches(
                new BatchQuery(ordinal, index.getStartOffset(ordinal), afterTimestampMs, Long.MAX_VALUE, 0), callback);
    }

    /** Yields the end offset of the batch before {@code batch}, or the partition's start offset if that is greater. */
    public void findPreviousEndOffset(StoredBatch batch, Consumer<@Nullable Long> callback) {
        int ordinal = batch.ordinal();
        long startOffset = index.getStartOffset(ordinal);
        if (!LostOffsets.isPossibleFloor(batch.baseOffset()) || batch.baseOffset() <= startOffset) {
            callback.accept(Math.max(startOffset, batch.baseOffset()));
            return;
        }
        BatchQuery query = BatchQuery.fromOffset(ordinal, batch.baseOffset(), 0);
        int segmentIndex = findFirstSegmentIndex(query);
        SegmentIndex segment = index.getSegments().get(segmentIndex);
        long segmentStartOffset =
                Math.max(startOffset, index.getStartBounds(segmentIndex).getEndOffset(ordinal));
        segment.readRun(files, ordinal, run -> {
            if (run == null) {
                log.reportDamage(segment.getBasePosition());
                callback.accept(null);
                return;
            }
            int batchIndex = run.findFirstIndex(query);
            callback.accept(
                    batchIndex == 0
                            ? segmentStartOffset
                            : run.getBatch(batchIndex - 1).endOffset());
        });
    }

    private int findFirstSegmentIndex(BatchQuery query) {
        List<SegmentIndex> segments = index.getSegments();
        return BinarySearch.findFirstIndex(
                0,
                segments.size(),
                segmentIndex -> query.isReached(segments.get(segmentIndex).getEndBounds()));
    }

    private void findBatches(BatchQuery query, Consumer<@Nullable List<StoredBatch>> callback) {
        List<SegmentIndex> segments = selectSegments(query);
        if (segments.isEmpty()) {
            callback.accept(List.of());
            return;
        }
        if (segments.get(0).isGap()) {
            reportGapRead();
            callback.accept(null);
            return;
        }
        ResultCollector<BatchRun> collector = new ResultCollector<>(
                segments.size(), run -> {}, runs -> callback.accept(runs == null ? null : selectBatches(query, runs)));
        for (int runIndex = 0; runIndex < segments.size(); runIndex++) {
            int resultIndex = runIndex;
            SegmentIndex segment = segments.get(runIndex);
            segment.readRun(files, query.ordinal(), run -> {
                if (run == null) {
                    log.reportDamage(segment.getBasePosition());
                }
                collector.setResult(resultIndex, run);
            });
        }
    }

    /** Raises the priority of the gaps' repair. */
    public void reportGapRead() {
        log.reportGapRead();
    }

    /**
     * The list ends before a gap with batches of the partition, or holds only that gap.
     */
    private List<SegmentIndex> selectSegments(BatchQuery query) {
        List<SegmentIndex> segments = index.getSegments();
        int ordinal = query.ordinal();
        int firstIndex = findFirstSegmentIndex(query);
        List<SegmentIndex> selected = new ArrayList<>();
        long byteCount = 0;
        for (int segmentIndex = firstIndex; segmentIndex < segments.size(); segmentIndex++) {
            SegmentIndex segment = segments.get(segmentIndex);
            if (segment.isGap()) {
                long startOffset = segmentIndex == 0
                        ? index.getStartOffset(ordinal)
                        : segments.get(segmentIndex - 1).getEndBounds().getEndOffset(ordinal);
                if (segment.getEndBounds().getEndOffset(ordinal) > startOffset) {
                    return selected.isEmpty() ? List.of(segment) : selected;
                }
            }
            if (segment.getBatchCount(ordinal) == 0) {
                continue;
            }
            byteCount +=
                    selected.isEmpty() ? estimateSelectedBytes(query, segmentIndex) : segment.getByteCount(ordinal);
            selected.add(segment);
            if (byteCount >= query.maxBytes() || selected.size() == MAX_SEGMENTS_PER_READ) {
                break;
            }
        }
        return selected;
    }

    /** For the segment in which the query starts. It saves the read of the next segment's run, which may be large. */
    private long estimateSelectedBytes(BatchQuery query, int segmentIndex) {
        SegmentIndex segment = index.getSegments().get(segmentIndex);
        long startOffset = index.getStartBounds(segmentIndex).getEndOffset(query.ordinal());
        long endOffset = segment.getEndBounds().getEndOffset(query.ordinal());
        double share =
                (double) (endOffset - Math.max(startOffset, query.offset())) / (double) (endOffset - startOffset);
        return query.afterTimestampMs() == Long.MIN_VALUE ? (long) (share * segment.getByteCount(query.ordinal())) : 0;
    }

    private static List<StoredBatch> selectBatches(BatchQuery query, List<BatchRun> runs) {
        List<StoredBatch> batches = new ArrayList<>();
        long byteCount = 0;
        for (BatchRun run : runs) {
            for (int batchIndex = run.findFirstIndex(query); batchIndex < run.batchCount(); batchIndex++) {
                StoredBatch batch = run.getBatch(batchIndex);
                byteCount += batch.size();
                if (batch.timestampMs() > query.maxTimestampMs()
                        || (byteCount > query.maxBytes() && !batches.isEmpty())) {
                    return batches;
                }
                batches.add(batch);
            }
        }
        return batches;
    }

    /** Yields null for null {@code batches}. */
    public void readData(@Nullable List<StoredBatch> batches, Consumer<@Nullable Result> callback) {
        if (batches == null || batches.isEmpty()) {
            callback.accept(batches == null ? null : NO_BATCHES);
            return;
        }
        long[] positions = new long[batches.size()];
        int[] sizes = new int[batches.size()];
        for (int batchIndex = 0; batchIndex < positions.length; batchIndex++) {
            positions[batchIndex] = batches.get(batchIndex).position();
            sizes[batchIndex] = batches.get(batchIndex).size();
        }
        StoredBatch lastBatch = batches.get(batches.size() - 1);
        if (log.isCached(positions[0])) {
            callback.accept(new Result(log.copyCachedRanges(positions, sizes), lastBatch));
            return;
        }
        log.readRanges(positions, sizes, data -> {
            if (data == null) {
                callback.accept(null);
            } else if (verifyBatches(batches, data)) {
                callback.accept(new Result(data, lastBatch));
            } else {
                data.release();
                callback.accept(null);
            }
        });
    }

    /** Checks the batch checksum, and compares the fields before it with the index. */
    private boolean verifyBatches(List<StoredBatch> batches, ByteBuf data) {
        int start = data.readerIndex();
        for (StoredBatch batch : batches) {
            if (data.getLong(start + RecordBatches.BASE_OFFSET_OFFSET) != batch.baseOffset()
                    || RecordBatches.getSize(data, start) != batch.size()
                    || data.getInt(start + RecordBatches.LEADER_EPOCH_OFFSET) != NO_LEADER_EPOCH
                    || data.getByte(start + RecordBatches.MAGIC_OFFSET) != RecordBatches.MAGIC
                    || data.getInt(start + RecordBatches.CRC_OFFSET) != RecordBatches.computeCrc(data, start)) {
                log.reportDamage(batch.position());
                return false;
            }
            start += batch.size();
        }
        return true;
    }
}
