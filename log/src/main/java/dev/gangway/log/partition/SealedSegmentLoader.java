package dev.gangway.log.partition;

import dev.gangway.log.storage.Entries;
import dev.gangway.log.storage.EntryType;
import dev.gangway.log.storage.ShardFiles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Finds the sealed segments that a replica has whole, from their index files. Every other one is part of a gap. */
final class SealedSegmentLoader {
    private static final int PARALLEL_READ_COUNT = 8;

    private final ShardFiles files;
    private final IndexFileReader reader;
    private final Runnable callback;
    private final NavigableMap<Long, SegmentIndex> segmentsByBase = new TreeMap<>();

    /** For the segments that follow a gap. */
    private final Map<Long, SegmentStart> startsByBase = new TreeMap<>();

    private long committedPosition;
    private int readerCount = PARALLEL_READ_COUNT;

    SealedSegmentLoader(IndexFileReader reader, Runnable callback) {
        this.reader = reader;
        files = reader.files();
        this.callback = callback;
    }

    void loadSegments() {
        NavigableMap<Long, Long> sizes = files.getSegmentSizes();
        Iterator<Long> bases =
                List.copyOf(sizes.headMap(sizes.lastKey()).keySet()).iterator();
        for (int readerIndex = 0; readerIndex < PARALLEL_READ_COUNT; readerIndex++) {
            readNextSummary(bases);
        }
    }

    private void readNextSummary(Iterator<Long> bases) {
        if (!bases.hasNext()) {
            if (--readerCount == 0) {
                readNextStart(0);
            }
            return;
        }
        long base = bases.next();
        SegmentIndex.readSummary(reader, base, segment -> {
            Long nextBase = files.getSegmentSizes().higherKey(base);
            if (segment != null
                    && segment.getBasePosition() == base
                    && nextBase != null
                    && segment.getEndPosition() <= nextBase) {
                committedPosition = Math.max(committedPosition, segment.getEndPosition());
                if (base + files.getSegmentSizes().getOrDefault(base, 0L) >= segment.getEndPosition()
                        && !files.hasUnfinishedRepair(base)) {
                    Map.Entry<Long, SegmentIndex> previous = segmentsByBase.lowerEntry(base);
                    segment.packSummary(previous == null ? null : previous.getValue());
                    segment.releaseDetails();
                    segmentsByBase.put(base, segment);
                }
            }
            readNextSummary(bases);
        });
    }

    /** Reads the first entry of the first segment that follows a gap at or after {@code position}. */
    private void readNextStart(long position) {
        long endPosition = position;
        for (SegmentIndex segment : segmentsByBase.tailMap(position).values()) {
            if (segment.getBasePosition() > endPosition) {
                readStart(segment, endPosition);
                return;
            }
            endPosition = segment.getEndPosition();
        }
        callback.run();
    }

    private void readStart(SegmentIndex segment, long gapStart) {
        long base = segment.getBasePosition();
        Consumer<ByteBuf> onData = entries -> {
            boolean intact = entries.isReadable() && Entries.getType(entries.slice()) == EntryType.SEGMENT_START;
            if (intact) {
                startsByBase.put(
                        base, SegmentStart.fromEffect(new ShardState().applyEntry(Entries.readEntry(entries))));
            } else {
                segmentsByBase.remove(base);
            }
            entries.release();
            readNextStart(intact ? segment.getEndPosition() : gapStart);
        };
        files.readEntries(
                base,
                base,
                segment.getEndPosition(),
                Entries.HEADER_BYTES,
                onData,
                error -> onData.accept(Unpooled.EMPTY_BUFFER));
    }

    /** An index file proves that its segment and all earlier entries are committed. */
    long getCommittedPosition() {
        return committedPosition;
    }

    /** Adds the segments before {@code limit} to an empty store. */
    void restoreSegments(ShardStore store, long limit) {
        segmentsByBase
                .headMap(limit)
                .forEach((base, segment) -> store.restoreSealedSegment(segment, startsByBase.get(base)));
    }
}
