package dev.gangway.operators.window;

import dev.gangway.operators.cold.ChunkFetcher;
import dev.gangway.operators.cold.ChunkList;
import dev.gangway.operators.cold.ColdStore;
import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.JobSpec;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes and loads the snapshots of one window key group. A snapshot has all totals at one window end and horizon, and the
 * changelog is its delta.
 *
 * <p>A manifest's time is the window end. Its value is the horizon, the {@link LatenessBound}, the number of tables and the size of each (zigzag
 * varints), and a {@link ChunkList}.
 */
final class WindowSnapshots {
    private static final int MAX_REQUEST_COUNT = 2;
    private static final long FIRST_SEARCH_MS = 60_000;
    private static final int SEARCH_GROWTH = 16;

    /** A stored snapshot, with the chunks that are not loaded yet. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Snapshot(long windowEnd, long horizon, long maxLatenessMs, long[] tableSizes, Set<Long> missingAddresses) {
        static Snapshot decodeManifest(ColdStore.Manifest manifest) {
            ByteReader input = new ByteReader().wrapArray(manifest.value(), 0, manifest.value().length);
            long horizon = input.readZigzag();
            long maxLatenessMs = input.readZigzag();
            long[] tableSizes = new long[(int) input.readZigzag()];
            Arrays.setAll(tableSizes, index -> input.readZigzag());
            List<Long> addresses =
                    LongStream.of(ChunkList.readAddresses(input)).boxed().toList();
            return new Snapshot(manifest.time(), horizon, maxLatenessMs, tableSizes, new LinkedHashSet<>(addresses));
        }
    }

    private final SnapshotCodec codec;
    private final JobSpec.Window window;
    private final SnapshotSchedule schedule;
    private final MemoryAccount memory;

    /** From the request for a permit until the manifest is durable. */
    private boolean isActive;

    private boolean isMeasuring;
    private Runnable permitRelease = () -> {};
    private @Nullable SnapshotWriter writer;

    /** Of the snapshot that is being written. */
    private long windowEnd;

    private long loadedBytes;

    WindowSnapshots(SnapshotCodec codec, JobSpec.Window window, SnapshotSchedule schedule, MemoryAccount memory) {
        this.codec = codec;
        this.window = window;
        this.schedule = schedule;
        this.memory = memory;
    }

    /** Whether the totals must not change. */
    boolean isEncoding() {
        return isMeasuring || (writer != null && writer.isEncoding());
    }

    /** Abandons the unfinished snapshot, whose store is closed. Another is then due. */
    void cancelSnapshot() {
        isActive = false;
        isMeasuring = false;
        if (writer != null) {
            writer.releaseMemory();
            writer = null;
            schedule.recordCancellation();
        }
    }

    SnapshotSchedule.Action chooseAction(long newWindowEnd, long horizon, long minReplayBytes) {
        return isActive
                ? SnapshotSchedule.Action.NONE
                : schedule.chooseAction(newWindowEnd, horizon, countItems(), minReplayBytes);
    }

    private long countItems() {
        return LongStream.of(codec.listTableSizes()).sum();
    }

    /** The state goes on changing until {@code callback} gets the size of its buffer. That calls {@link #measureSnapshot}, {@link #startSnapshot} or {@link #releasePermit}. */
    void acquirePermit(ColdStore store, LongConsumer callback) {
        isActive = true;
        store.acquireSnapshotPermit(Math.max(ColdStore.CHUNK_BYTES, memory.getUsedBytes()), (release, bufferBytes) -> {
            permitRelease = release;
            callback.accept(bufferBytes);
        });
    }

    void releasePermit() {
        isActive = false;
        writer = null;
        permitRelease.run();
    }

    /** Tells the schedule the size that a snapshot would have. {@code callback} runs after the release of the permit. */
    void measureSnapshot(ColdStore store, long newWindowEnd, long horizon, Runnable callback) {
        isMeasuring = true;
        measureChunk(store, codec.new Encoder(horizon - window.findLargestSizeMs()), newWindowEnd, callback);
    }

