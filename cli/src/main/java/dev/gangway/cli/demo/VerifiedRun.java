package dev.gangway.cli.demo;

import static dev.gangway.protocol.admin.AdminClient.createRequestId;
import static java.util.Objects.requireNonNull;

import dev.gangway.cli.cluster.ClusterSettings;
import dev.gangway.cli.cluster.Installation;
import dev.gangway.cli.cluster.LocalCluster;
import dev.gangway.cli.command.Polling;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.admin.AdminClient;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobMetrics;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.TopicStatus;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobFileException;
import dev.gangway.protocol.job.JobFileParser;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * A temporary cluster that runs the example job under {@code load}, while {@code verify} checks it. Closing it stops
 * its processes and deletes its files.
 */
public final class VerifiedRun implements AutoCloseable {
    /** The size retention of each of the five topics, so that a long run does not fill the disk. */
    private static final double DISK_SHARE_PER_TOPIC = 0.12;

    private static final int PARALLELISM = 4;
    public static final int JOB_SLOT_COUNT = 4 * PARALLELISM;

    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration WARM_UP = Duration.ofSeconds(5);

    private final PrintWriter stdout;
    private final Path directory = Files.createTempDirectory("gangway-");
    private final Path faultsFile = directory.resolve("faults.txt");
    private final Path outagesFile = directory.resolve("outages.txt");
    private final Path stopFile = directory.resolve("stop-load");
    private final LocalCluster cluster;
    private final AdminClient client;
    /** The verifier, then the load. */
    private final List<Tool> tools = new ArrayList<>();

    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private final long startNs = System.nanoTime();
    private String lookupServers = "";
    private boolean keepsFiles;

    private record Tool(String name, Process process, Path outputFile) {
        String readOutput() throws IOException {
            return Files.readString(outputFile).strip();
        }
    }

