package dev.gangway.verifier.verify;

import dev.gangway.verifier.format.JsonFiles;
import dev.gangway.verifier.job.Corrections;
import dev.gangway.verifier.job.Durations;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.job.JobReader;
import dev.gangway.verifier.job.RowRange;
import dev.gangway.verifier.kafka.ClientOptions;
import dev.gangway.verifier.kafka.CommittedWatermarks;
import dev.gangway.verifier.kafka.Consumers;
import dev.gangway.verifier.kafka.JobSchemas;
import dev.gangway.verifier.latency.Fault;
import dev.gangway.verifier.latency.LatencyMonitor;
import dev.gangway.verifier.latency.LatencyReport;
import dev.gangway.verifier.lateness.Outage;
import dev.gangway.verifier.lateness.SendRecord;
import dev.gangway.verifier.lookup.LookupReport;
import dev.gangway.verifier.lookup.LookupSampler;
import dev.gangway.verifier.recount.LookupAnswer;
import dev.gangway.verifier.recount.RecountResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code verify} command. */
@Command(
        name = "verify",
        description = {
            "Recounts a job's input, compares every output row, and measures latency. Exits with 1 on a mismatch"
                    + " or an unexplained late record.",
            "Without --load-report or --stop-file, it checks an input that has already ended and measures no latency."
        },
        footer = "%nExample: gangway verify examples/card-velocity.yaml --bootstrap-servers 127.0.0.1:9092"
                + " --load-report load.json")
