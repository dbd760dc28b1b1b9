package dev.gangway.verifier.load;

import dev.gangway.verifier.format.JsonFiles;
import dev.gangway.verifier.job.Durations;
import dev.gangway.verifier.kafka.ClientOptions;
import dev.gangway.verifier.lateness.SendRecord;
import dev.gangway.verifier.recount.LogDigest;
import dev.gangway.verifier.recount.Parallel;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code load} command. */
@Command(
        name = "load",
        description = "Sends seeded card authorizations on a fixed schedule through stock Kafka producers.",
        footer = "%nExample: gangway load --bootstrap-servers 127.0.0.1:9092 --rate 500000 --duration 90s")
public final class LoadCommand implements Callable<Integer> {
    private static final long START_DELAY_MS = 200;
    private static final long STOP_FILE_POLL_MS = 100;
    /** A buffered record also holds about 200 bytes of heap, so a larger backlog waits in the schedule instead. */
    private static final long PRODUCER_BUFFER_BYTES = 32L << 20;
    /** Two rounds, because new producers take branches that invalidate code compiled in the first round. */
    private static final int WARM_UP_ROUNDS = 2;

    private static final int STANDARD_PRODUCER_COUNT = 4;
    private static final int FLEET_PRODUCER_COUNT = 200;

    @Spec
    private CommandSpec command;

    @Mixin
    private ClientOptions client;

    @Mixin
    private LoadOptions options;

    @Option(names = "--topic", defaultValue = "authorizations")
    private String topic;

    @Option(names = "--producers", description = "Producers in this process. Default: 4, or 200 with --fleet.")
    private @Nullable Integer requestedProducerCount;

    @Option(names = "--compression", defaultValue = "none", description = "none, gzip, snappy, lz4 or zstd.")
    private String compression;

    @Option(names = "--seed", description = "Default: the start time, so that every run has new ids.")
    private @Nullable Long seed;

    @Option(names = "--processes", defaultValue = "1", description = "Processes that share this load.")
    private int processCount;

    @Option(names = "--process-index", defaultValue = "0", description = "From 0 to --processes minus 1.")
    private int processIndex;

    @Option(names = "--start-time", description = "Epoch milliseconds; required with several processes.")
    private @Nullable Long startTimeMs;

    @Option(
            names = "--warm-up",
            converter = Durations.class,
            defaultValue = "3s",
            paramLabel = "DURATION",
            description = "Time spent compiling the send path against an endpoint inside this process.")
    private long warmUpMs;

    @Option(names = "--stop-file", description = "Ends the load early once this file exists.")
    private @Nullable Path stopFile;

    @Option(
            names = "--report",
            description =
                    "Writes the JSON report for 'verify --load-report' at the end, and the send record to this path"
                            + " with the suffix .sends.csv.")
    private @Nullable Path reportFile;

    @Override
    public Integer call() throws IOException {
        validateOptions();
        if (reportFile != null) {
            Files.deleteIfExists(reportFile);
        }
        for (int round = 0; round < WARM_UP_ROUNDS && warmUpMs > 0; round++) {
            runWarmUpRound();
        }
        CompletableFuture<Boolean> stopSignal = new CompletableFuture<>();
        if (stopFile != null) {
            watchStopFile(stopFile, stopSignal);
        }
        LoadReport report;
        try {
            report = runProducers(createProperties(), false, stopSignal::isDone);
        } finally {
            stopSignal.complete(true);
        }
        if (reportFile != null) {
            JsonFiles.writeAtomically(reportFile, report);
        }
        getOutput().println(report.formatText());
        return report.failedCount() == 0 ? 0 : 1;
    }

    private void validateOptions() {
        options.validateOptions();
        LoadOptions.requireRange("--producers", getProducerCount(), 1, 1024);
        LoadOptions.requireRange("--process-index", processIndex, 0, processCount - 1);
        if (processCount > 1 && startTimeMs == null) {
            throw new IllegalArgumentException("--processes=" + processCount + " requires --start-time");
        }
    }

    private int getProducerCount() {
        return Objects.requireNonNullElse(
                requestedProducerCount, options.isFleet ? FLEET_PRODUCER_COUNT : STANDARD_PRODUCER_COUNT);
    }

    private Map<String, Object> createProperties() {
        if (options.isFleet) {
            Map<String, Object> properties = client.createDefaultProperties();
            properties.putIfAbsent("compression.type", compression);
            return properties;
        }
        return client.createProperties(Map.of(
                "acks",
                "all",
                "enable.idempotence",
                true,
                "compression.type",
                compression,
                "buffer.memory",
                PRODUCER_BUFFER_BYTES));
    }

    private void runWarmUpRound() throws IOException {
        try (DiscardingBroker broker = new DiscardingBroker(topic)) {
            Map<String, Object> properties = createProperties();
            properties.put("bootstrap.servers", broker.getAddress());
            properties.put("security.protocol", "PLAINTEXT");
            var timeout = new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, warmUpMs / WARM_UP_ROUNDS, TimeUnit.MILLISECONDS);
            runProducers(properties, true, timeout::isDone);
        }
    }

    private LoadReport runProducers(Map<String, Object> properties, boolean isWarmUp, BooleanSupplier isStopped)
            throws IOException {
        boolean runsFleet = options.isFleet && !isWarmUp;
        int producerCount = options.isFleet && isWarmUp ? STANDARD_PRODUCER_COUNT : getProducerCount();
        Path sendRecordFile = isWarmUp || reportFile == null ? null : SendRecord.resolveFile(reportFile);
        LogDigest acknowledged = SendStatistics.createProcessDigest();
        List<LoadProducer> producers = new ArrayList<>();
        try (SendRecordWriter sendRecord = new SendRecordWriter(sendRecordFile, producerCount);
                Parallel parallel = new Parallel(producerCount)) {
            for (int index = 0; index < producerCount; index++) {
                producers.add(new LoadProducer(
                        properties,
                        topic,
                        options,
                        processIndex * producerCount + index,
                        sendRecord,
                        new SendStatistics(acknowledged)));
            }
            parallel.runEach(producers, LoadProducer::fetchMetadata);
            long nowMs = System.currentTimeMillis();
            long startMs = isWarmUp ? nowMs : startTimeMs == null ? nowMs + START_DELAY_MS : startTimeMs;
            long loadSeed = seed == null ? startMs : seed;
            if (!isWarmUp) {
                getOutput().println("load starts at start_time_ms=" + startMs + " with seed=" + loadSeed);
            }
            EventGenerator generator = new EventGenerator(options, loadSeed, startMs);
            int totalCount = processCount * producerCount;
            boolean hasRate = command.commandLine().getParseResult().hasMatchedOption("--rate");
            ProducerGroup fleet = new ProducerGroup(options, totalCount, loadSeed, hasRate);
            List<SendStatistics> statistics = parallel.mapIndexes(
                    producerCount,
                    index -> runsFleet
                            ? producers.get(index).sendFleetLoad(fleet, loadSeed, startMs, isStopped)
                            : producers.get(index).sendStandardLoad(generator, totalCount, isStopped));
            return SendStatistics.createReport(statistics, loadSeed, startMs);
        } finally {
            producers.forEach(LoadProducer::close);
        }
    }

    private static void watchStopFile(Path file, CompletableFuture<Boolean> stopSignal) {
        new Thread(
                        () -> {
                            while (!stopSignal.isDone() && !Files.exists(file)) {
                                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(STOP_FILE_POLL_MS));
                            }
                            stopSignal.complete(true);
                        },
                        "stop-file-watcher")
                .start();
    }

    private PrintWriter getOutput() {
        return command.commandLine().getOut();
    }
}
