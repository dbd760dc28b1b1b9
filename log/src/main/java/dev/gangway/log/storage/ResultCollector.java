package dev.gangway.log.storage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the results of parallel operations, each of which yields a value, or null for a failure. */
public final class ResultCollector<T> {
    private final List<@Nullable T> results;
    private final Consumer<T> discard;
    private final Consumer<@Nullable List<T>> callback;
    private int remainingCount;

    /**
     * Creates a collector for {@code count} results, at least one.
     *
     * @param discard frees a result if another operation failed
     * @param callback receives the results in index order, or null if any operation failed
     */
    public ResultCollector(int count, Consumer<T> discard, Consumer<@Nullable List<T>> callback) {
        results = new ArrayList<>(Collections.nCopies(count, null));
        this.discard = discard;
        this.callback = callback;
        remainingCount = count;
    }

    public void setResult(int index, @Nullable T result) {
        results.set(index, result);
        if (--remainingCount > 0) {
            return;
        }
        List<T> values = new ArrayList<>(results.size());
        for (T value : results) {
            if (value != null) {
                values.add(value);
            }
        }
        if (values.size() == results.size()) {
            callback.accept(values);
        } else {
            values.forEach(discard);
            callback.accept(null);
        }
    }
}
