package dev.gangway.verifier.recount;

import static dev.gangway.verifier.format.Hashes.mixBits;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CountTableTest {
    @Test
    void matchesMapWhileItGrowsAndShrinks() {
        Random random = new Random(1);
        List<Long> events = new ArrayList<>(
                random.longs(3000, 0, 2000).mapToObj(key -> mixBits(key)).toList());
        CountTable table = new CountTable(2);
        Map<Long, Long> expected = new HashMap<>();
        for (long key : events) {
            table.addToCount(key, 0, 1);
            table.addToCount(key, 1, 1);
            expected.merge(key, 1L, Long::sum);
        }
        Collections.shuffle(events, random);

        for (long key : events) {
            table.addToCount(key, 1, -1);
            table.addToCount(key, 0, -1);
            expected.computeIfPresent(key, (unused, count) -> count == 1 ? null : count - 1);
            Map<Long, Long> actual = new HashMap<>();
            table.forEachKey(storedKey -> actual.put(storedKey, table.getCount(storedKey, 1)));
            assertThat(actual).isEqualTo(expected);
        }
        assertThat(table.isEmpty()).isTrue();
    }
}
