package dev.gangway.bridge;

import dev.gangway.commandsupport.CommandException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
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

    /** Above the longest interval between the writes of an import. */
    private static final long MIN_QUIET_PERIOD_MS = 1_500;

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
    public static void runUntilFailure(Session session) throws InterruptedException {
        while (true) {
            try {
                session.runSession();
            } catch (KafkaException error) {
                if (isPermanent(error)) {
                    throw CommandException.createFailure(describeError(error));
                }
                printStatus("retrying: " + describeError(error));
                Thread.sleep(RETRY_DELAY_MS);
            }
        }
    }

    /**
     * Waits until no other process writes to {@code partitions}. Safety does not depend on this: it only keeps two
     * processes from ending each other's sessions. The period is random so that they do not start together.
     */
    static void waitUntilNoAppends(KafkaConsumer<?, ?> consumer, List<TopicPartition> partitions)
            throws InterruptedException {
        Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
        boolean reported = false;
        while (endOffsets.values().stream().anyMatch(offset -> offset > 0)) {
            Thread.sleep(ThreadLocalRandom.current().nextLong(MIN_QUIET_PERIOD_MS, MIN_QUIET_PERIOD_MS * 3 / 2));
            Map<TopicPartition, Long> previous = endOffsets;
            endOffsets = consumer.endOffsets(partitions);
            if (endOffsets.equals(previous)) {
                return;
            }
            if (!reported) {
                reported = true;
                printStatus("on standby: another process writes to topic="
                        + partitions.get(0).topic());
            }
        }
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
