package dev.gangway.verifier.recount;

import dev.gangway.verifier.format.Decoders;
import dev.gangway.verifier.format.Hashes;
import dev.gangway.verifier.format.IdReader;
import dev.gangway.verifier.format.KeyHash;
import dev.gangway.verifier.format.RecordDecoder;
import dev.gangway.verifier.job.Corrections;
import dev.gangway.verifier.job.DurationHistory;
import dev.gangway.verifier.job.Job;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Classifies the input records of some partitions, checks their exception rows, and passes candidates on.
 *
 * <p>A live watermark depends on producer activity, which a consumer cannot see, so only its bounds are known. It is at
 * least the partition's last reported watermark and the recount's horizon, and at most the append time minus {@code
 * max_out_of_orderness}. A backfill has no watermark before its end.
 */
final class InputClassifier {
    private static final class PartitionState {
        long appendTimeMs = Long.MIN_VALUE;
        long minWatermarkMs = Recount.START_MS;
    }

    private final Int2ObjectOpenHashMap<PartitionState> partitions = new Int2ObjectOpenHashMap<>();
    private final LogDigest digest = new LogDigest();

    private final KeyShare share;
    private final Job.Source source;
    private final @Nullable Corrections corrections;
    private final DurationHistory retention;
    private final long maxRetentionMs;
    private final DurationHistory outOfOrderness;
    private final long liveFromMs;
    private final RecordDecoder decoder;
    private final IdReader idReader;
    private final @Nullable KeyHash eventId;

    /** If so, an exception may omit the id. */
    private final boolean isIdWindowKey;

    private final RuleInput[] stageInputs;
    private final int[] stageStarts;
    private final Exchange.Outbox outbox;
    private final ExceptionIndex exceptions;
    private final LongSupplier horizonMs;
    private final Violations violations;
    private long maxDelayMs;

    InputClassifier(
            Job job,
            KeyShare share,
            Exchange candidates,
            ExceptionIndex exceptions,
            LongSupplier horizonMs,
            ValueTable valueTable,
            Violations violations) {

        this.share = share;
        this.exceptions = exceptions;
        this.horizonMs = horizonMs;
        this.violations = violations;
        source = job.source();
        corrections = job.corrections();
        outbox = candidates.createOutbox();
        Job.Deduplicate deduplicate = job.deduplicate();
        List<String> keyFields = new ArrayList<>();
        List<String> valueFields = new ArrayList<>();
        for (Job.Window window : job.windows()) {
            keyFields.addAll(window.listPlainKeyFields());
            keyFields.addAll(window.rules().listDistinctFields());
            valueFields.addAll(window.rules().listValueFields());
        }
        keyFields.addAll(job.listIdFields());
        decoder = Decoders.createDecoder(
                source.schema(),
                keyFields,
                Stream.ofNullable(source.eventTimeField()).toList(),
                valueFields);
        stageInputs = job.windows().stream()
                .map(window -> new RuleInput(job, window, decoder, valueTable))
                .toArray(RuleInput[]::new);
        stageStarts = IntStream.range(0, stageInputs.length)
                .map(stage -> RuleInput.findStart(job, stage))
                .toArray();
        job.attachRegistry(decoder, source.topic());
        idReader = new IdReader(decoder, job.listIdFields());
        eventId = deduplicate == null ? null : idReader.getId();
        isIdWindowKey = job.windows().stream()
                .anyMatch(window -> job.listIdFields().stream().anyMatch(window::usesKeyField));
        retention = job.buildRetention();
        maxRetentionMs = retention.findLargestMs();
        outOfOrderness = job.buildOutOfOrderness();
        liveFromMs = job.history().liveFromMs();
    }

    LogDigest getDigest() {
        return digest;
    }

    /** See {@link Recount#findMaxDelayMs}. */
    long getMaxDelayMs() {
        return maxDelayMs;
    }

