package dev.gangway.cli.demo;

import static dev.gangway.protocol.admin.AdminClient.createRequestId;

import dev.gangway.cli.cluster.ClusterSettings;
import dev.gangway.cli.cluster.Installation;
import dev.gangway.cli.cluster.LocalCluster;
import dev.gangway.cli.command.CommandException;
import dev.gangway.cli.command.Polling;
import dev.gangway.protocol.admin.AdminClient;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobMetrics;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobFileException;
import dev.gangway.protocol.job.JobFileParser;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import org.apache.ratis.util.FileUtils;

/** One run of the demo. Closing it stops its processes and deletes its files. */
final class Demo implements AutoCloseable {
    private static final int PARALLELISM = 4;
    static final int JOB_SLOT_COUNT = 4 * PARALLELISM;

    private static final int PARTITION_COUNT = 4;
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);
    private static final Duration WARM_UP = Duration.ofSeconds(5);

    private final DemoSize size;
    private final ClusterSettings settings;
    private final PrintWriter stdout;
    private final Path directory = Files.createTempDirectory("gangway-demo-");
    private final Path faultsFile = directory.resolve("faults.txt");
    private final LocalCluster cluster;
    private final AdminClient client;
    private final List<Tool> tools = new ArrayList<>();
    private final long startNs = System.nanoTime();

    /** A {@code load} or {@code verify} process. */
    private record Tool(String name, Process process, Path outputFile) {
        String readOutput() throws IOException {
            return Files.readString(outputFile).strip();
        }
    }

    Demo(DemoSize size, ClusterSettings settings, PrintWriter stdout) throws IOException {
        this.size = size;
        this.settings = settings;
        this.stdout = stdout;
        cluster = LocalCluster.configureCluster(directory.resolve("cluster"), settings);
        client = new AdminClient(cluster.getLayout().listAdminAddresses());
    }

    /** Returns the verifier's exit code. */
    int runDemo(long rate, Duration duration) throws IOException, JobFileException {
        Path jobFile = startJob();
        Path readyFile = directory.resolve("verifier-ready");
        Path loadReport = directory.resolve("load.json");
        Tool verifier = startTool(
                "verify",
                jobFile.toString(),
                "--mode=deferred",
                "--progress=0s",
                "--warm-up=" + WARM_UP.toMillis() + "ms",
                "--ready-file=" + readyFile,
                "--load-report=" + loadReport,
                "--faults-file=" + faultsFile);
        waitForStep("the verifier to start", () -> Files.exists(readyFile));

        printStep("Producing %,d card authorizations per second for %d s", rate, duration.toSeconds());
        Tool load = startTool(
                "load",
                "--rate=" + rate,
                "--producers=" + size.producerCount(),
                "--duration=" + duration.toMillis() + "ms",
                "--report=" + loadReport);
        waitForStep("the first records", this::hasReadRecords);
        printProgress(load, duration.multipliedBy(2).dividedBy(3));
        killWorker();
        printProgress(load, duration.plus(STEP_TIMEOUT));
        if (load.process().isAlive() || load.process().exitValue() != 0) {
            throw CommandException.createFailure("the load failed:\n" + load.readOutput());
        }

        printStep("Recounting the input and comparing every output row");
        if (!Polling.waitUntil(() -> !verifier.process().isAlive(), duration.plus(STEP_TIMEOUT))) {
            throw CommandException.createFailure("the verifier did not finish:\n" + verifier.readOutput());
        }
        stdout.println("\n" + verifier.readOutput() + "\n");
        return verifier.process().exitValue();
    }

    @Override
    public void close() throws IOException {
        Thread.interrupted();
        tools.forEach(tool -> tool.process().destroyForcibly().onExit().join());
        cluster.stopCluster();
        FileUtils.deleteFully(directory);
        printStep("Stopped the cluster and deleted its files");
    }

    private Path startJob() throws IOException, JobFileException {
        printStep(
                "Starting a cluster (workers: %d, log nodes: %d, coordinators: %d)",
                settings.workerCount(), settings.logNodeCount(), settings.coordinatorCount());
        cluster.startCluster();
        printStep(
                "Web page: http://%s/", cluster.getLayout().listAdminAddresses().get(0));
        client.createTopic(new AdminRequest.CreateTopic(
                createRequestId(), ExampleJob.INPUT_TOPIC, PARTITION_COUNT, null, null, null));
        Path jobFile = ExampleJob.writeJobFile(directory, PARALLELISM);
        JobStatus job = client.submitJob(new AdminRequest.SubmitJob(createRequestId(), JobFileParser.parse(jobFile)));
        printStep(
                "Job %s runs %d tasks: deduplicate, then count per card and merchant", job.name(), job.runningTasks());
        return jobFile;
    }

    private void killWorker() throws IOException {
        String workerId = client.getJobStatus(ExampleJob.NAME).workers().stream()
                .findFirst()
                .orElseThrow(() -> CommandException.createFailure("the job runs on no worker"));
        ProcessHandle worker = cluster.findProcess(workerId)
                .orElseThrow(() -> CommandException.createFailure(workerId + " is not running"));
        Files.writeString(faultsFile, System.currentTimeMillis() + " SIGKILL " + workerId + "\n");
        worker.destroyForcibly();
        printStep("Killed %s with SIGKILL", workerId);
    }

    private boolean hasReadRecords() {
        JobMetrics metrics = client.getJobStatus(ExampleJob.NAME).metrics();
        return metrics != null && metrics.onTimeCount() + metrics.lateCount() > 0;
    }

    /** Returns after {@code duration}, or earlier if the load has ended. */
    private void printProgress(Tool load, Duration duration) {
        for (long remaining = duration.dividedBy(PROGRESS_INTERVAL); remaining > 0; remaining--) {
            if (Polling.waitUntil(() -> !load.process().isAlive(), PROGRESS_INTERVAL)) {
                return;
            }
            JobStatus job = client.getJobStatus(ExampleJob.NAME);
            JobMetrics metrics = job.metrics();
            printStep(
                    "  %-10s attempt %d  epoch %,6d  %,9.0f events/s  latency P50 %4.0f ms",
                    job.state(),
                    job.attempt(),
                    job.committedEpoch(),
                    metrics == null ? 0 : metrics.recordsPerSecond(),
                    metrics == null ? 0 : metrics.outputLatency().p50Ms());
        }
    }

    /** Fails early if a tool exits. */
    private void waitForStep(String description, BooleanSupplier condition) throws IOException {
        boolean ended = Polling.waitUntil(
                () -> condition.getAsBoolean()
                        || tools.stream().anyMatch(tool -> !tool.process().isAlive()),
                STEP_TIMEOUT);
        for (Tool tool : tools) {
            if (!tool.process().isAlive()) {
                throw CommandException.createFailure(tool.name() + " exited early:\n" + tool.readOutput());
            }
        }
        if (!ended) {
            throw CommandException.createFailure("timed out waiting for " + description);
        }
    }

    private Tool startTool(String name, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Installation.getHomeDirectory().resolve("bin/gangway").toString(),
                name,
                "--bootstrap-servers=" + cluster.getLayout().getBootstrapServers()));
        command.addAll(List.of(arguments));
        Path outputFile = directory.resolve(name + ".log");
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(outputFile.toFile());
        builder.environment().put("GANGWAY_JAVA_OPTIONS", String.join(" ", size.jvmOptions()));
        Tool tool = new Tool(name, builder.start(), outputFile);
        tools.add(tool);
        return tool;
    }

    @SuppressWarnings("AnnotateFormatMethod") // Error Prone's annotations are not a dependency.
    private void printStep(String format, Object... arguments) {
        long elapsedS = Duration.ofNanos(System.nanoTime() - startNs).toSeconds();
        stdout.println(
                String.format(Locale.ROOT, "[%3d s] ", elapsedS) + String.format(Locale.ROOT, format, arguments));
    }
}
