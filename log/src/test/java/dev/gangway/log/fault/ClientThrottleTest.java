package dev.gangway.log.fault;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientThrottleTest {
    private static final long MS = 1_000_000;

    @ParameterizedTest
    @CsvSource({"1000, false", "16384, true"})
    void holdOutlastsARequestWithAFullBatch(int batchBytes, boolean expectsHold) {
        ClientThrottle throttle = new ClientThrottle(0);
        for (int index = 1; index <= 20; index++) {
            throttle.recordRequest(2, 100, 5 * MS * index);
        }
        assertThat(throttle.startThrottle(20 * MS, 100 * MS)).isEqualTo(19);

        throttle.recordRequest(2, batchBytes, 119 * MS);

        assertThat(throttle.isHeld(120 * MS)).isEqualTo(expectsHold);
        assertThat(throttle.isHeld(1_000 * MS)).isFalse();
    }
}
