package dev.gangway.log.partition;

import dev.gangway.log.storage.Entries;
import io.netty.buffer.ByteBuf;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Derives the index file of one segment from its entries. */
public final class IndexRebuilder {
    private final ShardState state = new ShardState();
    private @Nullable SegmentStart start;
    private @Nullable SegmentIndex segment;

    /** Consumes validated entries that continue the segment. */
    public void addEntries(ByteBuf entries) {
        while (entries.isReadable()) {
            EntryEffect effect = state.applyEntry(Entries.readEntry(entries));
            if (segment == null) {
                start = SegmentStart.fromEffect(effect);
                segment = effect.newSegment();
            }
            Objects.requireNonNull(segment).addEffect(effect);
        }
        state.discardProducers();
    }

    /** The heap of what the entries have added. */
    public long getSizeBytes() {
        return state.getPartitionBytes() + (segment == null ? 0 : segment.getDetailBytes());
    }

    SegmentStart getStart() {
        return Objects.requireNonNull(start);
    }

    SegmentIndex getSegment() {
        return Objects.requireNonNull(segment);
    }
}