    public VerifiedRun(ClusterSettings settings, PrintWriter stdout) throws IOException {
        this.stdout = stdout;
        cluster = LocalCluster.configureCluster(directory.resolve("cluster"), settings);
        client = new AdminClient(cluster.getLayout().listAdminAddresses());
        // The nodes are detached, so on Ctrl-C the JVM must wait for the command's thread to stop them.
        Thread commandThread = Thread.currentThread();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            commandThread.interrupt();
            closed.join();
        }));
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    public AdminClient getClient() {
        return client;
    }

    /** Valid after {@link #startJob}. */
    public String getLookupServers() {
        return lookupServers;
    }

    public Path getDirectory() {
        return directory;
    }

    /** Starts the cluster, the job and the verifier, whose {@code --mode} is {@code verifierMode}. */
    public void startJob(int partitionCount, String verifierMode, @Nullable Long maxOutOfOrdernessMs)
            throws IOException, JobFileException {
        ClusterSettings settings = cluster.getLayout().settings();
        printStep(
                "Starting a cluster (workers: %d, log nodes: %d, coordinators: %d)",
                settings.workerCount(), settings.logNodeCount(), settings.coordinatorCount());
        cluster.startCluster();
        printStep(
                "Web page: http://%s/", cluster.getLayout().listAdminAddresses().get(0));
        long retentionBytes = (long) (DISK_SHARE_PER_TOPIC
                * (double) requireNonNull(settings.logDiskLimit()).bytes());
        client.createTopic(new AdminRequest.CreateTopic(
                createRequestId(), ExampleJob.INPUT_TOPIC, partitionCount, null, retentionBytes, null));
        Path jobFile = ExampleJob.writeJobFile(directory, PARALLELISM);
        if (maxOutOfOrdernessMs != null) {
            Files.writeString(
                    jobFile,
                    Files.readString(jobFile)
                            .replaceFirst(
                                    "max_out_of_orderness:.*", "max_out_of_orderness: " + maxOutOfOrdernessMs + "ms"));
        }
        JobStatus job =
                client.submitJob(new AdminRequest.SubmitJob(createRequestId(), JobFileParser.parseJobFile(jobFile)));
        String correctionsTopic = requireNonNull(job.corrections()).outputTopic();
        for (TopicStatus topic : client.listTopics()) {
            if (topic.kind() == TopicKind.OUTPUT && !topic.name().equals(correctionsTopic)) {
                client.alterTopic(
                        new AdminRequest.AlterTopic(createRequestId(), topic.name(), null, retentionBytes, null));
            }
        }
        printStep(
                "Job %s runs %d tasks: deduplicate, then count per card and merchant", job.name(), job.runningTasks());

        lookupServers = client.getClusterStatus().lookupServers();
        Path readyFile = directory.resolve("verifier-ready");
        startTool(
                "verify",
                jobFile.toString(),
                "--mode=" + verifierMode,
                "--progress=0s",
                "--warm-up=" + WARM_UP.toMillis() + "ms",
                "--ready-file=" + readyFile,
                "--load-report=" + getLoadReportFile(),
                "--lookup-servers=" + lookupServers,
                "--faults-file=" + faultsFile,
                "--outages-file=" + outagesFile);
        waitForStep("the verifier to start", () -> Files.exists(readyFile));
    }

    /** Returns once the job has read a record. The load ends after {@code duration}, or at {@link #finishRun}. */
    public void startLoad(long rate, int producerCount, Duration duration, long seed) throws IOException {
        startTool(
                "load",
                "--rate=" + rate,
                "--producers=" + producerCount,
                "--duration=" + duration.toMillis() + "ms",
                "--seed=" + seed,
                "--stop-file=" + stopFile,
                "--report=" + getLoadReportFile());
        waitForStep("the first records", () -> {
            JobMetrics metrics = client.getJobStatus(ExampleJob.NAME).metrics();
            return metrics != null && metrics.onTimeCount() + metrics.lateCount() > 0;
        });
    }

    public boolean hasToolExited() {
        return tools.stream().anyMatch(tool -> !tool.process().isAlive());
    }

    public void requireToolsRunning() throws IOException {
        for (Tool tool : tools) {
            if (!tool.process().isAlive()) {
                throw CommandException.createFailure(tool.name() + " exited early:\n" + tool.readOutput());
            }
        }
    }

    /** Makes the verifier report the stall and the catch-up of a fault that begins now. */
    public void recordFault(String label) throws IOException {
        appendLine(faultsFile, System.currentTimeMillis() + " " + label);
    }

    /** Tells the verifier that a log node was silent, or refused connections, from {@code startMs} until now. */
    public void recordOutage(boolean wasSilent, long startMs) throws IOException {
        appendLine(outagesFile, (wasSilent ? "silence " : "refusal ") + startMs + " " + System.currentTimeMillis());
    }

    private static void appendLine(Path file, String line) throws IOException {
        Files.writeString(file, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    /** Ends the load, prints the verifier's report, and returns its exit code. */
    public int finishRun(Duration recountTimeout) throws IOException {
        Files.writeString(stopFile, "");
        Tool load = tools.get(1);
        if (!Polling.waitUntil(() -> !load.process().isAlive(), STEP_TIMEOUT)
                || load.process().exitValue() != 0) {
            throw CommandException.createFailure("the load failed:\n" + load.readOutput());
        }
        printStep("Recounting the input and comparing every output row");
        Tool verifier = tools.get(0);
        if (!Polling.waitUntil(() -> !verifier.process().isAlive(), recountTimeout.plus(STEP_TIMEOUT))) {
            throw CommandException.createFailure("the verifier did not finish:\n" + verifier.readOutput());
        }
        stdout.println("\n" + verifier.readOutput() + "\n");
        return verifier.process().exitValue();
    }

    /** Whether {@link #close} leaves the logs and data directories for a diagnosis. */
    public void setKeepsFiles(boolean keepsFiles) {
        this.keepsFiles = keepsFiles;
    }

    @SuppressWarnings("AnnotateFormatMethod") // Error Prone's annotations are not a dependency.
    public void printStep(String format, Object... arguments) {
        long elapsedS = Duration.ofNanos(System.nanoTime() - startNs).toSeconds();
        stdout.println(
                String.format(Locale.ROOT, "[%3d s] ", elapsedS) + String.format(Locale.ROOT, format, arguments));
    }

    @Override
    public void close() throws IOException {
        try {
            boolean interrupted = Thread.interrupted();
            tools.forEach(tool -> tool.process().destroyForcibly().onExit().join());
            cluster.stopCluster();
            if (keepsFiles && !interrupted) {
                printStep("Stopped the cluster and kept its files in %s", directory);
            } else {
                FileUtils.deleteFully(directory);
                printStep("Stopped the cluster and deleted its files");
            }
        } finally {
            closed.complete(null);
        }
    }

    private Path getLoadReportFile() {
        return directory.resolve("load.json");
    }

    /** Fails early if a tool exits. */
    private void waitForStep(String description, BooleanSupplier condition) throws IOException {
        boolean ended = Polling.waitUntil(() -> condition.getAsBoolean() || hasToolExited(), STEP_TIMEOUT);
        requireToolsRunning();
        if (!ended) {
            throw CommandException.createFailure("timed out waiting for " + description);
        }
    }

    private void startTool(String name, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Installation.getHomeDirectory().resolve("bin/gangway").toString(),
                name,
                "--bootstrap-servers=" + cluster.getLayout().getBootstrapServers()));
        command.addAll(List.of(arguments));
        Path outputFile = directory.resolve(name + ".log");
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(outputFile.toFile());
        builder.environment()
                .put(
                        "GANGWAY_JAVA_OPTIONS",
                        String.join(" ", cluster.getLayout().settings().jvmOptions()));
        tools.add(new Tool(name, builder.start(), outputFile));
    }
}
