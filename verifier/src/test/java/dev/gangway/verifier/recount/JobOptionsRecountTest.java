package dev.gangway.verifier.recount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.verifier.format.RegistrySchemas;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.JobReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Small logs for missing keys, jobs without an event time and jobs with a start time. */
class JobOptionsRecountTest {
    private static final String MISSING_CARD = "field card: missing";

    private final List<LogRecord> records = new ArrayList<>();

    @Test
    void requiresOneMissingKeyRowForCanonicalCopyOnly() {
        Job job = createJob("time", Job.Source.EARLIEST);
        addRecord("input", 1000, null, "{'id':1,'time':1000}");
        addRecord("input", 1001, null, "{'id':1,'time':1000}");
        addRecord("unique", 0, null, "{'id':1,'time':1000}");
        assertThat(listViolations(job)).containsExactly(Violation.MISSING_EXCEPTION);

        addException("missing_key", 0, "1", "another field");
        assertThat(listViolations(job)).containsExactly(Violation.WRONG_EXCEPTION);

        records.remove(records.size() - 1);
        addException("missing_key", 0, "1", MISSING_CARD);
        assertThat(listViolations(job)).isEmpty();

        addException("missing_key", 1, "1", MISSING_CARD);
        assertThat(listViolations(job)).containsExactly(Violation.WRONG_EXCEPTION);
    }

    @Test
    void differingCopiesExcuseRowsOnlyIfTheFirstMayHaveBeenLate() {
        Job job = createJob("time", Job.Source.EARLIEST);
        for (long firstAppendTimeMs : List.of(1000L, 5000L)) {
            records.clear();
            addRecord("input", firstAppendTimeMs, null, "{'id':1,'card':7,'time':1000}");
            addRecord("input", 5000, null, "{'id':1,'card':8,'time':1010}");
            addRecord("counts", 0, "8", "{'card':8,'window_end':1011,'count':1}");
            RecountResult result = Recount.checkShare(job, KeyShare.parseShare("counts:0/1"), records, List.of());

            assertThat(result.isExact()).isFalse();
            assertThat(result.provesMismatch()).isEqualTo(firstAppendTimeMs == 1000);
        }
    }

    @Test
    void schemaIdThatWasAssignedAfterItsDenialIsInconclusive() {
        Schema schema =
                SchemaBuilder.record("Event").fields().requiredLong("id").endRecord();
        RegistrySchemas registry = new RegistrySchemas("http://registry", "input");
        registry.putSchema(1, schema);
        Job job = new Job(
                new Job.Source("input", schema, null, 0, 10, 0, 0, false, Job.Source.EARLIEST, registry),
                new Job.Deduplicate("id", 100, "unique"),
                List.of(),
                "exceptions");
        addRecord("input", 1000, null, "\0\0\0\0\1\2");
        addException("malformed", 0, "1", "schema id 1 does not exist in the registry");
        assertThat(listViolations(job)).containsExactly(Violation.UNVERIFIABLE_SCHEMA_ID);
        assertThat(Recount.checkRecords(job, records).provesMismatch()).isFalse();

        addRecord("unique", 1000, null, "\0\0\0\0\1\2");
        assertThat(Recount.checkRecords(job, records).provesMismatch()).isTrue();
    }

    @Test
    void fieldSentBeforeSchemaExtensionIsNoMismatch() {
        Schema schema = SchemaBuilder.record("Event")
                .fields()
                .requiredLong("id")
                .optionalLong("amount")
                .endRecord();
        Job.Source source = new Job.Source("input", schema, null, 0, 10, 0, 0, false, Job.Source.EARLIEST, null);
        Job job = new Job(source, new Job.Deduplicate("id", 100, "unique"), List.of(), "exceptions");
        addRecord("input", 1000, null, "\2\2\4");
        addException("malformed", 0, "1", "2 trailing bytes after field id; expected one raw Avro datum");

        assertThat(listViolations(job)).containsExactly(Violation.UNVERIFIABLE_SCHEMA_EXTENSION);
        assertThat(Recount.checkRecords(job, records).provesMismatch()).isFalse();

        addRecord("unique", 1000, null, "\2\2\4");
        assertThat(Recount.checkRecords(job, records).provesMismatch()).isTrue();

        records.clear();
        addRecord("input", 1000, null, "\2");
        addException("malformed", 0, "1", "2 trailing bytes after field id; expected one raw Avro datum");
        assertThat(listViolations(job)).contains(Violation.WRONG_EXCEPTION);
    }

    @Test
    void lateRecordThatRepeatsARowIsAMismatch() {
        addRecord("unique", 850, null, "{'id':0,'card':7,'time':850}");
        addLateEventAfterGap(0, 850);

        assertThat(Recount.checkRecords(createJob("time", Job.Source.EARLIEST), records)
                        .provesMismatch())
                .isTrue();
    }

