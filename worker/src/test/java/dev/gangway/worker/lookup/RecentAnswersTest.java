package dev.gangway.worker.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.value.Key;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecentAnswersTest {
    @Test
    void keyGetsItsLastAnswerAgainAfterAnUndo() {
        RecentAnswers answers = new RecentAnswers(4, Long.MIN_VALUE);
        assertThat(answers.admitAnswer(createAnswer(1, 100))).isTrue();

        Lookup older = createAnswer(1, 90);
        assertThat(answers.admitAnswer(older)).isTrue();
        assertThat(older.windowEnd).isEqualTo(100);
        assertThat(answers.admitAnswer(createAnswer(2, 90))).isTrue();
    }

    @Test
    void windowEndsNeverDecreaseWhenKeysShareSlots() {
        Random random = new Random(1);
        RecentAnswers answers = new RecentAnswers(4, Long.MIN_VALUE);
        Map<Integer, Long> lastWindowEnds = new HashMap<>();
        int refusedCount = 0;
        for (int time = 0; time < 10_000; time++) {
            int key = random.nextInt(12);
            Lookup lookup = createAnswer(key, time - random.nextInt(20));
            if (!answers.admitAnswer(lookup)) {
                refusedCount++;
                lookup = createAnswer(key, lookup.minWindowEnd);
                assertThat(answers.admitAnswer(lookup)).isTrue();
            }
            assertThat(lookup.windowEnd).isGreaterThanOrEqualTo(lastWindowEnds.getOrDefault(key, Long.MIN_VALUE));
            assertThat(lookup.results).isEqualTo(createAnswer(key, lookup.windowEnd).results);
            lastWindowEnds.put(key, lookup.windowEnd);
        }
        assertThat(refusedCount).isPositive();
    }

    private static Lookup createAnswer(int key, long windowEnd) {
        Lookup lookup = new Lookup(null, LookupRequest.EMPTY, null, 0);
        lookup.key = new byte[] {(byte) key};
        lookup.keyHash = new Key().setLong(key).computeHash();
        lookup.windowEnd = windowEnd;
        // Each slot gets inline and large entries, of several lengths.
        lookup.results =
                (key + " at " + windowEnd).repeat(Math.floorMod(windowEnd, 11)).getBytes(UTF_8);
        return lookup;
    }
}
