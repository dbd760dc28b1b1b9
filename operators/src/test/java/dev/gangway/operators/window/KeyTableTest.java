package dev.gangway.operators.window;

import static dev.gangway.operators.Allocations.measureAllocatedBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.MemoryAccount;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyTableTest {
    private final MemoryAccount memory = MemoryAccount.createUnlimited().createChild();
    private final KeyTable table = new KeyTable(1, new KeyRecords(0, memory), memory);

    /** Two thirds of the keys have a record, and about 10 pairs of those have the same 31 hash bits. */
    @Test
    void eachKeyKeepsItsOwnSlotWhileOthersAreRemoved() {
        List<Integer> numbers = new ArrayList<>();
        for (int number = 1; number <= 300_000; number++) {
            assertThat(updateField(number, number)).isZero();
            numbers.add(number);
        }
        long fullBytes = memory.getUsedBytes();
        long[] fieldSum = {0};
        table.visitSlots((segment, index) -> fieldSum[0] += segment[index + 1]);
        assertThat(fieldSum[0]).isEqualTo(300_000L * 300_001 / 2);

        Collections.shuffle(numbers, new Random(1));
        for (int number : numbers) {
            assertThat(updateField(number, 0)).isEqualTo(number);
        }
        assertThat(table.getKeyCount()).isZero();
        assertThat(memory.getUsedBytes()).isLessThan(fullBytes / 100);
        table.releaseIfEmpty();
        assertThat(memory.getUsedBytes()).isZero();
    }

    @Test
    void growingTableAllocatesLittleMoreThanItsSize() {
        long allocatedBytes = measureAllocatedBytes(() -> {
            for (long number = 0; number < 500_000; number++) {
                long word = KeyWords.encodeInline(number << Byte.SIZE);
                table.findOrInsertWord(table.reserveSegment(word), word);
            }
        });

        assertThat(table.getKeyCount()).isEqualTo(500_000);
        assertThat(allocatedBytes).isLessThan(memory.getUsedBytes() * 5 / 4);
    }

    @Test
    void wordsWithACommonPrefixKeepTheirSlots() {
        long[] words = new Random(1).longs(60_000).map(word -> word >>> 6 | 1).toArray();
        for (long word : words) {
            long[] segment = table.reserveSegment(word);
            segment[table.findOrInsertWord(segment, word) + 1] = ~word;
        }

        for (long word : words) {
            long[] segment = table.getSegment(word);
            assertThat(segment[table.findExistingWord(segment, word) + 1]).isEqualTo(~word);
        }
        assertThat(memory.getUsedBytes()).isLessThan(48L * words.length);
    }

    @Test
    void inlineWordIsABijection() {
        Random random = new Random(1);
        for (int index = 0; index < 10_000; index++) {
            long encoding = random.nextLong() >>> random.nextInt(64) & ~0x80L;
            assertThat(KeyWords.isInline(KeyWords.encodeInline(encoding))).isTrue();
            assertThat(KeyWords.decodeInline(KeyWords.encodeInline(encoding))).isEqualTo(encoding);
        }
    }

    /** Returns the previous value. A {@code value} of 0 removes the key. */
    private long updateField(int number, long value) {
        byte[] key = new Key()
                .setString((number % 3 == 0 ? "" : "k".repeat(8 + number % 20)) + number)
                .getBytes();
        long word = KeyWords.computeWord(key, 0, true);
        long[] segment = table.reserveSegment(word);
        int index = table.findSlot(segment, table.getHomeIndex(segment, word), word, key, 0);
        if (segment[index] == 0) {
            table.insertKey(segment, index, word, key, 0);
        }
        long previous = segment[index + 1];
        segment[index + 1] = value;
        if (value == 0) {
            table.removeSlot(segment, index);
        }
        return previous;
    }
}
