package dev.gangway.verifier.verify;

import dev.gangway.verifier.latency.LatencyReport;
import dev.gangway.verifier.lateness.LateCause;
import dev.gangway.verifier.lookup.LookupReport;
import dev.gangway.verifier.recount.RecountResult;
import org.jspecify.annotations.Nullable;

/**
 * The result of the {@code verify} command. A part that the mode leaves out is null.
 *
 * @param acknowledgedCount the sum over the load reports
 */
record VerifyReport(
        Verdict verdict,
        @Nullable RecountResult recount,
        @Nullable LatenessReport lateness,
        long acknowledgedCount,
        @Nullable LatencyReport latency,
        @Nullable LookupReport lookups) {
    enum Verdict {
        /** Every row equals the plain recount, and no record is late. */
        EXACT,
        /** Rows may differ from the plain recount until they are corrected, but only through late records that the guarantees allow. */
        LATE_EXPLAINED,
        /** A record is late for another reason, or is in no send record. */
        LATE_UNEXPLAINED,
        /** The output contradicts the input and the reported watermarks. */
        MISMATCH,
        /** The output differs from the recount, but the log lacks a fact that could explain the difference. */
        INCONCLUSIVE,
        NOT_CHECKED;

        boolean isFailure() {
            return this == MISMATCH || this == INCONCLUSIVE || this == LATE_UNEXPLAINED;
        }
    }

    static VerifyReport createReport(
            @Nullable RecountResult recount,
            @Nullable LatenessReport lateness,
            long acknowledgedCount,
            @Nullable LatencyReport latency,
            @Nullable LookupReport lookups) {
        Verdict verdict = recount == null || lateness == null ? Verdict.NOT_CHECKED : decideVerdict(recount, lateness);
        boolean regresses = lookups != null && lookups.regressionCount() > 0;
        return new VerifyReport(
                regresses ? Verdict.MISMATCH : verdict, recount, lateness, acknowledgedCount, latency, lookups);
    }

    private static Verdict decideVerdict(RecountResult recount, LatenessReport lateness) {
        if (!recount.isExact()) {
            return recount.provesMismatch() ? Verdict.MISMATCH : Verdict.INCONCLUSIVE;
        }
        if (lateness.countRecords(LateCause.UNEXPLAINED) > 0) {
            return Verdict.LATE_UNEXPLAINED;
        }
        return lateness.counts().values().stream().allMatch(count -> count == 0)
                ? Verdict.EXACT
                : Verdict.LATE_EXPLAINED;
    }

    String formatText() {
        StringBuilder text = new StringBuilder();
        if (latency != null) {
            appendLatency(text, latency);
        }
        if (lookups != null) {
            text.append(lookups.formatText());
        }
        if (recount != null) {
            appendRecount(text, recount);
        }
        if (lateness != null) {
            text.append(lateness.formatText());
        }
        return text.append("verdict: ").append(verdict).toString();
    }

    private static void appendLatency(StringBuilder text, LatencyReport latency) {
        text.append(String.format(
                "%-30s %14s %7s %7s %7s %7s %7s%n", "latency (ms)", "rows", "P50", "P99", "P99.9", "max", "stall"));
        for (LatencyReport.Topic topic : latency.topics()) {
            text.append(formatPercentiles(topic.topic(), topic.latency()))
                    .append(String.format(" %7d%n", topic.stallMs()));
            if (topic.fromEventTime() != null) {
                text.append(formatPercentiles("  from event time", topic.fromEventTime()))
                        .append(System.lineSeparator());
            }
        }
        if (latency.inputFloor() != null) {
            text.append(formatPercentiles("input floor", latency.inputFloor())).append(System.lineSeparator());
        }
        for (LatencyReport.Recovery fault : latency.faults()) {
            text.append(String.format(
                    "%s: stall %,d ms, catch-up %,d ms%n", fault.label(), fault.stallMs(), fault.catchUpMs()));
        }
        text.append(String.format("longest GC pause of the verifier: %d ms%n", latency.maxGcPauseMs()));
    }

    private static String formatPercentiles(String label, LatencyReport.Percentiles latency) {
        return String.format(
                "%-30s %,14d %7d %7d %7d %7d",
                label, latency.rowCount(), latency.p50Ms(), latency.p99Ms(), latency.p999Ms(), latency.maxMs());
    }

    private void appendRecount(StringBuilder text, RecountResult recount) {
        recount.recordCounts()
                .forEach((topic, count) -> text.append(String.format("%-30s %,14d records read%n", topic, count)));
        text.append(String.format(
                "late share: %.4f%%; exceptions: %s%n", 100 * recount.lateShare(), recount.exceptionCounts()));
        if (acknowledgedCount > 0) {
            text.append(String.format(
                    "acknowledged records confirmed in the log: %,d of %,d%n",
                    recount.confirmedAcknowledgedCount(), acknowledgedCount));
        }
        if (lookups != null || recount.comparedLookupCount() > 0) {
            text.append(
                    String.format("lookup answers compared with the recount: %,d%n", recount.comparedLookupCount()));
        }
        recount.plainDifferences()
                .forEach((topic, difference) -> text.append(String.format(
                        "%s: %,d rows differ from the plain recount, %,d are missing%n",
                        topic, difference.changedRowCount(), difference.missingRowCount())));
        if (recount.isExact() && recount.uncorrectedCount() != null) {
            text.append(
                    recount.uncorrectedCount() == 0
                            ? String.format("rows plus corrections equal the plain recount%n")
                            : String.format(
                                    "rows plus corrections equal the plain recount, except for %,d records beyond corrections.max_lateness%n",
                                    recount.uncorrectedCount()));
        }
        recount.offsetGaps()
                .forEach(location -> text.append(String.format("an accepted loss precedes %s%n", location)));
        text.append(recount.describeMismatches());
    }
}
