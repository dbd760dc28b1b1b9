package dev.gangway.verifier.recount;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.JobHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decodes lookup answers, checks their keys, and passes them to the shards of their stage. */
final class LookupParser {
    private record Stage(JsonRowReader rows, JobHistory.RowRange range, Exchange.Outbox outbox) {}

    private final Map<String, Stage> stagesByTopic = new HashMap<>();
    private final KeyShare share;
    private final Violations violations;
    private long parsedCount;

    LookupParser(Job job, KeyShare share, Exchanges exchanges, Violations violations) {
        this.share = share;
        this.violations = violations;
        for (Job.Window window : job.windows()) {
            stagesByTopic.put(
                    window.outputTopic(),
                    new Stage(
                            new JsonRowReader(job, window, List.of()),
                            job.history().findRowRange(window.outputTopic()),
                            exchanges
                                    .lookups()
                                    .get(job.windows().indexOf(window))
                                    .createOutbox()));
        }
    }

    /** It skips the answers of other shares and of former stages, and those that the recount has passed. */
    void addAnswer(LookupAnswer answer, long horizonMs) {
        long index = parsedCount++;
        Stage stage = stagesByTopic.get(answer.topic());
        if (stage == null) {
            return;
        }
        JsonNode value = LogRecord.parseJson(answer.json().getBytes(UTF_8));
        long windowEnd = value.path("window_end").asLong();
        if (!stage.rows.hasFields(value) || value.size() != stage.rows.countFields()) {
            // A stage with former sizes may have answered beyond its last row.
            if (stage.range.equals(JobHistory.RowRange.ALL)) {
                violations.addViolation(
                        Violation.WRONG_LOOKUP,
                        answer.topic(),
                        () -> "answer " + index + " has other fields than its stage");
            }
        } else if (!stage.rows.hasRecordKey(value, answer.key().getBytes(UTF_8))) {
            violations.addViolation(
                    Violation.WRONG_LOOKUP,
                    answer.topic(),
                    () -> "answer " + index + " has another key than its request");
        } else if (windowEnd >= horizonMs
                && stage.range.containsTime(windowEnd)
                && share.containsKey(stage.rows.hashKey(value))) {
            long[] entry = stage.outbox.entry;
            entry[RowMatcher.LOCATION] = index;
            entry[RowMatcher.KEY] = stage.rows.hashKey(value);
            entry[RowMatcher.TIME] = windowEnd;
            stage.rows.readResults(value, entry, RowMatcher.COUNTS);
            stage.outbox.sendEntry(entry[RowMatcher.KEY]);
        }
    }
}
