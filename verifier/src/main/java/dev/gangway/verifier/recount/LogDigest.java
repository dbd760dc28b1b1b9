package dev.gangway.verifier.recount;

import dev.gangway.verifier.format.Hashes;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/**
 * A count and an order-independent checksum of (offset, value) for each block of 16,384 offsets of a topic. The load
 * generator digests acknowledgements and the recount digests the log, so a lost or replaced record shows as a
 * difference. Not thread-safe.
 */
public final class LogDigest {
    private static final int BLOCK_SHIFT = 14;

    public record Block(int partition, long firstOffset, long recordCount, long checksum) {}

    private static final class Totals {
        long recordCount;
        long checksum;
    }

    private final Long2ObjectOpenHashMap<Totals> totalsByLocation = new Long2ObjectOpenHashMap<>();

    public void addRecord(int partition, long offset, long valueHash) {
        addTotals(partition, offset >>> BLOCK_SHIFT << BLOCK_SHIFT, 1, Hashes.hashPair(offset, valueHash));
    }

    public void addBlocks(List<Block> blocks) {
        blocks.forEach(
                block -> addTotals(block.partition(), block.firstOffset(), block.recordCount(), block.checksum()));
    }

    public List<Block> listBlocks() {
        return totalsByLocation.long2ObjectEntrySet().stream()
                .map(entry -> new Block(
                        Locations.getPartition(entry.getLongKey()),
                        Locations.getOffset(entry.getLongKey()),
                        entry.getValue().recordCount,
                        entry.getValue().checksum))
                .toList();
    }

    /**
     * Reports each block of {@code acknowledged} that this digest contradicts. Returns the number of acknowledged
     * records that it confirms; a block that also holds unacknowledged records confirms none.
     */
    long confirmAcknowledged(LogDigest acknowledged, String topic, Violations violations) {
        long confirmedCount = 0;
        for (Block block : acknowledged.listBlocks()) {
            Totals stored = totalsByLocation.getOrDefault(
                    Locations.packLocation(block.partition(), block.firstOffset()), new Totals());
            if (stored.recordCount == block.recordCount() && stored.checksum == block.checksum()) {
                confirmedCount += block.recordCount();
            } else if (stored.recordCount <= block.recordCount()) {
                violations.addViolation(
                        Violation.LOST_ACKNOWLEDGED_RECORD,
                        topic,
                        () -> "the " + stored.recordCount + " records of partition=" + block.partition()
                                + " in the block from offset=" + block.firstOffset() + " differ from the "
                                + block.recordCount() + " acknowledged ones");
            }
        }
        return confirmedCount;
    }

    private void addTotals(int partition, long firstOffset, long recordCount, long checksum) {
        Totals totals =
                totalsByLocation.computeIfAbsent(Locations.packLocation(partition, firstOffset), key -> new Totals());
        totals.recordCount += recordCount;
        totals.checksum += checksum;
    }
}
