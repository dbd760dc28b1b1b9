package dev.gangway.log.memory;

import dev.gangway.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes of several <em>accounts</em>, such as connections. Work reserves its bytes before it allocates them.
 *
 * <ul>
 *   <li>An account's <em>share</em> is a fraction of the unused bytes, and it waits while it uses that much. So accounts
 *       that release nothing leave a part of the budget to the others.
 *   <li>All accounts wait once the limit is reached. Only reservations of up to {@link #SMALL_BYTES} continue, up to 1.5
 *       times the limit. The last reservation may exceed a share or the limit, so an item of any size is served.
 *   <li>The limit shrinks to the guaranteed part while other budgets use up the {@link SharedBudget}.
 *   <li>The reservations of an account are granted in order, and waiting accounts take turns.
 *   <li>A waiting reservation holds nothing, so waits cannot form a cycle.
 * </ul>
 */
public final class ByteBudget {
    /** Also the least share. */
    static final int SMALL_BYTES = 64 << 10;

    private final EventLoop loop;
    private final int shareCount;
    private final SharedBudget shared;
    private final Set<Account> waitingAccounts = new LinkedHashSet<>();

    private long limitBytes;
    private long usedBytes;
    private long sharedBytes;
    private boolean grantsScheduled;

    /** A share is the unused bytes divided by {@code shareCount}. */
    public ByteBudget(EventLoop loop, long limitBytes, int shareCount) {
        this(loop, limitBytes, shareCount, SharedBudget.createUnlimited());
    }

    public ByteBudget(EventLoop loop, long limitBytes, int shareCount, SharedBudget shared) {
        this.shared = shared;
        this.loop = loop;
        this.limitBytes = limitBytes;
        this.shareCount = shareCount;
        shared.addReleaseListener(this::scheduleGrants);
    }

    public Account openAccount() {
        return new Account();
    }

    public void setLimitBytes(long byteCount) {
        if (byteCount > limitBytes) {
            scheduleGrants();
        }
        limitBytes = byteCount;
        updateSharedBytes();
    }

    private void updateSharedBytes() {
        long previousBytes = sharedBytes;
        sharedBytes = Math.max(0, usedBytes - SharedBudget.computeGuaranteedBytes(limitBytes));
        shared.addBytes(sharedBytes - previousBytes);
    }

    /** Only small reservations may use the last third of the guaranteed part, as they may exceed the limit by half. */
    private long computeLimitBytes(boolean isSmall) {
        long guaranteedBytes = SharedBudget.computeGuaranteedBytes(limitBytes);
        long availableBytes = guaranteedBytes + sharedBytes + shared.getFreeBytes();
        return isSmall
                ? Math.min(limitBytes + limitBytes / 2, availableBytes)
                : Math.min(limitBytes, availableBytes - guaranteedBytes / 3);
    }

    long getUsedBytes() {
        return usedBytes;
    }

    public boolean isExhausted() {
        return usedBytes >= computeLimitBytes(false);
    }

    boolean hasWaitingAccount() {
        return !waitingAccounts.isEmpty();
    }

    private long getShareBytes() {
        return Math.max(SMALL_BYTES, (computeLimitBytes(false) - usedBytes) / shareCount);
    }

    /** In a task of its own, because bytes are released in the middle of other changes of state. */
    private void scheduleGrants() {
        if (!grantsScheduled && !waitingAccounts.isEmpty()) {
            grantsScheduled = true;
            loop.executeTask(this::grantReservations);
        }
    }

    private void grantReservations() {
        for (boolean granted = true; granted; ) {
            granted = false;
            for (Account account : List.copyOf(waitingAccounts)) {
                granted |= account.grantFirstReservation();
            }
        }
        grantsScheduled = false;
    }

    /** The bytes of one user of the budget. */
    public final class Account {
        private final ArrayDeque<Reservation> waitingReservations = new ArrayDeque<>(1);
        private long accountBytes;
        private long heldBytes;

        private Account() {}

        /**
         * Runs {@code action}, possibly inside the call, once the reservation has {@code minBytes} and up to a share more,
         * but at most {@code maxBytes}.
         */
        public Reservation reserveBytes(int minBytes, int maxBytes, Consumer<Reservation> action) {
            Reservation reservation = new Reservation(this, minBytes, maxBytes, action);
            if (!grantsScheduled && waitingReservations.isEmpty() && canReserve(minBytes)) {
                reservation.grant();
            } else {
                waitingReservations.add(reservation);
                waitingAccounts.add(this);
            }
            return reservation;
        }

        /** Returns null instead of waiting. */
        public @Nullable Reservation tryReserveBytes(int byteCount) {
            if (!canReserve(byteCount)) {
                return null;
            }
            Reservation reservation = new Reservation(this, byteCount, byteCount, granted -> {});
            reservation.grant();
            return reservation;
        }

        /** Sets the bytes that outlive their reservations, such as those that were sent and are not yet acknowledged. */
        public void setHeldBytes(long byteCount) {
            addBytes(byteCount - heldBytes);
            heldBytes = byteCount;
        }

        boolean canReserve(int byteCount) {
            return accountBytes < getShareBytes() && usedBytes < computeLimitBytes(byteCount <= SMALL_BYTES);
        }

        private void addBytes(long byteCount) {
            accountBytes += byteCount;
            usedBytes += byteCount;
            updateSharedBytes();
            if (byteCount < 0) {
                scheduleGrants();
            }
        }

        /** Also returns true if it has only removed a released reservation. */
        private boolean grantFirstReservation() {
            Reservation first = waitingReservations.element();
            if (!first.released && !canReserve(first.minBytes)) {
                return false;
            }
            waitingReservations.remove();
            waitingAccounts.remove(this);
            if (!waitingReservations.isEmpty()) {
                waitingAccounts.add(this);
            }
            if (!first.released) {
                first.grant();
            }
            return true;
        }
    }

    /** Transitions: waiting to granted, granted to waiting for a larger size, and each to released. */
    public final class Reservation {
        private final Account account;
        private int minBytes;
        private int maxBytes;
        private Consumer<Reservation> action;
        private int reservedBytes;
        private boolean waiting = true;
        private boolean released;

        private Reservation(Account account, int minBytes, int maxBytes, Consumer<Reservation> action) {
            this.account = account;
            this.minBytes = minBytes;
            this.maxBytes = maxBytes;
            this.action = action;
        }

        private void grant() {
            waiting = false;
            setReservedBytes((int) Math.min(maxBytes, minBytes + getShareBytes()));
            action.accept(this);
        }

        private void setReservedBytes(int byteCount) {
            account.addBytes(byteCount - reservedBytes);
            reservedBytes = byteCount;
        }

        public int getBytes() {
            return reservedBytes;
        }

        /**
         * Returns true if the granted reservation now has {@code byteCount}. Otherwise it gives up its bytes, becomes its
         * account's next one, and runs {@code onGranted} in a later task, unless it is released.
         */
        public boolean resize(int byteCount, Runnable onGranted) {
            if (released) {
                return false;
            }
            boolean grows = byteCount > reservedBytes;
            setReservedBytes(grows ? 0 : byteCount);
            if (!grows || account.canReserve(byteCount)) {
                setReservedBytes(byteCount);
                return true;
            }
            minBytes = byteCount;
            maxBytes = byteCount;
            action = reservation -> onGranted.run();
            waiting = true;
            account.waitingReservations.addFirst(this);
            waitingAccounts.add(account);
            return false;
        }

        /** Idempotent. The action of a waiting reservation does not run. */
        public void release() {
            released = true;
            setReservedBytes(0);
            if (waiting) {
                scheduleGrants();
            }
        }
    }
}
