package dev.gangway.worker.lookup;

import dev.gangway.protocol.admin.LookupCounts;
import dev.gangway.runtime.EventLoop;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts what a lookup server returns, and reports that at most once a second. It has no timer while nothing is returned. */
final class LookupCounter {
    private static final long REPORT_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final Consumer<LookupCounts> listener;
    private final Map<LookupError.Kind, Long> errorCounts = new EnumMap<>(LookupError.Kind.class);
    private long answerCount;
    private boolean reportScheduled;

    LookupCounter(EventLoop loop, Consumer<LookupCounts> listener) {
        this.loop = loop;
        this.listener = listener;
    }

    void countRequest(int keyCount, @Nullable LookupError error) {
        if (error == null) {
            answerCount += keyCount;
        } else {
            errorCounts.merge(error.kind(), 1L, Long::sum);
        }
        if (!reportScheduled && (error != null || keyCount > 0)) {
            reportScheduled = true;
            loop.scheduleTask(REPORT_DELAY_NS, () -> {
                reportScheduled = false;
                reportCounts();
            });
        }
    }

    /** Each kind has a count from the start, so that a rate shows its first error. */
    void reportCounts() {
        Map<String, Long> errors = new TreeMap<>();
        for (LookupError.Kind kind : LookupError.Kind.values()) {
            errors.put(kind.name().toLowerCase(Locale.ROOT), errorCounts.getOrDefault(kind, 0L));
        }
        listener.accept(new LookupCounts(answerCount, errors));
    }
}