public final class VerifyCommand implements Callable<Integer> {
    enum Mode {
        LIVE,
        DEFERRED,
        LATENCY,
        RECOUNT
    }

    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "JOB_FILE")
    private Path jobFile;

    @Mixin
    private ClientOptions client;

    @Mixin
    private VerifyOptions options;

    @Option(
            names = "--mode",
            defaultValue = "live",
            description = "live: latency and recount together. deferred: latency, then the recount."
                    + " latency or recount: only that.")
    private Mode mode;

    @Option(
            names = "--start-from",
            description = "Replaces source.start_from; if that is 'latest', pass start_ms of 'job status'.")
    private @Nullable String startFrom;

    @Option(
            names = "--job-status",
            paramLabel = "FILE",
            description =
                    "The output of 'job status --json', for a job that was updated or reads another job's output.")
    private @Nullable Path statusFile;

    @Option(
            names = "--warm-up",
            converter = Durations.class,
            defaultValue = "0s",
            paramLabel = "DURATION",
            description = "Excludes this long after the first row from the percentiles and the stall.")
    private long warmUpMs;

    @Option(names = "--latency-consumers", defaultValue = "1", description = "Latency consumers per topic.")
    private int consumersPerTopic;

    @Option(
            names = "--no-input-floor",
            description = "Does not consume the input for its floor. Of several --share processes, one needs to.")
    private boolean skipsInputFloor;

    @Option(names = "--fault", paramLabel = "'EPOCH_MS [LABEL]'", description = "The time of a fault; repeatable.")
    private List<String> faultLines = new ArrayList<>();

    @Option(names = "--faults-file", description = "One fault per line. It is read at the end, if it exists.")
    private @Nullable Path faultsFile;

    @Option(
            names = "--outage",
            paramLabel = "'KIND START_MS [END_MS]'",
            description = "A fault that keeps producers waiting: refusal, silence or network; repeatable.")
    private List<String> outageLines = new ArrayList<>();

    @Option(names = "--outages-file", description = "One outage per line. It is read at the end, if it exists.")
    private @Nullable Path outagesFile;

    @Option(names = "--late-records", description = "Writes each late record's cause and its line of the send record.")
    private @Nullable Path lateRecordsFile;

    @Option(
            names = "--lookup-servers",
            split = ",",
            paramLabel = "HOST:PORT",
            description =
                    "Also looks up keys of recent rows at these servers, and compares the answers with the recount.")
    private List<String> lookupServers = new ArrayList<>();

    @Option(
            names = "--lookups-file",
            paramLabel = "FILE",
            description = "Compares recorded answers instead. Each line is OUTPUT:KEY, a tab, and the answer.")
    private @Nullable Path lookupsFile;

    @Option(names = "--ready-file", description = "Creates this file once the load can start.")
    private @Nullable Path readyFile;

    @Option(
            names = "--progress",
            converter = Durations.class,
            defaultValue = "5s",
            paramLabel = "DURATION",
            description = "Interval of the progress lines on standard error; 0s for none.")
    private long progressIntervalMs;

    @Option(names = "--report", description = "Writes the JSON report, with per-second latency, to this file.")
    private @Nullable Path reportFile;

    @Option(names = "--json", description = "Prints the JSON report instead of text.")
    private boolean printsJson;

    @Override
    public Integer call() throws IOException {
        if (options.threadCount < 1 || consumersPerTopic < 1) {
            throw new IllegalArgumentException("--threads and --latency-consumers must be at least 1");
        }
        if (mode == Mode.LATENCY && !options.isFollowingInput()) {
            throw new IllegalArgumentException("--mode=latency requires --load-report or --stop-file");
        }
        if (!lookupServers.isEmpty() && (lookupsFile != null || !options.isFollowingInput())) {
            throw new IllegalArgumentException(
                    "--lookup-servers requires --load-report or --stop-file, and excludes --lookups-file");
        }
        faultLines.forEach(Fault::parseFault);
        outageLines.forEach(Outage::parseOutage);
        JobSchemaCheck schemaCheck = new JobSchemaCheck(name ->
                JobSchemas.fetchSchema(client, name, command.commandLine().getErr()));
        VerifyReport report = verifyJob(options.share.selectStages(readJob(schemaCheck)), schemaCheck);
        if (reportFile != null) {
            JsonFiles.writeAtomically(reportFile, report);
        }
        command.commandLine().getOut().println(printsJson ? JsonFiles.formatReport(report) : report.formatText());
        return report.verdict().isFailure() ? 1 : 0;
    }

    private Job readJob(JobSchemaCheck schemaCheck) throws IOException {
        Job job = statusFile == null
                ? JobReader.readJobWithSchema(jobFile, startFrom, schemaCheck)
                : JobReader.readJob(jobFile, startFrom, statusFile);
        job.windows().stream()
                .filter(window -> !window.range().equals(RowRange.ALL))
                .forEach(window -> command.commandLine()
                        .getErr()
                        .println("topic=" + window.outputTopic() + " is compared with "
                                + describeDefinition(window.range())));
        Corrections corrections = job.corrections();
        if (statusFile == null
                && corrections != null
                && !Consumers.fromOptions(client).hasTopic(corrections.outputTopic())) {
            command.commandLine()
                    .getErr()
                    .println("warning: topic=" + corrections.outputTopic()
                            + " does not exist, as under a release before 0.6.0, so no corrections are compared");
            return job.replaceCorrections(null);
        }
        return job;
    }

    private static String describeDefinition(RowRange range) {
        return range.throughMs() == Long.MAX_VALUE
                ? "the file after window_end=" + range.afterMs()
                : "a former definition through window_end=" + range.throughMs();
    }

    private VerifyReport verifyJob(Job job, JobSchemaCheck schemaCheck) throws IOException {
        Consumers consumers = Consumers.fromOptions(client);
        boolean measuresLatency = mode != Mode.RECOUNT && options.isFollowingInput();
        ScheduledExecutorService progressTimer = Executors.newSingleThreadScheduledExecutor();
        try (CommittedWatermarks watermarks = new CommittedWatermarks(client, JobReader.readJobName(jobFile));
                Verification verification = new Verification(consumers, watermarks::fetchWatermarkMs, job, options);
                LatencyMonitor monitor = new LatencyMonitor();
                LookupSampler sampler = lookupServers.isEmpty()
                        ? null
                        : new LookupSampler(consumers, job, lookupServers, client.createSslContext())) {
            if (measuresLatency) {
                monitor.startConsumers(consumers, job, consumersPerTopic, warmUpMs);
                if (!skipsInputFloor) {
                    monitor.startInputConsumers(consumers, job, consumersPerTopic, warmUpMs);
                }
            }
            if (progressIntervalMs > 0) {
                var unused = progressTimer.scheduleAtFixedRate(
                        () -> printProgress(measuresLatency ? monitor.describeProgress() : "", verification),
                        progressIntervalMs,
                        progressIntervalMs,
                        TimeUnit.MILLISECONDS);
            }
            if (readyFile != null) {
                Files.writeString(readyFile, "");
            }
            RecountResult recount = null;
            if (mode == Mode.LIVE || mode == Mode.RECOUNT) {
                recount = verification.runRecount(listLookupAnswers(sampler));
            } else {
                verification.awaitOutput();
            }
            LookupReport lookups = sampler == null ? null : sampler.finishSampling();
            LatencyReport latency = measuresLatency
                    ? monitor.finishMeasurement(readLines(faultLines, faultsFile)
                            .map(Fault::parseFault)
                            .toList())
                    : null;
            if (mode == Mode.DEFERRED) {
                recount = verification.runRecount(listLookupAnswers(sampler));
            }
            return VerifyReport.createReport(
                    recount == null ? null : schemaCheck.qualifyResult(job.source(), recount),
                    recount == null ? null : attributeLateRecords(job, recount),
                    verification.getAcknowledgedCount(),
                    latency,
                    lookups);
        } finally {
            progressTimer.shutdownNow();
        }
    }

    private List<LookupAnswer> listLookupAnswers(@Nullable LookupSampler sampler) throws IOException {
        if (lookupsFile == null) {
            return sampler == null ? List.of() : sampler.getAnswers();
        }
        try (Stream<String> lines = Files.lines(lookupsFile)) {
            return lines.map(LookupAnswer::parseLine).toList();
        }
    }

    private void printProgress(String latencyProgress, Verification verification) {
        command.commandLine().getErr().println((latencyProgress + "  " + verification.describeProgress()).strip());
    }

    private LatenessReport attributeLateRecords(Job job, RecountResult recount) throws IOException {
        List<Path> sendRecords = recount.lateRecords().isEmpty() ? List.of() : options.listSendRecords();
        List<String> lines = new ArrayList<>();
        LatenessReport report = LatenessReport.attributeRecords(
                job,
                recount.lateRecords(),
                SendRecord.readFiles(sendRecords),
                readLines(outageLines, outagesFile).map(Outage::parseOutage).toList(),
                (send, cause) -> {
                    if (lateRecordsFile != null) {
                        lines.add(cause.name().toLowerCase(Locale.ROOT) + "," + send.formatLine());
                    }
                });
        if (lateRecordsFile != null) {
            Files.write(lateRecordsFile, lines);
        }
        return report;
    }

    private static Stream<String> readLines(List<String> optionLines, @Nullable Path file) throws IOException {
        List<String> lines = new ArrayList<>(optionLines);
        if (file != null && Files.exists(file)) {
            lines.addAll(Files.readAllLines(file));
        }
        return lines.stream().filter(line -> !line.isBlank());
    }
}
