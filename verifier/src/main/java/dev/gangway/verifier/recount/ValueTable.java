package dev.gangway.verifier.recount;

import dev.gangway.verifier.format.Hashes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The values behind the hashes that a rule must compare, since the recount passes on only longs. Thread-safe. */
final class ValueTable {
    private record Entry(List<@Nullable Object> values, long lastTimeMs) {}

    private final Map<Long, Entry> entriesByHash = new ConcurrentHashMap<>();

    /** Keeps {@code values} for a copy with an effective time up to {@code timeMs}, and returns their hash. */
    long addValues(List<@Nullable Object> values, long timeMs) {
        // Bytes have the hash of their text, but compare differently.
        long hash = values.stream()
                .mapToLong(value -> value instanceof String ? 1 : 0)
                .reduce(RuleInput.hashValues(values), Hashes::hashPair);
        entriesByHash.merge(hash, new Entry(values, timeMs), (old, added) -> old.lastTimeMs < timeMs ? added : old);
        return hash;
    }

    List<@Nullable Object> getValues(long hash) {
        return Objects.requireNonNull(entriesByHash.get(hash)).values;
    }

    void removeValuesBefore(long timeMs) {
        entriesByHash.values().removeIf(entry -> entry.lastTimeMs < timeMs);
    }
}
