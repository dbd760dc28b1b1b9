package dev.gangway.operators.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PendingRecordsTest {
    private static final int RECORD_COUNT = 20_000;
    private static final int RECORD_BYTES = 24;

    private final MemoryAccount memory = MemoryAccount.createRoot(0);
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 100, 10_000})
    void memoryIsProportionalToTheRecordsAndTheyAreReleasedInTimeOrder(int meanIntervalMs) {
        PendingRecords pending = new PendingRecords(memory);
        long endTime = (long) RECORD_COUNT * meanIntervalMs;
        List<Long> times = random.longs(RECORD_COUNT, 0, endTime).boxed().toList();
        byte[] record = new byte[RECORD_BYTES];
        for (long time : times) {
            Bytes.putLong(record, 0, time);
            pending.addRecord(record, 0, record.length);
        }

        List<Long> releasedTimes = new ArrayList<>();
        ReleasedRecords released = new ReleasedRecords();
        for (long watermark = 0; watermark < endTime; ) {
            watermark = pending.limitWatermark(endTime, 16 << 10);
            assertThat(memory.getUsedBytes()).isLessThan(4L * RECORD_BYTES * RECORD_COUNT);
            pending.startRelease(watermark);
            while (pending.releaseNext(released)) {
                for (int index = 0; index < released.getRecordCount(); index++) {
                    releasedTimes.add(released.getEffectiveTime(index));
                }
            }
        }

        assertThat(releasedTimes).isEqualTo(times.stream().sorted().toList());
        assertThat(memory.getUsedBytes()).isZero();
    }
}