    /** Returns the partition's progress: the append time, or in backfill mode the watermark. */
    long addRecord(LogRecord record) {
        PartitionState partition = partitions.computeIfAbsent(record.partition(), unused -> new PartitionState());
        long valueHash = record.value() == null ? 0 : Hashes.hashValue(record.value());
        digest.addRecord(record.partition(), record.offset(), valueHash);
        if (record.timestampMs() < partition.appendTimeMs) {
            reportRecord(Violation.APPEND_TIME_DECREASED, record, "follows append time " + partition.appendTimeMs);
        }
        partition.appendTimeMs = record.timestampMs();
        if (!record.isOnlyProgress()) {
            classifyRecord(record, valueHash, partition);
        }
        return source.isBackfill() ? partition.minWatermarkMs : record.timestampMs();
    }

    private void classifyRecord(LogRecord record, long valueHash, PartitionState partition) {
        decoder.decodeValue(record.value());
        idReader.readId();
        boolean isValid = decoder.hasAllNumbers() && (eventId == null || (eventId.isPresent() && !eventId.isEmpty()));
        long eventTimeMs = decoder.getTimeMs(record.timestampMs());
        long maxWatermarkMs = source.isBackfill()
                ? partition.minWatermarkMs
                : Math.max(liveFromMs, outOfOrderness.subtractFrom(record.timestampMs()));
        partition.minWatermarkMs = Math.max(partition.minWatermarkMs, horizonMs.getAsLong());
        ExceptionIndex.Row exception = exceptions.removeRow(record.partition(), record.offset());
        if (isValid && exception != null && exception.hasMissingSchema()) {
            reportRecord(Violation.UNVERIFIABLE_SCHEMA_ID, record, "is reported with a missing id that exists now");
            isValid = false;
        } else if (isValid
                && exception != null
                && decoder.hasOptionalFieldsAfter(exception.fieldBeforeTrailingBytes())) {
            reportRecord(
                    Violation.UNVERIFIABLE_SCHEMA_EXTENSION,
                    record,
                    "is reported with trailing bytes that are optional fields now");
            isValid = false;
        }
        if (isValid && isIdWindowKey) {
            exceptions.restoreId(record.packLocation(), idReader.getId().getHigh(), exception);
        }
        if (exception != null || isValid) {
            long neededWatermarkMs =
                    Math.max(exception != null ? exception.watermarkMs() : eventTimeMs, Recount.START_MS);
            if (neededWatermarkMs < horizonMs.getAsLong()) {
                maxDelayMs = Math.max(maxDelayMs, record.timestampMs() - neededWatermarkMs);
            }
        }
        if (exception != null) {
            acceptWatermark(record, exception.watermarkMs(), partition, maxWatermarkMs);
        }
        long watermarkMs = partition.minWatermarkMs;
        Reason reason = isValid ? classifyTime(eventTimeMs, record.timestampMs(), watermarkMs) : Reason.MALFORMED;
        if (exception != null) {
            checkException(record, exception, reason);
            checkCorrectionNotice(record, exception, eventTimeMs);
        } else if (reason != Reason.ON_TIME
                && (reason != Reason.LATE || eventId == null)
                && isAfterStart(record, watermarkMs)) {
            reportRecord(
                    Violation.MISSING_EXCEPTION, record, "is " + reason.getText() + " at watermark=" + watermarkMs);
        }
        if ((reason == Reason.ON_TIME || reason == Reason.LATE) && isInShare()) {
            long effectiveTimeMs = Math.max(eventTimeMs, watermarkMs);
            long unreportedStatus = effectiveTimeMs < source.startFromMs()
                    ? Candidates.STATUS_UNREPORTED
                    : Candidates.STATUS_UNREPORTED_LATE;
            long lateStatus = exception == null ? unreportedStatus : Candidates.STATUS_REPORTED_LATE;
            long[] entry = outbox.entry;
            entry[Candidates.TIME] = effectiveTimeMs;
            entry[Candidates.RANK] =
                    (reason == Reason.LATE ? lateStatus : Candidates.STATUS_UNREPORTED) | record.packLocation();
            entry[Candidates.VALUE_HASH] = valueHash;
            entry[Candidates.EVENT_TIME] = eventTimeMs;
            entry[Candidates.LATEST_TIME] =
                    exception == null ? Math.min(maxWatermarkMs, eventTimeMs + maxRetentionMs) : effectiveTimeMs;
            sendCandidate(entry, record.timestampMs());
        }
    }

