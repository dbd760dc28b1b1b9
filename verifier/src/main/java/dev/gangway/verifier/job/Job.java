package dev.gangway.verifier.job;

import dev.gangway.verifier.format.Decoders;
import dev.gangway.verifier.format.RecordDecoder;
import dev.gangway.verifier.format.RegistrySchemas;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a job file that determine its output rows, and its updates.
 *
 * @param windows each definition of a topic is a stage of the recount. Those of one topic are in the order of their ranges
 */
public record Job(
        Source source,
        @Nullable Deduplicate deduplicate,
        List<Window> windows,
        String exceptionsTopic,
        @Nullable Corrections corrections,
        JobHistory history) {
    private static final long EXPIRY_WITHOUT_DEDUPLICATION_MS =
            Duration.ofDays(3650).toMillis();

    /** A job that was never updated, and whose corrections are not compared. */
    public Job(Source source, @Nullable Deduplicate deduplicate, List<Window> windows, String exceptionsTopic) {
        this(source, deduplicate, windows, exceptionsTopic, null, JobHistory.EMPTY);
    }

    /**
     * The input topic.
     *
     * @param schema null for JSON
     * @param eventTimeField null if the event time is the append time
     * @param startFromMs the first effective time whose rows are emitted, {@link #EARLIEST} or {@link #LATEST}
     * @param registry null if the values have no schema id
     */
    public record Source(
            String topic,
            @Nullable Schema schema,
            @Nullable String eventTimeField,
            long maxOutOfOrdernessMs,
            long maxClockSkewMs,
            long producerTimeoutMs,
            long failoverTimeoutMs,
            boolean isBackfill,
            long startFromMs,
            @Nullable RegistrySchemas registry) {
        public static final long EARLIEST = Long.MIN_VALUE;
        public static final long LATEST = Long.MAX_VALUE;

        /** A source without a registry. */
        public Source(
                String topic,
                @Nullable Schema schema,
                @Nullable String eventTimeField,
                long maxOutOfOrdernessMs,
                long maxClockSkewMs,
                long producerTimeoutMs,
                long failoverTimeoutMs,
                boolean isBackfill,
                long startFromMs) {
            this(
                    topic,
                    schema,
                    eventTimeField,
                    maxOutOfOrdernessMs,
                    maxClockSkewMs,
                    producerTimeoutMs,
                    failoverTimeoutMs,
                    isBackfill,
                    startFromMs,
                    null);
        }
    }

    public record Deduplicate(
            List<String> keyFields,
            long retentionMs,
            @Nullable String outputTopic) {
        public Deduplicate(String keyField, long retentionMs, @Nullable String outputTopic) {
            this(List.of(keyField), retentionMs, outputTopic);
        }
    }

    public record Window(
            String keyField,
            List<Long> sizesMs,
            List<String> countFields,
            long slideMs,
            boolean emitsEveryWindow,
            String outputTopic,
            Rules rules,
            RowRange range) {
        /** A stage that only counts. */
        public Window(
                String keyField,
                List<Long> sizesMs,
                List<String> countFields,
                long slideMs,
                boolean emitsEveryWindow,
                String outputTopic) {
            this(keyField, sizesMs, countFields, slideMs, emitsEveryWindow, outputTopic, Rules.NONE);
        }

        /** A stage that defines all rows of its topic. */
        public Window(
                String keyField,
                List<Long> sizesMs,
                List<String> countFields,
                long slideMs,
                boolean emitsEveryWindow,
                String outputTopic,
                Rules rules) {
            this(keyField, sizesMs, countFields, slideMs, emitsEveryWindow, outputTopic, rules, RowRange.ALL);
        }

        public Window replaceRange(RowRange newRange) {
            return new Window(keyField, sizesMs, countFields, slideMs, emitsEveryWindow, outputTopic, rules, newRange);
        }

        public boolean hasRules() {
            return !rules.equals(Rules.NONE);
        }

        /** Whether each event has a row of its own. */
        public boolean includesFields() {
            return !rules.includedFields().isEmpty();
        }

        public List<String> listKeyFields() {
            return Stream.concat(Stream.of(keyField), rules.extraKeyFields().stream())
                    .toList();
        }

        /** The parts of the key that are input fields. */
        public List<String> listPlainKeyFields() {
            return listKeyFields().stream()
                    .filter(name -> !rules.computedKeys().containsKey(name))
                    .toList();
        }

        /** Whether the input field {@code name} is a part of the key, or an operand of one. */
        public boolean usesKeyField(String name) {
            return listPlainKeyFields().contains(name)
                    || rules.computedKeys().values().stream()
                            .anyMatch(key -> key.getFieldNames().contains(name));
        }

        /** Whether the text of the key's part {@code name} is a UUID or hexadecimal. */
        public boolean isBinaryPart(@Nullable Schema inputSchema, String name) {
            return !rules.computedKeys().containsKey(name) && Decoders.isBinaryKey(inputSchema, name);
        }

        public long findLargestSizeMs() {
            return sizesMs.stream().reduce(0L, Math::max);
        }

        public long findNextWindowEnd(long timeMs) {
            return timeMs - Math.floorMod(timeMs, slideMs) + slideMs;
        }
    }

    /** Whether an exception row writes an event id as a UUID or in hexadecimal. */
    public boolean hasBinaryIds() {
        return listIdFields().size() == 1
                && Decoders.isBinaryKey(source.schema(), listIdFields().get(0));
    }

    /** The fields of the deduplication key; none without that stage. */
    public List<String> listIdFields() {
        return deduplicate == null ? List.of() : deduplicate.keyFields();
    }

    public @Nullable String getUniqueTopic() {
        return deduplicate == null ? null : deduplicate.outputTopic();
    }

    /** Returns the largest deduplication retention that the job has had, or 0 without that stage. */
    public long findRetentionMs() {
        return deduplicate == null ? 0 : buildRetention().findLargestMs();
    }

    /** Returns for how long an id is retained, and how far behind the watermark a record is late and not expired. */
    public DurationHistory buildRetention() {
        return new DurationHistory(
                deduplicate == null ? EXPIRY_WITHOUT_DEDUPLICATION_MS : deduplicate.retentionMs(),
                history.retentions(),
                history.inputJumps());
    }

    /** Returns how far the watermark is at least behind the append time. */
    public DurationHistory buildOutOfOrderness() {
        return history.readsOutput()
                ? new DurationHistory(0, List.of())
                : new DurationHistory(source.maxOutOfOrdernessMs(), history.outOfOrderness());
    }

    public Job replaceWindows(List<Window> newWindows) {
        return new Job(
                source, deduplicate, newWindows, exceptionsTopic, newWindows.isEmpty() ? null : corrections, history);
    }

    public Job replaceExceptionsTopic(String newExceptionsTopic) {
        return new Job(source, deduplicate, windows, newExceptionsTopic, corrections, history);
    }

    public Job replaceHistory(JobHistory newHistory) {
        return new Job(source, deduplicate, windows, exceptionsTopic, corrections, newHistory);
    }

    public Job replaceCorrections(@Nullable Corrections newCorrections) {
        return new Job(source, deduplicate, windows, exceptionsTopic, newCorrections, history);
    }

    /** Returns for how long an event affects the rows. */
    public long findStateDurationMs() {
        return findRetentionMs()
                + windows.stream().mapToLong(Window::findLargestSizeMs).reduce(0, Math::max);
    }

    /** Whether the values of the input or of a row topic contain their time. */
    public boolean hasTimeField(String topic) {
        return source.eventTimeField() != null || findWindow(topic) != null;
    }

    /** Returns a decoder of the input or of a row topic, for reading the time of its records. */
    public RecordDecoder createTimeDecoder(String topic) {
        Window window = findWindow(topic);
        if (window != null && listWindows(topic).size() > 1 && (source.schema() == null || source.registry() != null)) {
            // Rows that name their fields may have other results under each definition.
            window = new Window(
                    window.keyField(),
                    List.of(),
                    List.of(),
                    window.slideMs(),
                    false,
                    topic,
                    window.rules().retainKey());
        }
        RecordDecoder decoder = window == null
                ? Decoders.createEventDecoder(source.schema(), List.of(), source.eventTimeField())
                : RowFormat.createFormat(source.schema(), window).createDecoder();
        return attachRegistry(decoder, topic);
    }

    /** Makes {@code decoder} resolve the schema ids of the input or of a row topic, if the job has a registry. */
    public RecordDecoder attachRegistry(RecordDecoder decoder, String topic) {
        Stream<String> requiredFields =
                Stream.concat(Stream.ofNullable(source.eventTimeField()), listIdFields().stream());
        return decoder.attachRegistry(
                source.registry(), findWindow(topic) == null ? requiredFields.toList() : List.of());
    }

    /** Returns the unique topic, if any, and then the count topics. */
    public List<String> listRowTopics() {
        List<String> topics = new ArrayList<>();
        String uniqueTopic = getUniqueTopic();
        if (uniqueTopic != null) {
            topics.add(uniqueTopic);
        }
        windows.stream().map(Window::outputTopic).distinct().forEach(topics::add);
        return topics;
    }

    /** Returns the row topics, and then the corrections topic, if any. */
    public List<String> listResultTopics() {
        return Stream.concat(
                        listRowTopics().stream(), Stream.ofNullable(corrections).map(Corrections::outputTopic))
                .toList();
    }

    /** Returns the definitions of {@code topic}, oldest first. */
    public List<Window> listWindows(String topic) {
        return windows.stream()
                .filter(window -> window.outputTopic().equals(topic))
                .toList();
    }

    /** Returns the current definition of {@code topic}, or null if no window stage writes it. */
    public @Nullable Window findWindow(String topic) {
        return listWindows(topic).stream().reduce((earlier, later) -> later).orElse(null);
    }

    /** Returns the index in {@link #windows} of the definition of {@code topic} at {@code windowEnd}, or -1 if none is known. */
    public int findStageIndex(String topic, long windowEnd) {
        for (int index = 0; index < windows.size(); index++) {
            Window window = windows.get(index);
            if (window.range().containsTime(windowEnd) && window.outputTopic().equals(topic)) {
                return index;
            }
        }
        return -1;
    }
}
