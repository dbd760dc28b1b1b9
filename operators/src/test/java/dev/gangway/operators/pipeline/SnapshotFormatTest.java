package dev.gangway.operators.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.cold.MemoryLog;
import dev.gangway.protocol.job.WindowRules.Function;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A snapshot has no version, so its bytes must never change. These chunks and manifests are the ones that release 0.6.0 writes. */
class SnapshotFormatTest {
    private static final long END_MS = 40_000;

    private final MemoryLog log = new MemoryLog(new Random(1));

    /** The sections of inline keys, other keys and late events. */
    @Test
    void countsKeepTheirBytes() {
        verifySnapshot(
                List.of(),
                List.of(
                        "002161649203",
                        "012c612d6c6f6e6765722d6b6579649003",
                        "02d00f022161",
                        "80f104feff0404020203020202"));
    }

    /** The sections of keys, pairs and late events. */
    @Test
    void aggregatesKeepTheirBytes() {
        verifySnapshot(
                List.of(
                        Function.COUNT,
                        Function.SUM,
                        Function.MIN,
                        Function.MAX,
                        Function.COUNT_DISTINCT,
                        Function.AVG,
                        Function.STDDEV,
                        Function.PREVIOUS,
                        Function.TIME_SINCE_PREVIOUS),
                List.of(
                        "012c612d6c6f6e6765722d6b657964900380f70200f08a0c0080f70200f08a0c0002b0e104e80702"
                                + "b0e104b81706066480f702009003f08a0c006480f70200c090b82a00009003f08a0c0080e6c8ad01"
                                + "0000b0e10402e803b0e10402b80b2161649203d0860300b29a0c00d0860300b29a0c0002b0e104e8"
                                + "0702b0e104b817060864d08603009203b29a0c0064d0860300c0a2ac2c00009203b29a0c00e2f8bc"
                                + "af010000b0e10402e803b0e10402b80b",
                        "02216102e703228601216102b80b2286012161010d00022c612d6c6f6e6765722d6b657902e80322"
                                + "86012c612d6c6f6e6765722d6b657902e703228601216102e8032084012c612d6c6f6e6765722d6b"
                                + "657902b80b208401",
                        "03d00f020d2f002161010d010d010d010d010df9fffffffffffffff9ffffffffffffff0700000000"
                                + "000000f9ffffffffffffff",
                        "80f104feff040600040e03020202"));
    }

    private void verifySnapshot(List<Function> functions, List<String> expectedRecords) {
        SpilledKeyGroup group =
                new SpilledKeyGroup(SpilledKeyGroup.createWindow(1_000, functions, 10_000L, 60_000L), 1, log);
        for (int index = 0; index < 400; index++) {
            sendEvent(group, index, index * 100L);
        }
        group.sendEvent("a", -7, 1_500, END_MS - 1);
        group.completeBarrier(END_MS);

        assertThat(log.listObjectRecords().stream().map(HexFormat.of()::formatHex))
                .containsExactlyElementsOf(expectedRecords);
        assertThat(group.restoreState()).isEqualTo(END_MS);
        for (int index = 0; index < 70; index++) {
            sendEvent(group, index, END_MS + index * 1_000L);
        }
        group.passBarrier(3 * END_MS, () -> {});
        assertThat(group.hasResidentRows()).isTrue();
    }

    private static void sendEvent(SpilledKeyGroup group, int index, long timeMs) {
        group.sendEvent(index % 2 == 0 ? "a" : "a-longer-key", index % 3 * 1_000 - 500, timeMs, timeMs);
    }
}
