package dev.gangway.systemtests.support;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.awaitility.Awaitility;

/** Waits for a condition. The timeout only ends a failed test: no test asserts a duration. */
public final class Waiting {
    public static final Duration TIMEOUT = Duration.ofMinutes(2);

    private Waiting() {}

    /** Returns the first value that meets {@code condition}. A timeout reports the last value. */
    public static <T> T waitUntil(Callable<T> supplier, Predicate<? super T> condition) {
        return Awaitility.await()
                .pollInSameThread()
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(200))
                .atMost(TIMEOUT)
                .until(supplier, condition);
    }

    public static void sleepUntil(long epochMs) throws InterruptedException {
        Thread.sleep(Math.max(0, epochMs - System.currentTimeMillis()));
    }
}
