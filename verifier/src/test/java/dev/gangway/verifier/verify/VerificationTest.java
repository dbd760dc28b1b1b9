package dev.gangway.verifier.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.verifier.format.Hashes;
import dev.gangway.verifier.format.JsonFiles;
import dev.gangway.verifier.lateness.SendRecord;
import dev.gangway.verifier.recount.LogDigest;
import dev.gangway.verifier.recount.LogRecord;
import dev.gangway.verifier.recount.RecountResult;
import dev.gangway.verifier.recount.ReferenceJob;
import dev.gangway.verifier.recount.Violation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VerificationTest {
    private static final int UNIT_MS = 500;

    private final VerifyOptions options = new VerifyOptions();

    @ParameterizedTest
    @CsvSource({"1,true", "2,true", "3,false"})
    void followsRunningJob(long seed, boolean deduplicates, @TempDir Path directory) throws IOException {
        ReferenceJob reference = new ReferenceJob(seed, UNIT_MS, 500, deduplicates, false);

        RecountResult result = followJob(reference, reference.getLog(), directory);

        assertThat(result.describeMismatches()).isEmpty();
        assertThat(result.recordCounts().values().stream().reduce(0L, Long::sum))
                .isEqualTo(reference.getLog().size());
        for (var window : reference.getJob().windows()) {
            assertThat(result.plainDifferences())
                    .containsEntry(window.outputTopic(), reference.compareWithPlainRecount(window));
        }
        LatenessReport lateness = LatenessReport.attributeRecords(
                reference.getJob(), result.lateRecords(), new SendRecord(0, List.of()), List.of(), (send, cause) -> {});
        assertThat(VerifyReport.createReport(result, lateness, 0, null, null).formatText())
                .doesNotContain("EXACT")
                .endsWith("LATE_UNEXPLAINED");
    }

    /** One partition stops for 60 s, as behind a starved worker or log leader, while all others continue. */
    @ParameterizedTest
    @ValueSource(strings = {"unique", "exceptions"})
    void rowsOfADelayedPartitionAreNoMismatch(String topic, @TempDir Path directory) throws IOException {
        ReferenceJob reference = new ReferenceJob(1, UNIT_MS, 500, true, false);
        long stopMs = ReferenceJob.START_MS + 20_000;
        List<ReferenceJob.Published> log = reference.getLog().stream()
                .map(row -> row.record().topic().equals(topic)
                                && row.record().partition() == 0
                                && row.visibleFromMs() > stopMs
                        ? new ReferenceJob.Published(row.record(), Math.max(row.visibleFromMs(), stopMs + 60_000))
                        : row)
                .toList();

        assertThat(followJob(reference, log, directory).describeMismatches()).isEmpty();
    }

    @Test
    void jobThatStaysBehindItsInputIsInconclusive() throws IOException {
        ReferenceJob reference = new ReferenceJob(1, UNIT_MS, 500, true, false);
        long stopMs = ReferenceJob.START_MS + 20_000;
        List<ReferenceJob.Published> log = reference.getLog().stream()
                .map(row -> row.record().topic().equals("input") ? new ReferenceJob.Published(row.record(), 0) : row)
                .toList();

        RecountResult result = runRecount(reference, log, () -> stopMs);

        assertThat(result.mismatches())
                .extracting(RecountResult.Mismatch::kind)
                .contains(Violation.UNFINISHED_JOB, Violation.MISSING_ROW);
        assertThat(result.provesMismatch()).isFalse();
    }

    @Test
    void recountsBackfillWithoutLookahead() throws IOException {
        ReferenceJob reference = new ReferenceJob(4, 86_400_000, 500, true, true);
        options.lookaheadMib = 0;

        assertThat(runRecount(reference, reference.getLog(), () -> Long.MAX_VALUE)
                        .describeMismatches())
                .isEmpty();
    }

    @Test
    void recountsHoldBeyondTheLookahead() throws IOException {
        ReferenceJob reference = new ReferenceJob(6, 60_000, 1500, true, false);
        List<ReferenceJob.Published> log = new ArrayList<>(reference.getLog());
        options.lookaheadMib = 0;

        assertThat(runRecount(reference, log, () -> Long.MAX_VALUE).describeMismatches())
                .isEmpty();

        log.remove(log.size() - 1);
        assertThat(runRecount(reference, log, () -> Long.MAX_VALUE).provesMismatch())
                .isTrue();
    }

    @Test
    void reportsLastRowAsMissingAfterCompletionTimeout() throws IOException {
        ReferenceJob reference = new ReferenceJob(5, UNIT_MS, 100, true, false);
        List<ReferenceJob.Published> log = new ArrayList<>(reference.getLog());
        log.remove(log.size() - 1);

        assertThat(runRecount(reference, log, () -> Long.MAX_VALUE).mismatches())
                .extracting(RecountResult.Mismatch::kind)
                .containsExactly(Violation.MISSING_ROW);
    }

    /** The load has written two of every three records, and the log holds the others in the same blocks. */
    @ParameterizedTest
    @ValueSource(strings = {"none", "replaced", "truncated"})
    void checksAcknowledgedRecordsBesideThoseOfOtherProducers(String loss, @TempDir Path directory) throws IOException {
        ReferenceJob reference = new ReferenceJob(5, UNIT_MS, 100, true, false);
        List<LogRecord> records = reference.listRecords().stream()
                .filter(record ->
                        record.topic().equals(reference.getJob().source().topic()))
                .filter(record -> record.offset() % 3 != 0 && record.value() != null)
                .toList();
        LogDigest acknowledged = new LogDigest();
        for (LogRecord record : records) {
            boolean isReplaced = loss.equals("replaced") && records.indexOf(record) == 7;
            acknowledged.addRecord(
                    record.partition(), record.offset(), isReplaced ? 1 : Hashes.hashValue(record.value()));
        }
        if (loss.equals("truncated")) {
            acknowledged.addRecord(0, 1_000, 1);
        }
        options.loadReports = List.of(directory.resolve("load.json"));
        JsonFiles.writeAtomically(
                options.loadReports.get(0), Map.of("version", 1, "acknowledged_blocks", acknowledged.listBlocks()));

        RecountResult result = runRecount(reference, reference.getLog(), () -> Long.MAX_VALUE);

        if (loss.equals("none")) {
            assertThat(result.describeMismatches()).isEmpty();
            assertThat(result.confirmedAcknowledgedCount()).isEqualTo(records.size());
        } else {
            assertThat(result.mismatches())
                    .extracting(RecountResult.Mismatch::kind)
                    .containsExactly(Violation.LOST_ACKNOWLEDGED_RECORD);
        }
    }

    private RecountResult followJob(ReferenceJob reference, List<ReferenceJob.Published> log, Path directory)
            throws IOException {
        long endMs = log.stream()
                .mapToLong(ReferenceJob.Published::visibleFromMs)
                .max()
                .orElseThrow();
        AtomicLong clockMs = new AtomicLong(ReferenceJob.START_MS);
        options.stopFile = directory.resolve("stop");
        // Time advances with every look at the log, so records appear between any two steps of the driver.
        return runRecount(reference, log, () -> {
            if (clockMs.addAndGet(UNIT_MS) > endMs) {
                options.stopFile = directory;
            }
            return clockMs.get();
        });
    }

    private RecountResult runRecount(ReferenceJob reference, List<ReferenceJob.Published> log, LongSupplier clockMs)
            throws IOException {
        options.threadCount = 3;
        try (var verification = new Verification(
                limits -> new MemoryConsumer(log, clockMs),
                () -> OptionalLong.of(reference.findCommittedWatermarkMs(log, clockMs.getAsLong())),
                reference.getJob(),
                options)) {
            return verification.runRecount(List.of());
        }
    }
}
