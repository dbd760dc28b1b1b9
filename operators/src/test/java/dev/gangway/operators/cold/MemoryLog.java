package dev.gangway.operators.cold;

import dev.gangway.operators.state.ChangelogBatches;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** One key group's shard in memory. Requests take effect in random order, those of ended attempts too. */
public final class MemoryLog {
    private enum Kind {
        CHANGELOG,
        CHUNK,
        MANIFEST
    }

    private record Entry(Kind kind, long time, byte[] value) {}

    private final Random random;
    private final long snapshotBufferBytes;
    private final List<Entry> entries = new ArrayList<>();
    private final List<Runnable> tasks = new ArrayList<>();
    private int deletedCount;
    private long manifestTime = Long.MIN_VALUE;
    private long chunkBytes;
    private long chunkReadCount;

    public MemoryLog(Random random) {
        this(random, Long.MAX_VALUE);
    }

    public MemoryLog(Random random, long snapshotBufferBytes) {
        this.random = random;
        this.snapshotBufferBytes = snapshotBufferBytes;
    }

    public void appendChangelog(byte[] batch) {
        entries.add(new Entry(Kind.CHANGELOG, ChangelogBatches.getTimestamp(batch), batch));
    }

    /** Deletes everything before the first changelog batch with a timestamp above {@code pinTime}. */
    public void trimThrough(long pinTime) {
        while (deletedCount < entries.size()
                && (entries.get(deletedCount).kind != Kind.CHANGELOG || entries.get(deletedCount).time <= pinTime)) {
            deletedCount++;
        }
    }

    /** The chunks and manifests in the order of their appends. */
    public List<byte[]> listObjectRecords() {
        return entries.stream()
                .filter(entry -> entry.kind != Kind.CHANGELOG)
                .map(Entry::value)
                .toList();
    }

    /** The size of all that is not deleted, with {@code overheadBytes} for each batch. */
    public long countStoredBytes(int overheadBytes) {
        return entries.stream()
                .skip(deletedCount)
                .mapToLong(entry -> entry.value.length + overheadBytes)
                .sum();
    }

    public long getChunkBytes() {
        return chunkBytes;
    }

    public int findMaxChunkBytes() {
        return entries.stream()
                .filter(entry -> entry.kind == Kind.CHUNK)
                .mapToInt(entry -> entry.value.length)
                .max()
                .orElseThrow();
    }

    public long getChunkReadCount() {
        return chunkReadCount;
    }

    /** Returns false if there is no task. */
    public boolean runTask() {
        if (tasks.isEmpty()) {
            return false;
        }
        tasks.remove(random.nextInt(tasks.size())).run();
        return true;
    }

    public void runTasks(int maxCount) {
        for (int count = 0; count < maxCount && !tasks.isEmpty(); count++) {
            runTask();
        }
    }

    private List<Entry> listAfter(Kind kind, long time) {
        List<Entry> selected = new ArrayList<>();
        for (int index = 0; index < entries.size(); index++) {
            if (entries.get(index).kind == kind && entries.get(index).time > time) {
                if (index < deletedCount) {
                    return null;
                }
                selected.add(entries.get(index));
            }
        }
        return selected;
    }

    /** The store of one attempt. */
    public final class Store implements ColdStore {
        private final boolean isWritable;
        private boolean closed;

        public Store(boolean isWritable) {
            this.isWritable = isWritable;
        }

        public void close() {
            closed = true;
        }

        @Override
        public boolean isWritable() {
            return isWritable;
        }

        @Override
        public void acquireSnapshotPermit(long preferredBytes, ObjLongConsumer<Runnable> callback) {
            executeSlice(() -> callback.accept(() -> {}, Math.min(preferredBytes, snapshotBufferBytes)));
        }

        @Override
        public void appendChunks(List<byte[]> chunks, Consumer<long[]> callback) {
            tasks.add(() -> {
                long[] addresses = new long[chunks.size()];
                for (int index = 0; index < addresses.length; index++) {
                    addresses[index] = entries.size();
                    entries.add(new Entry(Kind.CHUNK, 0, chunks.get(index)));
                    chunkBytes += chunks.get(index).length;
                }
                executeSlice(() -> callback.accept(addresses));
            });
        }

        @Override
        public void acquireRunPermit(long byteCount, Consumer<Runnable> callback) {
            executeSlice(() -> callback.accept(() -> {}));
        }

        @Override
        public long getRunCapacityBytes() {
            return Long.MAX_VALUE;
        }

        @Override
        public void readChunk(long address, Consumer<byte[]> callback) {
            chunkReadCount++;
            executeSlice(() -> callback.accept(address < deletedCount ? null : entries.get((int) address).value));
        }

        @Override
        public void appendManifest(long fromTime, long toTime, byte[] value, Runnable callback) {
            tasks.add(() -> {
                if (manifestTime <= fromTime) {
                    manifestTime = toTime;
                    entries.add(new Entry(Kind.MANIFEST, toTime, value));
                }
                executeSlice(callback);
            });
        }

        @Override
        public void readManifests(long afterTime, Consumer<List<Manifest>> callback) {
            executeSlice(() -> {
                List<Entry> manifests = listAfter(Kind.MANIFEST, afterTime);
                callback.accept(
                        manifests == null
                                ? null
                                : manifests.stream()
                                        .map(entry -> new Manifest(entry.time, entry.value))
                                        .toList());
            });
        }

        @Override
        public void readChangelog(long fromTime, long toTime, int maxBytes, Consumer<Changelog> callback) {
            executeSlice(() -> callback.accept(readChangelogNow(fromTime, toTime, maxBytes)));
        }

        /** Returns null if a batch is deleted. */
        public Changelog readChangelogNow(long fromTime, long toTime, int maxBytes) {
            List<Entry> stored = listAfter(Kind.CHANGELOG, fromTime);
            if (stored == null) {
                return null;
            }
            List<byte[]> batches = new ArrayList<>();
            long byteCount = 0;
            for (Entry entry : stored) {
                batches.addAll(ChangelogBatches.sliceBatch(entry.value, fromTime, toTime));
                byteCount += entry.value.length;
                if (entry.time >= toTime || (byteCount >= maxBytes && !ChangelogBatches.isContinued(entry.value))) {
                    return new Changelog(batches, Math.min(entry.time, toTime));
                }
            }
            return new Changelog(batches, toTime);
        }

        @Override
        public void executeSlice(Runnable slice) {
            tasks.add(() -> {
                if (!closed) {
                    slice.run();
                }
            });
        }

        @Override
        public void reportProgress() {}

        @Override
        public void reportDeletion() {
            throw new AssertionError("retention has deleted data that the tier needs");
        }
    }
}
