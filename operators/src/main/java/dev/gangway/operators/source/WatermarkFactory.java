package dev.gangway.operators.source;

import dev.gangway.operators.watermark.AppendTimeWatermark;
import dev.gangway.operators.watermark.BackfillWatermark;
import dev.gangway.operators.watermark.BridgedWatermark;
import dev.gangway.operators.watermark.PartitionWatermark;
import dev.gangway.operators.watermark.ResettingWatermark;
import dev.gangway.operators.watermark.RowWatermark;
import dev.gangway.protocol.job.JobSpec;

/** Selects the watermark rules of a source. */
public final class WatermarkFactory {
    private WatermarkFactory() {}

    public static PartitionWatermark createForSource(JobSpec.Source source) {
        if (source.decoding().readsOutput() && source.mode() != JobSpec.Mode.BACKFILL) {
            return new RowWatermark(source.decoding().rules());
        }
        boolean followsTimestamps = source.eventTimeField() == null;
        return switch (source.mode()) {
            case LIVE -> followsTimestamps ? new AppendTimeWatermark() : new ResettingWatermark(source);
            case BRIDGED -> followsTimestamps ? new AppendTimeWatermark() : new BridgedWatermark(source);
            case BACKFILL -> new BackfillWatermark(source);
        };
    }
}
