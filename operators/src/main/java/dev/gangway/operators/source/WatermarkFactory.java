package dev.gangway.operators.source;

import dev.gangway.operators.watermark.AppendTimeWatermark;
import dev.gangway.operators.watermark.BackfillWatermark;
import dev.gangway.operators.watermark.BridgedWatermark;
import dev.gangway.operators.watermark.PartitionWatermark;
import dev.gangway.operators.watermark.legacy.UpgradingWatermark;
import dev.gangway.protocol.job.JobSpec;

/** Selects the watermark rules of a source. */
public final class WatermarkFactory {
    private WatermarkFactory() {}

    public static PartitionWatermark createForSource(JobSpec.Source source) {
        return switch (source.mode()) {
            case LIVE -> source.eventTimeField() == null ? new AppendTimeWatermark() : new UpgradingWatermark(source);
            case BRIDGED -> source.eventTimeField() == null ? new AppendTimeWatermark() : new BridgedWatermark(source);
            case BACKFILL -> new BackfillWatermark(source.maxOutOfOrdernessMs());
        };
    }
}
