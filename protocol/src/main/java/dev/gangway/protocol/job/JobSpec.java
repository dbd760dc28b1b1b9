package dev.gangway.protocol.job;

import dev.gangway.protocol.registry.SchemaRegistry;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * A validated job file with every default applied.
 *
 * <p>Keyed stages are identified by a stage id that is stable across updates: {@link #DEDUPLICATE_STAGE_ID}, or {@link
 * Window#stageId()}.
 *
 * @param maxParallelism the number of key groups, and of partitions of each output topic
 * @param replicas the number of copies of the task group
 * @param corrections null if the job has never had a window, or until a job of an earlier release is upgraded
 * @param formerWindows oldest first. The coordinator sets them, and ignores those of a request
 */
public record JobSpec(
        String name,
        int parallelism,
        int minParallelism,
        int maxParallelism,
        Source source,
        @Nullable Deduplicate deduplicate,
        List<Window> windows,
        String exceptionsTopic,
        List<OutputRetention> outputRetentions,
        Integer replicas,
        @Nullable Corrections corrections,
        List<FormerWindow> formerWindows) {

    public static final int DEDUPLICATE_STAGE_ID = 0;
    public static final int MAX_REPLICAS = 2;
    public static final int MAX_STAGE_ID = 254;

    /** The stage of the exception rows. Its key groups have the owners of the job's first keyed stage. */
    public static final int EXCEPTIONS_STAGE_ID = 255;

    public static final int MAX_KEY_GROUPS = 4096;
    public static final int MAX_KEY_BYTES = 256;
    public static final int MAX_KEY_FIELD_COUNT = 8;
    public static final long MAX_DURATION_MS = 3650 * 86_400_000L;

    public JobSpec {
        // A request of an earlier client omits these fields.
        outputRetentions = Objects.requireNonNullElse(outputRetentions, List.of());
        replicas = Objects.requireNonNullElse(replicas, 1);
        formerWindows = Objects.requireNonNullElse(formerWindows, List.of());
    }

    /** Has no former windows. */
    public JobSpec(
            String name,
            int parallelism,
            int minParallelism,
            int maxParallelism,
            Source source,
            @Nullable Deduplicate deduplicate,
            List<Window> windows,
            String exceptionsTopic,
            List<OutputRetention> outputRetentions,
            Integer replicas,
            @Nullable Corrections corrections) {
        this(
                name,
                parallelism,
                minParallelism,
                maxParallelism,
                source,
                deduplicate,
                windows,
                exceptionsTopic,
                outputRetentions,
                replicas,
                corrections,
                List.of());
    }

    /** Has one copy, and the defaults of the corrections and of the output topics' retention. */
    public JobSpec(
            String name,
            int parallelism,
            int minParallelism,
            int maxParallelism,
            Source source,
            @Nullable Deduplicate deduplicate,
            List<Window> windows,
            String exceptionsTopic) {
        this(
                name,
                parallelism,
                minParallelism,
                maxParallelism,
                source,
                deduplicate,
                windows,
                exceptionsTopic,
                List.of(),
                1,
                windows.isEmpty() ? null : Corrections.createDefault(name, deduplicate));
    }

    /** The number of key groups of a job whose file names none. */
    public static int computeDefaultMaxParallelism(int parallelism) {
        return Math.min(MAX_KEY_GROUPS, Math.max(4 * parallelism, Math.min(16 * parallelism, 128)));
    }

    public static String buildDefaultExceptionsTopic(String jobName) {
        return jobName + "-exceptions";
    }

    /** The source stage plus the keyed stages. Each copy takes {@code parallelism} slots for each. */
    public int countStages() {
        return 1 + (deduplicate == null ? 0 : 1) + windows.size();
    }

    /** The fields of the deduplication key; none without that stage. */
    public List<String> listIdFields() {
        return deduplicate == null ? List.of() : deduplicate.listKeyFields();
    }

    /** The distinct input fields that the job reads. The deduplication key comes first. */
    public List<String> listInputFields() {
        return Stream.of(
                        listIdFields().stream(),
                        windows.stream().flatMap(Window::streamPlainKeyFields),
                        Stream.ofNullable(source.eventTimeField()),
                        windows.stream().flatMap(window -> window.rules().streamDistinctFields()),
                        windows.stream().flatMap(window -> window.rules().streamValueFields()))
                .flatMap(fields -> fields)
                .distinct()
                .toList();
    }

    /** The earliest effective time of a copy that can make one from {@code timeMs} on a duplicate. It never decreases. */
    public long findOldestIdMs(long timeMs) {
        return deduplicate == null ? timeMs : buildRetention().subtractFrom(timeMs);
    }

    /** A field that {@code window} reads and the input's schema lacks, if there is one. */
    public @Nullable String findUndeclaredField(Window window) {
        if (source.schema() == null) {
            return null;
        }
        Schema schema = AvroSchemas.parseSchema(source.schema());
        return replaceStages(name, null, List.of(window)).listInputFields().stream()
                .filter(field -> AvroSchemas.findFieldType(schema, field) == null)
                .findFirst()
                .orElse(null);
    }

    /** How long an id is retained. Without deduplication it is the longest valid duration, so no record expires. */
    public UpdatedDuration buildRetention() {
        return new UpdatedDuration(
                        deduplicate == null ? MAX_DURATION_MS : deduplicate.retentionMs(),
                        source.decoding().updates().retentions())
                .suspendWithin(source.decoding().updates().listInputJumps());
    }

    /** A late record is corrected if its event time is at least {@code subtractFrom} of its effective time. */
    public UpdatedDuration buildMaxLateness() {
        return corrections == null
                ? UpdatedDuration.createConstant(0)
                : new UpdatedDuration(corrections.maxLatenessMs(), corrections.formerMaxLateness())
                        .suspendWithin(source.decoding().updates().listInputJumps());
    }

    /**
     * The earliest event time that the round of {@code window}'s corrections at {@code timeMs}, or a later one, can correct.
     * It is {@code timeMs} if no record can be late. Without an event time, only those before the end of a continued backfill's rows are.
     */
    public long findCorrectableMs(Window window, long timeMs) {
        long roundStartMs = timeMs - window.computeCorrectionIntervalMs();
        Long liveFromMs = source.decoding().updates().liveFromMs();
        boolean mayBeLate = source.eventTimeField() != null || (liveFromMs != null && roundStartMs <= liveFromMs);
        return source.mode() != Mode.BACKFILL && mayBeLate ? buildMaxLateness().subtractFrom(roundStartMs) : timeMs;
    }

    /**
     * From this window end on, the changelogs keep a window until the next one ends. Earlier releases kept only what later rows
     * need. Their jobs have no corrections, or begin with a {@code max_lateness} of 0 that ends at the upgrade.
     */
    public long findFirstRestorableWindowEnd() {
        if (corrections == null) {
            return Watermarks.MAX;
        }
        List<UpdatedDuration.FormerValue> values = corrections.formerMaxLateness();
        return values.isEmpty() || values.get(0).durationMs() > 0
                ? Watermarks.MIN
                : values.get(0).untilMs();
    }

    public JobSpec replaceDecoding(Decoding decoding) {
        return replaceSource(source.replaceSchema(source.schema(), decoding));
    }

    public JobSpec replaceUpdates(UpdateHistory updates) {
        return replaceDecoding(source.decoding().replaceUpdates(updates));
    }

    public JobSpec replaceStages(String newName, @Nullable Deduplicate newDeduplicate, List<Window> newWindows) {
        return new JobSpec(
                newName,
                parallelism,
                minParallelism,
                maxParallelism,
                source,
                newDeduplicate,
                newWindows,
                exceptionsTopic,
                List.of(),
                replicas,
                corrections,
                formerWindows);
    }

    /** Applies {@code renameTopic} to the input topic and to every output topic. */
    public JobSpec replaceNames(String newName, UnaryOperator<String> renameTopic) {
        return new JobSpec(
                newName,
                parallelism,
                minParallelism,
                maxParallelism,
                new SourceBuilder(source)
                        .setTopic(renameTopic.apply(source.topic()))
                        .buildSource(),
                deduplicate == null || deduplicate.outputTopic() == null
                        ? deduplicate
                        : deduplicate.replaceOutputTopic(renameTopic.apply(deduplicate.outputTopic())),
                windows.stream()
                        .map(window -> window.replaceOutputTopic(renameTopic.apply(window.outputTopic())))
                        .toList(),
                renameTopic.apply(exceptionsTopic),
                List.of(),
                replicas,
                corrections == null
                        ? null
                        : corrections.replaceOutputTopic(renameTopic.apply(corrections.outputTopic())),
                formerWindows.stream()
                        .map(former -> new FormerWindow(
                                former.window()
                                        .replaceOutputTopic(renameTopic.apply(
                                                former.window().outputTopic())),
                                former.startMs(),
                                former.endMs(),
                                former.endsStage()))
                        .toList());
    }

    public JobSpec replaceReplicas(int newReplicas) {
        return new JobSpec(
                name,
                parallelism,
                minParallelism,
                maxParallelism,
                source,
                deduplicate,
                windows,
                exceptionsTopic,
                outputRetentions,
                newReplicas,
                corrections,
                formerWindows);
    }

    /** Keeps the {@code corrections.max_lateness} of {@code old}, if that has any corrected rows, until the next switch. */
    public JobSpec retainMaxLateness(JobSpec old) {
        return corrections == null || (old.corrections == null && old.windows.isEmpty())
                ? this
                : replaceCorrections(corrections.replaceFormerMaxLateness(UpdateHistory.addValue(
                        corrections.formerMaxLateness(),
                        old.buildMaxLateness().currentMs(),
                        corrections.maxLatenessMs())));
    }

    /**
     * Applies the updated settings from {@code watermark} on, before which the log's clock was at most {@code timeMs}.
     *
     * @param maxLeadMs how far beyond {@code watermark} a lookup may have been answered. The former retention decides the counts up to there
     */
    public JobSpec completeSwitch(long watermark, long timeMs, long maxLeadMs) {
        long retentionEndMs = Math.max(watermark, Math.min(watermark + maxLeadMs, findMaxWatermark(timeMs)));
        Decoding decoding = source.decoding().completeSwitch(watermark, timeMs, retentionEndMs);
        DecodingRules rules = decoding.rules();
        if (rules.awaitsVersion8Start()) {
            // The timestamps of another job's rows may be ahead of the clock.
            long readUntilMs = decoding.readsOutput() ? Math.max(timeMs, watermark + rules.inputDelayMs()) : timeMs;
            decoding = decoding.replaceRules(
                    rules.replaceVersion8Start(readUntilMs + maxLeadMs + UpdateHistory.CLOCK_MARGIN_MS));
        }
        return replaceDecoding(decoding)
                .replaceCorrections(corrections == null ? null : corrections.completeSwitch(watermark));
    }

    public JobSpec replaceVersion8Start(@Nullable Long version8FromMs) {
        Decoding decoding = source.decoding();
        return replaceDecoding(decoding.replaceRules(decoding.rules().replaceVersion8Start(version8FromMs)));
    }

    /** An upper bound of a live job's watermark while the log's clock is about {@code timeMs}. */
    public long findMaxWatermark(long timeMs) {
        long clockMs = timeMs + UpdateHistory.CLOCK_MARGIN_MS;
        return source.hasProducerHolds() ? source.buildOutOfOrderness().subtractFrom(clockMs) : clockMs;
    }

    public JobSpec replaceSource(Source newSource) {
        return new JobSpec(
                name,
                parallelism,
                minParallelism,
                maxParallelism,
                newSource,
                deduplicate,
                windows,
                exceptionsTopic,
                outputRetentions,
                replicas,
                corrections,
                formerWindows);
    }

    public JobSpec replaceCorrections(@Nullable Corrections newCorrections) {
        return new JobSpec(
                name,
                parallelism,
                minParallelism,
                maxParallelism,
                source,
                deduplicate,
                windows,
                exceptionsTopic,
                outputRetentions,
                replicas,
                newCorrections,
                formerWindows);
    }

    public JobSpec replaceFormerWindows(List<FormerWindow> newFormerWindows) {
        return new JobSpec(
                name,
                parallelism,
                minParallelism,
                maxParallelism,
                source,
                deduplicate,
                windows,
                exceptionsTopic,
                outputRetentions,
                replicas,
                corrections,
                newFormerWindows);
    }

    public @Nullable Window findWindow(int stageId) {
        return windows.stream()
                .filter(window -> window.stageId() == stageId)
                .findFirst()
                .orElse(null);
    }

    public @Nullable Window findWindow(String outputTopic) {
        return windows.stream()
                .filter(window -> window.outputTopic().equals(outputTopic))
                .findFirst()
                .orElse(null);
    }

    /** The former definitions of one stage, oldest first. */
    public List<FormerWindow> listFormerWindows(int stageId) {
        return formerWindows.stream()
                .filter(former -> former.window().stageId() == stageId)
                .toList();
    }

    /** The last definition of a stage that an update has replaced or removed; null for any other stage. */
    public @Nullable FormerWindow findStageEnd(int stageId) {
        return listFormerWindows(stageId).stream()
                .filter(FormerWindow::endsStage)
                .findFirst()
                .orElse(null);
    }

    public JobSpec replaceRegistry(@Nullable SchemaRegistry registry) {
        return replaceDecoding(source.decoding().replaceRegistry(registry));
    }

    public enum Format {
        AVRO,
        JSON
    }

    public enum Mode {
        LIVE,
        BACKFILL,

        /** As {@link #LIVE}, but the watermark follows the bridge that writes the topic, and never the clock. */
        BRIDGED
    }

    public enum Emit {
        ON_EVENT,
        EVERY_WINDOW
    }

    /**
     * The source stage.
     *
     * @param schema the text of the Avro schema; null for JSON
     * @param eventTimeField null if the event time is the append time
     * @param startFromMs the effective time of the first rows, {@link #EARLIEST} or {@link #LATEST}
     */
    public record Source(
            String topic,
            Format format,
            @Nullable String schema,
            @Nullable String eventTimeField,
            long maxOutOfOrdernessMs,
            long maxClockSkewMs,
            long producerTimeoutMs,
            long failoverTimeoutMs,
            Mode mode,
            long startFromMs,
            long retryTimeoutMs,
            long reconnectTimeoutMs,
            Decoding decoding) {
        public static final long DEFAULT_MAX_OUT_OF_ORDERNESS_MS = 500;
        public static final long DEFAULT_MAX_CLOCK_SKEW_MS = 60_000;
        public static final long DEFAULT_PRODUCER_TIMEOUT_MS = 2_000;
        public static final long DEFAULT_RETRY_TIMEOUT_MS = 2_500;
        public static final long DEFAULT_RECONNECT_TIMEOUT_MS = 12_000;
        public static final long DEFAULT_FAILOVER_TIMEOUT_MS = 75_000;

        /** Stored checkpoints and rows depend on the value. */
        private static final long MIN_RESET_PERIOD_MS = 22_000;

        public static final long EARLIEST = Long.MIN_VALUE;
        public static final long LATEST = Long.MAX_VALUE;

        public Source {
            // A request may omit the field.
            decoding = Objects.requireNonNullElse(decoding, Decoding.CURRENT);
        }

        /** Whether the watermark trails the log's clock, and producers and faults can hold it. */
        public boolean hasProducerHolds() {
            return mode == Mode.LIVE && eventTimeField != null && !decoding.readsOutput();
        }

        /**
         * How much input a reader needs before its effective times are exact. It has two reset points after the holds of earlier
         * faults. A reader that cannot use either reports that, and does not rely on the value.
         */
        public long computeWatermarkHistoryMs() {
            return computeMaxFaultHoldMs() + 2 * computeResetPeriodMs();
        }

        /** The distance between the points at which a partition's watermark forgets its earlier input. No update changes it. */
        public long computeResetPeriodMs() {
            return MIN_RESET_PERIOD_MS + producerTimeoutMs;
        }

        /** For how long a fault holds the watermark after its report, while producers can append. */
        public long computeMaxFaultHoldMs() {
            return Math.max(failoverTimeoutMs, producerTimeoutMs) + Math.max(retryTimeoutMs, reconnectTimeoutMs);
        }

        public UpdatedDuration buildOutOfOrderness() {
            return new UpdatedDuration(maxOutOfOrdernessMs, decoding.updates().outOfOrderness());
        }

        public Source replaceTiming(long newMaxOutOfOrdernessMs, Mode newMode) {
            return new SourceBuilder(this)
                    .setMaxOutOfOrdernessMs(newMaxOutOfOrdernessMs)
                    .setMode(newMode)
                    .buildSource();
        }

        public Source replaceSchema(@Nullable String newSchema, Decoding newDecoding) {
            return new SourceBuilder(this)
                    .setSchema(newSchema)
                    .setDecoding(newDecoding)
                    .buildSource();
        }

        /** The name of the event time in messages. */
        public String describeEventTime() {
            return eventTimeField == null ? "the append time" : eventTimeField;
        }
    }

    /**
     * The deduplication stage. Without {@code outputTopic} it writes no unique rows.
     *
     * @param extraKeyFields the fields of a composite key after the first
     */
    public record Deduplicate(
            String keyField, long retentionMs, @Nullable String outputTopic, List<String> extraKeyFields) {
        /** A request of an earlier client omits the last field. */
        public Deduplicate {
            extraKeyFields = Objects.requireNonNullElse(extraKeyFields, List.of());
        }

        /** A stage whose key is one field. */
        public Deduplicate(String keyField, long retentionMs, @Nullable String outputTopic) {
            this(keyField, retentionMs, outputTopic, List.of());
        }

        public List<String> listKeyFields() {
            return Stream.concat(Stream.of(keyField), extraKeyFields.stream()).toList();
        }

        /** The key's fields, for messages. */
        public String describeKey() {
            return String.join(", ", listKeyFields());
        }

        public Deduplicate replaceRetention(long newRetentionMs) {
            return new Deduplicate(keyField, newRetentionMs, outputTopic, extraKeyFields);
        }

        public Deduplicate replaceOutputTopic(@Nullable String newOutputTopic) {
            return new Deduplicate(keyField, retentionMs, newOutputTopic, extraKeyFields);
        }
    }

    /**
     * One window stage.
     *
     * @param stageId from 1, in file order at submission; an update keeps the ids of the stages that remain
     * @param keyField the key, or the first field of a composite key
     * @param sizesMs in file order, which is the order of the count fields
     * @param countFields the output field name of each size, such as {@code count_10s}
     */
    public record Window(
            int stageId,
            String keyField,
            List<Long> sizesMs,
            List<String> countFields,
            long slideMs,
            Emit emit,
            String outputTopic,
            WindowRules rules) {
        private static final int SNAPSHOT_AGE_DIVISOR = 8;
        private static final long MIN_CORRECTION_INTERVAL_MS = 1_000;

        /** A request may omit the rules. */
        public Window {
            rules = Objects.requireNonNullElse(rules, WindowRules.NONE);
        }

        /** A stage that only counts. */
        public Window(
                int stageId,
                String keyField,
                List<Long> sizesMs,
                List<String> countFields,
                long slideMs,
                Emit emit,
                String outputTopic) {
            this(stageId, keyField, sizesMs, countFields, slideMs, emit, outputTopic, WindowRules.NONE);
        }

        public boolean hasRules() {
            return !rules.equals(WindowRules.NONE);
        }

        public List<String> listKeyFields() {
            return Stream.concat(Stream.of(keyField), rules.extraKeyFields().stream())
                    .toList();
        }

        /** The parts of the key that are input fields. */
        public Stream<String> streamPlainKeyFields() {
            return listKeyFields().stream().filter(name -> rules.findKeyExpression(name) == null);
        }

        /** Whether the input field {@code name} is a part of the key, or an operand of one. */
        public boolean usesKeyField(String name) {
            return Stream.concat(
                            streamPlainKeyFields(),
                            rules.computedKeys().stream().flatMap(key -> Expression.streamFields(key.value())))
                    .anyMatch(name::equals);
        }

        /** The key's fields, for messages. */
        public String describeKey() {
            return String.join(", ", listKeyFields());
        }

        public Window replaceRules(WindowRules newRules) {
            return new Window(stageId, keyField, sizesMs, countFields, slideMs, emit, outputTopic, newRules);
        }

        /** Whether one stage can compute the rows of both: they differ at most in {@code having} and in their stage ids. */
        public boolean sharesStateWith(Window other) {
            return equals(other.replaceStageId(stageId).replaceRules(other.rules.replaceHaving(rules.having())));
        }

        public long findLargestSizeMs() {
            return Collections.max(sizesMs);
        }

        /**
         * The effective time that one round of corrections covers: 1 s. Where a late event causes a row of its own, that is
         * rounded up to a multiple of the slide, so that the event's round includes that row.
         */
        public long computeCorrectionIntervalMs() {
            return emit == Emit.ON_EVENT && findLargestSizeMs() > slideMs
                    ? (MIN_CORRECTION_INTERVAL_MS + slideMs - 1) / slideMs * slideMs
                    : MIN_CORRECTION_INTERVAL_MS;
        }

        /** The rows from a time on depend on the stage's changelog from this much earlier. */
        public long computeHistoryMs() {
            return findLargestSizeMs();
        }

        /** How far a snapshot of the totals may be behind the rows. The changelog keeps this much more than the history. */
        public long computeMaxSnapshotAgeMs() {
            return computeHistoryMs() / SNAPSHOT_AGE_DIVISOR;
        }

        /** The earliest start of a window whose row has a time ({@code window_end - 1}) of at least {@code rowTime}. */
        public long findWindowStart(long rowTime) {
            return Math.max(Watermarks.MIN, rowTime + 1 - computeHistoryMs());
        }

        /** The inverse of {@link #findWindowStart}. */
        public long findRowTime(long windowStart) {
            return windowStart == Watermarks.MIN ? Watermarks.MIN : windowStart + computeHistoryMs() - 1;
        }

        public Window replaceOutputTopic(String newOutputTopic) {
            return new Window(stageId, keyField, sizesMs, countFields, slideMs, emit, newOutputTopic, rules);
        }

        public Window replaceStageId(int newStageId) {
            return new Window(newStageId, keyField, sizesMs, countFields, slideMs, emit, outputTopic, rules);
        }
    }
}
