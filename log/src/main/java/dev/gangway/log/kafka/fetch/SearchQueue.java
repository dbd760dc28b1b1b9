package dev.gangway.log.kafka.fetch;

import dev.gangway.log.kafka.produce.BatchValidator;
import dev.gangway.log.memory.ResponseBudget;
import dev.gangway.runtime.EventLoop;
import java.util.ArrayDeque;

/**
 * Runs the {@link TimestampSearch}es of one request. A search holds one whole batch at a time, which it reserves in the
 * {@link ResponseBudget}. Only a few wait there at once, so that the fetches of other clients take turns with them.
 */
final class SearchQueue {
    private static final int MAX_CONCURRENT_SEARCHES = 4;

    interface Search {
        void startSearch(Runnable onComplete);
    }

    private final ResponseBudget.Account account;
    private final EventLoop loop;
    private final ArrayDeque<Search> waitingSearches = new ArrayDeque<>();
    private int runningCount;

    SearchQueue(ResponseBudget.Account account, EventLoop loop) {
        this.account = account;
        this.loop = loop;
    }

    void submitSearch(Search search) {
        waitingSearches.add(search);
        startNextSearch();
    }

    private void startNextSearch() {
        if (runningCount == MAX_CONCURRENT_SEARCHES || waitingSearches.isEmpty()) {
            return;
        }
        runningCount++;
        Search search = waitingSearches.remove();
        // A search may complete inside the call, so the next one starts in a task of its own.
        account.reserveBytes(
                BatchValidator.MAX_BATCH_BYTES,
                BatchValidator.MAX_BATCH_BYTES,
                reservation -> search.startSearch(() -> loop.executeTask(() -> {
                    reservation.release();
                    runningCount--;
                    startNextSearch();
                })));
    }
}
