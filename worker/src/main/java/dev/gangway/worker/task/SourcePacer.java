package dev.gangway.worker.task;

import static dev.gangway.worker.task.MemberBudget.MIN_FETCH_BYTES;

import dev.gangway.operators.source.InputHistogram;
import dev.gangway.operators.source.PartitionCursor;
import dev.gangway.operators.source.PartitionReader;
import dev.gangway.operators.source.RangeReader;
import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Decides what one member reads next.
 *
 * <p>The member reads up to the <b>read-ahead limit</b>, the time that lies {@link #READ_AHEAD_WINDOWS} of input beyond
 * the job's watermark. It scans each partition whose watermark is below that limit, however many bytes that takes, and
 * reads the deferred records below it again.
 */
final class SourcePacer {
    private static final int READ_AHEAD_WINDOWS = 2;

    /** A response and the next one fit into half of a read-ahead of this many fetches. */
    private static final int MIN_PREFETCH_READ_AHEAD = 4;

    private final List<InputPartition> partitions;
    private final InputHistogram histogram;
    private long epochBytes;
    private long windowBytes;
    private long maxFetchBytes;

    /** One request, with the cursor of each position. It {@code hasBacklog} if it is known to return records, and {@code scansAll} if it has exactly the scan of each partition. It {@code mayPrefetch} if the next request will probably be the same scans. */
    record FetchPlan(
            List<PartitionCursor> cursors,
            List<LogRequest.InputPosition> positions,
            boolean hasBacklog,
            boolean scansAll,
            boolean mayPrefetch) {}

    SourcePacer(List<InputPartition> partitions, InputHistogram histogram, MemberBudget budget) {
        this.partitions = partitions;
        this.histogram = histogram;
        setBudget(budget);
    }

    void setBudget(MemberBudget budget) {
        epochBytes = budget.computeBarrierBytes();
        windowBytes = budget.computeBarrierWindowBytes();
        maxFetchBytes = budget.computeFetchBytes();
    }

    /** Plans a fetch among {@code candidates}. The sizes of scans follow lag, so a backlog drains in time order. */
    FetchPlan planFetch(Collection<InputPartition> candidates) {
        long readAheadBytes =
                Math.min(READ_AHEAD_WINDOWS * windowBytes, BarrierPacer.computeStartWindowBytes(histogram, epochBytes));
        CanonicalPosition readAheadLimit = histogram.findLimit(readAheadBytes);
        long fetchBytes = Math.min(readAheadBytes, maxFetchBytes);
        long scanWatermark = Watermarks.MAX;
        long unscannedCount = 0;
        for (InputPartition partition : partitions) {
            scanWatermark = Math.min(scanWatermark, partition.getReader().getScanWatermark());
            unscannedCount += partition.getUnscannedCount();
        }
        List<PartitionCursor> cursors = new ArrayList<>(candidates.size());
        List<LogRequest.InputPosition> positions = new ArrayList<>(candidates.size());
        List<RangeReader> rangeReaders = new ArrayList<>();
        boolean hasBacklog = false;
        for (InputPartition partition : candidates) {
            PartitionReader reader = partition.getReader();
            RangeReader rangeReader = reader.findRangeReader(readAheadLimit, scanWatermark);
            if (rangeReader != null) {
                rangeReaders.add(rangeReader);
            }
            if (readAheadLimit.isAfter(reader.getScanWatermark(), 0)) {
                double share =
                        Math.max(1.0 / partitions.size(), partition.getUnscannedCount() / (unscannedCount + 1.0));
                long maxBytes = (long) (share * fetchBytes / reader.getCompressionRatio());
                cursors.add(reader);
                positions.add(createPosition(reader, Math.max(MIN_FETCH_BYTES, maxBytes)));
                hasBacklog |= partition.getUnscannedCount() > 0;
            }
        }
        for (RangeReader reader : rangeReaders) {
            long maxBytes = Math.max(MIN_FETCH_BYTES, fetchBytes / rangeReaders.size());
            cursors.add(reader);
            positions.add(createPosition(reader, Math.min(maxBytes, reader.getRemainingBytes())));
        }
        boolean scansAll = rangeReaders.isEmpty() && cursors.size() == candidates.size();
        boolean mayPrefetch = scansAll
                && hasBacklog
                && readAheadBytes >= MIN_PREFETCH_READ_AHEAD * fetchBytes
                && (long) partitions.size() * MIN_FETCH_BYTES <= fetchBytes
                && areScansBefore(candidates, histogram.findLimit(readAheadBytes / 2));
        return new FetchPlan(cursors, positions, hasBacklog || !rangeReaders.isEmpty(), scansAll, mayPrefetch);
    }

    private static boolean areScansBefore(Collection<InputPartition> candidates, CanonicalPosition limit) {
        return candidates.stream()
                .allMatch(partition -> limit.isAfter(partition.getReader().getScanWatermark(), 0));
    }

    private static LogRequest.InputPosition createPosition(PartitionCursor cursor, long maxBytes) {
        return new LogRequest.InputPosition(
                cursor.getPartition(), cursor.getNextOffset(), cursor.getClockMs(), Math.toIntExact(maxBytes));
    }
}
