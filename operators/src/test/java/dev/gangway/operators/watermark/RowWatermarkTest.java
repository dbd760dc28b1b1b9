package dev.gangway.operators.watermark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.job.DecodingRules;
import dev.gangway.protocol.job.Watermarks;
import org.junit.jupiter.api.Test;

class RowWatermarkTest {
    @Test
    void timestampOfARowFromBefore1970IsNoWatermark() {
        RowWatermark watermark = new RowWatermark(DecodingRules.CURRENT);

        watermark.advanceClock(0);
        assertThat(watermark.getWatermark()).isEqualTo(Watermarks.MIN);
        watermark.advanceClock(1);
        assertThat(watermark.getWatermark()).isEqualTo(1);
    }

    @Test
    void readerOfAnEarlierReleaseReplaysWithItsFormerWatermark() {
        RowWatermark watermark = new RowWatermark(new DecodingRules(1_000, Watermarks.MIN, Watermarks.MIN, 0, null));

        watermark.advanceClock(0);

        assertThat(watermark.getWatermark()).isZero();
    }
}
