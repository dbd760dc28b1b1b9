package dev.gangway.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

/** Exports a backlog through a simulated link, on a simulated clock. */
class TransactionBudgetTest {
    private static final int TRANSACTION_COUNT = 60;
    private static final long MAX_TRANSACTION_BYTES = 32 << 20;

    private long nowMs;

    /** Returns the transaction's bytes. */
    private long commitBacklog(TransactionBudget budget, long rowBytes, long bytesPerSecond, long overheadMs) {
        long byteCount = 0;
        while (!budget.isExhausted() && byteCount < MAX_TRANSACTION_BYTES) {
            long maxPollBytes = Math.min(budget.getLimitBytes(), BoundedConsumer.MAX_POLL_BYTES);
            long pollBytes = Math.min((maxPollBytes + rowBytes - 1) / rowBytes, Endpoint.MAX_POLL_RECORDS) * rowBytes;
            budget.addBytes(pollBytes);
            byteCount += pollBytes;
        }
        long commitStartMs = nowMs;
        nowMs += overheadMs + byteCount * 1000 / bytesPerSecond;
        budget.recordCommit(commitStartMs);
        return byteCount;
    }

    private TransactionBudget createBudget(long overheadMs) {
        TransactionBudget budget = new TransactionBudget(() -> nowMs);
        nowMs += overheadMs;
        budget.recordCommit(nowMs - overheadMs);
        return budget;
    }

    @Test
    void transactionsStayShortAndUseTheLink() {
        for (int seed = 0; seed < 2_000; seed++) {
            Random random = new Random(seed);
            long bytesPerSecond = 16_000L << random.nextInt(10);
            long rowBytes = Math.min(16L << random.nextInt(17), 5 * bytesPerSecond);
            long overheadMs = 1L << random.nextInt(12);
            TransactionBudget budget = createBudget(overheadMs);
            long byteCount = 0;
            for (int index = 0; index < TRANSACTION_COUNT; index++) {
                long startMs = nowMs;
                byteCount = commitBacklog(budget, rowBytes, bytesPerSecond, overheadMs);
                assertThat(nowMs - startMs).as("seed=%d", seed).isLessThan(20_000);
            }
            assertThat(byteCount).as("seed=%d", seed).isGreaterThan(bytesPerSecond);
        }
    }

    @Test
    void limitFollowsTheBandwidthButNotTheRoundTrip() {
        TransactionBudget budget = createBudget(5);
        assertThat(commitUntilSteady(budget, 1_000_000_000, 5)).isGreaterThanOrEqualTo(MAX_TRANSACTION_BYTES);
        assertThat(commitUntilSteady(budget, 250_000, 5)).isBetween(250_000L, 1_250_000L);
        assertThat(commitUntilSteady(budget, 1_000_000_000, 4_000)).isGreaterThanOrEqualTo(MAX_TRANSACTION_BYTES);
    }

    private long commitUntilSteady(TransactionBudget budget, long bytesPerSecond, long overheadMs) {
        for (int index = 0; index < TRANSACTION_COUNT; index++) {
            commitBacklog(budget, 4_000, bytesPerSecond, overheadMs);
        }
        return commitBacklog(budget, 4_000, bytesPerSecond, overheadMs);
    }

    @Test
    void reservationsShareTheLimit() {
        TransactionBudget budget = createBudget(5);
        budget.addBytes(TransactionBudget.MIN_LIMIT_BYTES - 150);

        assertThat(budget.reserveBytes(100)).isEqualTo(100);
        assertThat(budget.reserveBytes(100)).isEqualTo(50);
        assertThat(budget.reserveBytes(100)).isZero();
        budget.addBytes(-30);
        assertThat(budget.reserveBytes(100)).isEqualTo(30);
    }
}
