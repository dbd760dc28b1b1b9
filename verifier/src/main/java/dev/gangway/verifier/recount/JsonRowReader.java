package dev.gangway.verifier.recount;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.verifier.format.KeyHash;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.RowFormat;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the fields of one window stage's row from a correction or a lookup answer, which are JSON in every job. */
final class JsonRowReader {
    private final Job.Window window;
    private final List<String> keyNames;
    private final List<String> resultNames;
    /** Those that a correction has. */
    private final List<String> includedNames;

    private final List<Boolean> binaryKeyParts;

    /** A field with one of {@code reservedNames} has the prefix {@code value_}. */
    JsonRowReader(Job job, Job.Window window, List<String> reservedNames) {
        this.window = window;
        RowFormat format = RowFormat.createFormat(job.source().schema(), window);
        keyNames = format.keyNames().stream()
                .map(name -> reservedNames.contains(name) ? "value_" + name : name)
                .toList();
        includedNames = format.includedNames().stream()
                .filter(name -> !window.rules().listHavingFields().isEmpty())
                .map(name -> reservedNames.contains(name) ? "value_" + name : name)
                .toList();
        resultNames = Stream.concat(format.countNames().stream(), format.aggregateNames().stream())
                .toList();
        binaryKeyParts = window.listKeyFields().stream()
                .map(field -> window.isBinaryPart(job.source().schema(), field))
                .toList();
    }

    /** With {@code window_end}. */
    int countFields() {
        return keyNames.size() + 1 + resultNames.size();
    }

    boolean hasFields(JsonNode row) {
        return row.path("window_end").isIntegralNumber()
                && keyNames.stream().map(row::path).allMatch(part -> part.isTextual() || part.isIntegralNumber())
                && resultNames.stream().map(row::path).allMatch(result -> result.isValueNode());
    }

    long hashKey(JsonNode row) {
        KeyHash[] parts = new KeyHash[keyNames.size()];
        for (int index = 0; index < parts.length; index++) {
            parts[index] = new KeyHash();
            parts[index].setFromKeyText(
                    row.path(keyNames.get(index)).asText().getBytes(UTF_8), binaryKeyParts.get(index));
        }
        return RuleInput.hashKey(parts);
    }

    /** The record key of a composite key is a JSON array with the text of each part. */
    boolean hasRecordKey(JsonNode row, byte @Nullable [] recordKey) {
        if (recordKey == null) {
            return false;
        }
        List<String> texts = keyNames.size() == 1
                ? List.of(new String(recordKey, UTF_8))
                : LogRecord.parseJson(recordKey)
                        .valueStream()
                        .map(JsonNode::asText)
                        .toList();
        return texts.equals(
                keyNames.stream().map(name -> row.path(name).asText()).toList());
    }

    /** Stores the counts and then the aggregates, as in a row of {@link RowMatcher}. */
    void readResults(JsonNode row, long[] entry, int start) {
        int sizeCount = window.sizesMs().size();
        for (int index = 0; index < resultNames.size(); index++) {
            int scale = index < sizeCount
                    ? 0
                    : window.rules().aggregates().get(index / sizeCount - 1).getRowScale();

            entry[start + index] = RuleTable.encodeResult(readScalar(row.path(resultNames.get(index))), scale);
        }
    }

    long hashIncludedFields(JsonNode correction) {
        return RuleInput.hashValues(Arrays.asList(includedNames.stream()
                .map(correction::path)
                .map(JsonRowReader::readScalar)
                .toArray()));
    }

    private static @Nullable Object readScalar(JsonNode value) {
        return value.isNull() ? null : value.isNumber() ? value.decimalValue() : value.asText();
    }
}
