package dev.gangway.log.storage;

import dev.gangway.runtime.Disk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The files of one replica: {@code shards/ID/BASE/log} and {@code shards/ID/BASE/index} for the segment that starts at
 * position BASE. The disk orders mutations per directory, so with a directory for each segment, neither an index write
 * nor a deletion delays an append. {@code shards/ID/tail} holds the {@linkplain #getTailPosition tail position}.
 *
 * <p>The callback of a mutation runs only on success, and only if {@link #drainMutations} was not called in between.
 */
public final class ShardFiles {
    private static final String ROOT = "shards";
    private static final String LOG_FILE = "log";
    private static final String REPAIR_FILE = "repair";
    private static final String TAIL_FILE = "tail";
    private static final int TAIL_FILE_BYTES = Envelope.HEADER_BYTES + Long.BYTES;
    private static final int PAGE_BYTES = 4096;
    private static final ByteBuf PADDING =
            Unpooled.unreleasableBuffer(Unpooled.directBuffer(2 * PAGE_BYTES).writeZero(2 * PAGE_BYTES));

    private final PackedFileDisk disk;
    private final String directory;
    private final SpareFiles spareFiles;
    private final PendingReads pendingReads = new PendingReads();

    /** Every segment directory that may exist, with the number of bytes known to be in its log file. A recycled file
     * continues with stale bytes after its entries. */
    private final NavigableMap<Long, Long> sizeByBase = new TreeMap<>();

    private final Set<Long> unfinishedRepairBases = new HashSet<>();
    private Consumer<IOException> errorHandler = error -> {};
    private @Nullable Runnable drainCallback;
    private int pendingMutationCount;
    private long generation;
    private long tailPosition;

    public ShardFiles(Disk disk, int shardId) {
        this.disk = new PackedFileDisk(disk);
        directory = ROOT + "/" + shardId;
        spareFiles = new SpareFiles(disk, directory);
    }

    /** Lists the replicas in the data directory by shard id. Blocks: for startup only. */
    public static NavigableMap<Integer, ShardFiles> scanDisk(Disk disk) throws IOException {
        NavigableMap<Integer, ShardFiles> filesByShardId = new TreeMap<>();
        for (String name : disk.listDirectory(ROOT)) {
            if (name.matches("[0-9]{1,9}")) {
                int shardId = Integer.parseInt(name);
                ShardFiles files = new ShardFiles(disk, shardId);
                files.scanSegments();
                filesByShardId.put(shardId, files);
            }
        }
        return filesByShardId;
    }

    private void scanSegments() throws IOException {
        for (String name : disk.listDirectory(directory)) {
            spareFiles.scanName(name);
            if (name.equals(TAIL_FILE)) {
                readTailPosition();
            } else if (name.matches("0[0-9]{19}")) {
                long base = Long.parseLong(name);
                List<String> names = disk.listDirectory(getSegmentDirectory(base));
                sizeByBase.put(base, names.contains(LOG_FILE) ? disk.getFileSize(getLogPath(base)) : 0);
                if (names.contains(REPAIR_FILE)) {
                    unfinishedRepairBases.add(base);
                }
            }
        }
    }

    private void readTailPosition() throws IOException {
        ByteBuf data = disk.readBlocking(directory + "/" + TAIL_FILE, 0, TAIL_FILE_BYTES);
        if (data.readableBytes() == TAIL_FILE_BYTES && Envelope.isIntact(data, 0)) {
            tailPosition = data.getLong(Envelope.HEADER_BYTES);
        }
        data.release();
    }

    /**
     * The base of a segment before which every entry is committed, so that the replica may lack them; 0 if the file
     * is missing or damaged.
     */
    public long getTailPosition() {
        return tailPosition;
    }

    public void writeTailPosition(long position, Runnable callback) {
        ByteBuf data = Unpooled.buffer(TAIL_FILE_BYTES)
                .writeZero(Envelope.HEADER_BYTES)
                .writeLong(position);
        Envelope.sealBuffer(data);
        tailPosition = position;
        disk.replaceFile(directory + "/" + TAIL_FILE, data, trackMutation(callback));
    }

    public void setErrorHandler(Consumer<IOException> errorHandler) {
        this.errorHandler = errorHandler;
    }

    public void reportError(IOException error) {
        errorHandler.accept(error);
    }

    /** A live view of the segments' base positions and sizes. */
    public NavigableMap<Long, Long> getSegmentSizes() {
        return Collections.unmodifiableNavigableMap(sizeByBase);
    }

    /** The bases of the segments that may overlap the positions from {@code start} up to {@code end}. */
    public Set<Long> listSegments(long start, long end) {
        Long firstBase = sizeByBase.floorKey(start);
        return end <= start
                ? Set.of()
                : getSegmentSizes()
                        .subMap(firstBase == null ? start : firstBase, end)
                        .keySet();
    }

    public long getSizeBytes() {
        return sizeByBase.values().stream().mapToLong(Long::longValue).sum();
    }

    /**
     * Cancels the callbacks of pending mutations and of an earlier drain, and runs {@code callback} once none is left.
     */
    public void drainMutations(Runnable callback) {
        generation++;
        drainCallback = callback;
        completeDrain();
    }

    private void completeDrain() {
        Runnable callback = drainCallback;
        if (callback != null && pendingMutationCount == 0) {
            drainCallback = null;
            callback.run();
        }
    }

    /** Writes and syncs the entries in {@code parts}, of which it takes ownership, at the end of the shard's log. */
    void appendDurably(long base, long position, List<ByteBuf> parts, ByteBufAllocator allocator, Runnable callback) {
        if (!sizeByBase.containsKey(base)) {
            createSegment(base);
        }
        long endOffset = position - base + Buffers.countBytes(parts);
        // Zeros mark the end of the entries. They fill the page, which the kernel would otherwise have to read first.
        long paddedOffset =
                Math.min(sizeByBase.getOrDefault(base, 0L), (endOffset + Integer.BYTES + PAGE_BYTES - 1) & -PAGE_BYTES);
        if (paddedOffset > endOffset) {
            parts.add(PADDING.slice(0, (int) (paddedOffset - endOffset)));
        }
        writeDurably(base, position, Buffers.concatenateBuffers(allocator, parts), callback);
    }

    private void createSegment(long base) {
        SpareFiles.SpareFile spare = spareFiles.pollFile(base);
        sizeByBase.put(base, spare == null ? 0 : spare.sizeBytes());
        if (spare != null) {
            Disk.Callback tracked = trackMutation(() -> {});
            disk.moveFile(spare.path(), getLogPath(base), error -> {
                if (error != null) {
                    sizeByBase.replace(base, 0L);
                    spareFiles.deleteFile(spare.path());
                }
                tracked.onComplete(error);
            });
        }
    }

    /** Writes and syncs {@code data}, of which it takes ownership, at {@code position} of the shard's log. */
    public void writeDurably(long base, long position, ByteBuf data, Runnable callback) {
        Disk.Callback tracked = trackWrite(base, position + data.readableBytes(), callback);
        disk.writeDurably(getLogPath(base), position - base, data, tracked);
    }

    /** Like {@link #writeDurably}, but the data is durable only after {@link #syncSegment}. */
    public void writeEntries(long base, long position, ByteBuf data, Runnable callback) {
        Disk.Callback tracked = trackWrite(base, position + data.readableBytes(), callback);
        disk.writeFile(getLogPath(base), position - base, data, tracked);
    }

    private Disk.Callback trackWrite(long base, long endPosition, Runnable callback) {
        sizeByBase.putIfAbsent(base, 0L);
        return trackMutation(() -> {
            sizeByBase.computeIfPresent(base, (key, oldSize) -> Math.max(oldSize, endPosition - base));
            callback.run();
        });
    }

    /**
     * Like {@link #writeDurably}, for entries before the end of the log. If it fails or the process ends, the segment
     * {@linkplain #hasUnfinishedRepair has an unfinished repair}.
     */
    public void writeRepair(long base, long position, ByteBuf data, Runnable callback) {
        if (unfinishedRepairBases.contains(base)) {
            writeDurably(base, position, data, callback);
        } else {
            beginRepair(base, () -> {});
            writeDurably(base, position, data, () -> finishRepair(base, callback));
        }
    }

    /** Precedes writes to a segment that a crash or a failed sync must not leave looking complete. */
    public void beginRepair(long base, Runnable callback) {
        sizeByBase.putIfAbsent(base, 0L);
        unfinishedRepairBases.add(base);
        disk.replaceFile(getRepairPath(base), Unpooled.EMPTY_BUFFER, trackMutation(callback));
    }

    /** The caller has synced every write since {@link #beginRepair}, or has written the whole segment again. */
    public void finishRepair(long base, Runnable callback) {
        if (!unfinishedRepairBases.contains(base)) {
            callback.run();
            return;
        }
        disk.deletePath(getRepairPath(base), trackMutation(() -> {
            unfinishedRepairBases.remove(base);
            callback.run();
        }));
    }

    /** If so, a sync may have failed, after which the page cache holds entries that the disk lacks. */
    public boolean hasUnfinishedRepair(long base) {
        return unfinishedRepairBases.contains(base);
    }

    public void syncSegment(long base, Runnable callback) {
        disk.syncFile(getLogPath(base), trackMutation(callback));
    }

    /** Shortens the segment to at most {@code maxSize}, and deletes its index. */
    public void truncateSegment(long base, long maxSize, Runnable callback) {
        long size = sizeByBase.merge(base, maxSize, Math::min);
        disk.deletePath(getIndexPath(base), trackMutation(() -> {
            Disk.Callback tracked = trackMutation(callback);
            disk.truncateFile(getLogPath(base), size, error -> {
                if (error instanceof NoSuchFileException) {
                    sizeByBase.replace(base, 0L);
                    tracked.onComplete(null);
                } else {
                    tracked.onComplete(error);
                }
            });
        }));
    }

    /** Like {@link #deleteSegment}, for a committed and synced segment, whose log file a later one may reuse. */
    void recycleSegment(long base, long nowNs, Runnable callback) {
        if (disk.isPlain(getLogPath(base))) {
            spareFiles.offerFile(getLogPath(base), base, sizeByBase.getOrDefault(base, 0L), nowNs);
        }
        deleteSegment(base, callback);
    }

    void deleteExpiredSpareFiles(long nowNs) {
        spareFiles.deleteExpiredFiles(nowNs);
    }

    public void deleteSegment(long base, Runnable callback) {
        sizeByBase.put(base, 0L);
        disk.deletePath(getSegmentDirectory(base), trackMutation(() -> {
            sizeByBase.remove(base);
            unfinishedRepairBases.remove(base);
            callback.run();
        }));
    }

    /** Deletes the replica's directory. */
    public void deleteAll(Runnable callback) {
        sizeByBase.replaceAll((base, size) -> 0L);
        spareFiles.deleteFiles();
        disk.deletePath(directory, trackMutation(() -> {
            sizeByBase.clear();
            unfinishedRepairBases.clear();
            tailPosition = 0;
            callback.run();
        }));
    }

    /** Removes the stale bytes after the entries of a complete segment, if it has any. */
    public void removeStaleBytes(long base, long endPosition) {
        if (sizeByBase.getOrDefault(base, 0L) > endPosition - base) {
            sizeByBase.put(base, endPosition - base);
            disk.truncateFile(getLogPath(base), endPosition - base, trackMutation(() -> {}));
        }
    }

    /** Replaces the log file of a sealed segment with a packed one. An error leaves it as it was. */
    public void packSegment(
            long base, long endPosition, long label, PackedFileDisk.ContentSource source, Disk.Callback callback) {
        disk.packFile(getLogPath(base), endPosition - base, label, source, callback);
    }

    /** The label of the last {@link #packSegment}; 0 if the file has been written since. */
    public long getSegmentLabel(long base) {
        return disk.getLabel(getLogPath(base));
    }

    /** How much less the packed segments take than their entries. */
    public long getSavedBytes() {
        return disk.getSavedBytes();
    }

    public void writeIndex(long base, ByteBuf data, Runnable callback) {
        disk.replaceFile(getIndexPath(base), data, trackMutation(callback));
    }

    /** How long the oldest unfinished read has been the oldest. The result needs periodic calls. */
    public long measureReadStallNs(long nowNs) {
        return pendingReads.measureStallNs(nowNs);
    }

    /** {@code callback} owns the data, which is null after an error. */
    public void readIndex(long base, long offset, int length, Consumer<@Nullable ByteBuf> callback) {
        disk.readFile(
                getIndexPath(base), offset, length, pendingReads.trackRead(callback, error -> callback.accept(null)));
    }

    /** Reads ranges of one segment, given as positions of the shard's log. The data is null after an error. */
    public void readRanges(long base, long[] positions, int[] lengths, Consumer<@Nullable ByteBuf> callback) {
        long[] offsets = new long[positions.length];
        Arrays.setAll(offsets, index -> positions[index] - base);
        Consumer<ByteBuf> onData = data -> {
            if (sizeByBase.getOrDefault(base, 0L) > 0) {
                callback.accept(data);
            } else {
                // A later segment may have overwritten the file during the read.
                data.release();
                callback.accept(null);
            }
        };
        disk.readRanges(
                getLogPath(base), offsets, lengths, pendingReads.trackRead(onData, error -> callback.accept(null)));
    }

    /**
     * Reads intact entries of one segment from {@code position} up to at most {@code limit}. Only the first entry may
     * exceed {@code maxBytes}. The data is empty if the first entry is damaged or missing. {@code onData} may run inside the call.
     */
    public void readEntries(
            long base,
            long position,
            long limit,
            int maxBytes,
            Consumer<ByteBuf> onData,
            Consumer<IOException> onError) {

        readEntries(base, position, limit, maxBytes, ReadResizer.UNLIMITED, onData, onError);
    }

    public void readEntries(
            long base,
            long position,
            long limit,
            int maxBytes,
            ReadResizer resizer,
            Consumer<ByteBuf> onData,
            Consumer<IOException> onError) {
        Consumer<ByteBuf> validate = data -> {
            int validBytes = Entries.measureValidPrefix(data, position);
            int firstSize = Entries.peekPosition(data) == position ? data.getInt(data.readerIndex()) : 0;
            if (firstSize > data.readableBytes()
                    && firstSize != maxBytes
                    && firstSize <= Math.min(Entries.MAX_BYTES, limit - position)) {
                data.release();
                Runnable readFirstEntry = () -> readEntries(base, position, limit, firstSize, resizer, onData, onError);
                if (resizer.resize(firstSize, readFirstEntry)) {
                    readFirstEntry.run();
                }
            } else {
                onData.accept(data.slice(data.readerIndex(), validBytes));
            }
        };
        readBytes(base, position, (int) Math.min(maxBytes, limit - position), validate, onError);
    }

    /** Like {@link #readEntries}, from whichever file covers {@code position}. The entries may be uncommitted. */
    public void readStoredEntries(
            long position, int maxBytes, ReadResizer resizer, Consumer<ByteBuf> onData, Consumer<IOException> onError) {
        Map.Entry<Long, Long> segment = sizeByBase.floorEntry(position);
        readEntries(
                segment == null ? position : segment.getKey(),
                position,
                Long.MAX_VALUE,
                maxBytes,
                resizer,
                onData,
                onError);
    }

    /** Reads {@code maxBytes}, or fewer at the end of the file. A file that was deleted or shortened is no error. */
    void readBytes(long base, long position, int maxBytes, Consumer<ByteBuf> onData, Consumer<IOException> onError) {
        int length = (int) Math.min(maxBytes, base + sizeByBase.getOrDefault(base, 0L) - position);
        if (length <= 0) {
            onData.accept(Unpooled.EMPTY_BUFFER);
            return;
        }
        disk.readFile(getLogPath(base), position - base, length, pendingReads.trackRead(onData, error -> {
            if (!(error instanceof NoSuchFileException || error instanceof EOFException)) {
                onError.accept(error);
            } else if (length > 1 && error instanceof EOFException) {
                readBytes(base, position, length / 2, onData, onError);
            } else {
                onData.accept(Unpooled.EMPTY_BUFFER);
            }
        }));
    }

    private Disk.Callback trackMutation(Runnable callback) {
        long submittedGeneration = generation;
        pendingMutationCount++;
        return error -> {
            pendingMutationCount--;
            if (submittedGeneration != generation) {
                completeDrain();
            } else if (error == null) {
                callback.run();
            } else {
                generation++;
                errorHandler.accept(error);
            }
        };
    }

    @Override
    public String toString() {
        return directory;
    }

    private String getSegmentDirectory(long base) {
        String digits = Long.toString(base);
        return directory + "/" + "0".repeat(20 - digits.length()) + digits;
    }

    private String getLogPath(long base) {
        return getSegmentDirectory(base) + "/" + LOG_FILE;
    }

    private String getRepairPath(long base) {
        return getSegmentDirectory(base) + "/" + REPAIR_FILE;
    }

    private String getIndexPath(long base) {
        return getSegmentDirectory(base) + "/index";
    }
}
