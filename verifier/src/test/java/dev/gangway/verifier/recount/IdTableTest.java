package dev.gangway.verifier.recount;

import static dev.gangway.verifier.format.Hashes.mixBits;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.verifier.job.DurationHistory;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IdTableTest {
    @Test
    void suspendedRetentionAppliesOnlyAfterTheBackfill() {
        IdTable table = new IdTable(
                new DurationHistory(
                        10,
                        List.of(new DurationHistory.FormerValue(10, 100), new DurationHistory.FormerValue(30, 121))),
                120);
        table.putCanonical(1, 1, 95);

        assertThat(table.isRetained(1, 1, 106)).isFalse();
        assertThat(table.isRetained(1, 1, 120)).isTrue();
    }

    @Test
    void retainsExactlyTheIdsWithinRetentionAcrossRebuilds() {
        IdTable table = new IdTable(new DurationHistory(50_000, List.of()), Long.MIN_VALUE);
        LongStream.rangeClosed(-100_000, 100_000)
                .forEach(time -> table.putCanonical(mixBits(time), mixBits(~time), time));

        assertThat(LongStream.rangeClosed(-100_000, 150_000)
                        .filter(time -> table.isRetained(mixBits(time), mixBits(~time), 100_000))
                        .toArray())
                .isEqualTo(LongStream.rangeClosed(50_000, 100_000).toArray());
    }
}
