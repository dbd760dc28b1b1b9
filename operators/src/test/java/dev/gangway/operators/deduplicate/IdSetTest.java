package dev.gangway.operators.deduplicate;

import static dev.gangway.operators.Allocations.measureAllocatedBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.StateEntry;
import dev.gangway.protocol.job.UpdateHistory;
import dev.gangway.protocol.job.UpdatedDuration;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdSetTest {
    private final MemoryAccount memory = MemoryAccount.createUnlimited().createChild();
    private final IdBatch batch = new IdBatch();
    private final Key id = new Key();

    /** A byte that the hash ignored would put all ids that differ only there into one bucket. */
    @Test
    void hashDependsOnEveryByteOfAnId() {
        for (int length = 1; length <= Key.MAX_ENCODED_BYTES; length++) {
            byte[] bytes = new byte[length];
            int hash = IdBatch.computeHash(bytes, 0, length);
            for (int index = 0; index < length; index++) {
                bytes[index]++;
                assertThat(IdBatch.computeHash(bytes, 0, length)).isNotEqualTo(hash);
                bytes[index]--;
            }
        }
    }

    @Test
    void idsWithEqualHashesAreDistinct() {
        Map<Integer, Long> valuesByHash = new HashMap<>();
        Long first = null;
        long second = 0;
        while (first == null) {
            id.setLong(++second);
            first = valuesByHash.put(IdBatch.computeHash(id.getBytes(), 0, id.getLength()), second);
        }
        IdSet ids = new IdSet(1000, memory);
        assertThat(addId(ids, id.setLong(first), 0)).isTrue();
        assertThat(addId(ids, id.setLong(second), 1)).isTrue();
        ids.undoFrom(1);
        assertThat(addId(ids, id.setLong(first), 2)).isFalse();
        assertThat(addId(ids, id.setLong(second), 2)).isTrue();
    }

    /** Each 256-byte id takes a page of its own, so that positions pass the 35 bits of a slot quickly. */
    @Test
    void resultsAreExactWhenSlotPositionsWrap() {
        int retentionMs = 8;
        IdSet ids = new IdSet(retentionMs, memory);
        byte[] content = new byte[Key.MAX_CONTENT_BYTES];
        long wrongResultCount = 0;
        for (long time = 0; time < (1 << 21) + (1 << 20); time++) {
            Bytes.putLong(content, 0, time % 1000);
            boolean isNew = addId(ids, id.setBytes(content, 0, content.length), time);
            Bytes.putLong(content, 0, Math.max(0, time - retentionMs) % 1000);
            boolean isCopyNew = addId(ids, id.setBytes(content, 0, content.length), time);
            wrongResultCount += isNew && !isCopyNew ? 0 : 1;
            ids.releaseBefore(time);
        }
        assertThat(wrongResultCount).isZero();
        assertThat(memory.getUsedBytes()).isLessThan(10_000);
    }

    @Test
    void growingIndexReusesItsPagesAndFindsEveryId() {
        IdSet ids = new IdSet(1000, memory);
        int idCount = 2_000_000;
        long allocatedBytes = measureAllocatedBytes(
                () -> assertThat(countNewIds(ids, idCount)).isEqualTo(idCount));

        assertThat(allocatedBytes).isLessThan(memory.getUsedBytes() * 5 / 4);
        assertThat(countNewIds(ids, idCount)).isZero();
    }

    private long countNewIds(IdSet ids, int idCount) {
        long newCount = 0;
        for (int value = 0; value < idCount; value++) {
            newCount += addId(ids, id.setLong(value), 0) ? 1 : 0;
        }
        return newCount;
    }

    @Test
    void restoredIdsAreFoundInEveryPage() {
        int idCount = 100_000;
        IdSet ids = new IdSet(idCount, memory);
        for (int time = 0; time < idCount; time++) {
            restoreId(ids, time, id.setLong(time));
        }
        int duplicateCount = 0;
        for (int value = 0; value < 2 * idCount; value++) {
            duplicateCount += addId(ids, id.setLong(value), idCount) ? 0 : 1;
        }
        assertThat(duplicateCount).isEqualTo(idCount);
    }

    @Test
    void restoreFindsTheNewestCopyWithinASuspendedRetention() {
        UpdateHistory updates = new UpdateHistory(List.of(), List.of(), 110L, 100).suspendExpiry(10, 100, 0);
        IdSet ids = new IdSet(10, memory);
        ids.setRetention(new UpdatedDuration(10, updates.retentions()), updates);
        restoreId(ids, 95, id.setLong(7));
        restoreId(ids, 106, id);

        assertThat(addId(ids, id, 115)).isFalse();
    }

    @Test
    void undoBelowRestoredIdsFindsTheirEarlierCopies() {
        IdSet ids = new IdSet(10, memory);
        restoreId(ids, 0, id.setLong(7));
        restoreId(ids, 20, id);
        assertThat(addId(ids, id, 30)).isFalse();

        ids.undoFrom(5);

        assertThat(addId(ids, id, 10)).isFalse();
        assertThat(addId(ids, id, 11)).isTrue();
    }

    @Test
    void partialIndexIsCompletedWithTheNewestEntryOfEachId() {
        IdSet ids = new IdSet(1000, memory);
        for (int time = 0; time < 5000; time++) {
            restoreId(ids, time, id.setLong(time % 1500));
            if (time % 700 == 0) {
                ids.extendIndex(1);
            }
        }

        for (int time = 3500; time < 5000; time++) {
            assertThat(addId(ids, id.setLong(time % 1500), 5000)).isEqualTo(time < 4000);
        }
    }

    @Test
    void undoOfAllRestoredIdsLeavesAnEmptySet() {
        IdSet ids = new IdSet(10, memory);
        restoreId(ids, 5, id.setLong(7));

        ids.undoFrom(5);

        assertThat(addId(ids, id, 5)).isTrue();
    }

    /** The rate of ids rises and falls, so undos, restores and returning ids meet resizes in both directions. */
    @ParameterizedTest
    @ValueSource(ints = {3, 400})
    void resultsEqualThoseOfAMapWhileTheTableIsResized(int retentionMs) {
        Random random = new Random(retentionMs);
        IdSet ids = new IdSet(retentionMs, memory);
        Map<Long, Long> timesById = new HashMap<>();
        List<Runnable> undoActions = new ArrayList<>();
        long committedTime = 0;
        for (long time = 0, round = 0; round < 3000; time++, round++) {
            for (int count = random.nextInt(round / 750 % 2 == 0 ? 400 : 10); count > 0; count--) {
                long value = random.nextInt(random.nextBoolean() ? 200_000 : 1000);
                Long previous = timesById.get(value);
                boolean isNew = previous == null || previous < time - retentionMs;
                if (addId(ids, id.setLong(value), time) != isNew) {
                    throw new AssertionError("expected isNew=" + isNew + " for id=" + value + " at time=" + time);
                } else if (isNew) {
                    timesById.put(value, time);
                    undoActions.add(() -> timesById.put(value, previous));
                }
            }
            if (random.nextInt(25) == 0) {
                ids.undoFrom(committedTime);
                Collections.reverse(undoActions);
                undoActions.forEach(Runnable::run);
                undoActions.clear();
                time = committedTime - 1;
            } else if (random.nextInt(5) == 0) {
                undoActions.clear();
                committedTime = time + 1;
                ids.releaseBefore(committedTime);
            }
        }
        assertThat(memory.getUsedBytes()).isLessThan(10_000 + 40 * ids.getIdCount());
        ids.releaseBefore(Watermarks.MAX);
        assertThat(memory.getUsedBytes()).isZero();
    }

    /** A load sizes the pages for uniform hashes. */
    @Test
    void restoredIdsWithSkewedHashesAreFound() {
        IdSet ids = new IdSet(1, memory);
        long[] values = LongStream.range(0, 400_000)
                .filter(value -> IdBatch.computeHash(id.setLong(value).getBytes(), 0, id.getLength()) >>> 29 == 0)
                .toArray();
        for (long value : values) {
            restoreId(ids, 0, id.setLong(value));
        }

        assertThat(LongStream.of(values).noneMatch(value -> addId(ids, id.setLong(value), 1)))
                .isTrue();
        assertThat(addId(ids, id.setLong(-1), 1)).isTrue();
    }

    /** Returns whether the id is new. */
    private boolean addId(IdSet ids, Key key, long time) {
        batch.resetBatch(key.getBytes());
        batch.addId(time, 0);
        ids.addIds(batch);
        return batch.canonicalTimes[0] == IdBatch.NEW;
    }

    private static void restoreId(IdSet ids, long time, Key id) {
        ByteWriter entry = new ByteWriter(0);
        StateEntry.writeEntry(entry, 3, 0, id.getBytes(), 0, id.getLength());
        ids.restoreIds(entry.getArray(), 0, entry.getLength(), time - 3);
    }
}
