package dev.gangway.log.kafka.wire;

import dev.gangway.runtime.Connection;
import dev.gangway.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds out whether the client of one connection still waits for its running request. Its close may be delayed for any
 * time, so the proof is that its host acknowledges the first byte of the response.
 */
final class ClientProbe {
    /** A proxy acknowledges in its client's place, so a close first has several round trips to arrive. */
    private static final long DELAYED_CLOSE_TIMEOUT_NS = 750_000_000;

    private final Connection connection;
    private final EventLoop loop;
    private final List<Consumer<Boolean>> callbacks = new ArrayList<>();
    private long usedSinceNs;
    private boolean probed;

    ClientProbe(Connection connection, EventLoop loop) {
        this.connection = connection;
        this.loop = loop;
        usedSinceNs = loop.getNanoTime();
    }

    /** The client had not abandoned the connection by this time. */
    long getUsedSinceNs() {
        return usedSinceNs;
    }

    /** Yields false if the connection closes, or if an earlier probe has used the first byte of this response. */
    void probeClient(Consumer<Boolean> callback) {
        callbacks.add(callback);
        if (callbacks.size() > 1) {
            return;
        } else if (probed) {
            completeProbe(false);
            return;
        }
        probed = true;
        loop.scheduleTask(DELAYED_CLOSE_TIMEOUT_NS, () -> {
            long probeNs = loop.getNanoTime();
            connection.probePeer(() -> {
                usedSinceNs = probeNs;
                completeProbe(true);
            });
        });
    }

    void handleResponse() {
        probed = false;
    }

    void handleClose() {
        completeProbe(false);
    }

    private void completeProbe(boolean waits) {
        List<Consumer<Boolean>> completed = List.copyOf(callbacks);
        callbacks.clear();
        completed.forEach(callback -> callback.accept(waits));
    }
}
