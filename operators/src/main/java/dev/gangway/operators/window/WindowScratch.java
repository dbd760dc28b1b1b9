package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.state.ChangelogReader;
import dev.gangway.operators.state.PagePrefetcher;
import java.util.ArrayList;
import java.util.List;

/** Buffers that all window key groups of a thread share. Each looks them up once: under C1 that is a native call. */
final class WindowScratch {
    private static final ThreadLocal<WindowScratch> CURRENT = ThreadLocal.withInitial(WindowScratch::new);

    final ChangelogReader reader = new ChangelogReader();
    final RecordBatchWriter rows = new RecordBatchWriter();
    final ByteWriter onTimeEntries = new ByteWriter(0);
    final ByteWriter lateEntries = new ByteWriter(0);
    final ByteWriter tuple = new ByteWriter(0);
    final ByteWriter snapshotChunk = new ByteWriter(0);
    final int[] prefetchTargets = new int[3 * EntryBlock.CAPACITY];
    final PagePrefetcher prefetcher = new PagePrefetcher(EntryBlock.CAPACITY);
    final long[] prefetchWords = new long[EntryBlock.CAPACITY];

    /** For each key that is due for a row at the current window end, its slot's word and last known index. */
    long[] markedSlots = new long[2 * EntryBlock.CAPACITY];

    private final List<EntryBlock> blocks = new ArrayList<>();

    private long[] segmentCopy = new long[0];

    private WindowScratch() {}

    /** The result may be longer, and is valid until the next call. */
    long[] copySegment(long[] segment) {
        if (segmentCopy.length < segment.length) {
            segmentCopy = new long[segment.length];
        }
        System.arraycopy(segment, 0, segmentCopy, 0, segment.length);
        return segmentCopy;
    }

    static WindowScratch getCurrent() {
        return CURRENT.get();
    }

    /** Each cursor of a key group has its own {@code index}. */
    EntryBlock getBlock(int index) {
        while (blocks.size() <= index) {
            blocks.add(new EntryBlock());
        }
        return blocks.get(index);
    }
}
