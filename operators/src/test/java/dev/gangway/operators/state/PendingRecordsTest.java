package dev.gangway.operators.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.protocol.job.CanonicalPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PendingRecordsTest {
    private static final int RECORD_COUNT = 20_000;
    private static final int RECORD_BYTES = 24;
    private static final int PASS_BYTES = 16 << 10;
    private static final int KEY_GROUP_COUNT = 3;

    private final MemoryAccount memory = MemoryAccount.createRoot(0);
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 100, 10_000})
    void memoryIsProportionalToTheRemainingRecordsAndTheyAreReleasedInTimeOrder(int meanIntervalMs) {
        PendingRecords pending = new PendingRecords(memory, false);
        pending.addKeyGroup();
        long endTime = (long) RECORD_COUNT * meanIntervalMs;
        List<Long> times = random.longs(RECORD_COUNT, 0, endTime).boxed().toList();
        byte[] record = new byte[RECORD_BYTES];
        for (long time : times) {
            Bytes.putLong(record, 0, time);
            pending.addRecord(0, record, 0, record.length);
        }

        List<Long> releasedTimes = new ArrayList<>();
        for (long watermark = 0; watermark < endTime; ) {
            watermark = pending.limitWatermark(endTime, PASS_BYTES);
            assertThat(memory.getUsedBytes())
                    .isLessThan(Math.min(
                            4L * RECORD_BYTES * RECORD_COUNT,
                            4L * RECORD_BYTES * (RECORD_COUNT - releasedTimes.size()) + (256 << 10)));
            List<byte[]> released = releaseRecords(pending, 0, CanonicalPosition.atTime(watermark));
            assertThat(released.size() * RECORD_BYTES).isLessThan(PASS_BYTES);
            released.forEach(bytes -> releasedTimes.add(Bytes.getLong(bytes, 0)));
        }

        assertThat(releasedTimes).isEqualTo(times.stream().sorted().toList());
        assertThat(memory.getUsedBytes()).isZero();
    }

    /** Records arrive between the barriers, and a key group may skip a barrier or reach it after the others have passed it. */
    @ParameterizedTest
    @ValueSource(longs = {3, 100, 5_000, 1L << 60})
    void recordsAreReleasedInCanonicalOrderAtAnyBarriers(long timeCount) {
        PendingRecords pending = new PendingRecords(memory, true);
        List<List<byte[]>> expected = Stream.<List<byte[]>>generate(ArrayList::new)
                .limit(KEY_GROUP_COUNT)
                .toList();
        expected.forEach(records -> pending.addKeyGroup());
        List<CanonicalPosition> barriers = Stream.concat(
                        Stream.generate(() -> drawPosition(timeCount)).limit(40).sorted(),
                        Stream.of(CanonicalPosition.MAX))
                .toList();
        CanonicalPosition previous = CanonicalPosition.MIN;
        for (CanonicalPosition barrier : barriers) {
            for (int count = 0; count < RECORD_COUNT / 20; count++) {
                CanonicalPosition position = drawPosition(timeCount).max(previous);
                int groupIndex = random.nextInt(KEY_GROUP_COUNT);
                byte[] record = createRecord(position);
                expected.get(groupIndex).add(record);
                pending.addRecord(groupIndex, record, 0, record.length);
            }
            for (int groupIndex = 0; groupIndex < KEY_GROUP_COUNT; groupIndex++) {
                CanonicalPosition target =
                        barrier.equals(CanonicalPosition.MAX) || random.nextInt(8) > 0 ? barrier : previous;
                List<byte[]> records = expected.get(groupIndex);
                records.sort(
                        Comparator.comparing(PendingRecordsTest::readPosition).thenComparing(Arrays::compare));
                List<byte[]> due = records.subList(0, (int) records.stream()
                        .filter(record -> target.isAfter(readPosition(record)))
                        .count());
                assertThat(Arrays.deepEquals(
                                releaseRecords(pending, groupIndex, target).toArray(), due.toArray()))
                        .isTrue();
                due.clear();
            }
            previous = barrier;
        }

        assertThat(expected).allMatch(List::isEmpty);
        assertThat(memory.getUsedBytes()).isZero();
    }

    private CanonicalPosition drawPosition(long timeCount) {
        return new CanonicalPosition(
                random.nextLong(timeCount) - timeCount / 2,
                CanonicalPosition.encodeSequence(random.nextInt(20) == 0, random.nextInt(150), random.nextInt(1000)));
    }

    /** A few records are larger than a shared chunk, or than the length in a location. */
    private byte[] createRecord(CanonicalPosition position) {
        byte[] record = new byte[2 * Long.BYTES + random.nextInt(random.nextInt(500) == 0 ? 100_000 : 150)];
        random.nextBytes(record);
        Bytes.putLong(record, 0, position.time());
        Bytes.putLong(record, Long.BYTES, position.sequence());
        return record;
    }

    private static CanonicalPosition readPosition(byte[] record) {
        return new CanonicalPosition(Bytes.getLong(record, 0), Bytes.getLong(record, Long.BYTES));
    }

    private static List<byte[]> releaseRecords(PendingRecords pending, int groupIndex, CanonicalPosition barrier) {
        List<byte[]> records = new ArrayList<>();
        ReleasedRecords released = new ReleasedRecords();
        boolean hasRecords = pending.startRelease(groupIndex, barrier);
        while (pending.releaseNext(groupIndex, barrier, released)) {
            for (int index = 0; index < released.getRecordCount(); index++) {
                records.add(Arrays.copyOfRange(
                        released.getArray(), released.getOffset(index), released.getEndOffset(index)));
            }
        }
        assertThat(hasRecords).isEqualTo(!records.isEmpty());
        return records;
    }
}
