package dev.gangway.operators.window;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.Bytes;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.state.HeldRecords;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.ReleasedRecords;
import dev.gangway.protocol.job.JobSpec;

/**
 * The input of one window key group for one attempt. It only turns shuffle records into changelog batches, which is all
 * that a commit needs; {@link WindowKeyGroup} counts them, possibly later.
 */
public final class WindowInput {
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    /** Buffers that all key groups of a thread share. */
    private static final class Scratch implements CountCombiner.Sink {
        final ReleasedRecords released = new ReleasedRecords();
        final ChangelogWriter changelogWriter = new ChangelogWriter();
        final CountCombiner combiner = new CountCombiner(this);

        @Override
        public void acceptIncrement(long time, long increment, long keyHash, byte[] key, int keyOffset, int keyLength) {
            changelogWriter.appendEntry(time, increment, key, keyOffset, keyLength);
        }
    }

    private final Scratch scratch = SCRATCH.get();
    private final int keyGroup;
    private final Slide slide;
    private final CombiningSampler sampler = new CombiningSampler();
    private final HeldRecords heldRecords;

    public WindowInput(JobSpec.Window window, int keyGroup, MemoryAccount memory) {
        heldRecords = new HeldRecords(memory);
        this.keyGroup = keyGroup;
        slide = new Slide(window.slideMs());
    }

    /** Holds a record that {@link WindowRouter} routed to this key group. */
    public void acceptRecord(byte[] record, int offset, int length) {
        heldRecords.addRecord(record, offset, length);
    }

    /** Writes the held records below {@code watermark} in time order, summed for each key, slide and step if that pays. */
    public void advanceWatermark(long watermark, BatchSink changelog) {
        if (!heldRecords.startRelease(watermark)) {
            return;
        }
        scratch.combiner.discardIncrements();
        scratch.changelogWriter.start(changelog, keyGroup);
        while (heldRecords.releaseNext(scratch.released)) {
            combineRecords();
        }
        scratch.combiner.drainIncrements();
        scratch.changelogWriter.finishBatch();
    }

    private void combineRecords() {
        ReleasedRecords released = scratch.released;
        byte[] array = released.getArray();
        for (int index = 0; index < released.getRecordCount(); index++) {
            long time = released.getEffectiveTime(index);
            int incrementOffset = released.getOffset(index) + WindowRouter.INCREMENT_OFFSET;
            long increment = Bytes.getVarint(array, incrementOffset);
            int keyOffset = incrementOffset + Bytes.getVarintSize(increment);
            int keyLength = released.getEndOffset(index) - keyOffset;
            if (sampler.takeBypass()) {
                scratch.changelogWriter.appendEntry(time, increment, array, keyOffset, keyLength);
            } else if (sampler.countSample(scratch.combiner.addIncrement(
                    slide.findSummingStart(time), time, increment, array, keyOffset, keyLength))) {
                scratch.combiner.drainIncrements();
            }
        }
    }
}
