package dev.gangway.cli.command;

import dev.gangway.protocol.admin.DataLossReport;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The text form of a {@link DataLossReport}. */
public final class DataLossText {
    private DataLossText() {}

    public static String formatReport(DataLossReport report) {
        return Stream.concat(
                        report.losses().stream().map(loss -> "Lost: " + loss + "."),
                        report.jobs().stream().map(job -> "Job " + job.name() + " " + job.effect() + "."))
                .collect(Collectors.joining("\n"));
    }
}
