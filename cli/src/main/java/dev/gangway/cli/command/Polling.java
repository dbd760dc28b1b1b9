package dev.gangway.cli.command;

import dev.gangway.commandsupport.CommandException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for a condition that has no notification. */
public final class Polling {
    private static final long MIN_INTERVAL_MS = 20;
    private static final long MAX_INTERVAL_MS = 250;

    private Polling() {}

    /** Returns false if {@code condition} is still false after {@code timeout}. */
    public static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        long startNs = System.nanoTime();
        long intervalMs = MIN_INTERVAL_MS;
        while (!condition.getAsBoolean()) {
            if (Duration.ofNanos(System.nanoTime() - startNs).compareTo(timeout) >= 0) {
                return false;
            }
            try {
                Thread.sleep(intervalMs);
            } catch (InterruptedException error) {
                Thread.currentThread().interrupt();
                throw CommandException.createFailure("the command was interrupted");
            }
            intervalMs = Math.min(intervalMs + MIN_INTERVAL_MS, MAX_INTERVAL_MS);
        }
        return true;
    }
}
