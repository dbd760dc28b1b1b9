package dev.gangway.operators.cold;

import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The old ids of one key group, as {@link IdRun}s of which only the filters are in memory.
 *
 * <p>Invariant: every retained id below {@code coldThrough} is in a run, and that time is committed. Every replica, the writer
 * too, gets its runs from the store's manifests. So it does not matter which attempt has written one.
 *
 * <p>When the hot set exceeds its budget, the owner:
 *
 * <ol>
 *   <li>waits for a permit, which bounds the memory of the runs that the loop writes at once;
 *   <li>adopts the runs that others have written;
 *   <li>reads the committed changelog from {@code coldThrough} on, until it has enough ids;
 *   <li>writes them as a run, and starts again.
 * </ol>
 */
public final class ColdIds implements ColdTier {
    private static final int MAX_FILTER_REQUEST_COUNT = 4;
    private static final int MAX_FETCH_BYTES = 256 << 10;

    /** An id in the hot set takes about this many times its size in a run. */
    private static final int HOT_SIZE_FACTOR = 2;

    /** A hot set far above its budget, as in a restore, gives runs that are larger by up to this: about one changelog batch. */
    private static final int MAX_EXTRA_RUN_BYTES = 512 << 10;

    /** A builder has the ids in pages, in blocks, and in the chunks that it appends. */
    private static final int BUILDER_SIZE_FACTOR = 3;

    /** The ids in memory. */
    public interface HotSet {
        /** The encoded size of the ids, which is close to their size in a run. */
        long countIdBytes();

        /** What the hot set has yet to allocate for ids that it has. */
        long estimateIndexBytes();

        /** No copy at or after {@code watermark} duplicates an id below the result. */
        long findHistoryStart(long watermark);

        /** Frees the ids below {@code time}, which is committed. */
        void evictBefore(long time);
    }

    private final HotSet hotSet;
    private final MemoryAccount stateMemory;
    private final MemoryAccount memory;
    private final ArrayDeque<IdRun> runs = new ArrayDeque<>();
    private @Nullable ColdStore store;
    private @Nullable IdRunBuilder builder;

    private @Nullable IdLookup lookup;

    /** During a pass, the hot set keeps the ids of new runs, which the lookup has not probed. */
    private boolean isInPass;

    private long coldThrough = Watermarks.MIN;
    private long committedThrough = Watermarks.MIN;

    /** The store and the changelog had nothing more to offer at this commit. */
    private long inspectedThrough = Watermarks.MIN;

    private long maxHotBytes = Long.MAX_VALUE;
    private boolean isBusy;

    /** Null without a permit. */
    private @Nullable Runnable permitRelease;

    /** The filters that are being loaded. */
    private long loadingBytes;

    /** {@code stateMemory} has only the hot set so far. */
    public ColdIds(HotSet hotSet, MemoryAccount stateMemory) {
        this.hotSet = hotSet;
        this.stateMemory = stateMemory;
        memory = stateMemory.createChild();
    }

    @Override
    public void attachStore(ColdStore newStore) {
        store = newStore;
        discardBuilder();
        endLookup();
        setLoadingBytes(0);
        isBusy = false;
        permitRelease = null;
        inspectedThrough = Watermarks.MIN;
    }

    private ColdStore getStore() {
        return Objects.requireNonNull(store, "store");
    }

    @Override
    public void loadState(long position, LongConsumer callback) {
        skipLoad(position);
        adoptRuns(position, isExhausted -> callback.accept(coldThrough));
    }

    @Override
    public void skipLoad(long position) {
        coldThrough = Math.max(coldThrough, hotSet.findHistoryStart(position));
    }

    /** Declares that the hot set has every id from {@code coldThrough} up to {@code watermark}, and that no undo goes below it. */
    public void markCommitted(long watermark) {
        committedThrough = Math.max(committedThrough, watermark);
        long historyStart = hotSet.findHistoryStart(committedThrough);
        coldThrough = Math.max(coldThrough, historyStart);
        while (!runs.isEmpty() && runs.element().toTime <= historyStart) {
            memory.addBytes(-runs.remove().getMemoryBytes());
        }
        if (!isBusy && builder != null && builder.getReadThrough() <= coldThrough) {
            discardBuilder();
        }
    }

    @Override
    public void maintainTier(long newMaxHotBytes) {
        // Runs are never merged. With a tiny budget, their fixed sizes would otherwise grow in proportion to the ids.
        maxHotBytes = Math.max(newMaxHotBytes, (long) runs.size() * IdRun.MIN_MEMORY_BYTES);
        if (isBusy || inspectedThrough >= committedThrough) {
            return;
        }
        if (!getStore().isWritable()) {
            isBusy = true;
            long watermark = committedThrough;
            adoptRuns(watermark, isExhausted -> finishWork(watermark));
        } else if (exceedsBudget()) {
            isBusy = true;
            long maxRunBytes = Math.min(hotSet.countIdBytes(), getRunBytes() + MAX_EXTRA_RUN_BYTES);
            getStore().acquireRunPermit(BUILDER_SIZE_FACTOR * maxRunBytes, release -> {
                permitRelease = release;
                startRun(Math.min(maxRunBytes, getStore().getRunCapacityBytes() / BUILDER_SIZE_FACTOR));
            });
        }
    }

