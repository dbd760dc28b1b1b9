package dev.gangway.operators.cold;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One key group's objects in the log. An object is a set of immutable <b>chunks</b>, which a <b>manifest</b> names. Several
 * attempts may write at once: each gets addresses of its own for its chunks, and of overlapping manifests the log accepts the first.
 *
 * <p>An object describes committed changelog batches, so it follows them in their shard. Retention deletes only the head of a
 * shard, so the object stays while one of those batches is pinned. A read yields null if retention has deleted its data.
 *
 * <p>Callbacks run later on the data loop, and not after the store's attempt has ended.
 */
public interface ColdStore {
    /** The size of the chunks that are read in sequence. One takes under a millisecond to process. */
    int CHUNK_BYTES = 128 << 10;

    /** {@code time} is the {@code toTime} of {@link #appendManifest}. */
    record Manifest(long time, byte[] value) {}

    /** {@code batches} have exactly the entries from the start of a read up to {@code endTime}. */
    record Changelog(List<byte[]> batches, long endTime) {}

    /** Only the owner of a key group appends. */
    boolean isWritable();

    /**
     * Waits until the writer of a snapshot may allocate a buffer. {@code callback} may run inside this call. It receives the task that releases
     * the permit, which the end of the attempt does too, and the buffer's size: from 1 to {@code preferredBytes}.
     */
    void acquireSnapshotPermit(long preferredBytes, ObjLongConsumer<Runnable> callback);

    /** Yields the address of each chunk, in ascending order, once all are durable. */
    void appendChunks(List<byte[]> chunks, Consumer<long[]> callback);

    void readChunk(long address, Consumer<byte @Nullable []> callback);

    /** Has no effect if the time of the last manifest exceeds {@code fromTime}. {@code callback} runs in either case. */
    void appendManifest(long fromTime, long toTime, byte[] value, Runnable callback);

    /** Yields the manifests with a time above {@code afterTime}, oldest first. */
    void readManifests(long afterTime, Consumer<@Nullable List<Manifest>> callback);

    /** Reads about {@code maxBytes} of the changelog's whole steps from {@code fromTime} up to {@code toTime}, which is committed. */
    void readChangelog(long fromTime, long toTime, int maxBytes, Consumer<@Nullable Changelog> callback);

    /**
     * Waits until the writer of a run may allocate {@code byteCount}. {@code callback} may run inside this call. It receives
     * the task that releases the permit; the end of the attempt does so too.
     */
    void acquireRunPermit(long byteCount, Consumer<Runnable> callback);

    /** What all run permits may have together. A larger one is granted alone. */
    long getRunCapacityBytes();

    /** Runs {@code slice} after the loop's other work. */
    void executeSlice(Runnable slice);

    /** Wakes the task or the copy that waits for the tier, and shows that it has not stalled. */
    void reportProgress();

    /** Ends the use of the replica, because retention has deleted data that it needs. */
    void reportDeletion();
}
