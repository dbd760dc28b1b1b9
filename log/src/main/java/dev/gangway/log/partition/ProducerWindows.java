package dev.gangway.log.partition;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One producer's windows, in a hash table by ordinal with linear probing. At least a quarter of its slots is empty. */
final class ProducerWindows {
    private @Nullable SequenceWindow[] slots = new SequenceWindow[2];
    private int windowCount;

    @Nullable
    SequenceWindow findWindow(int ordinal) {
        return slots[findSlot(ordinal)];
    }

    /** The table must have no window for that ordinal. */
    void addWindow(SequenceWindow window) {
        if (4 * ++windowCount > 3 * slots.length) {
            @Nullable SequenceWindow[] oldSlots = slots;
            slots = new SequenceWindow[2 * oldSlots.length];
            forEachWindow(oldSlots, moved -> slots[findSlot(moved.getOrdinal())] = moved);
        }
        slots[findSlot(window.getOrdinal())] = window;
    }

    private int findSlot(int ordinal) {
        int mask = slots.length - 1;
        int hash = ordinal * 0x9E3779B9;
        for (int slot = (hash ^ hash >>> 16) & mask; ; slot = (slot + 1) & mask) {
            SequenceWindow window = slots[slot];
            if (window == null || window.getOrdinal() == ordinal) {
                return slot;
            }
        }
    }

    void forEachWindow(Consumer<SequenceWindow> action) {
        forEachWindow(slots, action);
    }

    private static void forEachWindow(@Nullable SequenceWindow[] table, Consumer<SequenceWindow> action) {
        for (SequenceWindow window : table) {
            if (window != null) {
                action.accept(window);
            }
        }
    }

    int getWindowCount() {
        return windowCount;
    }
}