    private void startRun(long maxRunBytes) {
        long watermark = committedThrough;
        adoptRuns(watermark, isExhausted -> {
            if (isExhausted && exceedsBudget() && coldThrough < watermark) {
                long runBytes = Math.max(getRunBytes(), Math.min(maxRunBytes, hotSet.countIdBytes() - getRunBytes()));
                collectIds(builder != null ? builder : new IdRunBuilder(coldThrough, memory), runBytes, watermark);
            } else {
                finishWork(watermark);
            }
        });
    }

    /** A hot set may keep the memory of evicted ids for a while. */
    private boolean exceedsBudget() {
        return stateMemory.getUsedBytes() - memory.getUsedBytes() + hotSet.estimateIndexBytes() > maxHotBytes
                && hotSet.countIdBytes() > getRunBytes();
    }

    private long getRunBytes() {
        return maxHotBytes / HOT_SIZE_FACTOR;
    }

    private void finishWork(long watermark) {
        inspectedThrough = watermark;
        isBusy = false;
        Runnable release = permitRelease;
        permitRelease = null;
        if (release != null) {
            release.run();
        }
        maintainTier(maxHotBytes);
        getStore().reportProgress();
    }

    /** Yields whether the store has no later run than the adopted ones. */
    private void adoptRuns(long watermark, Consumer<Boolean> callback) {
        getStore().readManifests(coldThrough, manifests -> {
            if (manifests == null) {
                callback.accept(false);
                return;
            }
            // A writer that is further ahead skips ids that have expired for it, but perhaps not for this replica.
            List<IdRun> newRuns = new ArrayList<>();
            long time = coldThrough;
            for (ColdStore.Manifest manifest : manifests) {
                if (manifest.time() > watermark || IdRun.readFromTime(manifest) > time) {
                    break;
                }
                newRuns.add(new IdRun(manifest));
                time = Math.max(time, manifest.time());
            }
            loadFilters(newRuns, isComplete -> callback.accept(isComplete && newRuns.size() == manifests.size()));
        });
    }

    private void loadFilters(List<IdRun> newRuns, Consumer<Boolean> callback) {
        setLoadingBytes(newRuns.stream().mapToLong(IdRun::getMemoryBytes).sum());
        List<Consumer<byte[]>> loaders = new ArrayList<>();
        for (IdRun run : newRuns) {
            for (int index = 0; index < run.filter.countChunks(); index++) {
                int chunkIndex = index;
                loaders.add(chunk -> run.filter.loadChunk(chunkIndex, chunk));
            }
        }
        ChunkFetcher.readChunks(
                getStore(),
                newRuns.stream()
                        .flatMapToLong(run -> Arrays.stream(run.listFilterAddresses()))
                        .toArray(),
                MAX_FILTER_REQUEST_COUNT,
                (chunk, index) -> loaders.get(index).accept(chunk),
                isComplete -> {
                    setLoadingBytes(0);
                    if (isComplete) {
                        newRuns.forEach(this::addRun);
                    }
                    callback.accept(isComplete);
                });
    }

    private void setLoadingBytes(long byteCount) {
        memory.addBytes(byteCount - loadingBytes);
        loadingBytes = byteCount;
    }

    private void addRun(IdRun run) {
        discardBuilder();
        runs.add(run);
        memory.addBytes(run.getMemoryBytes());
        coldThrough = Math.max(coldThrough, run.toTime);
        evictIds();
    }

    private void evictIds() {
        if (!isInPass && !runs.isEmpty()) {
            hotSet.evictBefore(coldThrough);
        }
    }

    private void discardBuilder() {
        if (builder != null) {
            builder.close();
            builder = null;
        }
    }

    @Override
    public boolean hasColdState() {
        return !runs.isEmpty();
    }

    @Override
    public boolean isSpilling() {
        return isBusy && getStore().isWritable();
    }

    /** The ids in runs, some of which may have expired. */
    public long countIds() {
        return runs.stream().mapToLong(run -> run.idCount).sum();
    }

    /** Returns the lookup of a pass that starts at {@code watermark}, or null if no run has a retained id. */
    public @Nullable IdLookup beginLookup(long watermark) {
        isInPass = true;
        if (runs.isEmpty()) {
            return null;
        }
        // A commit that this replica has not heard of may have released the other runs.
        long historyStart = hotSet.findHistoryStart(watermark);
        IdRun[] retained =
                runs.stream().filter(run -> run.toTime > historyStart).toArray(IdRun[]::new);
        lookup = retained.length == 0 ? null : new IdLookup(getStore(), retained);
        return lookup;
    }

    /** The result of {@link #beginLookup}, until {@link #endLookup}. */
    public @Nullable IdLookup getLookup() {
        return lookup;
    }

    public void endLookup() {
        lookup = null;
        isInPass = false;
        evictIds();
    }

    /** The builder keeps its ids for a later commit if those up to {@code watermark} are far too few. */
    private void collectIds(IdRunBuilder target, long runBytes, long watermark) {
        builder = target;
        int maxBytes = (int) Math.min(MAX_FETCH_BYTES, 1 + runBytes / 4);
        getStore().readChangelog(target.getReadThrough(), watermark, maxBytes, changelog -> {
            if (changelog == null) {
                discardBuilder();
                finishWork(watermark);
                return;
            }
            target.addChangelog(changelog);
            if (target.getByteCount() > (changelog.endTime() < watermark ? runBytes : getRunBytes() / 2)) {
                target.writeRun(getStore(), () -> {
                    discardBuilder();
                    adoptRuns(committedThrough, isExhausted -> finishWork(Watermarks.MIN));
                });
            } else if (changelog.endTime() < watermark) {
                collectIds(target, runBytes, watermark);
            } else {
                finishWork(watermark);
            }
        });
    }
}
