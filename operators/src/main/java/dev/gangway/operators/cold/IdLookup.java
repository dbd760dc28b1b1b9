package dev.gangway.operators.cold;

import dev.gangway.operators.format.value.Key;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;

/** Finds which ids of one pass are in a key group's runs. It probes the filters, and reads the block of each hit. */
public final class IdLookup {
    public static final long ABSENT = Long.MIN_VALUE;

    private static final int MAX_REQUEST_COUNT = 16;

    private final ColdStore store;
    private final IdRun[] runs;
    private final TreeSet<Long> blockAddresses = new TreeSet<>();

    /** The newest stored time of each hit. */
    private final Map<ByteBuffer, Long> timesById = new HashMap<>();

    private final byte[][] arrays = new byte[IdFilter.BATCH_CAPACITY][];
    private final int[] offsets = new int[IdFilter.BATCH_CAPACITY];
    private final long[] hashes = new long[IdFilter.BATCH_CAPACITY];
    private int batchSize;
    private boolean isFinished;

    IdLookup(ColdStore store, IdRun[] runs) {
        this.store = store;
        this.runs = runs;
    }

    /** {@code offset} is that of a key's encoding, which must not change before {@link #readBlocks}. */
    public void addId(byte[] array, int offset) {
        arrays[batchSize] = array;
        offsets[batchSize] = offset;
        hashes[batchSize] = Key.computeHash(array, offset, Key.getEncodedLength(array, offset));
        if (++batchSize == IdFilter.BATCH_CAPACITY) {
            probeFilters();
        }
    }

    private void probeFilters() {
        for (IdRun run : runs) {
            for (long hits = run.filter.probeHashes(hashes, batchSize); hits != 0; hits &= hits - 1) {
                int index = Long.numberOfTrailingZeros(hits);
                int end = offsets[index] + Key.getEncodedLength(arrays[index], offsets[index]);
                blockAddresses.add(run.findBlockAddress(hashes[index]));
                timesById.put(ByteBuffer.wrap(Arrays.copyOfRange(arrays[index], offsets[index], end)), ABSENT);
            }
        }
        batchSize = 0;
    }

    /** Follows the last {@link #addId}. If there are hits, {@link ColdStore#reportProgress} reports the end. */
    public void readBlocks() {
        probeFilters();
        isFinished = blockAddresses.isEmpty();
        if (isFinished) {
            return;
        }
        long[] addresses = blockAddresses.stream().mapToLong(Long::longValue).toArray();
        ChunkFetcher.readChunks(store, addresses, MAX_REQUEST_COUNT, (block, index) -> scanBlock(block), isComplete -> {
            if (isComplete) {
                timesById.values().removeIf(time -> time == ABSENT);
                isFinished = true;
                store.reportProgress();
            } else {
                store.reportDeletion();
            }
        });
    }

    private void scanBlock(byte[] block) {
        for (IdEntries ids = new IdEntries(block, block.length); ids.readNextId(); ) {
            ByteBuffer id = ByteBuffer.wrap(block, ids.getIdOffset(), ids.getIdLength());
            Long time = timesById.get(id);
            if (time != null && time < ids.getTime()) {
                timesById.replace(id, ids.getTime());
            }
        }
    }

    public boolean isFinished() {
        return isFinished;
    }

    /** Whether {@link #findTime} finds any id. */
    public boolean hasStoredIds() {
        return !timesById.isEmpty();
    }

    /** The time of the newest stored canonical copy of an id that was added, or {@link #ABSENT}. */
    public long findTime(byte[] array, int offset) {
        return timesById.getOrDefault(ByteBuffer.wrap(array, offset, Key.getEncodedLength(array, offset)), ABSENT);
    }
}
