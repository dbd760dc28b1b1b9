package dev.gangway.cli.command;

import dev.gangway.protocol.admin.DataLossReport;
import dev.gangway.protocol.admin.Succession;
import dev.gangway.protocol.job.Watermarks;
import java.time.Instant;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The text form of a {@link DataLossReport}. */
public final class DataLossText {
    private DataLossText() {}

    public static String formatReport(DataLossReport report) {
        return Stream.of(
                        report.losses().stream().map(loss -> "Lost: " + loss + "."),
                        report.jobs().stream().map(job -> "Job " + job.name() + " " + job.effect() + "."),
                        report.successions().stream()
                                .map(succession -> formatSuccession(
                                        succession,
                                        report.jobs().stream()
                                                .anyMatch(job -> job.name().equals(succession.successor())))))
                .flatMap(lines -> lines)
                .collect(Collectors.joining("\n"));
    }

    /** {@code hasCoverage} if a {@code Coverage} line names rows of the successor. */
    public static String formatSuccession(Succession succession, boolean hasCoverage) {
        String from = succession.overlapFromMs() == Watermarks.MIN
                ? "the start of the retained input"
                : Instant.ofEpochMilli(succession.overlapFromMs()).toString();
        return "Job " + succession.successor() + " replaces " + succession.predecessor() + ", because "
                + succession.cause() + ". New topics: "
                + String.join(", ", succession.topics().values())
                + (hasCoverage
                        ? ". They have the rows from " + from + " on, within its Coverage"
                        : ". They have every row from " + from + " on")
                + ", so rows from then on may be in both.";
    }
}
