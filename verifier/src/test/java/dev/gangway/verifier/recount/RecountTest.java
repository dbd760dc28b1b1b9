package dev.gangway.verifier.recount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.verifier.job.Corrections;
import dev.gangway.verifier.job.Job;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecountTest {
    private static final LogDigest.RangeReader DELETED_INPUT = (partition, startOffset, endOffset, handler) -> false;

    private final ReferenceJob reference = new ReferenceJob(7, 1, 300, true, false);
    private final List<LogRecord> records = reference.listRecords();

    @Property(tries = 400, seed = "1")
    void acceptsCorrectOutput(@ForAll long seed, @ForAll boolean deduplicates, @ForAll boolean isBackfill) {
        ReferenceJob correct = new ReferenceJob(seed, 1, 200, deduplicates, isBackfill);

        assertThat(Recount.checkRecords(correct.getJob(), correct.listRecords()).describeMismatches())
                .isEmpty();
    }

    @Property(tries = 30, seed = "4")
    void acceptsCorrectionsOfSeveralRounds(@ForAll long seed, @ForAll boolean deduplicates) {
        ReferenceJob correct = new ReferenceJob(seed, 70, 200, deduplicates, false);

        assertThat(Recount.checkRecords(correct.getJob(), correct.listRecords()).describeMismatches())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "corrections|false|true|CHANGED_ROW",
                "corrections|\"long\":|\"long\":1|CHANGED_ROW",
                "corrections|\"long\"|\"other\"|UNDECODABLE_ROW",
                "corrections|\"window_end\":1|\"window_end\":2|UNEXPECTED_ROW",
                "corrections|\"card\":|\"card\":1|WRONG_RECORD_KEY",
                "exceptions|\"time\"|\"not corrected\"|WRONG_EXCEPTION"
            })
    void reportsChangedCorrection(String topic, String text, String replacement, Violation expected) {
        int index = findIndex(record -> record.topic().equals(topic)
                && new String(record.value(), UTF_8).contains(text)
                && new String(record.value(), UTF_8).matches(".*\"(late|deleted)\".*"));
        LogRecord row = records.get(index);
        byte[] value = new String(row.value(), UTF_8).replace(text, replacement).getBytes(UTF_8);
        records.set(index, new LogRecord(topic, row.partition(), row.offset(), row.timestampMs(), row.key(), value));

        assertThat(findViolations()).contains(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void comparesTheLastRoundOnlyIfACancellationHasClosedIt(boolean closesLastRound) {
        int index = findIndex(record -> record.topic().equals("corrections"));
        long roundMs = records.get(index).timestampMs();
        Corrections all = reference.getJob().corrections();
        Job stopped = reference
                .getJob()
                .replaceCorrections(
                        new Corrections(all.outputTopic(), all.maxLateness(), roundMs - 1, closesLastRound));
        assertThat(findViolations(stopped)).isEmpty();

        records.remove(index);

        assertThat(findViolations(stopped)).isEqualTo(closesLastRound ? List.of(Violation.MISSING_ROW) : List.of());
    }

    @Test
    void reportsRepeatedCorrection() {
        int index = findIndex(record -> record.topic().equals("corrections"));
        records.add(index, records.get(index));

        assertThat(findViolations()).containsExactly(Violation.UNEXPECTED_ROW);
    }

    @Property(tries = 100, seed = "3")
    void countsRowsThatDifferFromPlainRecount(@ForAll long seed, @ForAll boolean deduplicates) {
        ReferenceJob correct = new ReferenceJob(seed, 1, 200, deduplicates, false);
        RecountResult result = Recount.checkRecords(correct.getJob(), correct.listRecords());

        for (var window : correct.getJob().windows()) {
            assertThat(result.plainDifferences())
                    .containsEntry(window.outputTopic(), correct.compareWithPlainRecount(window));
        }
    }

    @Property(tries = 150, seed = "2")
    void rejectsAnyMissingOrRepeatedRow(@ForAll long seed, @ForAll boolean isRepeated) {
        ReferenceJob correct = new ReferenceJob(seed, 1, 100, true, false);
        List<LogRecord> changed = correct.listRecords();
        int index = 100 + new Random(seed).nextInt(changed.size() - 100);
        // Without its exception row, an expired or late record may be a legal unreported copy.
        if (isRepeated || changed.get(index).topic().equals("exceptions")) {
            changed.add(changed.get(index));
        } else {
            changed.remove(index);
        }

        assertThat(Recount.checkRecords(correct.getJob(), renumberOffsets(changed))
                        .isExact())
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"unique", "instant", "hopping", "exceptions"})
    void reportsDuplicatedRow(String topic) {
        int index = findIndex(record -> record.topic().equals(topic));
        records.add(index, records.get(index));

        assertThat(findViolations()).containsExactly(Violation.DUPLICATE_ROW);
    }

    @ParameterizedTest
    @CsvSource({
        "instant,card,MISSING_ROW",
        "hopping,card,MISSING_ROW",
        "corrections,true,MISSING_ROW",
        "corrections,false,MISSING_ROW",
        "exceptions,malformed,MISSING_EXCEPTION",
        "exceptions,future,MISSING_EXCEPTION"
    })
    void reportsMissingRow(String topic, String text, Violation expected) {
        records.remove(findIndex(
                record -> record.topic().equals(topic) && readValue(record).contains(text)));

        assertThat(findViolations()).containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource(
            ignoreLeadingAndTrailingWhitespace = false,
            value = {
                "instant,\"short\":1},\"short\":2},CHANGED_ROW",
                "hopping,\"long\":,\"long\":9,CHANGED_ROW",
                "instant,\"card\":,\"card\":1,WRONG_RECORD_KEY",
                "instant,\"short\",\"other\",UNDECODABLE_ROW",
                "unique,\"card\":,\"card\": ,UNEXPECTED_ROW",
                "exceptions,future,malformed,WRONG_EXCEPTION",
                "exceptions,\"watermark\":,\"watermark\":1,ILLEGAL_WATERMARK",
                "exceptions,\"offset\":,\"offset\":999,UNEXPECTED_ROW",
                "exceptions,\"event_id\":,\"event_id\":9,WRONG_RECORD_KEY"
            })
    void reportsChangedRow(String topic, String text, String replacement, Violation expected) {
        int index = findIndex(
                record -> record.topic().equals(topic) && readValue(record).contains(text));
        LogRecord row = records.get(index);
        byte[] value = readValue(row).replace(text, replacement).getBytes(UTF_8);
        records.set(index, new LogRecord(topic, row.partition(), row.offset(), 0, row.key(), value));

        assertThat(findViolations()).contains(expected);
    }

    @ParameterizedTest
    @CsvSource({"unique", "instant", "hopping"})
    void exactlyOneShareReportsDuplicatedRow(String topic) {
        // Without unique rows, a share of a count topic cannot tell the canonical copies of this input.
        ReferenceJob correct = new ReferenceJob(7, 1, 300, topic.equals("unique"), false);
        List<LogRecord> changed = correct.listRecords();
        assertThat(listInexactShares(correct, topic, changed)).isEmpty();

        LogRecord row = changed.stream()
                .filter(record -> record.topic().equals(topic))
                .findFirst()
                .orElseThrow();
        changed.add(changed.indexOf(row), row);

        assertThat(listInexactShares(correct, topic, changed)).hasSize(1);
    }

    @Property(tries = 50, seed = "4")
    void sharesAcceptCopiesWithDifferentWindowKeys(@ForAll long seed) {
        ReferenceJob correct = new ReferenceJob(seed, 1, 200, true, true);

        assertThat(listInexactShares(correct, "instant", correct.listRecords())).isEmpty();
    }

    @Property(tries = 400, seed = "5")
    void provesNoMismatchOfCorrectOutputWithoutUniqueRows(@ForAll long seed, @ForAll boolean isShort) {
        ReferenceJob correct = new ReferenceJob(seed, 1, isShort ? 30 : 200, true, false);
        RecountResult result = Recount.checkShare(
                correct.getJob(), KeyShare.parseShare("instant:0/1"), correct.listRecords(), List.of());

        assertThat(result.provesMismatch()).as(result.describeMismatches()).isFalse();
    }

    @Test
    void reportsReorderedRows() {
        Predicate<LogRecord> isRowOfCard = record -> record.topic().equals("instant") && record.key()[0] == '1';
        int first = findIndex(isRowOfCard);
        LogRecord firstRow = records.get(first);
        Collections.swap(records, first, findIndex(isRowOfCard.and(record -> record.offset() > firstRow.offset())));

        assertThat(findViolations()).containsExactly(Violation.WINDOW_OUT_OF_ORDER);
    }

    @Test
    void reportsKeyInTwoPartitions() {
        int index = findIndex(record -> record.topic().equals("instant"));
        LogRecord row = records.get(index);
        records.set(index, new LogRecord(row.topic(), 9, 0, 0, row.key(), row.value()));

        assertThat(findViolations()).containsExactly(Violation.KEY_IN_SEVERAL_PARTITIONS);
    }

    @ParameterizedTest
    @CsvSource({"0,200000000000,true", "0,200000000001,false", "200000000001,200000000000,false"})
    void distinguishesTheGapOfAnAcceptedLoss(long firstOffset, long secondOffset, boolean isAccepted) {
        String topic = reference.getJob().source().topic();
        RecountResult result = Recount.checkRecords(
                reference.getJob(),
                List.of(
                        new LogRecord(topic, 0, firstOffset, 1, null, null),
                        new LogRecord(topic, 0, secondOffset, 1, null, null)));

        assertThat(result.describeMismatches().contains("OFFSET_GAP")).isEqualTo(!isAccepted);
        assertThat(result.offsetGaps())
                .isEqualTo(isAccepted ? List.of("topic=" + topic + " partition=0 offset=" + secondOffset) : List.of());
    }

    @Test
    void reportsOffsetGapWithItsLocation() {
        records.remove(findIndex(
                record -> record.topic().equals("instant") && record.partition() == 1 && record.offset() == 3));

        assertThat(Recount.checkRecords(reference.getJob(), records).describeMismatches())
                .contains("OFFSET_GAP in instant", "partition=1 offset=4, expected 3");
    }

    @Test
    void reportsLateRecordThatIsCountedButNotReported() {
        records.removeIf(record ->
                record.topic().equals("exceptions") && readValue(record).contains("late"));

        assertThat(findViolations()).contains(Violation.MISSING_ROW, Violation.DROPPED_RECORD);
    }

    @Test
    void reportsLostOrReplacedAcknowledgedRecord() {
        LogDigest acknowledged = new LogDigest();
        LogDigest intact = new LogDigest();
        LogDigest damaged = new LogDigest();
        for (int partition = 0; partition < 3; partition++) {
            acknowledged.addRecord(partition, 5, 42);
            intact.addRecord(partition, 5, 42);
        }
        damaged.addRecord(0, 5, 42);
        damaged.addRecord(1, 5, 43);
        Violations violations = new Violations();

        assertThat(intact.confirmAcknowledged(acknowledged, "input", DELETED_INPUT, violations))
                .isEqualTo(3);
        assertThat(violations.getTotalCount()).isZero();
        assertThat(damaged.confirmAcknowledged(acknowledged, "input", DELETED_INPUT, violations))
                .isEqualTo(1);
        assertThat(violations.getTotalCount()).isEqualTo(2);
    }

    /** With {@code maxRunCount=0} the offsets are unknown, and otherwise retention has deleted the records. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void reportsAcknowledgedRecordThatCannotBeToldFromThoseOfOtherProducers(int maxRunCount) {
        LogDigest stored = new LogDigest();
        stored.addRecord(0, 5, 42);
        LogDigest acknowledged = new LogDigest(maxRunCount);
        acknowledged.addBlocks(stored.listBlocks());
        stored.addRecord(0, 6, 44);
        Violations violations = new Violations();

        assertThat(stored.confirmAcknowledged(acknowledged, "input", DELETED_INPUT, violations))
                .isZero();
        assertThat(violations.listMismatches())
                .singleElement()
                .asString()
                .contains("UNVERIFIABLE_ACKNOWLEDGED_RECORD", maxRunCount == 0 ? "lacks their offsets" : "retention");
    }

    @Test
    void mergesTheOffsetsOfAFullBlockIntoOneRun() {
        List<LogDigest> producers = List.of(new LogDigest(), new LogDigest());
        LogDigest single = new LogDigest();
        for (int offset = 16_384; offset < 2 * 16_384; offset++) {
            producers.get(offset % 2).addRecord(0, offset, offset);
            single.addRecord(0, offset, offset);
        }
        LogDigest merged = new LogDigest(1);
        producers.forEach(producer -> merged.addBlocks(producer.listBlocks()));

        assertThat(merged.listBlocks()).isEqualTo(single.listBlocks());
    }

    private static List<KeyShare> listInexactShares(ReferenceJob correct, String topic, List<LogRecord> records) {
        return IntStream.range(0, 3)
                .mapToObj(index -> KeyShare.parseShare(topic + ":" + index + "/3"))
                .filter(share -> !Recount.checkShare(correct.getJob(), share, renumberOffsets(records), List.of())
                        .isExact())
                .toList();
    }

    private List<Violation> findViolations() {
        return findViolations(reference.getJob());
    }

    private List<Violation> findViolations(Job job) {
        return Recount.checkRecords(job, renumberOffsets(records)).mismatches().stream()
                .map(RecountResult.Mismatch::kind)
                .toList();
    }

    private int findIndex(Predicate<LogRecord> condition) {
        return IntStream.range(0, records.size())
                .filter(index -> condition.test(records.get(index)))
                .findFirst()
                .orElseThrow();
    }

    private static String readValue(LogRecord record) {
        return new String(record.value(), UTF_8);
    }

    private static List<LogRecord> renumberOffsets(List<LogRecord> log) {
        Map<String, Long> counts = new HashMap<>();
        return log.stream()
                .map(record -> new LogRecord(
                        record.topic(),
                        record.partition(),
                        counts.merge(record.topic() + record.partition(), 1L, Long::sum) - 1,
                        record.timestampMs(),
                        record.key(),
                        record.value()))
                .toList();
    }
}
