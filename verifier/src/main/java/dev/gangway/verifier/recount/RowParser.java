package dev.gangway.verifier.recount;

import dev.gangway.verifier.format.Decoders;
import dev.gangway.verifier.format.Hashes;
import dev.gangway.verifier.format.KeyHash;
import dev.gangway.verifier.format.RecordDecoder;
import dev.gangway.verifier.job.Job;
import java.util.List;
import java.util.Objects;

/** Decodes the unique rows or the count rows of one topic, checks their record keys, and passes them to the shards. */
final class RowParser {
    private final KeyHash recordKey = new KeyHash();
    private final KeyShare share;
    private final boolean isCountTopic;
    private final boolean isBinaryKey;
    private final RecordDecoder decoder;
    private final KeyHash key;
    private final Exchange.Outbox outbox;
    private final Violations violations;

    RowParser(Job job, KeyShare share, String topic, Exchanges exchanges, Violations violations) {
        this.share = share;
        this.violations = violations;
        Job.Source source = job.source();
        Job.Window window = job.findWindow(topic);
        String keyField;
        if (window == null) {
            keyField = Objects.requireNonNull(job.deduplicate()).keyField();
            decoder = Decoders.createEventDecoder(source.schema(), List.of(keyField), source.eventTimeField());
            outbox = exchanges.uniqueRows().createOutbox();
        } else {
            keyField = window.keyField();
            decoder = Decoders.createCountDecoder(source.schema(), keyField, window.countFields());
            outbox = exchanges.countRows().get(job.windows().indexOf(window)).createOutbox();
        }
        job.attachRegistry(decoder, topic);
        isCountTopic = window != null;
        isBinaryKey = Decoders.isBinaryKey(source.schema(), keyField);
        key = decoder.getKey(keyField);
    }

    /** Returns the row's event time or window end. */
    long addRow(LogRecord record) {
        byte[] value = record.value();
        if (value == null || !decoder.decodeValue(value)) {
            violations.addViolation(Violation.UNDECODABLE_ROW, record.topic(), record::describeLocation);
            return Recount.START_MS;
        }
        if (!share.containsKey(key)) {
            return decoder.getTimeMs(record.timestampMs());
        }
        if (!hasExpectedRecordKey(record)) {
            violations.addViolation(Violation.WRONG_RECORD_KEY, record.topic(), record::describeLocation);
        }
        long[] entry = outbox.entry;
        entry[RowMatcher.LOCATION] = record.packLocation();
        entry[RowMatcher.KEY] = isCountTopic ? key.getHigh() : Hashes.hashValue(value);
        entry[RowMatcher.TIME] = decoder.getTimeMs(record.timestampMs());
        for (int index = RowMatcher.COUNTS; index < entry.length; index++) {
            entry[index] = decoder.getNumber(index - RowMatcher.TIME);
        }
        outbox.sendEntry(isCountTopic ? key.getHigh() : key.getLow());
        return entry[RowMatcher.TIME];
    }

    private boolean hasExpectedRecordKey(LogRecord record) {
        if (record.key() == null) {
            return !isCountTopic;
        }
        recordKey.setFromKeyText(record.key(), isBinaryKey);
        return isCountTopic && recordKey.isSameKey(key);
    }
}
