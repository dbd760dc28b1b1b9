package dev.gangway.runtime;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the bytes that a set of connections hold together. Above the limit it closes the connection that holds most,
 * and of equal ones the one that has held bytes longest, so a stalled peer cannot exclude the others. Thread-safe.
 */
public final class ConnectionBudget {
    private final long limitBytes;
    private final Map<Account, Long> bytesByAccount = new LinkedHashMap<>();
    private long totalBytes;

    public ConnectionBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** {@code closeAction} runs inside {@link Account#setBufferedBytes} of any account, and on that account's thread. */
    public Account openAccount(Runnable closeAction) {
        return new Account(closeAction);
    }

    /** Returns the accounts to close, which no longer count. */
    private synchronized List<Account> updateAccount(Account account, long byteCount) {
        Long previousBytes = byteCount == 0 ? bytesByAccount.remove(account) : bytesByAccount.put(account, byteCount);
        totalBytes += byteCount - (previousBytes == null ? 0 : previousBytes);
        List<Account> evicted = new ArrayList<>();
        while (totalBytes > limitBytes) {
            Map.Entry<Account, Long> largest = Collections.max(bytesByAccount.entrySet(), Map.Entry.comparingByValue());
            evicted.add(largest.getKey());
            totalBytes -= largest.getValue();
            bytesByAccount.remove(largest.getKey());
        }
        return evicted;
    }

    /** The bytes of one connection. Thread ownership: that connection's thread. */
    public final class Account {
        private final Runnable closeAction;
        private long bufferedBytes;

        private Account(Runnable closeAction) {
            this.closeAction = closeAction;
        }

        /** A connection that has closed must end with 0. */
        public void setBufferedBytes(long byteCount) {
            if (byteCount != bufferedBytes) {
                bufferedBytes = byteCount;
                updateAccount(this, byteCount).forEach(account -> account.closeAction.run());
            }
        }
    }
}
