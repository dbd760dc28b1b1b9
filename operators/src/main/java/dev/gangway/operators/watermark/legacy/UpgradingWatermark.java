package dev.gangway.operators.watermark.legacy;

import dev.gangway.operators.format.ByteReader;
import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.watermark.BatchSummary;
import dev.gangway.operators.watermark.LiveWatermark;
import dev.gangway.operators.watermark.PartitionWatermark;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.protocol.log.WatermarkHold;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rules of the release that stored the input: {@link LegacyWatermark} up to the first entry of a later
 * release than 0.2.0, and {@link LiveWatermark} from there on. Before any batch or log event, the two agree.
 */
public final class UpgradingWatermark implements PartitionWatermark {
    private static final int LAST_LEGACY_STATE_VERSION = 3;

    private final JobSpec.Source source;
    private PartitionWatermark rules;

    public UpgradingWatermark(JobSpec.Source source) {
        this.source = source;
        rules = new LegacyWatermark(source);
    }

    @Override
    public long getWatermark() {
        return rules.getWatermark();
    }

    @Override
    public @Nullable WatermarkHold describeHold() {
        return rules.describeHold();
    }

    @Override
    public void advanceClock(long clockMs) {
        rules.advanceClock(clockMs);
    }

    @Override
    public void advanceClocks(long clockMs, long readClockMs) {
        rules.advanceClocks(clockMs, readClockMs);
    }

    @Override
    public long getReadClockMs() {
        return rules.getReadClockMs();
    }

    /** A leader's first entry is a {@code FAULTS} event, but retention may have deleted it. */
    @Override
    public void observeBatch(BatchSummary batch) {
        if (rules instanceof LegacyWatermark && batch.hasFlag(RecordBatches.FAULT_REPORTS_FLAG)) {
            rules = new LiveWatermark(source, rules.getWatermark());
            rules.advanceClocks(batch.getAppendTimeMs(), Watermarks.MIN);
        }
        rules.observeBatch(batch);
    }

    @Override
    public void observeLogEvent(LogEvent event) {
        if (rules instanceof LegacyWatermark && event.kind() == LogEvent.Kind.FAULTS) {
            rules.advanceClock(event.sinceMs());
            rules = new LiveWatermark(source, rules.getWatermark());
        }
        rules.observeLogEvent(event);
    }

    @Override
    public void writeState(ByteWriter output) {
        output.writeByte(rules instanceof LegacyWatermark ? 0 : 1);
        rules.writeState(output);
    }

    @Override
    public void readState(ByteReader input, int stateVersion, long committedWatermark) {
        if (stateVersion > LAST_LEGACY_STATE_VERSION && input.readByte() != 0) {
            rules = new LiveWatermark(source);
        }
        rules.readState(input, stateVersion, committedWatermark);
    }
}