    /** Whether the watermark at {@code record} has certainly reached the job's start, before which nothing is reported. */
    private boolean isAfterStart(LogRecord record, long minWatermarkMs) {
        long maxLagMs = source.maxOutOfOrdernessMs() + Math.max(source.failoverTimeoutMs(), source.producerTimeoutMs());
        return Math.max(minWatermarkMs, record.timestampMs() - maxLagMs) >= source.startFromMs();
    }

    private void acceptWatermark(LogRecord record, long watermarkMs, PartitionState partition, long maxWatermarkMs) {
        long reportedMs = Math.max(watermarkMs, Recount.START_MS);
        if (reportedMs < partition.minWatermarkMs || reportedMs > maxWatermarkMs) {
            reportRecord(
                    Violation.ILLEGAL_WATERMARK,
                    record,
                    "has watermark=" + watermarkMs + ", outside " + partition.minWatermarkMs + ".." + maxWatermarkMs);
        } else {
            partition.minWatermarkMs = reportedMs;
        }
    }

    private Reason classifyTime(long eventTimeMs, long appendTimeMs, long watermarkMs) {
        if (eventTimeMs > appendTimeMs + source.maxClockSkewMs()) {
            return Reason.FUTURE;
        }
        if (eventTimeMs < retention.subtractFrom(watermarkMs)) {
            return Reason.EXPIRED;
        }
        return eventTimeMs < watermarkMs ? Reason.LATE : Reason.ON_TIME;
    }

    private void checkCorrectionNotice(LogRecord record, ExceptionIndex.Row exception, long eventTimeMs) {
        // A job of an earlier release, whose max_lateness was 0, gave no notice.
        if (corrections != null
                && exception.reason() == Reason.LATE
                && exception.isUncorrected() == corrections.coversCopy(eventTimeMs, exception.watermarkMs())
                && corrections.maxLateness().subtractFrom(exception.watermarkMs()) < exception.watermarkMs()) {
            reportRecord(
                    Violation.WRONG_EXCEPTION,
                    record,
                    exception.isUncorrected()
                            ? "is within corrections.max_lateness, but is reported as not corrected"
                            : "is beyond corrections.max_lateness, but is not reported as not corrected");
        }
    }

    private void checkException(LogRecord record, ExceptionIndex.Row exception, Reason reason) {
        if (exception.reason() != reason) {
            reportRecord(
                    Violation.WRONG_EXCEPTION,
                    record,
                    "is " + reason.getText() + ", but is reported as "
                            + exception.reason().getText());
        }
        // A decoder may stop before the id of a value with invalid syntax.
        boolean isIdRequired = (decoder.isWellFormed() && !isIdWindowKey && !exception.hasMissingSchema())
                || exception.eventId().isPresent();
        if (eventId != null
                && eventId.isPresent()
                && !eventId.isEmpty()
                && isIdRequired
                && !eventId.isSameKey(exception.eventId())) {
            reportRecord(Violation.WRONG_EXCEPTION, record, "is reported with another event_id");
        }
    }

    /** The keys of a count topic are divided only after the deduplication. */
    private boolean isInShare() {
        return stageInputs.length > 0 || eventId == null || share.containsKey(eventId.getHigh());
    }

    private void sendCandidate(long[] entry, long appendTimeMs) {
        for (int stage = 0; stage < stageInputs.length; stage++) {
            entry[Candidates.WINDOW_KEYS + stage] =
                    stageInputs[stage].encodeEvent(entry, stageStarts[stage], appendTimeMs);
        }
        if (eventId == null) {
            outbox.sendEntry(entry[Candidates.VALUE_HASH]);
        } else {
            entry[Candidates.ID_HIGH] = eventId.getHigh();
            entry[Candidates.ID_LOW] = eventId.getLow();
            outbox.sendEntry(eventId.getLow());
        }
    }

    private void reportRecord(Violation kind, LogRecord record, String problem) {
        violations.addViolation(kind, source.topic(), () -> record.describeLocation() + " " + problem);
    }
}
