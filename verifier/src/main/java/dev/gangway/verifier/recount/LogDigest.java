package dev.gangway.verifier.recount;

import dev.gangway.verifier.format.Hashes;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A count, an order-independent checksum of (offset, value), and the offsets for each block of 16,384 offsets of a topic.
 * The load generator digests acknowledgements and the recount digests the log, so a lost or replaced record shows as a
 * difference. Not thread-safe.
 */
public final class LogDigest {
    private static final int BLOCK_SHIFT = 14;
    private static final int BLOCK_SIZE = 1 << BLOCK_SHIFT;

    /** {@code offsetRuns} is the result of {@link OffsetRuns#encodeRuns}, or null if the offsets are unknown. */
    public record Block(
            int partition,
            long firstOffset,
            long recordCount,
            long checksum,
            @Nullable String offsetRuns) {}

    /** Reads a part of the digested topic again. */
    public interface RangeReader {
        /** Returns false if retention has deleted {@code startOffset}. {@code endOffset} is exclusive. */
        boolean readRange(int partition, long startOffset, long endOffset, Consumer<LogRecord> handler);
    }

    private static final class Totals {
        long recordCount;
        long checksum;

        @Nullable
        OffsetRuns offsets = new OffsetRuns();
    }

    private final Long2ObjectOpenHashMap<Totals> totalsByLocation = new Long2ObjectOpenHashMap<>();
    private final long maxRunCount;
    /** Of the runs that {@link #addBlocks} has added and kept. */
    private long runCount;

    public LogDigest() {
        this(Long.MAX_VALUE);
    }

    /** Beyond {@code maxRunCount} runs of offsets, {@link #addBlocks} keeps only the counts and checksums. */
    public LogDigest(long maxRunCount) {
        this.maxRunCount = maxRunCount;
    }

    public void addRecord(int partition, long offset, long valueHash) {
        Totals totals = addTotals(partition, offset & -BLOCK_SIZE, 1, Hashes.hashPair(offset, valueHash));
        if (totals.offsets != null) {
            totals.offsets.addRun((int) offset & (BLOCK_SIZE - 1), 1);
        }
    }

    public void addBlocks(List<Block> blocks) {
        for (Block block : blocks) {
            Totals totals = addTotals(block.partition(), block.firstOffset(), block.recordCount(), block.checksum());
            OffsetRuns offsets = totals.offsets;
            runCount -= offsets == null ? 0 : offsets.countRuns();
            if (totals.recordCount >= BLOCK_SIZE) {
                offsets = new OffsetRuns();
                offsets.addRun(0, BLOCK_SIZE);
            } else if (offsets == null || block.offsetRuns() == null || runCount >= maxRunCount) {
                offsets = null;
            } else {
                offsets.addEncodedRuns(block.offsetRuns());
            }
            runCount += offsets == null ? 0 : offsets.countRuns();
            totals.offsets = offsets;
        }
    }

    /** In the order of partitions and offsets. */
    public List<Block> listBlocks() {
        return totalsByLocation.long2ObjectEntrySet().stream()
                .map(entry -> {
                    Totals totals = entry.getValue();
                    return new Block(
                            Locations.getPartition(entry.getLongKey()),
                            Locations.getOffset(entry.getLongKey()),
                            totals.recordCount,
                            totals.checksum,
                            totals.offsets == null ? null : totals.offsets.encodeRuns());
                })
                .sorted(Comparator.comparingInt(Block::partition).thenComparingLong(Block::firstOffset))
                .toList();
    }

    /**
     * Reports each block of {@code acknowledged} that the log contradicts or cannot confirm, and returns the number of
     * confirmed records. {@code reader} reads the blocks again that also hold unacknowledged records.
     */
    long confirmAcknowledged(LogDigest acknowledged, String topic, RangeReader reader, Violations violations) {
        long confirmedCount = 0;
        for (Block block : acknowledged.listBlocks()) {
            Totals totals = getTotals(block);
            Totals stored = totals.recordCount > block.recordCount() ? readAcknowledgedOffsets(block, reader) : totals;
            Supplier<String> records = () -> block.recordCount() + " acknowledged records of partition="
                    + block.partition() + " in the block from offset=" + block.firstOffset();
            if (stored == null) {
                violations.addViolation(
                        Violation.UNVERIFIABLE_ACKNOWLEDGED_RECORD,
                        topic,
                        () -> "the " + records.get() + " are among other records, and "
                                + (block.offsetRuns() == null
                                        ? "the load report lacks their offsets"
                                        : "retention has deleted them"));
            } else if (stored.recordCount == block.recordCount() && stored.checksum == block.checksum()) {
                confirmedCount += block.recordCount();
            } else {
                violations.addViolation(
                        Violation.LOST_ACKNOWLEDGED_RECORD,
                        topic,
                        () -> "the " + records.get() + " differ from the " + stored.recordCount + " stored ones");
            }
        }
        return confirmedCount;
    }

    /** The totals of the log's records at the offsets of {@code block}; null if the offsets or the records are unavailable. */
    private static @Nullable Totals readAcknowledgedOffsets(Block block, RangeReader reader) {
        if (block.offsetRuns() == null) {
            return null;
        }
        BitSet offsets = OffsetRuns.decodeOffsets(block.offsetRuns());
        long firstOffset = block.firstOffset();
        LogDigest selected = new LogDigest();
        boolean isRetained = reader.readRange(
                block.partition(), firstOffset + offsets.nextSetBit(0), firstOffset + offsets.length(), record -> {
                    if (offsets.get((int) (record.offset() - firstOffset))) {
                        selected.addRecord(
                                record.partition(),
                                record.offset(),
                                record.value() == null ? 0 : Hashes.hashValue(record.value()));
                    }
                });
        return isRetained ? selected.getTotals(block) : null;
    }

    private Totals getTotals(Block block) {
        return totalsByLocation.getOrDefault(
                Locations.packLocation(block.partition(), block.firstOffset()), new Totals());
    }

    private Totals addTotals(int partition, long firstOffset, long recordCount, long checksum) {
        Totals totals =
                totalsByLocation.computeIfAbsent(Locations.packLocation(partition, firstOffset), key -> new Totals());
        totals.recordCount += recordCount;
        totals.checksum += checksum;
        return totals;
    }
}
