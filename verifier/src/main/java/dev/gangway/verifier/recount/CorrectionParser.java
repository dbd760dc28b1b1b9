package dev.gangway.verifier.recount;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.verifier.job.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Decodes corrections, checks their record keys, and passes them to the shards of their stage. */
final class CorrectionParser {
    private record Stage(JsonRowReader rows, Exchange.Outbox outbox) {}

    private final List<Stage> stages = new ArrayList<>();
    private final Job job;
    private final KeyShare share;
    private final Violations violations;

    CorrectionParser(Job job, KeyShare share, Exchanges exchanges, Violations violations) {
        this.job = job;
        this.share = share;
        this.violations = violations;
        for (Job.Window window : job.windows()) {
            stages.add(new Stage(
                    new JsonRowReader(job, window, List.of("topic", "deleted")),
                    exchanges.corrections().get(stages.size()).createOutbox()));
        }
    }

    /** Returns the correction's round. It skips those of other shares and of unknown definitions. */
    long addCorrection(LogRecord record) {
        JsonNode value = LogRecord.parseJson(record.value());
        int stageIndex = job.findStageIndex(
                value.path("topic").asText(), value.path("window_end").asLong());
        if (!value.path("topic").isTextual()
                || !value.path("deleted").isBoolean()
                || !value.path("window_end").isIntegralNumber()) {
            violations.addViolation(Violation.UNDECODABLE_ROW, record.topic(), record::describeLocation);
        } else if (stageIndex >= 0
                && record.timestampMs()
                        <= Objects.requireNonNull(job.corrections())
                                .findLastRoundMs(job.windows().get(stageIndex))) {
            sendCorrection(record, value, stages.get(stageIndex));
        }
        return record.timestampMs();
    }

    private void sendCorrection(LogRecord record, JsonNode value, Stage stage) {
        if (!stage.rows().hasFields(value)) {
            violations.addViolation(Violation.UNDECODABLE_ROW, record.topic(), record::describeLocation);
            return;
        }
        long key = stage.rows().hashKey(value);
        if (!share.containsKey(key)) {
            return;
        }
        if (!stage.rows().hasRecordKey(value, record.key())) {
            violations.addViolation(Violation.WRONG_RECORD_KEY, record.topic(), record::describeLocation);
        }
        long[] entry = stage.outbox().entry;
        entry[RowMatcher.LOCATION] = record.packLocation();
        entry[RowMatcher.KEY] = key;
        entry[RowMatcher.TIME] = record.timestampMs();
        entry[CorrectionMatcher.WINDOW_END] = value.path("window_end").asLong();
        entry[CorrectionMatcher.DELETED] = value.path("deleted").asBoolean() ? 1 : 0;
        entry[CorrectionMatcher.INCLUDED_HASH] = stage.rows().hashIncludedFields(value);
        stage.rows().readResults(value, entry, CorrectionMatcher.RESULTS);
        stage.outbox().sendEntry(key);
    }
}
