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

    private boolean isFinished;

    IdLookup(ColdStore store, IdRun[] runs) {
        this.store = store;
        this.runs = runs;
    }

    /** {@code offset} is that of a key's encoding. */
    public void addId(byte[] array, int offset) {
        int length = Key.getEncodedLength(array, offset);
        long hash = Key.computeHash(array, offset, length);
        for (IdRun run : runs) {
            if (run.filter.mayContainHash(hash)) {
                blockAddresses.add(run.findBlockAddress(hash));
                timesById.put(ByteBuffer.wrap(Arrays.copyOfRange(array, offset, offset + length)), ABSENT);
            }
        }
    }

    /** Follows the last {@link #addId}. If there are hits, {@link ColdStore#reportProgress} reports the end. */
    public void readBlocks() {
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
