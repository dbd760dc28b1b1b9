package dev.gangway.peers;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** An open-addressing set of 128-bit ids. An entry is (idHigh, idLow, eventTime), and eventTime 0 marks an empty one. */
final class IdTable {
    static final int ENTRY_LENGTH = 3;
    private static final float LOAD_FACTOR = 0.7f;

    private long[] entries = new long[16 * ENTRY_LENGTH];
    private int idCount;

    /** Returns false if the id is present. A resize deletes the ids whose eventTime is below {@code minEventTime}. */
    boolean addId(long idHigh, long idLow, long eventTime, long minEventTime) {
        if (idCount > LOAD_FACTOR * entries.length / ENTRY_LENGTH) {
            resizeTable(minEventTime);
        }
        int mask = entries.length / ENTRY_LENGTH - 1;
        for (int index = (int) HashCommon.mix(idLow) & mask; ; index = index + 1 & mask) {
            int offset = index * ENTRY_LENGTH;
            if (entries[offset + 2] == 0) {
                entries[offset] = idHigh;
                entries[offset + 1] = idLow;
                entries[offset + 2] = eventTime;
                idCount++;
                return true;
            }
            if (entries[offset] == idHigh && entries[offset + 1] == idLow) {
                return false;
            }
        }
    }

    long[] copyEntries(long minEventTime) {
        LongArrayList retained = new LongArrayList(idCount * ENTRY_LENGTH);
        for (int offset = 0; offset < entries.length; offset += ENTRY_LENGTH) {
            if (entries[offset + 2] >= Math.max(minEventTime, 1)) {
                retained.addElements(retained.size(), entries, offset, ENTRY_LENGTH);
            }
        }
        retained.trim();
        return retained.elements();
    }

    private void resizeTable(long minEventTime) {
        long[] retained = copyEntries(minEventTime);
        entries = new long[HashCommon.arraySize(retained.length / ENTRY_LENGTH + 8, LOAD_FACTOR * 0.75f) * ENTRY_LENGTH];
        idCount = 0;
        for (int offset = 0; offset < retained.length; offset += ENTRY_LENGTH) {
            addId(retained[offset], retained[offset + 1], retained[offset + 2], minEventTime);
        }
    }
}
