package dev.gangway.verifier.verify;

import dev.gangway.verifier.job.Durations;
import dev.gangway.verifier.lateness.SendRecord;
import dev.gangway.verifier.recount.KeyShare;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** When the input ends, how long to wait for the output, and what the recount may use. */
final class VerifyOptions {
    private static final long POLL_INTERVAL_MS = 250;

    @Option(
            names = "--load-report",
            paramLabel = "FILE",
            description = "Follows the input until this report of 'load' exists, and checks its acknowledged records."
                    + " Repeat it for several load processes.")
    List<Path> loadReports = new ArrayList<>();

    @Option(
            names = "--send-record",
            paramLabel = "FILE",
            description =
                    "A send record that explains late records; repeatable. That of each --load-report is implied.")
    List<Path> sendRecords = new ArrayList<>();

    @Option(
            names = "--stop-file",
            paramLabel = "FILE",
            description = "Follows the input until this file exists. Create it after every producer has closed.")
    @Nullable
    Path stopFile;

    @Option(
            names = "--quiet-period",
            converter = Durations.class,
            defaultValue = "2s",
            paramLabel = "DURATION",
            description = "Time without new rows after which the output counts as complete.")
    long quietPeriodMs;

    @Option(
            names = "--drain",
            converter = Durations.class,
            defaultValue = "0s",
            paramLabel = "DURATION",
            description = "Stops measuring latency this long after the input ends; 0s waits for the last row.")
    long drainMs;

    @Option(
            names = "--completion-timeout",
            converter = Durations.class,
            defaultValue = "60s",
            paramLabel = "DURATION",
            description = "Time without new rows after which expected rows count as missing.")
    long completionTimeoutMs;

    @Option(names = "--threads", description = "Threads of the recount.")
    int threadCount = Math.min(Runtime.getRuntime().availableProcessors(), 8);

    @Option(
            names = "--lookahead-mib",
            description = "Input that a recount of a backlog buffers before it decides the oldest part.")
    long lookaheadMib = (Runtime.getRuntime().maxMemory() / 4) >> 20;

    KeyShare share = KeyShare.ALL;

    @Option(
            names = "--share",
            paramLabel = "TOPIC:INDEX/COUNT",
            description =
                    "Checks only this share of the keys of one output topic, so that several hosts can divide a recount.")
    void setShare(String text) {
        share = KeyShare.parseShare(text);
    }

    List<Path> listSendRecords() {
        return Stream.concat(
                        sendRecords.stream(),
                        loadReports.stream().map(SendRecord::resolveFile).filter(Files::exists))
                .distinct()
                .toList();
    }

    boolean isFollowingInput() {
        return stopFile != null || !loadReports.isEmpty();
    }

    boolean hasInputEnded() {
        return (stopFile == null || Files.exists(stopFile))
                && loadReports.stream().allMatch(Files::exists);
    }

    static void sleepPollInterval() {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MS));
    }
}
