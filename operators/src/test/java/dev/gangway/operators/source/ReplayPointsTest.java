package dev.gangway.operators.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.cluster.SourceCheckpoint;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayPointsTest {
    private static final int POINT_COUNT = 1_500;

    /** 75 s of a held watermark, with the states of 4, 300 and 1,024 producers. */
    @ParameterizedTest
    @ValueSource(ints = {200, 10_000, 60_000})
    void heldWatermarkKeepsFewBytesAndTheFirstAndLastPoint(int stateBytes) {
        byte[] state = new byte[stateBytes];
        ReplayPoints points = new ReplayPoints(new SourceCheckpoint(0, 0, state));
        for (long offset = 1; offset <= POINT_COUNT; offset++) {
            points.addPoint(new SourceCheckpoint(0, offset, state), offset);
        }

        List<Long> offsets = LongStream.rangeClosed(1, POINT_COUNT)
                .mapToObj(
                        time -> points.takeCheckpoint(time + 1, Long.MAX_VALUE).offset())
                .distinct()
                .toList();

        assertThat(offsets).startsWith(1L).endsWith((long) POINT_COUNT);
        assertThat(offsets.size() * stateBytes).isLessThan(256 << 10);
    }
}
