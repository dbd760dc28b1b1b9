package dev.gangway.verifier.job;

import dev.gangway.verifier.format.Decoders;
import dev.gangway.verifier.format.RecordDecoder;
import java.util.ArrayList;
import java.util.List;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** The parts of a job file that determine its output rows. */
public record Job(Source source, @Nullable Deduplicate deduplicate, List<Window> windows, String exceptionsTopic) {
    /**
     * The input topic.
     *
     * @param schema null for JSON
     * @param startFromMs the first append time that the job reads, {@link #EARLIEST} or {@link #LATEST}
     */
    public record Source(
            String topic,
            @Nullable Schema schema,
            String eventTimeField,
            long maxOutOfOrdernessMs,
            long maxClockSkewMs,
            long producerTimeoutMs,
            long failoverTimeoutMs,
            boolean isBackfill,
            long startFromMs) {
        public static final long EARLIEST = Long.MIN_VALUE;
        public static final long LATEST = Long.MAX_VALUE;
    }

    public record Deduplicate(
            String keyField, long retentionMs, @Nullable String outputTopic) {}

    public record Window(
            String keyField,
            List<Long> sizesMs,
            List<String> countFields,
            long slideMs,
            boolean emitsEveryWindow,
            String outputTopic) {
        public long findLargestSizeMs() {
            return sizesMs.stream().reduce(0L, Math::max);
        }

        public long findNextWindowEnd(long timeMs) {
            return timeMs - Math.floorMod(timeMs, slideMs) + slideMs;
        }
    }

    /** Whether an exception row writes an event id as a UUID or in hexadecimal. */
    public boolean hasBinaryIds() {
        return deduplicate != null && Decoders.isBinaryKey(source.schema(), deduplicate.keyField());
    }

    public @Nullable String getUniqueTopic() {
        return deduplicate == null ? null : deduplicate.outputTopic();
    }

    /** Returns the deduplication retention, or without that stage the largest window size. */
    public long findRetentionMs() {
        return deduplicate != null
                ? deduplicate.retentionMs()
                : windows.stream().flatMap(window -> window.sizesMs().stream()).reduce(0L, Math::max);
    }

    /** Returns a decoder of the input or of a row topic, for reading the time of its records. */
    public RecordDecoder createTimeDecoder(String topic) {
        Window window = findWindow(topic);
        return window == null
                ? Decoders.createEventDecoder(source.schema(), List.of(), source.eventTimeField())
                : Decoders.createCountDecoder(source.schema(), window.keyField(), window.countFields());
    }

    /** Returns the unique topic, if any, and then the count topics. */
    public List<String> listRowTopics() {
        List<String> topics = new ArrayList<>();
        String uniqueTopic = getUniqueTopic();
        if (uniqueTopic != null) {
            topics.add(uniqueTopic);
        }
        windows.forEach(window -> topics.add(window.outputTopic()));
        return topics;
    }

    /** Returns the window stage that writes {@code topic}, or null. */
    public @Nullable Window findWindow(String topic) {
        return windows.stream()
                .filter(window -> window.outputTopic().equals(topic))
                .findFirst()
                .orElse(null);
    }
}
