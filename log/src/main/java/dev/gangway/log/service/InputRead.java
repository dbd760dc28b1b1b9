package dev.gangway.log.service;

import dev.gangway.log.input.ReadClock;
import dev.gangway.log.partition.BatchQuery;
import dev.gangway.log.partition.ShardIndex;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.partition.StoredBatch;
import dev.gangway.log.partition.StoredBatchReader.EventRange;
import dev.gangway.log.replication.Leader;
import dev.gangway.log.storage.ResultCollector;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.FetchStreams;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.LogRequest.FetchInput;
import dev.gangway.protocol.log.LogRequest.InputPosition;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.LogResponse.InputPartition;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Builds one response to a {@link FetchInput} within its reservation.
 *
 * <ol>
 *   <li>Look up the batches and events of the partitions in the index, lowest clock first, in groups of growing size.
 *   <li>Include each partition whose batches and events still fit. The first one is included whatever its size, so every
 *       response advances the partition that holds the reader's watermark. No further group follows one that does not fit.
 *   <li>Resize the reservation to the included bytes, and only then read the batches.
 * </ol>
 *
 * <p>A partition that is not included keeps its requested offset and clock, and states no read clock. So no watermark
 * passes a batch or an event that the response leaves out.
 */
final class InputRead {
    /** A reader decodes each partition's copy of an event into an object. */
    private static final int EVENT_BYTES = 64;

    /** Exceeded by the events of one time, since a clock cannot lie between them. */
    private static final int MAX_EVENTS_PER_PARTITION = 256;

    private static final int FIRST_GROUP_SIZE = 64;

    /** Each group may read events from the disk. */
    private static final int MAX_GROUP_COUNT = 32;

    private static final EventRange OUTPUT_EVENTS = new EventRange(List.of(), Long.MAX_VALUE);

    private final Leader leader;
    private final ShardStore store;
    private final ShardIndex index;
    private final FetchInput request;
    private final boolean output;
    private final long readClockMs;
    private final WorkerReads.Read read;
    private final FetchStreams streams;

    /** In the order of the request. */
    private final List<Part> parts = new ArrayList<>();

    private final List<Part> partsByClock;
    private final int maxBytes;

    /** The reserved fraction of the bytes that the positions request. */
    private final double grantedFraction;

    private int nextIndex;
    private int groupCount;
    private int groupSize = FIRST_GROUP_SIZE;
    private long includedBytes;
    private boolean full;

    /** One position of the request, and what the response has of it. */
    private static final class Part {
        final InputPosition position;
        final int ordinal;
        List<StoredBatch> batches = List.of();
        InputPartition description;

        Part(InputPosition position, int ordinal, long endOffset) {
            this.position = position;
            this.ordinal = ordinal;
            long clockMs = position.clockMs();
            description = new InputPartition(
                    position.partition(), 0, clockMs, Math.min(clockMs, Watermarks.MIN), endOffset, List.of());
        }
    }

    private record Selection(InputPartition description, List<StoredBatch> batches) {}

    /** The positions of {@code request} must be in range. See {@link InputRequests} for the clocks. */
    InputRead(
            Leader leader,
            FetchInput request,
            boolean output,
            long readClockMs,
            WorkerReads.Read read,
            FetchStreams streams) {
        this.leader = leader;
        this.request = request;
        this.output = output;
        this.readClockMs = readClockMs;
        this.read = read;
        this.streams = streams;
        store = leader.getStore();
        index = store.getIndex();
        for (InputPosition position : request.positions()) {
            int ordinal = store.getState().getPartitions().findOrdinal(request.topicId(), position.partition());
            parts.add(new Part(position, ordinal, index.getEndOffset(ordinal)));
        }
        partsByClock = new ArrayList<>(parts);
        partsByClock.sort(Comparator.comparingLong(part -> part.position.clockMs()));
        maxBytes = read.getReservedBytes();
        grantedFraction = Math.min(1, (double) maxBytes / Math.max(1, sumRequestedBytes(request)));
    }

    static int sumRequestedBytes(FetchInput request) {
        int byteCount = 0;
        for (InputPosition position : request.positions()) {
            byteCount += getRequestedBytes(request, position);
        }
        return byteCount;
    }

    private static int getRequestedBytes(FetchInput request, InputPosition position) {
        return Math.max(
                0,
                Math.min(
                        position.maxBytes(),
                        WorkerReads.MAX_RESPONSE_BYTES / request.positions().size()));
    }

    void selectNextGroup() {
        if (full || nextIndex == parts.size() || groupCount++ == MAX_GROUP_COUNT) {
            readBatches();
            return;
        } else if (output) {
            selectGroup(OUTPUT_EVENTS);
            return;
        }
        long afterMs = partsByClock.get(nextIndex).position.clockMs();
        long gapClockMs = index.findGapClockMs(afterMs);
        if (gapClockMs <= afterMs) {
            store.getReader().reportGapRead();
            read.fail();
            return;
        }
        store.getReader().readEvents(afterMs, MAX_EVENTS_PER_PARTITION, range -> {
            if (range == null) {
                read.fail();
            } else {
                selectGroup(new EventRange(range.events(), Math.min(gapClockMs, range.throughMs())));
            }
        });
    }

