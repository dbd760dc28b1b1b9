package dev.gangway.operators.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.MemoryAccount;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyIndexTest {
    private final MemoryAccount memory = MemoryAccount.createUnlimited().createChild();
    private final CountRecords records = new CountRecords(2, memory);
    private final KeyIndex keys = new KeyIndex(records, memory);
    private final EntryBatch batch = new EntryBatch();

    /** Among this many keys, about 20 pairs have the same 29 hash bits. */
    @Test
    void eachKeyKeepsItsOwnRecordWhileOthersAreRemoved() {
        Random random = new Random(1);
        Map<Integer, String> keysByAddress = new HashMap<>();
        for (int index = 0; index < 150_000; index++) {
            String key = "k".repeat(index % 20) + index;
            assertThat(keysByAddress.put(acquireRecord(key), key)).isNull();
        }
        List<Integer> addresses = new ArrayList<>(keysByAddress.keySet());
        Collections.shuffle(addresses, random);
        addresses.subList(0, 100_000).forEach(this::releaseRecord);
        for (int address : addresses.subList(100_000, addresses.size())) {
            assertThat(acquireRecord(keysByAddress.get(address))).isEqualTo(address);
            releaseRecord(address);
            releaseRecord(address);
            keys.shrinkIncrementally();
        }
        assertThat(memory.getUsedBytes()).isZero();
    }

    private int acquireRecord(String text) {
        Key key = new Key().setString(text);
        batch.entryCount = 1;
        batch.keyStarts[1] = Key.copyToWords(key.getBytes(), 0, key.getLength(), batch.keyWords, 0);
        batch.hashes[0] = KeyIndex.computeHash(batch.keyWords, 0, batch.keyStarts[1]);
        keys.acquireRecords(batch);
        return batch.addresses[0];
    }

    private void releaseRecord(int address) {
        batch.addresses[0] = address;
        keys.releaseRecords(batch, 1);
    }
}
