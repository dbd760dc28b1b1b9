package dev.gangway.verifier.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.recount.LogRecord;
import dev.gangway.verifier.recount.Recount;
import dev.gangway.verifier.recount.RecountResult;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The job has emitted a record with a field that the recount's schema lacks. */
class JobSchemaCheckTest {
    private static final Schema SCHEMA =
            SchemaBuilder.record("Event").fields().requiredLong("id").endRecord();
    private static final Schema EXTENDED_SCHEMA = SchemaBuilder.record("Event")
            .fields()
            .requiredLong("id")
            .optionalLong("amount")
            .endRecord();
    private static final Map<String, String> SCHEMAS_BY_ANSWER =
            Map.of("same", SCHEMA.toString(), "extended", EXTENDED_SCHEMA.toString());

    /** A {@code rowOffset} of 1 is an offset gap, which no schema explains. */
    @ParameterizedTest
    @CsvSource({
        "none, none, 0, false",
        "none, extended, 0, false",
        "same, extended, 0, false",
        "none, same, 0, true",
        "same, none, 0, true",
        "same, same, 0, true",
        "none, none, 1, true"
    })
    void mismatchOfRowsNeedsAConfirmedSchema(String firstAnswer, String lastAnswer, long rowOffset, boolean isMismatch)
            throws IOException {
        Iterator<String> answers = List.of(firstAnswer, lastAnswer).iterator();
        JobSchemaCheck check = new JobSchemaCheck(name -> SCHEMAS_BY_ANSWER.get(answers.next()));
        assertThat(check.findSchema("job")).isEqualTo(SCHEMAS_BY_ANSWER.get(firstAnswer));
        Job.Source source = new Job.Source("input", SCHEMA, null, 0, 10, 0, 0, false, Job.Source.EARLIEST, null);
        Job job = new Job(source, new Job.Deduplicate("id", 100, "unique"), List.of(), "exceptions");
        byte[] value = {2, 2, 4};
        List<LogRecord> records = List.of(
                new LogRecord("input", 0, 0, 1000, null, value),
                new LogRecord("unique", 0, rowOffset, 1000, null, value));

        RecountResult result = check.qualifyResult(source, Recount.checkRecords(job, records));

        assertThat(result.isExact()).isFalse();
        assertThat(result.provesMismatch()).isEqualTo(isMismatch);
    }
}
