package dev.gangway.verifier.recount;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.verifier.job.Job;
import java.util.ArrayList;
import java.util.List;

/** Decodes lookup answers, checks their keys, and passes them to the shards of their stage. */
final class LookupParser {
    private record Stage(JsonRowReader rows, Exchange.Outbox outbox) {}

    private final List<Stage> stages = new ArrayList<>();
    private final Job job;
    private final KeyShare share;
    private final Violations violations;
    private long parsedCount;

    LookupParser(Job job, KeyShare share, Exchanges exchanges, Violations violations) {
        this.job = job;
        this.share = share;
        this.violations = violations;
        for (Job.Window window : job.windows()) {
            stages.add(new Stage(
                    new JsonRowReader(job, window, List.of()),
                    exchanges.lookups().get(stages.size()).createOutbox()));
        }
    }

    /** It skips the answers of other shares and of unknown definitions, and those that the recount has passed. */
    void addAnswer(LookupAnswer answer, long horizonMs) {
        long index = parsedCount++;

        JsonNode value = LogRecord.parseJson(answer.json().getBytes(UTF_8));
        long windowEnd = value.path("window_end").asLong();
        int stageIndex = job.findStageIndex(answer.topic(), windowEnd);
        if (stageIndex < 0) {
            return;
        }
        Stage stage = stages.get(stageIndex);
        if (!stage.rows.hasFields(value) || value.size() != stage.rows.countFields()) {

            violations.addViolation(
                    Violation.WRONG_LOOKUP,
                    answer.topic(),
                    () -> "answer " + index + " has other fields than its stage");
        } else if (!stage.rows.hasRecordKey(value, answer.key().getBytes(UTF_8))) {
            violations.addViolation(
                    Violation.WRONG_LOOKUP,
                    answer.topic(),
                    () -> "answer " + index + " has another key than its request");
        } else if (windowEnd >= horizonMs && share.containsKey(stage.rows.hashKey(value))) {

            long[] entry = stage.outbox.entry;
            entry[RowMatcher.LOCATION] = index;
            entry[RowMatcher.KEY] = stage.rows.hashKey(value);
            entry[RowMatcher.TIME] = windowEnd;
            stage.rows.readResults(value, entry, RowMatcher.COUNTS);
            stage.outbox.sendEntry(entry[RowMatcher.KEY]);
        }
    }
}
