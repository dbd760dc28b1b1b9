package dev.gangway.operators.window;

import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.SegmentedHashTable;

/**
 * Finds the {@link CountRecords} address of a key, which is the payload of its slot. A record and its slot exist
 * exactly while an entry refers to the record.
 */
final class KeyIndex extends SegmentedHashTable {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int NO_ADDRESS = -1;
    private static final int PROBE_LENGTH = 4;

    private final CountRecords records;
    private long keyCount;

    KeyIndex(CountRecords records, MemoryAccount memory) {
        super(memory);
        this.records = records;
    }

    static int computeHash(long[] key, int keyStart, int keyEnd) {
        long hash = key[keyStart] * HASH_MULTIPLIER;
        for (int index = keyStart + 1; index < keyEnd; index++) {
            hash = (hash ^ (hash >>> Integer.SIZE) ^ key[index]) * HASH_MULTIPLIER;
        }
        return truncateHash((int) (((hash ^ (hash >>> Integer.SIZE)) * HASH_MULTIPLIER) >>> Integer.SIZE));
    }

    /** Sets the address of each entry of {@code batch}, and adds a reference to that record, which may be new. */
    void acquireRecords(EntryBatch batch) {
        int entryCount = batch.entryCount;
        prefetchSlots(batch.hashes, 0, entryCount, PROBE_LENGTH);
        int candidateCount = 0;
        for (int index = 0; index < entryCount; index++) {
            int address = findCandidate(batch.hashes[index]);
            batch.addresses[index] = address;
            batch.prefetchAddresses[candidateCount] = address;
            candidateCount += address == NO_ADDRESS ? 0 : 1;
        }
        records.prefetchRecords(batch.prefetchAddresses, candidateCount);
        for (int index = 0; index < entryCount; index++) {
            int address = batch.addresses[index];
            int keyStart = batch.keyStarts[index];
            int keyEnd = batch.keyStarts[index + 1];
            if (address == NO_ADDRESS || !records.hasKey(address, batch.keyWords, keyStart, keyEnd)) {
                address = findOrCreateRecord(batch.hashes[index], batch.keyWords, keyStart, keyEnd);
                batch.addresses[index] = address;
            }
            records.addReferences(address, 1);
        }
    }

    /** Removes a reference from each of the first {@code addressCount} addresses of {@code batch}. */
    void releaseRecords(EntryBatch batch, int addressCount) {
        int[] addresses = batch.addresses;
        records.prefetchField(addresses, addressCount, 0);
        int unusedCount = 0;
        for (int index = 0; index < addressCount; index++) {
            int address = addresses[index];
            addresses[unusedCount] = address;
            unusedCount += 1 - Long.signum(records.addReferences(address, -1));
        }
        records.prefetchAllFields(addresses, unusedCount);
        for (int index = 0; index < unusedCount; index++) {
            batch.hashes[index] = records.computeKeyHash(addresses[index]);
        }
        prefetchSlots(batch.hashes, 0, unusedCount, PROBE_LENGTH);
        for (int index = 0; index < unusedCount; index++) {
            removeRecord(batch.hashes[index], addresses[index]);
        }
    }

    /** The address of the key's record, or a negative number. */
    int findRecord(Key key) {
        long[] words = new long[(key.getLength() + Long.BYTES - 1) / Long.BYTES];
        Key.copyToWords(key.getBytes(), 0, key.getLength(), words, 0);
        int hash = computeHash(words, 0, words.length);
        long[] segment = getSegment(hash);
        for (int index = getHomeIndex(segment, hash); segment[index] != 0; index = getNextIndex(segment, index)) {
            if (getHash(segment[index]) == hash && records.hasKey((int) segment[index], words, 0, words.length)) {
                return (int) segment[index];
            }
        }
        return NO_ADDRESS;
    }

    /** Frees some memory if most keys have expired. */
    void shrinkIncrementally() {
        shrinkSegment(keyCount);
    }

    /** The address in the first slot with {@code hash}, which is almost always the key's, or {@link #NO_ADDRESS}. */
    private int findCandidate(int hash) {
        long[] segment = getSegment(hash);
        for (int index = getHomeIndex(segment, hash); segment[index] != 0; index = getNextIndex(segment, index)) {
            if (getHash(segment[index]) == hash) {
                return (int) segment[index];
            }
        }
        return NO_ADDRESS;
    }

    private int findOrCreateRecord(int hash, long[] key, int keyStart, int keyEnd) {
        long[] segment = getSegment(hash);
        int index = getHomeIndex(segment, hash);
        for (; segment[index] != 0; index = getNextIndex(segment, index)) {
            if (getHash(segment[index]) == hash && records.hasKey((int) segment[index], key, keyStart, keyEnd)) {
                return (int) segment[index];
            }
        }
        int address = records.createRecord(key, keyStart, keyEnd);
        index = claimSlot(segment, hash, index);
        getSegment(hash)[index] = encodeSlot(hash, address);
        keyCount++;
        return address;
    }

    private void removeRecord(int hash, int address) {
        long[] segment = getSegment(hash);
        int index = getHomeIndex(segment, hash);
        for (long slot = encodeSlot(hash, address); segment[index] != slot; index = getNextIndex(segment, index)) {
            if (segment[index] == 0) {
                throw new IllegalStateException("no slot refers to the record at address=" + address);
            }
        }
        removeSlot(segment, index);
        records.freeRecord(address);
        keyCount--;
    }

    @Override
    protected int collectLiveSlots(long[] segment, long[] liveSlots) {
        int liveCount = 0;
        for (int index = FIRST_SLOT_INDEX; index < segment.length; index++) {
            long slot = segment[index];
            liveSlots[liveCount] = slot;
            // The sign bit stands for slot != 0. A branch on it would be unpredictable.
            liveCount += (int) ((slot | -slot) >>> 63);
        }
        return liveCount;
    }
}
