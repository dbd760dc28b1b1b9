package dev.gangway.log.partition;

import dev.gangway.log.storage.Entries;
import dev.gangway.log.storage.ShardFiles;
import dev.gangway.log.storage.ShardLog;
import dev.gangway.runtime.Environment;
import io.netty.buffer.ByteBuf;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a {@link ShardStore} from a replica's files, without blocking.
 *
 * <ol>
 *   <li>Remove everything at or after the limit, newest segment first, and the last segment's index file.
 *   <li>Take each sealed segment from its index summary, and replay the others from their snapshot. Normally that is
 *       only the last one.
 *   <li>Truncate the last segment after its intact entries: a torn write or the stale bytes of a recycled file may
 *       follow.
 *   <li>At any other damaged entry, or a gap, start again with that position as the limit.
 * </ol>
 *
 * A disk error goes to the error handler of the files, and removes nothing.
 */
public final class ShardLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardLoader.class);
    private static final int READ_BYTES = 1 << 20;

    private final Environment environment;
    private final ShardFiles files;
    private final ShardLog.Listener listener;
    private final Consumer<ShardStore> callback;
    private boolean canceled;

    public ShardLoader(
            Environment environment, ShardFiles files, ShardLog.Listener listener, Consumer<ShardStore> callback) {
        this.environment = environment;
        this.files = files;
        this.listener = listener;
        this.callback = callback;
    }

    /** Loads the entries before {@code limit} and removes the others. The files must be drained. */
    public void loadEntries(long limit) {
        NavigableMap<Long, Long> sizes = files.getSegmentSizes();
        if (sizes.isEmpty()) {
            callback.accept(new ShardStore(environment, files, listener));
        } else if (sizes.lastKey() >= limit || sizes.lastEntry().getValue() == 0) {
            files.deleteSegment(sizes.lastKey(), () -> loadEntries(limit));
        } else if (sizes.firstEntry().getValue() == 0) {
            files.deleteSegment(sizes.firstKey(), () -> loadEntries(limit));
        } else {
            files.truncateSegment(
                    sizes.lastKey(),
                    limit - sizes.lastKey(),
                    () -> loadSegment(new ShardStore(environment, files, listener), sizes.firstKey()));
        }
    }

    /** The caller then drains the files. */
    public void cancelLoad() {
        canceled = true;
    }

    private void loadSegment(ShardStore store, long base) {
        Long nextBase = files.getSegmentSizes().higherKey(base);
        long fileEnd = base + Objects.requireNonNull(files.getSegmentSizes().get(base));
        if (nextBase == null) {
            replayEntries(store, base, base, fileEnd);
            return;
        }
        SegmentIndex.readSummary(files, base, segment -> {
            if (canceled) {
                return;
            }
            if (segment != null && segment.getBasePosition() == base && segment.getEndPosition() == nextBase) {
                store.restoreSealedSegment(segment);
                loadSegment(store, nextBase);
            } else if (fileEnd == base) {
                truncateAtDamage(base);
            } else {
                replayEntries(store, base, base, Math.min(fileEnd, nextBase));
            }
        });
    }

    private void replayEntries(ShardStore store, long base, long position, long end) {
        if (position == end) {
            // After a process crash, the replayed entries may be only in the page cache.
            files.syncSegment(base, () -> finishSegment(store, base, end));
            return;
        }
        Consumer<ByteBuf> onData = entries -> {
            long nextPosition = position + entries.readableBytes();
            while (!canceled && entries.isReadable()) {
                store.replayEntry(Entries.readEntry(entries));
            }
            entries.release();
            if (canceled) {
                return;
            }
            if (nextPosition == position
                    && position > base
                    && base == files.getSegmentSizes().lastKey()) {
                LOGGER.info("Truncating {} at position={}, where its intact entries end", files, position);
                files.truncateSegment(base, position - base, () -> finishSegment(store, base, position));
            } else if (nextPosition == position) {
                truncateAtDamage(position);
            } else {
                replayEntries(store, base, nextPosition, end);
            }
        };
        files.readEntries(base, position, end, READ_BYTES, onData, error -> {
            if (!canceled) {
                files.reportError(error);
            }
        });
    }

    private void finishSegment(ShardStore store, long base, long end) {
        store.getLog().restoreSegment(base, end);
        Long nextBase = files.getSegmentSizes().higherKey(base);
        if (nextBase == null) {
            callback.accept(store);
        } else if (nextBase == end) {
            loadSegment(store, nextBase);
        } else {
            truncateAtDamage(end);
        }
    }

    private void truncateAtDamage(long position) {
        LOGGER.warn("Truncating {} at position={}: the next entry is torn, damaged or missing", files, position);
        loadEntries(position);
    }
}
