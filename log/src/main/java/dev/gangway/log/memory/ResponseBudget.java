package dev.gangway.log.memory;

import dev.gangway.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link ByteBudget} for the responses that are being read for a set of connections, or are not yet sent to them.
 * Responses shrink as it fills. While it is exhausted and reads wait, a connection whose peer has stopped reading is
 * closed, so that it blocks no other.
 */
public final class ResponseBudget {
    private static final Logger LOG = LoggerFactory.getLogger(ResponseBudget.class);

    /** Below this fraction of the limit, outdated counts of other connections' unsent bytes do no harm. */
    private static final int UPDATE_THRESHOLD_DIVISOR = 16;

    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long REFRESH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final EventLoop loop;
    private final ByteBudget budget;
    private final long updateThresholdBytes;
    private final long stallTimeoutMs;

    /** The network does not report progress, so their unsent bytes are upper bounds until the next poll. */
    private final Set<Account> sendingAccounts = new LinkedHashSet<>();

    private boolean pollScheduled;
    private boolean refreshScheduled;

    public ResponseBudget(EventLoop loop, long limitBytes, int shareCount, long stallTimeoutMs, SharedBudget shared) {
        this.loop = loop;
        this.stallTimeoutMs = stallTimeoutMs;
        budget = new ByteBudget(loop, limitBytes, shareCount, shared);
        updateThresholdBytes = limitBytes / UPDATE_THRESHOLD_DIVISOR;
    }

    /** {@code unsentBytesSupplier} must yield 0 once the connection has closed, which {@code closeAction} causes. */
    public Account openAccount(LongSupplier unsentBytesSupplier, Runnable closeAction) {
        return new Account(unsentBytesSupplier, closeAction);
    }

    private void updateAccounts() {
        sendingAccounts.removeIf(account -> account.readUnsentBytes() == 0);
    }

    private void schedulePoll() {
        if (budget.hasWaitingAccount() && !pollScheduled) {
            pollScheduled = true;
            loop.scheduleTask(POLL_INTERVAL_NS, () -> {
                updateAccounts();
                closeStalledConnections();
                pollScheduled = false;
                schedulePoll();
            });
        }
    }

    /** Outdated counts would take the shared bytes from other budgets, even after the last request of this one. */
    private void scheduleRefresh() {
        if (!refreshScheduled && budget.getUsedBytes() >= updateThresholdBytes) {
            refreshScheduled = true;
            loop.scheduleTask(REFRESH_INTERVAL_NS, () -> {
                updateAccounts();
                refreshScheduled = false;
                scheduleRefresh();
            });
        }
    }

    private void closeStalledConnections() {
        if (!budget.isExhausted() || !budget.hasWaitingAccount()) {
            return;
        }
        long minProgressNs = loop.getNanoTime() - TimeUnit.MILLISECONDS.toNanos(stallTimeoutMs);
        List<Account> stalled = sendingAccounts.stream()
                .filter(account -> account.progressNs - minProgressNs <= 0)
                .toList();
        if (!stalled.isEmpty()) {
            LOG.warn(
                    "Closing connectionCount={} connections whose peers have read no response for timeoutMs={}",
                    stalled.size(),
                    stallTimeoutMs);
            stalled.forEach(account -> account.closeAction.run());
            updateAccounts();
        }
    }

    /** The responses of one connection. */
    public final class Account {
        private final ByteBudget.Account bytes = budget.openAccount();
        private final LongSupplier unsentBytesSupplier;
        private final Runnable closeAction;

        private long unsentBytes;

        /** When {@link #unsentBytes} last fell, or rose from 0. */
        private long progressNs;

        private Account(LongSupplier unsentBytesSupplier, Runnable closeAction) {
            this.unsentBytesSupplier = unsentBytesSupplier;
            this.closeAction = closeAction;
        }

        /** See {@link ByteBudget.Account#reserveBytes}. {@link #updateUnsentBytes} takes over from the reservation. */
        public ByteBudget.Reservation reserveBytes(
                int minBytes, int maxBytes, Consumer<ByteBudget.Reservation> action) {
            updateCounts();
            ByteBudget.Reservation reservation = bytes.reserveBytes(minBytes, maxBytes, action);
            schedulePoll();
            return reservation;
        }

        /** {@link ByteBudget.Reservation#resize} for a reservation of this account. */
        public boolean resizeReservation(ByteBudget.Reservation reservation, int byteCount, Runnable onGranted) {
            boolean resized = reservation.resize(byteCount, onGranted);
            schedulePoll();
            return resized;
        }

        /** Whether a response of {@code byteCount} that cannot wait may be sent now. */
        public boolean canSend(int byteCount) {
            updateCounts();
            return bytes.canReserve(byteCount);
        }

        private void updateCounts() {
            readUnsentBytes();
            if (budget.getUsedBytes() >= updateThresholdBytes && !pollScheduled) {
                updateAccounts();
            }
        }

        /** Called after the connection has sent a response, and when it has closed. */
        public void updateUnsentBytes() {
            if (readUnsentBytes() == 0) {
                sendingAccounts.remove(this);
            }
        }

        private long readUnsentBytes() {
            long byteCount = unsentBytesSupplier.getAsLong();
            if (byteCount > 0 && (unsentBytes == 0 || byteCount < unsentBytes)) {
                progressNs = loop.getNanoTime();
                sendingAccounts.add(this);
            }
            unsentBytes = byteCount;
            bytes.setHeldBytes(byteCount);
            scheduleRefresh();
            return byteCount;
        }
    }
}
