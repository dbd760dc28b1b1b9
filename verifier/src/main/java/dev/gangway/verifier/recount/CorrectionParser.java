package dev.gangway.verifier.recount;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.verifier.format.Decoders;
import dev.gangway.verifier.format.KeyHash;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.RowFormat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decodes corrections, checks their record keys, and passes them to the shards of their stage. */
final class CorrectionParser {
    private record Stage(Job.Window window, RowFormat format, List<Boolean> binaryKeyParts, Exchange.Outbox outbox) {}

    private final Map<String, Stage> stagesByTopic = new HashMap<>();
    private final Job job;
    private final KeyShare share;
    private final Violations violations;

    CorrectionParser(Job job, KeyShare share, Exchanges exchanges, Violations violations) {
        this.job = job;
        this.share = share;
        this.violations = violations;
        for (Job.Window window : job.windows()) {
            stagesByTopic.put(
                    window.outputTopic(),
                    new Stage(
                            window,
                            RowFormat.createFormat(job.source().schema(), window),
                            window.listKeyFields().stream()
                                    .map(field ->
                                            Decoders.isBinaryKey(job.source().schema(), field))
                                    .toList(),
                            exchanges
                                    .corrections()
                                    .get(job.windows().indexOf(window))
                                    .createOutbox()));
        }
    }

    /** Returns the correction's round. It skips those of other shares and of former stages. */
    long addCorrection(LogRecord record) {
        JsonNode value = LogRecord.parseJson(record.value());
        Stage stage = stagesByTopic.get(value.path("topic").asText());
        if (!value.path("topic").isTextual()
                || !value.path("deleted").isBoolean()
                || !value.path("window_end").isIntegralNumber()) {
            violations.addViolation(Violation.UNDECODABLE_ROW, record.topic(), record::describeLocation);
        } else if (stage != null
                && job.history()
                        .findRowRange(stage.window().outputTopic())
                        .containsTime(value.path("window_end").asLong())
                && record.timestampMs() <= job.findLastRoundMs(stage.window())) {
            sendCorrection(record, value, stage);
        }
        return record.timestampMs();
    }

    private void sendCorrection(LogRecord record, JsonNode value, Stage stage) {
        RowFormat format = stage.format();
        List<JsonNode> keyParts = format.keyNames().stream()
                .map(name -> value.path(name.equals("topic") || name.equals("deleted") ? "value_" + name : name))
                .toList();
        List<JsonNode> results = Stream.concat(format.countNames().stream(), format.aggregateNames().stream())
                .map(value::path)
                .toList();
        if (!keyParts.stream().allMatch(part -> part.isTextual() || part.isIntegralNumber())
                || !results.stream().allMatch(result -> result.isNumber() || result.isNull())) {
            violations.addViolation(Violation.UNDECODABLE_ROW, record.topic(), record::describeLocation);
            return;
        }
        List<String> keyTexts = keyParts.stream().map(JsonNode::asText).toList();
        long key = RuleInput.hashKey(IntStream.range(0, keyTexts.size())
                .mapToObj(index ->
                        hashText(keyTexts.get(index), stage.binaryKeyParts().get(index)))
                .toArray(KeyHash[]::new));
        if (!share.containsKey(key)) {
            return;
        }
        if (!keyTexts.equals(readRecordKey(record, keyTexts.size()))) {
            violations.addViolation(Violation.WRONG_RECORD_KEY, record.topic(), record::describeLocation);
        }
        long[] entry = stage.outbox().entry;
        entry[RowMatcher.LOCATION] = record.packLocation();
        entry[RowMatcher.KEY] = key;
        entry[RowMatcher.TIME] = record.timestampMs();
        entry[CorrectionMatcher.WINDOW_END] = value.path("window_end").asLong();
        entry[CorrectionMatcher.DELETED] = value.path("deleted").asBoolean() ? 1 : 0;
        int sizeCount = format.countNames().size();
        for (int index = 0; index < results.size(); index++) {
            int scale = index < sizeCount
                    ? 0
                    : stage.window()
                            .rules()
                            .aggregates()
                            .get(index / sizeCount - 1)
                            .scale();
            JsonNode result = results.get(index);
            entry[CorrectionMatcher.RESULTS + index] =
                    RuleTable.encodeResult(result.isNull() ? null : result.decimalValue(), scale);
        }
        stage.outbox().sendEntry(key);
    }

    private static KeyHash hashText(String text, boolean isBinary) {
        KeyHash hash = new KeyHash();
        hash.setFromKeyText(text.getBytes(UTF_8), isBinary);
        return hash;
    }

    /** The record key of a composite key is a JSON array with the text of each part. */
    private static List<String> readRecordKey(LogRecord record, int partCount) {
        if (record.key() == null) {
            return List.of();
        }
        return partCount == 1
                ? List.of(new String(record.key(), UTF_8))
                : LogRecord.parseJson(record.key())
                        .valueStream()
                        .map(JsonNode::asText)
                        .toList();
    }
}
