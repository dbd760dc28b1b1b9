package dev.gangway.cli.demo;

import dev.gangway.cli.command.Polling;
import dev.gangway.cli.job.LookupClient;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.admin.JobMetrics;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobFileException;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;

/** The steps of the demo. */
record Demo(VerifiedRun run) {
    private static final int PARTITION_COUNT = 4;
    private static final String LOOKUP_TOPIC = "merchant-counts";
    private static final String BUSIEST_MERCHANT_ID = "0";
    private static final Duration LOOKUP_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

    /** Returns the verifier's exit code. */
    int runDemo(long rate, int producerCount, Duration duration) throws IOException, JobFileException {
        run.startJob(PARTITION_COUNT, "deferred", null);
        run.printStep("Producing %,d card authorizations per second for %d s", rate, duration.toSeconds());
        run.startLoad(rate, producerCount, duration, System.currentTimeMillis());
        printProgress(duration.multipliedBy(2).dividedBy(3));
        printLookup();
        killWorker();
        printLookup();
        printProgress(duration);
        return run.finishRun(duration);
    }

    private void printLookup() {
        String answer = new LookupClient(run.getLookupServers(), null)
                .fetchAnswer(LOOKUP_TOPIC, BUSIEST_MERCHANT_ID, null, LOOKUP_TIMEOUT);
        run.printStep("Lookup %s:%s returns %s", LOOKUP_TOPIC, BUSIEST_MERCHANT_ID, answer);
    }

    private void killWorker() throws IOException {
        String workerId = run.getClient().getJobStatus(ExampleJob.NAME).workers().stream()
                .findFirst()
                .orElseThrow(() -> CommandException.createFailure("the job runs on no worker"));
        ProcessHandle worker = run.getCluster()
                .findProcess(workerId)
                .orElseThrow(() -> CommandException.createFailure(workerId + " is not running"));
        run.recordFault("SIGKILL " + workerId);
        worker.destroyForcibly();
        run.printStep("Killed %s with SIGKILL", workerId);
    }

    /** Returns after {@code duration}, or earlier if the load has ended. */
    private void printProgress(Duration duration) {
        for (long remaining = duration.dividedBy(PROGRESS_INTERVAL); remaining > 0; remaining--) {
            if (Polling.waitUntil(run::hasToolExited, PROGRESS_INTERVAL)) {
                return;
            }
            JobStatus job = run.getClient().getJobStatus(ExampleJob.NAME);
            JobMetrics metrics = job.metrics();
            Double rate = metrics == null ? null : metrics.recordsPerSecond();
            JobMetrics.Latency latency = metrics == null ? null : metrics.outputLatency();
            run.printStep(
                    "  %-10s attempt %d  epoch %,6d  %9s events/s  latency P50 %4s ms",
                    job.state(),
                    job.attempt(),
                    job.committedEpoch(),
                    rate == null ? "?" : String.format(Locale.ROOT, "%,.0f", rate),
                    latency == null ? "?" : Math.round(latency.p50Ms()));
        }
    }
}