    /** The group has the next partitions that {@code range} can advance, or all if it ends at the committed clock. */
    private void selectGroup(EventRange range) {
        boolean reachesCommit = range.throughMs() == index.getClockMs();
        int firstIndex = nextIndex++;
        while (nextIndex < Math.min(parts.size(), firstIndex + groupSize)
                && (reachesCommit || partsByClock.get(nextIndex).position.clockMs() < range.throughMs())) {
            nextIndex++;
        }
        List<Part> group = partsByClock.subList(firstIndex, nextIndex);
        groupSize = Math.max(groupSize, 2 * group.size());
        ResultCollector<Selection> collector = new ResultCollector<>(group.size(), selection -> {}, selections -> {
            if (selections == null) {
                read.fail();
                return;
            }
            for (int partIndex = 0; partIndex < group.size(); partIndex++) {
                includePart(group.get(partIndex), selections.get(partIndex));
            }
            selectNextGroup();
        });
        for (int partIndex = 0; partIndex < group.size(); partIndex++) {
            int resultIndex = partIndex;
            Part part = group.get(partIndex);
            if (isTrimmed(part)) {
                collector.setResult(resultIndex, null);
                continue;
            }
            long endOffset = index.getEndOffset(part.ordinal);
            int partBytes = (int) (grantedFraction * getRequestedBytes(request, part.position));
            BatchQuery query =
                    new BatchQuery(part.ordinal, part.position.offset(), Long.MIN_VALUE, range.throughMs(), partBytes);
            store.getReader()
                    .locateBatches(
                            query,
                            batches -> collector.setResult(
                                    resultIndex,
                                    batches == null
                                            ? null
                                            : describeBatches(
                                                    part.position, batches, endOffset, range, reachesCommit)));
        }
    }

    /** A trim may have passed the offset during a read of the index. */
    private boolean isTrimmed(Part part) {
        return part.position.offset() < index.getStartOffset(part.ordinal);
    }

    private Selection describeBatches(
            InputPosition position,
            List<StoredBatch> batches,
            long endOffset,
            EventRange range,
            boolean reachesCommit) {
        int byteCount = StoredBatch.sumSizes(batches);
        boolean isAtEnd = findNextOffset(position, batches) >= endOffset;
        if (output) {
            long clockMs = isAtEnd ? request.minClockMs() : position.clockMs();
            return new Selection(
                    new InputPartition(position.partition(), byteCount, clockMs, endOffset, List.of()), batches);
        }
        // Without a batch, the next one is absent or after the range.
        long clockMs = batches.isEmpty() || isAtEnd
                ? range.throughMs()
                : batches.get(batches.size() - 1).timestampMs();
        long minReadClockMs = Math.max(clockMs - ReadClock.MAX_LAG_MS, reachesCommit && isAtEnd ? readClockMs : 0);
        List<LogEvent> events = range.selectEvents(position.clockMs(), clockMs);
        return new Selection(
                new InputPartition(position.partition(), byteCount, clockMs, minReadClockMs, endOffset, events),
                batches);
    }

    private static long findNextOffset(InputPosition position, List<StoredBatch> batches) {
        return batches.isEmpty()
                ? position.offset()
                : batches.get(batches.size() - 1).endOffset();
    }

    private void includePart(Part part, Selection selection) {
        long byteCount = selection.description.byteCount()
                + (long) EVENT_BYTES * selection.description.events().size();
        if (includedBytes > 0 && byteCount > 0 && includedBytes + byteCount > maxBytes) {
            full = true;
        } else {
            includedBytes += byteCount;
            part.description = selection.description;
            part.batches = selection.batches;
        }
    }

    private void readBatches() {
        if (!read.resize(Math.toIntExact(includedBytes))) {
            return;
        } else if (parts.isEmpty()) {
            sendResponse(List.of());
            return;
        }
        ResultCollector<ByteBuf> collector = new ResultCollector<>(parts.size(), ByteBuf::release, payloads -> {
            if (payloads == null) {
                read.fail();
            } else {
                sendResponse(payloads);
            }
        });
        for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
            int resultIndex = partIndex;
            Part part = parts.get(partIndex);
            store.getReader()
                    .readData(
                            isTrimmed(part) ? null : part.batches,
                            result -> collector.setResult(resultIndex, result == null ? null : result.data()));
        }
    }

    private void sendResponse(List<ByteBuf> payloads) {
        List<InputPartition> descriptions = new ArrayList<>(parts.size());
        List<InputPosition> ends = new ArrayList<>(parts.size());
        for (Part part : parts) {
            descriptions.add(part.description);
            ends.add(new InputPosition(
                    part.position.partition(),
                    findNextOffset(part.position, part.batches),
                    part.description.clockMs(),
                    0));
        }
        streams.recordEnds(request.streamId(), ends);
        read.finish(
                new LogResponse.Input(
                        request.requestId(), request.positions(), descriptions, leader.findCommittedPosition()),
                payloads);
    }
}
