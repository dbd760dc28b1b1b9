package dev.gangway.worker.lookup;

import dev.gangway.runtime.Permissions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one client connection. They run concurrently, and complete in order.
 *
 * <p>Thread ownership: the worker's lookup loop. No callback runs inside a call to this class.
 */
public final class LookupSession {
    /** Above this many undelivered keys or requests, the connection should stop reading. */
    private static final int MAX_BACKLOG = 512;

    /** So it should above this many bytes of undelivered requests. */
    private static final int MAX_BACKLOG_BYTES = 1 << 20;

    private static final class Entry {
        final Consumer<List<byte[]>> onAnswers;
        final Consumer<LookupError> onError;
        final Lookup[] lookups;
        final List<byte[]> answers;
        long requestBytes;

        @Nullable
        LookupError error;

        Entry(int keyCount, Consumer<List<byte[]>> onAnswers, Consumer<LookupError> onError) {
            lookups = new Lookup[keyCount];
            answers = new ArrayList<>(keyCount);
            this.onAnswers = onAnswers;
            this.onError = onError;
        }
    }

    private final LookupRouter router;
    private final LookupCounter counter;
    private final Permissions permissions;
    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private final Runnable deliveryTask = this::deliverAnswers;
    private Runnable deliveryListener = () -> {};
    private int keyCount;
    private long requestBytes;
    private boolean deliveryScheduled;
    private boolean refusing;

    LookupSession(LookupRouter router, LookupCounter counter, Permissions permissions) {
        this.counter = counter;
        this.router = router;
        this.permissions = permissions;
    }

    /** {@code listener} runs after each series of callbacks. */
    public void setDeliveryListener(Runnable listener) {
        deliveryListener = listener;
    }

    /** {@code onAnswers} gets a JSON object in UTF-8 for each key. */
    public void submitRequest(LookupRequest request, Consumer<List<byte[]>> onAnswers, Consumer<LookupError> onError) {
        LookupError error = admitRequest(request);
        Entry entry = new Entry(error == null ? request.keys().size() : 0, onAnswers, onError);
        entry.error = error;
        entries.add(entry);
        keyCount += entry.lookups.length;
        for (int index = 0; index < entry.lookups.length; index++) {
            entry.lookups[index] = new Lookup(
                    this, request, request.keys().get(index), router.getLoop().getNanoTime());
            router.startLookup(entry.lookups[index]);
        }
        if (entry.lookups.length == 0) {
            scheduleDelivery();
        }
    }

    /** Adds memory that the last submitted request retains until its callback. */
    public void addRequestBytes(long byteCount) {
        entries.getLast().requestBytes += byteCount;
        requestBytes += byteCount;
    }

    public long getRequestBytes() {
        return requestBytes;
    }

    public void setRefusing(boolean refusing) {
        this.refusing = refusing;
    }

    public boolean hasBacklog() {
        return Math.max(keyCount, entries.size()) > MAX_BACKLOG || requestBytes > MAX_BACKLOG_BYTES;
    }

    /** Drops the pending requests without a callback. */
    public void close() {
        while (!entries.isEmpty()) {
            removeFirstEntry();
        }
    }

    /** The answers of one poll of the sockets share a write. */
    void scheduleDelivery() {
        if (!deliveryScheduled) {
            deliveryScheduled = true;
            router.getLoop().executeTask(deliveryTask);
        }
    }

    private @Nullable LookupError admitRequest(LookupRequest request) {
        for (int index = 0; index < request.keys().size(); index++) {
            if (!permissions.canConsume(request.keys().get(index).outputTopic())) {
                return new LookupError(
                        LookupError.Kind.FORBIDDEN, "the client certificate does not permit reading that output topic");
            }
        }
        LookupError error = request.findLimitError();
        return error != null
                        || request.keys().isEmpty()
                        || (!refusing && router.tryAdmitKeys(request.keys().size()))
                ? error
                : new LookupError(LookupError.Kind.OVERLOADED, "overloaded: this server has too many pending lookups");
    }

    private void deliverAnswers() {
        deliveryScheduled = false;
        while (!entries.isEmpty() && collectAnswers(entries.element())) {
            Entry entry = removeFirstEntry();
            counter.countRequest(entry.lookups.length, entry.error);
            if (entry.error == null) {
                entry.onAnswers.accept(entry.answers);
            } else {
                entry.onError.accept(entry.error);
            }
        }
        deliveryListener.run();
    }

    /** Returns whether {@code entry} has all answers or an error. Only here are the answers in the order in which the client sees them. */
    private boolean collectAnswers(Entry entry) {
        while (entry.error == null && entry.answers.size() < entry.lookups.length) {
            Lookup lookup = entry.lookups[entry.answers.size()];
            if (!lookup.isComplete()) {
                return false;
            } else if (lookup.error != null) {
                entry.error = lookup.error;
            } else if (router.isCurrent(lookup.getStage())
                    && lookup.getStage().getRecentAnswers().admitAnswer(lookup)) {
                entry.answers.add(lookup.getStage().encodeAnswer(lookup));
            } else {
                // The default timeout does not include the wait behind earlier requests.
                lookup.startNs =
                        lookup.request.timeoutMs() == 0 ? router.getLoop().getNanoTime() : lookup.startNs;
                router.startLookup(lookup);
            }
        }
        return true;
    }

    private Entry removeFirstEntry() {
        Entry entry = entries.remove();
        for (Lookup lookup : entry.lookups) {
            if (!lookup.isComplete()) {
                router.cancelLookup(lookup);
            }
        }
        keyCount -= entry.lookups.length;
        requestBytes -= entry.requestBytes;
        router.releaseKeys(entry.lookups.length);
        return entry;
    }
}
