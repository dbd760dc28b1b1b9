package dev.gangway.log.retention;

import dev.gangway.log.partition.RetentionSearch;
import dev.gangway.log.partition.SegmentIndex;
import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.storage.Entries;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** The clocks and one topic's sizes at points within a segment, which its index lacks. Each entry is read once. */
final class SegmentSamples {
    private static final int READ_BYTES = 128 << 10;

    /** All but {@code earlierBytes} of the topic's bytes in the segment were appended at or after {@code clockMs}. */
    record Sample(long clockMs, long earlierBytes) {}

    private final ShardStore store;
    private final RetentionSearch search;
    private final long intervalBytes;
    private final List<Sample> samples = new ArrayList<>();
    private long position;
    private long nextSamplePosition;
    private boolean scanning;

    SegmentSamples(ShardStore store, RetentionSearch search, long basePosition, long intervalBytes) {
        this.store = store;
        this.search = search;
        this.intervalBytes = intervalBytes;
        position = basePosition;
        nextSamplePosition = basePosition + intervalBytes;
    }

    /** Oldest first. */
    List<Sample> getSamples() {
        return samples;
    }

    /** Starts to sample the entries that {@code segment} has gained. */
    void extendSamples(SegmentIndex segment, int[] ordinals) {
        if (!scanning && position < segment.getEndPosition()) {
            scanning = true;
            scanEntries(segment, ordinals, segment.getEndPosition(), new ArrayList<>(), new ArrayList<>());
        }
    }

    private void scanEntries(
            SegmentIndex segment, int[] ordinals, long endPosition, List<Long> positions, List<Long> clocksMs) {
        store.getBackgroundReads().readEntries(position, READ_BYTES, entries -> {
            boolean readable = entries.isReadable();
            while (entries.isReadable() && position < endPosition) {
                ByteBuf entry = Entries.readEntry(entries);
                if (position >= nextSamplePosition) {
                    positions.add(position);
                    clocksMs.add(Entries.getClockMs(entry));
                    nextSamplePosition = position + intervalBytes;
                }
                position += entry.readableBytes();
            }
            entries.release();
            if (readable && position < endPosition) {
                scanEntries(segment, ordinals, endPosition, positions, clocksMs);
            } else {
                addSamples(segment, ordinals, positions, clocksMs);
            }
        });
    }

    private void addSamples(SegmentIndex segment, int[] ordinals, List<Long> positions, List<Long> clocksMs) {
        if (positions.isEmpty() || !store.getIndex().getSegments().contains(segment)) {
            scanning = false;
            return;
        }
        search.countEarlierBytes(segment, ordinals, positions, byteCounts -> {
            for (int index = 0; byteCounts != null && index < byteCounts.length; index++) {
                samples.add(new Sample(clocksMs.get(index), byteCounts[index]));
            }
            scanning = false;
        });
    }
}
