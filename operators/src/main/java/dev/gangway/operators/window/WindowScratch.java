package dev.gangway.operators.window;

import dev.gangway.operators.state.ChangelogReader;
import java.util.Arrays;

/** Buffers that all window key groups of a thread share. Each looks them up once: under C1 that is a native call. */
final class WindowScratch {
    private static final ThreadLocal<WindowScratch> CURRENT = ThreadLocal.withInitial(WindowScratch::new);

    final ChangelogReader entry = new ChangelogReader();
    final EntryBatch batch = new EntryBatch();
    final CountRowWriter rowWriter = new CountRowWriter();

    /** The records that are due for a row at the current window end. */
    int[] markedAddresses = new int[EntryBatch.CAPACITY];

    private WindowScratch() {}

    static WindowScratch getCurrent() {
        return CURRENT.get();
    }

    /** {@code index} is at most one above the largest earlier one. */
    void setMarkedAddress(int index, int address) {
        if (index == markedAddresses.length) {
            markedAddresses = Arrays.copyOf(markedAddresses, 2 * index);
        }
        markedAddresses[index] = address;
    }
}
