package dev.gangway.localrun.sort;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import java.util.Arrays;
import java.util.List;

/**
 * A cursor over several sources in time order, by a tournament tree. Among equal times, an earlier source comes first.
 *
 * <p>Node 1 is the root, and node {@code leafCount + i} is source i. Each node has the time and the source of the first
 * record below it.
 */
public final class RecordMerger {
    /** Above every record's time. Subtracting one does not overflow. */
    private static final long END_TIME = 1L << 62;

    private final List<? extends RecordBlocks.Source> sources;
    private final int leafCount;
    private final long[] nodeTimes;
    private final int[] nodeSources;

    /** For each source: its block, the offset of its current record, and the block's length. */
    private final byte[][] arrays;

    private final int[] offsets;
    private final int[] limits;

    /** Starts at the first record. */
    public RecordMerger(List<? extends RecordBlocks.Source> sources) {
        this.sources = sources;
        leafCount = Integer.highestOneBit(Math.max(1, 2 * sources.size() - 1));
        nodeTimes = new long[2 * leafCount];
        nodeSources = new int[2 * leafCount];
        arrays = new byte[sources.size()][];
        offsets = new int[sources.size()];
        limits = new int[sources.size()];
        Arrays.fill(nodeTimes, END_TIME);
        for (int source = 0; source < sources.size(); source++) {
            updateTree(source, readBlock(source));
        }
    }

    public boolean hasRecord() {
        return nodeTimes[1] != END_TIME;
    }

    public long getTime() {
        return nodeTimes[1];
    }

    public byte[] getArray() {
        return arrays[nodeSources[1]];
    }

    /** The offset of the record's time. */
    public int getOffset() {
        return offsets[nodeSources[1]];
    }

    public int getLength() {
        return Bytes.getInt(getArray(), getOffset() - Integer.BYTES);
    }

    public void moveToNext() {
        int source = nodeSources[1];
        int offset = offsets[source] + getLength() + Integer.BYTES;
        offsets[source] = offset;
        long time = offset < limits[source] ? Bytes.getLong(arrays[source], offset) : readBlock(source);
        if (time != nodeTimes[1]) {
            updateTree(source, time);
        }
    }

    /** Writes the remaining records to {@code sink}. */
    void drainTo(RecordBlocks.Sink sink) {
        ByteWriter block = new ByteWriter(0);
        for (; hasRecord(); moveToNext()) {
            RecordBlocks.appendRecord(block, getArray(), getOffset(), getLength());
            if (block.getLength() >= RecordBlocks.BLOCK_BYTES) {
                block = sink.writeBlock(block);
            }
        }
        sink.writeBlock(block);
    }

    /** Returns the time of the block's first record. */
    private long readBlock(int source) {
        ByteWriter block = sources.get(source).readBlock();
        if (block == null) {
            arrays[source] = new byte[0];
            return END_TIME;
        }
        arrays[source] = block.getArray();
        offsets[source] = Integer.BYTES;
        limits[source] = block.getLength();
        return Bytes.getLong(block.getArray(), Integer.BYTES);
    }

    /** Uses masks, since a branch on the order of two times would be unpredictable. */
    private void updateTree(int source, long time) {
        for (int node = leafCount + source; node > 1; node >>>= 1) {
            nodeTimes[node] = time;
            nodeSources[node] = source;
            long difference = nodeTimes[node ^ 1] - time;
            // All ones if the sibling wins. It is the left one, and wins a tie, if this node is odd.
            long siblingMask = (difference - (node & 1)) >> (Long.SIZE - 1);
            time += difference & siblingMask;
            source += (nodeSources[node ^ 1] - source) & (int) siblingMask;
        }
        nodeTimes[1] = time;
        nodeSources[1] = source;
    }
}
