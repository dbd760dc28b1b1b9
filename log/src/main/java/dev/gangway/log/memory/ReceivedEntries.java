package dev.gangway.log.memory;

import dev.gangway.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The entries that one replica has received from leaders and not yet synced. They count whichever session delivered them, so
 * the bound depends on no leader's heap, release or memory of earlier sessions.
 */
public final class ReceivedEntries {
    /** A leader that has not sent the entries again by then may be gone. */
    private static final long RESERVATION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final ByteBudget.Account account;

    /** For the entries that were refused last, so that the replicas take turns. */
    private ByteBudget.@Nullable Reservation reservation;

    ReceivedEntries(EventLoop loop, ByteBudget.Account account) {
        this.loop = loop;
        this.account = account;
    }

    public void setUnsyncedBytes(long byteCount) {
        account.setHeldBytes(byteCount);
    }

    /** Whether the replica may keep {@code byteCount} more. If not, {@code onAvailable} runs once it may, unless another call comes first. */
    public boolean admitEntries(int byteCount, Runnable onAvailable) {
        boolean reserved = false;
        if (reservation != null) {
            reserved = reservation.getBytes() >= byteCount;
            reservation.release();
            reservation = null;
        }
        if (reserved || account.canReserve(byteCount)) {
            return true;
        }
        reservation = account.reserveBytes(byteCount, byteCount, granted -> {
            loop.scheduleTask(RESERVATION_TIMEOUT_NS, granted::release);
            onAvailable.run();
        });
        return false;
    }
}
