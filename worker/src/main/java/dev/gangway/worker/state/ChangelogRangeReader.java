package dev.gangway.worker.state;

import dev.gangway.operators.state.ChangelogRange;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a time range of one key group's changelog. It holds two responses at most, and the log reads the second while the first is used. */
public final class ChangelogRangeReader implements ChangelogRange {
    private final ChangelogFetcher fetcher;
    private final KeyGroupId id;
    private final long toTime;
    private final Consumer<ChangelogFetcher.Result> listener;
    private final ArrayDeque<byte[]> batches = new ArrayDeque<>();

    /** The response after {@link #batches}, once it has arrived. */
    private ChangelogFetcher.@Nullable Batches nextResponse;

    private boolean hasLastResponse;

    /** {@code listener} runs after each response. After {@code DELETED}, the range never finishes. */
    public ChangelogRangeReader(
            ChangelogFetcher fetcher,
            KeyGroupId id,
            long fromTime,
            long toTime,
            Consumer<ChangelogFetcher.Result> listener) {
        this.fetcher = fetcher;
        this.id = id;
        this.toTime = toTime;
        this.listener = listener;
        fetchAfter(fromTime);
    }

    private void fetchAfter(long timestamp) {
        fetcher.fetchCopyBatches(id, timestamp, toTime, true, response -> {
            nextResponse = response.result() == ChangelogFetcher.Result.DELETED ? null : response;
            listener.accept(response.result());
        });
    }

    @Override
    public byte @Nullable [] pollBatch() {
        ChangelogFetcher.Batches response = nextResponse;
        if (batches.isEmpty() && response != null) {
            nextResponse = null;
            batches.addAll(response.batches());
            hasLastResponse = response.result() == ChangelogFetcher.Result.COMPLETE;
            if (!hasLastResponse) {
                fetchAfter(response.getLastTimestamp());
            }
        }
        return batches.poll();
    }

    @Override
    public boolean isFinished() {
        return hasLastResponse && batches.isEmpty();
    }
}
