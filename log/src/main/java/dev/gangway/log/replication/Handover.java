package dev.gangway.log.replication;

import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Defers the appointment of a replica's next leader while the previous one, which is alive, commits its last entries.
 *
 * <ol>
 *   <li>The previous leader accepts no more requests, commits its entries, and closes its followers' connections.
 *   <li>Each follower applies the appointment when its connection closes, so the next leader has every entry.
 * </ol>
 *
 * <p>No request in flight then fails, the election copies nothing, and no replica is truncated and reloaded. Safety does
 * not depend on any of this, since the network may delay an appointment as well. See journal/decisions/leader-changes.md.
 */
final class Handover {
    static final long TIMEOUT_MS = 50;

    /** The requests in the previous leader's sockets delay the watermark anyway, and without its end nothing is forwarded. */
    static final long FORWARDING_TIMEOUT_MS = 250;

    private final EventLoop loop;
    private final Consumer<ShardInfo> appointmentConsumer;
    private @Nullable ShardInfo appointment;
    private EventLoop.@Nullable Timer timer;

    /** {@code appointmentConsumer} runs in a task of its own. */
    Handover(EventLoop loop, Consumer<ShardInfo> appointmentConsumer) {
        this.loop = loop;
        this.appointmentConsumer = appointmentConsumer;
    }

    /** Replaces an appointment that is already deferred, without extending the timeout. */
    void deferAppointment(ShardInfo newAppointment, long timeoutMs) {
        if (appointment == null) {
            scheduleEnd(timeoutMs);
        }
        appointment = newAppointment;
    }

    /** The previous leader has finished. Has no effect without a deferred appointment. */
    void finishHandover() {
        if (appointment != null) {
            scheduleEnd(0);
        }
    }

    void cancelHandover() {
        appointment = null;
        cancelTimer();
    }

    /** Null unless a handover is in progress. */
    @Nullable
    ShardInfo getAppointment() {
        return appointment;
    }

    private void scheduleEnd(long delayMs) {
        cancelTimer();
        timer = loop.scheduleTask(TimeUnit.MILLISECONDS.toNanos(delayMs), this::applyAppointment);
    }

    private void applyAppointment() {
        ShardInfo deferred = appointment;
        cancelHandover();
        if (deferred != null) {
            appointmentConsumer.accept(deferred);
        }
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