    private void measureChunk(ColdStore store, SnapshotCodec.Encoder encoder, long newWindowEnd, Runnable callback) {
        store.executeSlice(() -> {
            if (encoder.encodeChunk(SnapshotWriter.TARGET_CHUNK_BYTES) != null) {
                measureChunk(store, encoder, newWindowEnd, callback);
                return;
            }
            isMeasuring = false;
            schedule.recordSize(newWindowEnd, encoder.getByteCount(), countItems());
            releasePermit();
            callback.run();
            store.reportProgress();
        });
    }

    void startSnapshot(ColdStore store, long bufferBytes, long newWindowEnd, long horizon, long maxLatenessMs) {
        windowEnd = newWindowEnd;
        schedule.recordStart(windowEnd, horizon);
        long[] tableSizes = codec.listTableSizes();
        ByteWriter manifest = new ByteWriter(64);
        manifest.writeZigzag(horizon);
        manifest.writeZigzag(maxLatenessMs);
        manifest.writeZigzag(tableSizes.length);
        LongStream.of(tableSizes).forEach(manifest::writeZigzag);
        SnapshotCodec.Encoder encoder = codec.new Encoder(horizon - window.findLargestSizeMs());
        writer = new SnapshotWriter(store, encoder, bufferBytes, memory, addresses -> {
            schedule.recordSize(
                    windowEnd, encoder.getByteCount(), LongStream.of(tableSizes).sum());
            addresses.writeTo(manifest);
            store.appendManifest(windowEnd - 1, windowEnd, manifest.toByteArray(), this::releasePermit);
        });
        writer.continueWriting();
    }

    /** The changelog has the entries below {@code watermark}. */
    void handleCommit(long watermark) {
        if (writer != null && watermark >= windowEnd) {
            writer.markCommitted();
        }
    }

    /** Yields the newest snapshot with a window end up to {@code position} and a horizon in the given range, or null. */
    void findSnapshot(
            ColdStore store, long position, long minHorizon, long maxHorizon, Consumer<@Nullable Snapshot> callback) {
        searchManifests(store, position, FIRST_SEARCH_MS, minHorizon, maxHorizon, callback);
    }

    /** A stage with few keys has very many manifests, so the search goes back in growing steps. */
    private void searchManifests(
            ColdStore store,
            long position,
            long searchMs,
            long minHorizon,
            long maxHorizon,
            Consumer<@Nullable Snapshot> callback) {
        long earliestTime = minHorizon - window.findLargestSizeMs();
        long afterTime = Math.max(earliestTime, position - searchMs);
        store.readManifests(afterTime, manifests -> {
            for (int index = manifests == null ? -1 : manifests.size() - 1; index >= 0; index--) {
                Snapshot snapshot = Snapshot.decodeManifest(manifests.get(index));
                if (snapshot.windowEnd <= position && snapshot.horizon <= maxHorizon) {
                    callback.accept(snapshot.horizon >= minHorizon ? snapshot : null);
                    return;
                }
            }
            if (manifests == null || afterTime == earliestTime) {
                callback.accept(null);
            } else {
                searchManifests(store, position, SEARCH_GROWTH * searchMs, minHorizon, maxHorizon, callback);
            }
        });
    }

    /** Loads the missing chunks. */
    void loadSnapshot(ColdStore store, Snapshot snapshot, Runnable callback) {
        long[] addresses =
                snapshot.missingAddresses.stream().mapToLong(Long::longValue).toArray();
        ChunkFetcher.readChunks(
                store,
                addresses,
                MAX_REQUEST_COUNT,
                (chunk, index) -> {
                    codec.loadChunk(chunk, snapshot.tableSizes);
                    snapshot.missingAddresses.remove(addresses[index]);
                    loadedBytes += chunk.length;
                },
                isComplete -> {
                    if (isComplete) {
                        schedule.recordLoad(snapshot.windowEnd, snapshot.horizon, loadedBytes, countItems());
                        callback.run();
                    } else {
                        store.reportDeletion();
                    }
                });
    }
}
