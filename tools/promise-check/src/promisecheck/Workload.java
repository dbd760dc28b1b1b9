package promisecheck;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The job and the traffic of one scenario. A {@code retentionMs} of 0 means no deduplication. */
record Workload(
        boolean isJson,
        IdType idType,
        int partitionCount,
        int parallelism,
        int copyCount,
        long outOfOrdernessMs,
        long retentionMs,
        List<Window> windows,
        Traffic traffic) {
    static final String JOB_NAME = "audit";
    static final String INPUT_TOPIC = "audit.in";
    static final String UNIQUE_TOPIC = "audit.unique";
    static final String EXCEPTION_TOPIC = "audit.exceptions";
    static final long CLOCK_SKEW_MS = 3_000;
    static final long PRODUCER_TIMEOUT_MS = 2_000;
    static final long LONG_STATE_MS = 300_000;
    static final long FAILOVER_TIMEOUT_MS = 75_000;

    enum IdType {
        FIXED,
        STRING,
        LONG
    }

    record Window(String keyField, List<Long> sizesMs, long slideMs, boolean isEveryWindow, @Nullable RuleStage rules) {
        Window(String keyField, List<Long> sizesMs, long slideMs, boolean isEveryWindow) {
            this(keyField, sizesMs, slideMs, isEveryWindow, null);
        }

        String getTopic() {
            return "audit.by-" + keyField;
        }

        long getLargestSizeMs() {
            return sizesMs.get(sizesMs.size() - 1);
        }
    }

    enum Partitioner {
        ROUND_ROBIN,
        RANDOM,
        STICKY
    }

    /** {@code hasStockTimeouts} selects the default request timeout of 30 s and a buffer that fills within it. */
    record Traffic(
            int eventsPerSecond,
            int producerCount,
            Partitioner partitioner,
            boolean isIrregular,
            boolean hasStockTimeouts) {
        boolean isSticky() {
            return partitioner == Partitioner.STICKY;
        }
    }

    static Workload createRandom(Random random, int partitionCount, Traffic traffic) {
        long accountSlideMs = List.of(1L, 7L, 50L).get(random.nextInt(3));
        long terminalSlideMs = List.of(130L, 250L, 1_000L).get(random.nextInt(3));
        List<Window> windows = List.of(
                new Window("account", List.of(accountSlideMs, 30 * accountSlideMs, 3_500L), accountSlideMs, false),
                new Window("terminal", List.of(terminalSlideMs, 4 * terminalSlideMs), terminalSlideMs, true));
        return new Workload(
                random.nextBoolean(),
                IdType.values()[random.nextInt(IdType.values().length)],
                partitionCount,
                random.nextInt(2, 6),
                1,
                traffic.isSticky() ? 50 : random.nextInt(40, 120),
                random.nextInt(4) == 0 ? 0 : random.nextInt(2_000, 6_000),
                windows,
                traffic);
    }

    /** The result deduplicates, so that its records take both rounds of the shuffle. */
    Workload scaleJob(int newParallelism) {
        long newRetentionMs = getStateDurationMs();
        return new Workload(
                isJson,
                idType,
                partitionCount,
                newParallelism,
                copyCount,
                outOfOrdernessMs,
                newRetentionMs,
                windows,
                traffic);
    }

    /** The result deduplicates, so that every stage has two copies. */
    Workload addSecondCopy() {
        return new Workload(
                isJson, idType, partitionCount, parallelism, 2, outOfOrdernessMs, getStateDurationMs(), windows, traffic);
    }

    /** The result has long ids, and retains them and the accounts' events for long enough to spill them to the log. */
    Workload addLongState() {
        Window account = windows.get(0);
        List<Long> sizesMs = Stream.concat(
                        account.sizesMs().stream(), Stream.of(21_000L, LONG_STATE_MS + 1_000))
                .toList();
        List<Window> newWindows = List.of(new Window(account.keyField(), sizesMs, account.slideMs(), false), windows.get(1));
        return new Workload(
                isJson, IdType.STRING, partitionCount, 3, copyCount, outOfOrdernessMs, LONG_STATE_MS, newWindows, traffic);
    }

    /** The result is JSON, and has a third stage with rules, whose largest window is as long as the retention. */
    Workload addRules() {
        List<Window> newWindows = new ArrayList<>(windows);
        newWindows.add(new Window("shop", List.of(1_500L, getStateDurationMs()), 1, false, new RuleStage()));
        return new Workload(
                true, idType, partitionCount, parallelism, copyCount, outOfOrdernessMs, getStateDurationMs(), newWindows, traffic);
    }

    @Nullable
    RuleStage findRules() {
        return windows.stream().map(Window::rules).filter(Objects::nonNull).findFirst().orElse(null);
    }

    boolean hasLongState() {
        return retentionMs >= LONG_STATE_MS;
    }

    /** A late event corrects all of its key's rows since its time, so that time stays recent in a job with long state. */
    long getLatenessRangeMs() {
        return hasLongState() ? 2_000 : getStateDurationMs();
    }

    /** Returns how long after its time an event can cause a row. */
    long getRowDelayMs() {
        return windows.stream()
                .mapToLong(window -> window.isEveryWindow() ? window.getLargestSizeMs() : window.slideMs())
                .max()
                .orElseThrow();
    }

    boolean hasDeduplication() {
        return retentionMs > 0;
    }

    long getLargestSizeMs() {
        return windows.stream().mapToLong(Window::getLargestSizeMs).max().orElseThrow();
    }

    long getExpiryMs() {
        return hasDeduplication() ? retentionMs : Duration.ofDays(3650).toMillis();
    }

    /** Returns the period over which copies are spread. */
    long getStateDurationMs() {
        return hasDeduplication() ? retentionMs : getLargestSizeMs();
    }

    int getSlotCount() {
        return copyCount * parallelism * (1 + windows.size() + (hasDeduplication() ? 1 : 0));
    }

    List<String> listOutputTopics() {
        List<String> topics = new ArrayList<>(List.of(EXCEPTION_TOPIC));
        windows.forEach(window -> topics.add(window.getTopic()));
        if (hasDeduplication()) {
            topics.add(UNIQUE_TOPIC);
        }
        return topics;
    }

    String formatJobFile() {
        StringBuilder text = new StringBuilder("""
                name: %s
                parallelism: %d
                source: {topic: %s, format: %s, event_time: when, max_out_of_orderness: %dms, max_clock_skew: %dms}
                exceptions: {output: %s}
                """.formatted(
                        JOB_NAME,
                        parallelism,
                        INPUT_TOPIC,
                        isJson ? "json" : "avro, schema: event.avsc",
                        outOfOrdernessMs,
                        CLOCK_SKEW_MS,
                        EXCEPTION_TOPIC));
        if (copyCount > 1) {
            text.append("replicas: %d\n".formatted(copyCount));
        }
        if (hasDeduplication()) {
            text.append("deduplicate: {key: ref, retention: %dms, output: %s}\n".formatted(retentionMs, UNIQUE_TOPIC));
        }
        text.append("windows:\n");
        for (Window window : windows) {
            text.append("  - {key: %s, sizes: %s, slide: %dms, emit: %s, output: %s%s}\n"
                    .formatted(
                            window.keyField(),
                            window.sizesMs().stream().map(size -> size + "ms").toList(),
                            window.slideMs(),
                            window.isEveryWindow() ? "every_window" : "on_event",
                            window.getTopic(),
                            window.rules() == null ? "" : window.rules().formatRules(window)));
        }
        return text.toString();
    }
}
