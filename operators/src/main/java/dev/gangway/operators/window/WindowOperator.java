package dev.gangway.operators.window;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.operators.stage.StageOperator;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.state.ReleasedRecords;
import dev.gangway.operators.state.StageInput;
import dev.gangway.protocol.job.JobSpec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Turns the records of {@link WindowRouter} into changelog batches, in time order, summed for each key, slide and step
 * if that pays. {@link WindowKeyGroup} counts them, possibly later.
 */
final class WindowOperator implements StageOperator {
    private final ReleasedRecords released = new ReleasedRecords();
    private final ChangelogWriter changelogWriter = new ChangelogWriter();
    private final CountCombiner combiner;
    private final boolean combines;
    private final Slide slide;

    /** One for each key group, since only some of them have a hot key. */
    private final CombiningSampler[] samplers;

    WindowOperator(JobSpec.Window window, int keyGroupCount) {
        TupleLayout tuples = new TupleLayout(window.rules());
        combines = tuples.canMerge();
        combiner = new CountCombiner(
                tuples,
                (time, increment, keyHash, key, keyOffset, keyLength) ->
                        changelogWriter.appendEntry(time, increment, key, keyOffset, keyLength));
        slide = new Slide(window.slideMs());
        samplers = new CombiningSampler[keyGroupCount];
        Arrays.setAll(samplers, keyGroup -> new CombiningSampler());
    }

    @Override
    public void processRecords(
            int keyGroup, StageInput input, @Nullable KeyGroupState state, BatchSink changelog, BatchSink rows) {
        changelogWriter.start(changelog, keyGroup);
        while (input.releaseNext(released)) {
            combineRecords(samplers[keyGroup]);
        }
        combiner.drainIncrements();
        changelogWriter.finishBatch();
    }

    private void combineRecords(CombiningSampler sampler) {
        byte[] array = released.getArray();
        for (int index = 0; index < released.getRecordCount(); index++) {
            long time = released.getEffectiveTime(index);
            int incrementOffset = released.getOffset(index) + WindowRouter.INCREMENT_OFFSET;
            long increment = Bytes.getVarint(array, incrementOffset);
            int keyOffset = incrementOffset + Bytes.getVarintSize(increment);
            int keyLength = released.getEndOffset(index) - keyOffset;
            if (!combines || sampler.takeBypass()) {
                changelogWriter.appendEntry(time, increment, array, keyOffset, keyLength);
            } else if (sampler.countSample(combiner.addIncrement(
                    slide.findSummingStart(time), time, increment, array, keyOffset, keyLength))) {
                combiner.drainIncrements();
            }
        }
    }
}
