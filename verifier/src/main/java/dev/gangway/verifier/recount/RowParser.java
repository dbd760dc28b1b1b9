package dev.gangway.verifier.recount;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.gangway.verifier.format.Decoders;
import dev.gangway.verifier.format.Hashes;
import dev.gangway.verifier.format.IdReader;
import dev.gangway.verifier.format.KeyHash;
import dev.gangway.verifier.format.RecordDecoder;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.RowFormat;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decodes the unique rows or the count rows of one definition, checks their record keys, and passes them to the shards. */
final class RowParser {
    private static final ObjectReader PARTS_READER = new ObjectMapper().readerFor(String[].class);

    private final KeyHash recordKey = new KeyHash();
    private final KeyShare share;

    private final Job.@Nullable Window window;
    private final @Nullable RowFormat format;
    private final boolean[] isBinaryPart;
    private final RecordDecoder decoder;
    private final KeyHash[] keyParts;
    private final IdReader idReader;
    private final KeyHash key;
    private final Exchange.Outbox outbox;
    private final Violations violations;

    /** {@code window} is null for the unique topic. */
    RowParser(
            Job job,
            KeyShare share,
            String topic,
            Job.@Nullable Window window,
            Exchanges exchanges,
            Violations violations) {
        this.share = share;
        this.violations = violations;
        Job.Source source = job.source();
        this.window = window;
        List<String> keyFields;
        if (window == null) {
            format = null;
            keyFields = job.listIdFields();
            decoder = Decoders.createEventDecoder(source.schema(), keyFields, source.eventTimeField());
            outbox = exchanges.uniqueRows().createOutbox();
        } else {
            format = RowFormat.createFormat(source.schema(), window);
            keyFields = window.listKeyFields();
            decoder = format.createDecoder();
            outbox = exchanges.countRows().get(job.windows().indexOf(window)).createOutbox();
        }
        job.attachRegistry(decoder, topic);
        keyParts = (format == null ? keyFields : format.keyNames())
                .stream().map(decoder::getKey).toArray(KeyHash[]::new);
        idReader = new IdReader(decoder, window == null ? keyFields : List.of());
        key = idReader.getId();
        isBinaryPart = new boolean[keyParts.length];
        for (int index = 0; index < keyParts.length; index++) {
            isBinaryPart[index] = window != null && window.isBinaryPart(source.schema(), keyFields.get(index));
        }
    }

    /** Returns the row's event time or window end. */
    long addRow(LogRecord record) {

        byte[] value = record.value();
        if (value == null || !decoder.decodeValue(value)) {
            violations.addViolation(Violation.UNDECODABLE_ROW, record.topic(), record::describeLocation);
            return Recount.START_MS;
        }
        idReader.readId();
        long keyHash = window != null ? RuleInput.hashKey(keyParts) : key.getHigh();
        if (!share.containsKey(keyHash)) {
            return decoder.getTimeMs(record.timestampMs());
        }
        if (!hasExpectedRecordKey(record)) {
            violations.addViolation(Violation.WRONG_RECORD_KEY, record.topic(), record::describeLocation);
        }
        long[] entry = outbox.entry;
        entry[RowMatcher.LOCATION] = record.packLocation();
        entry[RowMatcher.KEY] = window != null ? keyHash : Hashes.hashValue(value);
        entry[RowMatcher.TIME] = decoder.getTimeMs(record.timestampMs());
        if (window != null && format != null) {
            readResults(window, format, entry);
        }
        outbox.sendEntry(window != null ? entry[RowMatcher.KEY] : key.getLow());
        return entry[RowMatcher.TIME];
    }

    private void readResults(Job.Window stage, RowFormat fields, long[] entry) {
        int sizeCount = fields.countNames().size();
        for (int index = 0; index < sizeCount; index++) {
            entry[RowMatcher.COUNTS + index] = decoder.getNumber(1 + index);
        }
        for (int index = 0; index < fields.aggregateNames().size(); index++) {
            entry[RowMatcher.COUNTS + sizeCount + index] = RuleTable.encodeResult(
                    decoder.getValue(fields.aggregateNames().get(index)),
                    stage.rules().aggregates().get(index / sizeCount).getRowScale());
        }
        if (stage.includesFields()) {
            entry[entry.length - 1] =
                    RuleInput.hashValues(RuleInput.readIncludedFields(decoder, fields.includedNames()));
        }
    }

    /** The record key of a composite key is a JSON array with the text of each part. */
    private boolean hasExpectedRecordKey(LogRecord record) {
        if (record.key() == null || window == null) {
            return record.key() == null && window == null;
        } else if (keyParts.length == 1) {
            return matchesPart(0, record.key());
        }
        try {
            String[] texts = PARTS_READER.readValue(record.key());
            return texts != null
                    && texts.length == keyParts.length
                    && IntStream.range(0, texts.length)
                            .allMatch(
                                    index -> texts[index] != null && matchesPart(index, texts[index].getBytes(UTF_8)));
        } catch (IOException e) {
            return false;
        }
    }

    private boolean matchesPart(int index, byte[] text) {
        recordKey.setFromKeyText(text, isBinaryPart[index]);
        return recordKey.isSameKey(keyParts[index]);
    }
}
