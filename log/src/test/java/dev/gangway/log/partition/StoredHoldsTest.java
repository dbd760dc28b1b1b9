package dev.gangway.log.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.log.LogEvent;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StoredHoldsTest {
    private static final long START_MS = 1_000_000;

    private final StoredHolds holds = new StoredHolds();
    private long clockMs = START_MS;

    private void storeReport(long elapsedMs, Set<Fault> ongoing, Set<Fault> occurred, long delayMs) {
        long value = new FaultReport(ongoing, occurred, false, delayMs, 0).encodeReport();
        holds.recordEvent(new LogEvent(LogEvent.Kind.FAULTS, clockMs + elapsedMs, clockMs, value));
        clockMs += elapsedMs;
    }

    /** The stall lasts 400 ms, and holds from {@code ageMs} before its first report. */
    private void storeStall(long ageMs) {
        storeReport(40, Set.of(Fault.DELAY), Set.of(Fault.DELAY), ageMs);
        storeReport(360, Set.of(), Set.of(), 0);
    }

    @Test
    void stallsWithoutABacklogFormNoSeries() {
        for (int index = 0; index < 200; index++) {
            storeStall(40);
        }
        storeReport(500, Set.of(), Set.of(Fault.LEADER_CHANGE), 0);

        assertThat(clockMs - holds.findStartMs(clockMs)).isBetween(900L, 5_000L);
    }

    @Test
    void backlogOutlastsALongLeaderChangeAndThenExpires() {
        for (int index = 0; index < 100; index++) {
            storeStall(Math.min(clockMs + 40 - START_MS, FaultReport.MAX_DELAY_MS));
        }
        storeReport(60_000, Set.of(), Set.of(Fault.LEADER_CHANGE), 0);

        assertThat(holds.findStartMs(clockMs)).isEqualTo(START_MS);
        assertThat(holds.findStartMs(clockMs + 16_000)).isEqualTo(clockMs + 16_000);
    }

    @Test
    void refusalsFormASeriesWhateverTheirTimestampsAre() {
        for (int index = 0; index < 20; index++) {
            storeReport(1_000, Set.of(), Set.of(Fault.REFUSAL), 180_000);
        }

        assertThat(holds.findStartMs(clockMs)).isEqualTo(START_MS + 1_000);
    }
}