    @Test
    void recordAfterAGapIsLateLikeAnyOther() {
        addLateEventAfterGap(0, 850);

        assertThat(listViolations(createJob("time", Job.Source.EARLIEST))).isEmpty();
    }

    @Test
    void gapExcusesNoExpiry() {
        addRecordAfterGap(0, 850, "expired", "the record may repeat a lost one that has rows");

        assertThat(listViolations(createJob("time", Job.Source.EARLIEST))).contains(Violation.WRONG_EXCEPTION);
    }

    private void addLateEventAfterGap(int id, long eventTimeMs) {
        addRecord("unique", 900, null, addRecordAfterGap(id, eventTimeMs, "late", ""));
        addRecord("counts", 901, "7", "{'card':7,'window_end':901,'count':1}");
    }

    /** Adds the input record at index {@code id} after an offset gap, and its exception row. Returns its value. */
    private String addRecordAfterGap(int id, long eventTimeMs, String reason, String detail) {
        long offset = 2 * TopicSink.OFFSET_FLOOR_UNIT + id;
        String value = "{\"id\":%d,\"card\":7,\"time\":%d}".formatted(id, eventTimeMs);
        records.add(new LogRecord("input", 0, offset, 2000, null, value.getBytes(UTF_8)));
        addException(reason, offset, Integer.toString(id), detail);
        return value;
    }

    @Test
    void emptyIdIsMalformed() {
        Job job = createJob("time", Job.Source.EARLIEST);
        addRecord("input", 1000, null, "{'id':'','card':7,'time':1000}");
        assertThat(listViolations(job)).containsExactly(Violation.MISSING_EXCEPTION);

        addException("malformed", 0, "", "field id: empty");
        assertThat(listViolations(job)).isEmpty();
    }

    @Test
    void usesAppendTimeWithoutEventTimeField() {
        Job job = createJob(null, Job.Source.EARLIEST);
        LongStream.of(1000, 1100, 1101).forEach(timeMs -> addRecord("input", timeMs, null, "{'id':1,'card':7}"));
        addRecord("counts", 0, "7", "{'card':7,'window_end':1001,'count':1}");
        addRecord("counts", 0, "7", "{'card':7,'window_end':1102,'count':2}");
        addRecord("unique", 0, null, "{'id':1,'card':7}");
        assertThat(listViolations(job)).containsExactly(Violation.MISSING_ROW);

        addRecord("unique", 0, null, "{'id':1,'card':7}");
        assertThat(listViolations(job)).isEmpty();

        addRecord("unique", 0, null, "{'id':1,'card':7}");
        assertThat(listViolations(job)).containsExactly(Violation.UNEXPECTED_ROW);
    }

    @Test
    void firstRowsAfterStartTimeIncludeEarlierEvents() {
        addRecord("input", 900, null, "not JSON");
        addRecord("input", 990, null, "{'id':1,'card':7,'time':950}");
        addRecord("input", 999, null, "{'id':2,'card':7,'time':1000}");
        addRecord("input", 1010, null, "{'id':1,'card':7,'time':1010}");
        addRecord("unique", 0, null, "{'id':2,'card':7,'time':1000}");
        addRecord("counts", 0, "7", "{'card':7,'window_end':1001,'count':2}");

        assertThat(listViolations(createJob("time", 1000))).isEmpty();
        assertThat(listViolations(createJob("time", 1001))).containsOnly(Violation.UNEXPECTED_ROW);
    }

    /** A steady producer may have held the watermark before the start, where the job reports nothing. */
    @Test
    void exceptionIsRequiredOnlyOnceTheProducerTimeoutHasPassedTheStart() {
        addRecord("input", 5000, null, "not JSON");
        LongFunction<Job> createWithTimeout = timeoutMs -> new Job(
                new Job.Source("input", null, "time", 0, 10, timeoutMs, 1000, false, 1000),
                null,
                List.of(),
                "exceptions");

        assertThat(listViolations(createWithTimeout.apply(10_000))).isEmpty();
        assertThat(listViolations(createWithTimeout.apply(2_000))).containsOnly(Violation.MISSING_EXCEPTION);
    }

    @Test
    void fractionalEventTimeIsRoundedDown() {
        addRecord("input", 1000, null, "{'id':1,'card':7,'time':1000.75}");
        addRecord("unique", 1000, null, "{'id':1,'card':7,'time':1000.75}");
        addRecord("counts", 1001, "7", "{'card':7,'window_end':1001,'count':1}");

        assertThat(listViolations(createJob("time", Job.Source.EARLIEST))).isEmpty();
    }

