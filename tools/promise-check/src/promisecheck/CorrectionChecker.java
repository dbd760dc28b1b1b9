package promisecheck;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import promisecheck.Classifier.ClassifiedRecord;
import promisecheck.Codec.CountRow;
import promisecheck.RecordingConsumer.Row;

/**
 * Applies the corrections to the rows as a consumer does, and compares the result with the plain recount.
 *
 * @param corrections each partition in offset order
 * @param startTime earlier events are not corrected, because an earlier release ran the job
 * @param firstRowTime the earlier rows are not the job's own, but precede those of a successor
 */
record CorrectionChecker(Workload workload, List<Row> corrections, long startTime, long firstRowTime, Report report) {
    private static final long DEFAULT_MAX_LATENESS_MS = 300_000;

    private record Identity(String key, long windowEnd) {}

    void checkCorrections(ResultChecker results, List<ClassifiedRecord> canonical) throws IOException {
        List<ClassifiedRecord> plain = canonical.stream()
                .map(record -> isCovered(record) ? new ClassifiedRecord(record.sent(), null, 0, 0, false) : record)
                .toList();
        report.checkPromise(
                "a job without late records has no correction",
                corrections.isEmpty() || canonical.stream().anyMatch(ClassifiedRecord::isReportedLate),
                () -> corrections.size() + " corrections");
        Codec codec = new Codec(workload);
        for (Workload.Window window : workload.windows()) {
            Map<Identity, List<Long>> current = new HashMap<>();
            for (Row row : results.listRows(window.getTopic())) {
                CountRow countRow = codec.decodeCountRow(window, row.value());
                current.put(new Identity(countRow.key(), countRow.windowEnd()), countRow.counts());
            }
            long correctionCount = applyCorrections(window, current);
            Map<Identity, List<Long>> expected = computeRows(window, plain);
            Set<Identity> identities = new HashSet<>(expected.keySet());
            identities.addAll(current.keySet());
            identities.removeIf(identity -> identity.windowEnd() <= firstRowTime);
            for (Identity identity : identities) {
                report.checkPromise(
                        "rows plus corrections equal the plain recount",
                        Objects.equals(current.get(identity), expected.get(identity)),
                        () -> identity + " is " + current.get(identity) + ", expected " + expected.get(identity));
            }
            Report.printLine("%s: %d corrections", window.getTopic(), correctionCount);
        }
    }

    private boolean isCovered(ClassifiedRecord record) {
        long maxLatenessMs = Math.min(DEFAULT_MAX_LATENESS_MS, workload.getExpiryMs());
        return record.getEventTime() >= Math.max(startTime, record.getEffectiveTime() - maxLatenessMs);
    }

    /** Returns their number. The topics of a successor have a suffix. */
    private long applyCorrections(Workload.Window window, Map<Identity, List<Long>> current) {
        long correctionCount = 0;
        for (Row row : corrections) {
            JsonNode correction = Codec.parseJson(row.value());
            if (!correction.required("topic").asText().replaceFirst("\\.successor-\\d+$", "").equals(window.getTopic())) {
                continue;
            }
            correctionCount++;
            CountRow corrected = Codec.decodeJsonRow(window, correction);
            Identity identity = new Identity(corrected.key(), corrected.windowEnd());
            List<Long> counts = corrected.counts();
            boolean isChange = correction.required("deleted").booleanValue()
                    ? current.remove(identity) != null
                    : !counts.equals(current.put(identity, counts));
            report.checkPromise("each correction changes its row's current value", isChange, correction::toString);
            report.checkPromise(
                    "a correction has its row's record key", identity.key().equals(row.key()), correction::toString);
        }
        return correctionCount;
    }

    private static Map<Identity, List<Long>> computeRows(Workload.Window window, List<ClassifiedRecord> records) {
        Map<Identity, List<Long>> rows = new HashMap<>();
        ResultChecker.groupByKey(window, records)
                .forEach((key, copies) -> ResultChecker.computeCountRows(
                                window, key, copies, ResultChecker.listWindowEnds(window, copies))
                        .forEach(row -> rows.put(new Identity(key, row.windowEnd()), row.counts())));
        return rows;
    }
}
