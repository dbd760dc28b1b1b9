package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.Key;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts a key group's totals and late events to the chunks of a snapshot, and back. Chunks are loaded in any order.
 *
 * <p>A chunk starts with the index of its section (byte). All numbers are zigzag varints. The items of each section are:
 *
 * <ol>
 *   <li>in two sections, for inline keys and for the others: a key, its count for each size, and what each {@link Accumulator#writeWords accumulator writes}.
 *       A key with a long queue has several items, which repeat everything else;
 *   <li>for each distinct count, in a section of its own: a key, a value, and the pair's count for each size;
 *   <li>in the last section: the time of late events, their number, and their key or tuple.
 * </ol>
 */
final class SnapshotCodec {
    private static final int KEY_SECTION_COUNT = 2;

    private final WindowTotals totals;
    private final LateEntryIndex lateEntries;
    private final List<DistinctAccumulator> distinctCounts;

    /** The table of each section but the last. */
    private final List<KeyTable> tables = new ArrayList<>();

    SnapshotCodec(WindowTotals totals, LateEntryIndex lateEntries) {
        this.totals = totals;
        this.lateEntries = lateEntries;
        AggregateTable aggregates = totals.getAggregates();
        distinctCounts = aggregates == null ? List.of() : aggregates.listDistinctCounts();
        tables.addAll(totals.listTables());
        distinctCounts.forEach(distinct -> tables.add(distinct.getPairs()));
    }

    long[] listTableSizes() {
        return tables.stream().mapToLong(KeyTable::getKeyCount).toArray();
    }

    /** Reads a state that does not change meanwhile. */
    final class Encoder {
        private final ByteWriter chunk = WindowScratch.getCurrent().snapshotChunk;
        private final List<KeyTable.SlotCursor> slotsBySection =
                tables.stream().map(table -> table.new SlotCursor()).toList();
        private final LateEntryIndex.SumEncoder lateSums;
        private int section;

        /** The next part of the current key, or 0 if it is complete. */
        private int partIndex;

        private long byteCount;

        /** Late events before {@code windowStart} are left out. */
        Encoder(long windowStart) {
            lateSums = lateEntries.new SumEncoder(windowStart);
        }

        /** The size of the chunks so far. */
        long getByteCount() {
            return byteCount;
        }

        /** A chunk ends with the item that takes it beyond the positive {@code targetBytes}. Returns null after the last chunk. */
        byte @Nullable [] encodeChunk(int targetBytes) {
            for (; section <= tables.size(); section++) {
                chunk.clear();
                chunk.writeByte(section);
                boolean hasMore = true;
                while (hasMore && chunk.getLength() <= targetBytes) {
                    hasMore = section < tables.size() ? writeSlot() : lateSums.writeNextSum(chunk);
                }
                if (chunk.getLength() > 1) {
                    byteCount += chunk.getLength();
                    return chunk.toByteArray();
                }
            }
            return null;
        }

        private boolean writeSlot() {
            KeyTable.SlotCursor slots = slotsBySection.get(section);
            if (partIndex == 0 && !slots.moveToNextSlot()) {
                return false;
            } else if (section < KEY_SECTION_COUNT) {
                partIndex = totals.writeKeyAndTotals(slots.segment, slots.index, partIndex, chunk) ? partIndex + 1 : 0;
            } else {
                distinctCounts
                        .get(section - KEY_SECTION_COUNT)
                        .writePair(slots.segment[slots.index], tables.get(KEY_SECTION_COUNT - 1), chunk);
            }
            return true;
        }
    }

    /** {@code tableSizes} is the snapshot's {@link #listTableSizes}. */
    void loadChunk(byte[] chunk, long[] tableSizes) {
        for (int index = 0; index < tableSizes.length; index++) {
            tables.get(index).reserveKeys(tableSizes[index]);
        }
        ByteReader input = new ByteReader().wrapArray(chunk, 0, chunk.length);
        for (int section = input.readByte(); input.getRemaining() > 0; ) {
            if (section == tables.size()) {
                loadLateEvents(input);
            } else {
                loadKey(section, input);
            }
        }
    }

    private void loadKey(int section, ByteReader input) {
        byte[] array = input.getArray();
        int keyOffset = skipKey(input);
        if (section < KEY_SECTION_COUNT) {
            totals.readTotals(array, keyOffset, input);
        } else {
            distinctCounts
                    .get(section - KEY_SECTION_COUNT)
                    .readPair(totals.createKey(array, keyOffset), skipKey(input), input);
        }
    }

    private void loadLateEvents(ByteReader input) {
        long eventTime = input.readZigzag();
        long eventCount = input.readZigzag();
        for (int offset = skipKey(input); eventCount > 0; eventCount--) {
            lateEntries.addEvent(eventTime, input.getArray(), offset);
        }
    }

    private static int skipKey(ByteReader input) {
        return input.skipBytes(Key.getEncodedLength(input.getArray(), input.getPosition()));
    }
}
