package dev.gangway.verifier.verify;

import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.kafka.Consumers;
import dev.gangway.verifier.kafka.LogProbe;
import dev.gangway.verifier.kafka.OffsetRangeReader;
import dev.gangway.verifier.load.LoadReport;
import dev.gangway.verifier.recount.LogDigest;
import dev.gangway.verifier.recount.LookupAnswer;
import dev.gangway.verifier.recount.Parallel;
import dev.gangway.verifier.recount.Recount;
import dev.gangway.verifier.recount.RecountResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects the recount, the log and the load reports for one job. */
final class Verification implements AutoCloseable {
    private static final int SHARDS_PER_THREAD = 2;

    private final Consumers consumers;
    private final Job job;
    private final VerifyOptions options;
    private final LogProbe probe;
    private volatile @Nullable RecountDriver driver;
    private long acknowledgedCount;

    Verification(Consumers consumers, Supplier<OptionalLong> committedWatermark, Job job, VerifyOptions options) {
        this.consumers = consumers;
        this.job = job;
        this.options = options;
        probe = new LogProbe(consumers, committedWatermark, job);
    }

    /** Waits until the input has ended and the job has processed it, without reading either. */
    void awaitOutput() {
        while (!options.hasInputEnded()) {
            VerifyOptions.sleepPollInterval();
        }
        if (options.drainMs > 0) {
            long deadlineMs = System.currentTimeMillis() + options.drainMs;
            while (System.currentTimeMillis() < deadlineMs) {
                VerifyOptions.sleepPollInterval();
            }
            return;
        }
        CompletionDetector completion = new CompletionDetector(probe, job, options);
        while (!completion.isInputProcessed()) {
            VerifyOptions.sleepPollInterval();
        }
    }

    /** Starts again with a longer lookahead as long as the lookahead may have caused a violation. */
    RecountResult runRecount(List<LookupAnswer> lookupAnswers) throws IOException {
        int readersPerTopic = job.listRowTopics().size() > 1 ? (options.threadCount + 1) / 2 : options.threadCount;
        long assumedDelayMs = job.source().maxOutOfOrdernessMs();
        try (Parallel parallel = new Parallel(options.threadCount)) {
            while (true) {
                Recount recount = new Recount(job, options.share, SHARDS_PER_THREAD * options.threadCount, parallel);
                recount.setLookupAnswers(lookupAnswers);
                try (var readers = new RecountReaders(consumers, job, recount, parallel, readersPerTopic);
                        var inputReader =
                                new OffsetRangeReader(consumers, job.source().topic())) {
                    RecountDriver newDriver = new RecountDriver(job, options, probe, readers, recount, assumedDelayMs);
                    driver = newDriver;
                    RecountResult result = newDriver.runToCompletion()
                            ? recount.finishRecount(readAcknowledged(), inputReader)
                            : recount.abortRecount();
                    if (result.isExact() || !newDriver.hasExceededLookahead()) {
                        return newDriver.qualifyResult(result);
                    }
                }
                assumedDelayMs = Math.max(recount.findMaxDelayMs(), 2 * assumedDelayMs);
            }
        }
    }

    /** Valid after {@link #runRecount}. */
    long getAcknowledgedCount() {
        return acknowledgedCount;
    }

    /** May be called from any thread. */
    String describeProgress() {
        RecountDriver currentDriver = driver;
        return currentDriver == null ? "" : currentDriver.describeProgress();
    }

    private LogDigest readAcknowledged() throws IOException {
        LogDigest acknowledged = new LogDigest();
        acknowledgedCount = 0;
        for (Path file : options.loadReports) {
            LoadReport report = LoadReport.readFile(file);
            acknowledged.addBlocks(report.acknowledgedBlocks());
            acknowledgedCount += report.acknowledgedCount();
        }
        return acknowledged;
    }

    @Override
    public void close() {
        probe.close();
    }
}
