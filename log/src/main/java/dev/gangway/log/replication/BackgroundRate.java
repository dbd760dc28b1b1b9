package dev.gangway.log.replication;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A node's limit on the bytes of one kind of background work. Its busy replicas divide a fixed rate equally, and each one
 * adds what its own log requires.
 */
final class BackgroundRate {
    private static final long MAX_CREDIT_BYTES = 16 << 20;

    private final long bytesPerSecond;
    private int activeShareCount;
    private boolean suspended;

    private BackgroundRate(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    static BackgroundRate createCopyRate() {
        return new BackgroundRate(64 << 20);
    }

    static BackgroundRate createScrubRate() {
        return new BackgroundRate(4 << 20);
    }

    void setSuspended(boolean isSuspended) {
        suspended = isSuspended;
    }

    Share createShare() {
        return new Share();
    }

    /** One replica's part of the rate. */
    final class Share {
        private boolean active;
        private long creditBytes;
        private long updateNs;
        private @Nullable Runnable deferredTask;

        /** Called on every tick while the replica has work. {@code extraBytes} is its own addition since the last call. */
        void addCredit(long nowNs, long extraBytes) {
            if (active) {
                long elapsedMs = TimeUnit.NANOSECONDS.toMillis(nowNs - updateNs);
                creditBytes = Math.min(
                        MAX_CREDIT_BYTES,
                        creditBytes + bytesPerSecond * elapsedMs / 1_000 / activeShareCount + extraBytes);
            } else {
                active = true;
                activeShareCount++;
                creditBytes = 1;
            }
            updateNs = nowNs;
            if (creditBytes > 0 && !suspended) {
                runDeferredTask();
            }
        }

        /** Charges for {@code byteCount} bytes that were transferred, and runs {@code next} once the rate allows more. */
        void chargeBytes(long byteCount, Runnable next) {
            creditBytes -= byteCount;
            deferredTask = next;
            if (creditBytes > 0 && !suspended) {
                runDeferredTask();
            }
        }

        /** Runs the deferred task, if there is one, whatever the rate allows. */
        void runDeferredTask() {
            Runnable task = deferredTask;
            deferredTask = null;
            if (task != null) {
                task.run();
            }
        }

        /** The replica has no more work. */
        void release() {
            activeShareCount -= active ? 1 : 0;
            active = false;
            deferredTask = null;
        }
    }
}