    /** Retention was 500 until time 1500, so only the last copy is a new event. The stage began between the two. */
    @Test
    void appliesTheHistoryOfAStatus(@TempDir Path directory) throws IOException {
        LongStream.of(1000, 1400, 1600)
                .forEach(timeMs -> addRecord("input", timeMs, null, "{'id':1,'card':7,'time':" + timeMs + "}"));
        addRecord("unique", 1000, null, "{'id':1,'card':7,'time':1000}");
        addRecord("unique", 1600, null, "{'id':1,'card':7,'time':1600}");
        addRecord("counts", 1001, "7", "{'card':7,'window_end':1001,'former_count':1}");
        Job file = createJob("time", Job.Source.EARLIEST);
        Path status = Files.writeString(directory.resolve("status.json"), """
                {"history": {"max_out_of_orderness": [], "retention": [{"duration_ms": 500, "until_ms": 1500}],
                 "live_from_ms": null, "reads_output": false, "rows_after_ms": {"counts": 1500}}}""");
        Job job = JobReader.addHistory(
                file, new ObjectMapper().readTree(status.toFile()).path("history"));
        assertThat(listViolations(job)).containsExactly(Violation.MISSING_ROW);

        addRecord("counts", 1601, "7", "{'card':7,'window_end':1601,'count':1}");
        assertThat(listViolations(job)).isEmpty();
        assertThat(listViolations(file)).contains(Violation.MISSING_ROW, Violation.UNDECODABLE_ROW);
    }

    /** The former definition has another size, and drops a count of 1. */
    @Test
    void comparesEachRowWithTheDefinitionOfItsWindowEnd() throws IOException {
        for (long timeMs : new long[] {1000, 1100, 1600}) {
            String event = "{'id':%d,'card':7,'time':%d}".formatted(timeMs, timeMs);
            addRecord("input", timeMs, null, event);
            addRecord("unique", timeMs, null, event);
        }
        Job job = JobReader.addHistory(createJob("time", Job.Source.EARLIEST), new ObjectMapper().readTree("""
                {"rows_after_ms": {"counts": 1500}, "former_windows": [{"after_ms": 0, "through_ms": 1500, "window":
                 {"key": ["card"], "sizes": ["1s"], "slide": "1ms", "having": "count_1s > 1", "output": "counts"}}]}"""));
        addRecord("counts", 1601, "7", "{'card':7,'window_end':1601,'count':1}");
        assertThat(listViolations(job)).containsExactly(Violation.MISSING_ROW);

        addRecord("counts", 1101, "7", "{'card':7,'window_end':1101,'count_1s':2}");
        assertThat(listViolations(job)).containsExactly(Violation.WINDOW_OUT_OF_ORDER);
    }

    @Test
    void comparesLookupsAtWindowEndsWithAndWithoutRows() {
        addRecord("input", 1000, null, "{'id':1,'card':7,'time':1000}");
        addRecord("unique", 1000, null, "{'id':1,'card':7,'time':1000}");
        addRecord("counts", 1001, "7", "{'card':7,'window_end':1001,'count':1}");

        for (long windowEnd : new long[] {1000, 1001, 1200, 1201}) {
            long count = windowEnd == 1001 || windowEnd == 1200 ? 1 : 0;
            RecountResult exact = checkLookup("7", "{'card':7,'window_end':%d,'count':%d}".formatted(windowEnd, count));
            assertThat(exact.isExact()).isTrue();
            assertThat(exact.comparedLookupCount()).isEqualTo(1);
            assertThat(checkLookup("7", "{'card':7,'window_end':%d,'count':%d}".formatted(windowEnd, 1 - count))
                            .provesMismatch())
                    .isTrue();
        }
        assertThat(checkLookup("8", "{'card':7,'window_end':1001,'count':1}").provesMismatch())
                .isTrue();
        assertThat(checkLookup("7", "{'card':7,'window_end':1001}").provesMismatch())
                .isTrue();
    }

    private RecountResult checkLookup(String key, String answer) {
        return Recount.checkRecords(
                createJob("time", Job.Source.EARLIEST),
                records,
                List.of(LookupAnswer.parseLine("counts:" + key + "\t" + answer.replace('\'', '"'))));
    }

    private static Job createJob(String eventTimeField, long startFromMs) {
        return new Job(
                new Job.Source("input", null, eventTimeField, 0, 10, 0, 0, false, startFromMs),
                new Job.Deduplicate("id", 100, "unique"),
                List.of(new Job.Window("card", List.of(200L), List.of("count"), 1, false, "counts")),
                "exceptions");
    }

    private void addException(String reason, long offset, String id, String detail) {
        addRecord(
                "exceptions",
                0,
                id,
                String.format(
                        "{'reason':'%s','partition':0,'offset':%d,'watermark':900,'event_id':'%s','detail':'%s'}",
                        reason, offset, id, detail));
    }

    private void addRecord(String topic, long timestampMs, String key, String value) {
        long offset =
                records.stream().filter(record -> record.topic().equals(topic)).count();
        records.add(new LogRecord(
                topic,
                0,
                offset,
                timestampMs,
                key == null ? null : key.getBytes(UTF_8),
                value.replace('\'', '"').getBytes(UTF_8)));
    }

    private List<Violation> listViolations(Job job) {
        return Recount.checkRecords(job, records).mismatches().stream()
                .map(RecountResult.Mismatch::kind)
                .toList();
    }
}
