package dev.gangway.operators.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.protocol.job.CanonicalPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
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
        PendingRecords pending = new PendingRecords(memory, false);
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

    @ParameterizedTest
    @ValueSource(ints = {3, 100, 5_000})
    void recordsAreReleasedInCanonicalOrderAtAnyBarriers(int timeCount) {
        PendingRecords pending = new PendingRecords(memory, true);
        List<CanonicalPosition> positions = Stream.generate(
                        () -> new CanonicalPosition(random.nextInt(timeCount), random.nextLong(Long.MAX_VALUE)))
                .limit(RECORD_COUNT)
                .toList();
        byte[] record = new byte[RECORD_BYTES];
        for (CanonicalPosition position : positions) {
            Bytes.putLong(record, 0, position.time());
            Bytes.putLong(record, Long.BYTES, position.sequence());
            pending.addRecord(record, 0, record.length);
        }

        List<CanonicalPosition> expected = positions.stream().sorted().toList();
        List<CanonicalPosition> released = new ArrayList<>();
        for (int count = 0; count < RECORD_COUNT; count += random.nextInt(RECORD_COUNT / 4)) {
            pending.startRelease(expected.get(count).time());
            collectPositions(pending, released);
            collectPositions(pending.releasePart(expected.get(count)), released);
            assertThat(released).hasSize(count);
        }
        pending.startRelease(timeCount);
        collectPositions(pending, released);

        assertThat(released).isEqualTo(expected);
        assertThat(memory.getUsedBytes()).isZero();
    }

    private static void collectPositions(StageInput input, List<CanonicalPosition> positions) {
        ReleasedRecords released = new ReleasedRecords();
        while (input.releaseNext(released)) {
            for (int index = 0; index < released.getRecordCount(); index++) {
                positions.add(new CanonicalPosition(
                        released.getEffectiveTime(index),
                        Bytes.getLong(released.getArray(), released.getOffset(index) + Long.BYTES)));
            }
        }
    }
}
