package dev.gangway.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HostCpuTimesTest {
    @ParameterizedTest
    @CsvSource({
        "cpu  110 20 30 9000 700 10 30 105 0 0, 0.4",
        "cpu  15 10 10 9000 700 10 10 10 0 0, 0.05",
        "cpu  110 20 30 9000, 0",
        "null, 0"
    })
    void dividesStealByTheDemandOfAtLeastOneCore(String line, double expectedRatio) {
        HostCpuTimes previous = HostCpuTimes.parseTimes("cpu  10 10 10 100 100 10 10 5 0 0");

        assertThat(HostCpuTimes.parseTimes(line).computeStealRatio(previous, TimeUnit.SECONDS.toNanos(1)))
                .isEqualTo(expectedRatio);
    }
}
