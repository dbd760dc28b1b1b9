package dev.gangway.verifier.load;

import dev.gangway.verifier.format.JsonFiles;
import dev.gangway.verifier.recount.LogDigest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one load process sent.
 *
 * @param handedOverLateCount events that the load passed on over {@code --late-after} after their event time, not
 *     counting the time for which the producer blocked it
 * @param scheduleLagP99Ms how long after its scheduled time a record was passed to the producer
 * @param acknowledgementP99Ms from the scheduled time to the acknowledgement
 */
public record LoadReport(
        int version,
        long seed,
        long startTimeMs,
        long endTimeMs,
        long sentCount,
        long acknowledgedCount,
        long failedCount,
        @Nullable String firstFailure,
        long handedOverLateCount,
        long scheduleLagP99Ms,
        long scheduleLagMaxMs,
        long acknowledgementP50Ms,
        long acknowledgementP99Ms,
        long acknowledgementMaxMs,
        List<LogDigest.Block> acknowledgedBlocks) {
    static final int VERSION = 1;

    public static LoadReport readFile(Path file) throws IOException {
        LoadReport report = JsonFiles.readReport(file, LoadReport.class);
        if (report.version != VERSION) {
            throw new IOException(file + " has version=" + report.version + ", expected " + VERSION);
        }
        return report;
    }

    String formatText() {
        return String.format(
                "sent %,d records in %.1f s: %,d acknowledged, %,d failed%s; %,d handed over late%n"
                        + "schedule lag: P99 %d ms, max %d ms; acknowledgement: P50 %d ms, P99 %d ms, max %d ms",
                sentCount,
                (endTimeMs - startTimeMs) / 1000.0,
                acknowledgedCount,
                failedCount,
                firstFailure == null ? "" : " (first: " + firstFailure + ")",
                handedOverLateCount,
                scheduleLagP99Ms,
                scheduleLagMaxMs,
                acknowledgementP50Ms,
                acknowledgementP99Ms,
                acknowledgementMaxMs);
    }
}
