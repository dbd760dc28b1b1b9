package dev.gangway.verifier.latency;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InputFloorTest {
    @Test
    void slowDeliveryRaisesFloorOfLaterAppendTimes() {
        InputFloor floor = new InputFloor(50, 0);
        floor.recordDelivery(1000, 1005);
        floor.recordDelivery(1020, 1025);
        floor.recordDelivery(1010, 1110);

        assertThat(floor.createReport()).isEqualTo(new LatencyReport.Percentiles(3, 140, 150, 150, 150));
    }
}
