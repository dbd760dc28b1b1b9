package dev.gangway.operators.window;

import dev.gangway.operators.cold.ColdStore;
import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.EntryCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts a key group's totals and late events to the chunks of a snapshot, and back. Chunks are loaded in any order.
 *
 * <p>A chunk starts with the index of its section (byte). All numbers are zigzag varints. The items of each section are:
 *
 * <ol>
 *   <li>in two sections, for inline keys and for the others: a key, its count for each size, and what each {@link Accumulator#writeWords accumulator writes};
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
        private final ByteWriter chunk = new ByteWriter(1024);
        private int section;
        private int directoryIndex;
        private long lateTime;

        /** Late events before {@code windowStart} are left out. */
        Encoder(long windowStart) {
            lateTime = lateEntries.findEventTime(windowStart);
        }

        /** Returns null after the last chunk. */
        byte @Nullable [] encodeChunk() {
            for (; section <= tables.size(); section++, directoryIndex = 0) {
                chunk.clear();
                chunk.writeByte(section);
                boolean hasMore = true;
                while (hasMore && chunk.getLength() < ColdStore.CHUNK_BYTES / 2) {
                    hasMore = section < tables.size() ? writeSegment() : writeLateEvents();
                }
                if (chunk.getLength() > 1) {
                    return chunk.toByteArray();
                }
            }
            return null;
        }

        private boolean writeSegment() {
            int start = directoryIndex;
            directoryIndex = tables.get(section)
                    .visitSegment(start, section < KEY_SECTION_COUNT ? this::writeKey : this::writePair);
            return directoryIndex > start;
        }

        private void writeKey(long[] segment, int index) {
            totals.writeKeyAndTotals(segment, index, chunk);
        }

        private void writePair(long[] segment, int index) {
            distinctCounts
                    .get(section - KEY_SECTION_COUNT)
                    .writePair(segment[index], tables.get(KEY_SECTION_COUNT - 1), chunk);
        }

        private boolean writeLateEvents() {
            if (lateTime == EntryCursor.END_TIME) {
                return false;
            }
            lateEntries.visitSums(lateTime, lateTime + 1, (block, array, eventTime) -> {
                for (int index = 0; index < block.entryCount; index++) {
                    chunk.writeZigzag(eventTime);
                    chunk.writeZigzag(block.increments[index]);
                    chunk.writeBytes(array, block.offsets[index], Key.getEncodedLength(array, block.offsets[index]));
                }
            });
            lateTime = lateEntries.findEventTime(lateTime + 1);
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
