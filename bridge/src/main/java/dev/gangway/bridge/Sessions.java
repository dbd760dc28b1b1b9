package dev.gangway.bridge;

import dev.gangway.commandsupport.CommandException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RecordTooLargeException;

/**
 * Repeats the sessions of a bridge. A session reads its position from the target, copies, and ends at its first error.
 * So a failed request, a restart and a second process all recover in the same way.
 */
public final class Sessions {
    private static final long RETRY_DELAY_MS = 250;

    private static final List<Class<? extends KafkaException>> PERMANENT_ERRORS = List.of(
            // Includes failures of authentication and authorization.
            InvalidConfigurationException.class,
            ConfigException.class,
            PolicyViolationException.class,
            RecordTooLargeException.class,
            InvalidTimestampException.class);

    public interface Session {
        void runSession() throws InterruptedException;
    }

    private Sessions() {}

    /** Ends only with an error that a retry cannot resolve. */
    public static void runUntilFailure(BridgeTask task, Session session) throws InterruptedException {
        while (true) {
            try {
                session.runSession();
            } catch (KafkaException error) {
                if (hasCause(error, InterruptedException.class)) {
                    throw new InterruptedException();
                } else if (isPermanent(error)) {
                    throw CommandException.createFailure(describeError(error));
                }
                printStatus(task.prefixMessage("retrying: " + describeError(error)));
                Thread.sleep(RETRY_DELAY_MS);
            }
        }
    }

    /** Runs each of {@code threads} until one fails. Throws that error once the others have ended at an interrupt. */
    public static void runThreads(List<Session> threads) throws InterruptedException {
        ExecutorService executor = Executors.newFixedThreadPool(threads.size());
        CompletionService<Boolean> completions = new ExecutorCompletionService<>(executor);
        try {
            for (Session thread : threads) {
                var unused = completions.submit(() -> {
                    thread.runSession();
                    return true;
                });
            }
            completions.take().get();
        } catch (ExecutionException error) {
            throw rethrowUnchecked(Objects.requireNonNull(error.getCause()));
        } finally {
            executor.shutdownNow();
            executor.awaitTermination(Long.MAX_VALUE, TimeUnit.DAYS);
        }
    }

    /** A thread that repeats {@code action}, whose failed requests do not end the session. */
    static Session createPeriodicThread(long intervalMs, Runnable action) {
        return () -> {
            while (true) {
                try {
                    action.run();
                } catch (KafkaException error) {
                    // The copying threads report an outage. After an interrupt, the sleep throws.
                }
                Thread.sleep(intervalMs);
            }
        };
    }

    static RuntimeException rethrowUnchecked(Throwable error) {
        if (error instanceof Error fatal) {
            throw fatal;
        }
        throw error instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(error);
    }

    /** Ends the command, unless the operator has accepted the loss. */
    static void reportLoss(BridgeSettings settings, String loss) {
        if (!settings.acceptDataLoss()) {
            throw CommandException.createFailure(loss + "; to continue, run the bridge once with --accept-data-loss");
        }
        printStatus("accepted data loss: " + loss);
    }

    public static void printStatus(String message) {
        System.err.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + message);
    }

    static String describeError(Throwable error) {
        return streamCauses(error)
                .map(cause -> Objects.requireNonNullElse(
                        cause.getMessage(), cause.getClass().getSimpleName()))
                .distinct()
                .collect(Collectors.joining(": "));
    }

    private static boolean isPermanent(Throwable error) {
        // Kafka's clients report a failure of DNS as a ConfigException.
        return PERMANENT_ERRORS.stream().anyMatch(type -> hasCause(error, type))
                && !describeError(error).contains("No resolvable bootstrap urls");
    }

    public static boolean hasCause(Throwable error, Class<? extends Throwable> type) {
        return streamCauses(error).anyMatch(type::isInstance);
    }

    private static Stream<Throwable> streamCauses(Throwable error) {
        Throwable cause = error.getCause();
        return cause == null ? Stream.of(error) : Stream.concat(Stream.of(error), streamCauses(cause));
    }
}
