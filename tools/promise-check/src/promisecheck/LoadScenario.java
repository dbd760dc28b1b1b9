package promisecheck;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.verifier.lateness.ClientMonitor;
import dev.gangway.verifier.lateness.ClientStall;
import dev.gangway.verifier.lateness.ClientStallIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import promisecheck.Classifier.ClassifiedRecord;
import promisecheck.FaultInjector.Action;
import promisecheck.FaultInjector.Fault;
import promisecheck.RecordingConsumer.Row;

/** Records the clients of one job while producers pause and nodes fail, and checks the record. */
record LoadScenario(Cluster.Shape shape, Workload workload, int producerPauseCount, List<Fault> faults)
        implements Scenario {
    private static final long WARM_UP_MS = 8_000;
    private static final long FAULT_GAP_MS = 3_000;
    /** Their long ids have 30 MB, which exceeds the memory of two loops. */
    private static final long SPILLING_EVENT_COUNT = 140_000;

    private static final int MAX_LOOKUP_SERVER_COUNT = 4;
    private static final long CORRECTION_INTERVAL_MS = 1_000;

    LoadScenario(Workload workload, int producerPauseCount, List<Fault> faults) {
        this(Cluster.Shape.SMALL, workload, producerPauseCount, faults);
    }

    @Override
    public void runChecks(Path directory, int basePort, Random random, Report report) throws Exception {
        Report.printLine("%s", workload);
        // Every slot is in use, so a lost worker shrinks the job.
        int slotsPerWorker = (workload.getSlotCount() + shape.workerCount() - 1) / shape.workerCount();
        try (Cluster cluster = new Cluster(directory, basePort, shape, slotsPerWorker)) {
            cluster.startNodes();
            cluster.requireSuccess(
                    "topic", "create", Workload.INPUT_TOPIC, "--partitions", "" + workload.partitionCount());
            Files.writeString(directory.resolve("event.avsc"), new Codec(workload).formatSchema());
            Path jobFile = Files.writeString(directory.resolve("job.yaml"), workload.formatJobFile());
            cluster.requireSuccess("job", "submit", jobFile.toString());
            recordAndCheck(cluster, random, report);
        }
    }

    private void recordAndCheck(Cluster cluster, Random random, Report report) throws Exception {
        String servers = cluster.getStatus().required("bootstrap_servers").asText();
        FaultInjector injector = new FaultInjector(cluster, new Random(random.nextLong()), report);
        if (faults.stream().anyMatch(fault -> fault.action() == Action.OLD_DIRECTORY)) {
            injector.copyDataDirectories();
        }
        List<String> allTopics = new ArrayList<>(workload.listOutputTopics());
        allTopics.add(Workload.INPUT_TOPIC);
        // The job of an earlier release gets its corrections topic only at the upgrade.
        List<String> correctionTopics = List.of(Workload.JOB_NAME + "-corrections");
        RecordingConsumer correctionConsumer = shape.launcher().equals(Cluster.LAUNCHER)
                ? new RecordingConsumer(servers, correctionTopics, "read_uncommitted", report)
                : null;
        var committedConsumer = new RecordingConsumer(servers, workload.listOutputTopics(), "read_committed", report);
        var uncommittedConsumer = new RecordingConsumer(servers, allTopics, "read_uncommitted", report);
        List<String> sampledTopics = new ArrayList<>(workload.listOutputTopics());
        if (correctionConsumer != null) {
            sampledTopics.addAll(correctionTopics);
        }
        var sampler = new WatermarkSampler(cluster, servers, Workload.JOB_NAME, sampledTopics);

        List<LookupRecorder> lookups = Stream.of(cluster.getStatus().path("lookup_servers").asText().split(","))
                .filter(server -> !server.isEmpty())
                .limit(MAX_LOOKUP_SERVER_COUNT)
                .map(server -> new LookupRecorder(server, workload, server.hashCode(), report))
                .toList();

        Queue<ClientStall> stalls = new ConcurrentLinkedQueue<>();
        List<SentRecord> sent;
        List<SuccessorRecorder> successors = new ArrayList<>();
        Runnable afterFault = () -> {
            if (successors.isEmpty() && cluster.getJobStatus(Workload.JOB_NAME).hasNonNull("predecessor")) {
                successors.add(new SuccessorRecorder(cluster, servers, workload, report));
            }
        };
        try (ClientMonitor monitor = new ClientMonitor(stalls::add)) {
            sent = runProducers(cluster, servers, injector, afterFault, monitor, random, report);
        }
        long lastWindowEnd = System.currentTimeMillis() + Workload.CLOCK_SKEW_MS + workload.getRowDelayMs();
        cluster.awaitWatermark(Workload.JOB_NAME, lastWindowEnd + CORRECTION_INTERVAL_MS);
        List<LookupRecorder.Answer> answers = new ArrayList<>();
        for (LookupRecorder lookup : lookups) {
            answers.addAll(lookup.finishRecording());
        }
        if (workload.findRules() != null) {
            workload.findRules().readSwitchTimes(cluster.getJobStatus(Workload.JOB_NAME), report);
        }
        if (workload.hasLongState()) {
            checkSpill(cluster, sent, report);
        }
        Map<TopicPartition, List<Row>> output = committedConsumer.finishReading();
        Map<TopicPartition, List<Row>> stored =
                new RecordingConsumer(servers, allTopics, "read_committed", report).finishReading();
        LogChecker logChecker = new LogChecker(report);
        logChecker.compareReads("read_committed", output, stored);
        logChecker.compareReads("read_uncommitted", uncommittedConsumer.finishReading(), stored);
        JsonNode settings = cluster.getJobStatus(Workload.JOB_NAME).required("corrections");
        Map<TopicPartition, List<Row>> corrections = new RecordingConsumer(
                        servers, List.of(settings.required("output_topic").asText()), "read_committed", report)
                .finishReading();
        ResultChecker jobChecker = new ResultChecker(workload, output, sampler.finishSampling(), Long.MAX_VALUE, report);
        if (correctionConsumer != null) {
            Map<TopicPartition, List<Row>> received = correctionConsumer.finishReading();
            logChecker.compareReads("corrections", received, corrections);
            received.forEach((partition, rows) -> rows.forEach(row -> jobChecker.checkVisibility(partition, row, row.timestamp())));
            List<Row> countRows = workload.windows().stream().flatMap(window -> jobChecker.listRows(window.getTopic()).stream()).toList();
            injector.getSteadyPeriods()
                    .forEach(new LatencyChecker(workload, countRows, received.values().stream().flatMap(List::stream).toList(), report)::checkLatency);
        }
        ResultChecker resultChecker =
                successors.isEmpty() ? jobChecker : successors.get(0).finishRecording(lastWindowEnd);
        if (workload.traffic().partitioner() == Workload.Partitioner.RANDOM) {
            new ReplayChecker(cluster, workload, report).checkReplay(servers, lastWindowEnd, output);
        }
        cluster.close();
        injector.getIntervals().forEach(new StallChecker(sent, listAllRows(jobChecker, resultChecker), report)::checkStall);

        List<List<SentRecord>> input = logChecker.checkInput(workload.partitionCount(), sent, stored);
        long upgradeTime = findUpgradeTime(injector.getIntervals());
        for (SuccessorRecorder successor : successors) {
            successor.checkPredecessor(jobChecker, input, upgradeTime);
        }
        List<ClassifiedRecord> records = new Classifier(workload, successors.isEmpty() ? upgradeTime : 0, report)
                .classifyRecords(input, resultChecker.listRows(Workload.EXCEPTION_TOPIC)).stream()
                        .flatMap(List::stream)
                        .toList();
        new LatenessChecker(workload, injector.getIntervals(), new ClientStallIndex(stalls), upgradeTime, report)
                .checkLateness(records);
        List<ClassifiedRecord> canonical = resultChecker.checkResults(records);
        new LookupChecker(workload, answers, report).checkAnswers(canonical);
        new CorrectionChecker(
                        workload,
                        corrections.values().stream().flatMap(List::stream).toList(),
                        settings.at("/former_max_lateness/0/until_ms").asLong(),
                        successors.isEmpty() ? Long.MIN_VALUE : successors.get(0).getStartTime(),
                        report)
                .checkCorrections(resultChecker, canonical);
        if (report.hasViolations()) {
            Files.write(cluster.directory.resolve("input-records.txt"), (Iterable<String>)
                    records.stream().map(ClassifiedRecord::toString)::iterator);
        }
    }

    private void updateRules(Cluster cluster) throws IOException {
        workload.findRules().selectNextDefinition();
        Path jobFile = Files.writeString(cluster.directory.resolve("job.yaml"), workload.formatJobFile());
        Report.printLine("%s", cluster.requireSuccess("job", "update", jobFile.toString()).stdout().lines().findFirst().orElse(""));
        workload.findRules().recordReturnTime(System.currentTimeMillis());
    }

    /** No status says what has left memory, so it compares the state's size with that of the retained ids. */
    private void checkSpill(Cluster cluster, List<SentRecord> sent, Report report) {
        long stateBytes = cluster.getJobStatus(Workload.JOB_NAME).requiredAt("/metrics/state_bytes").asLong();
        long minTime = System.currentTimeMillis() - workload.retentionMs();
        long idBytes = sent.stream()
                .filter(record -> record.isOnSchedule && record.event.eventTime() > minTime)
                .mapToLong(record -> record.event.id().length())
                .sum();
        Report.printLine("the state has %d bytes in memory, and the retained ids have %d", stateBytes, idBytes);
        report.checkPromise("long state leaves memory", stateBytes < idBytes, () -> stateBytes + " bytes");
    }

    private static List<List<Row>> listAllRows(ResultChecker... checkers) {
        return Stream.of(checkers).flatMap(checker -> checker.output().values().stream()).toList();
    }

    /** Returns a time at which the earlier release had ended and this one had not started, or 0 without an upgrade. */
    private long findUpgradeTime(List<FaultInjector.Interval> intervals) {
        return intervals.stream()
                .filter(interval -> !shape.launcher().equals(Cluster.LAUNCHER)
                        && interval.fault().target() == FaultInjector.Target.WHOLE_CLUSTER)
                .mapToLong(interval -> interval.startTime() + interval.fault().durationMs())
                .findFirst()
                .orElse(0);
    }

    private List<SentRecord> runProducers(
            Cluster cluster, String servers, FaultInjector injector, Runnable afterFault, ClientMonitor monitor, Random random, Report report)
            throws Exception {
        List<RecordingProducer> producers = new ArrayList<>();
        long firstSeed = random.nextLong();
        for (int index = 0; index < workload.traffic().producerCount(); index++) {
            long seed = firstSeed + index * 0x9E3779B97FL;
            producers.add(new RecordingProducer(servers, workload, index, seed, monitor, report));
        }
        producers.forEach(Thread::start);
        long minEventCount = workload.hasLongState() ? SPILLING_EVENT_COUNT : 0;
        long minEndTime = System.currentTimeMillis() + 1000 * minEventCount / workload.traffic().eventsPerSecond();
        try {
            Thread.sleep(WARM_UP_MS);
            for (int index = 0; index < producerPauseCount; index++) {
                producers.get(random.nextInt(producers.size())).pauseSending(1_000);
                Thread.sleep(FAULT_GAP_MS);
            }
            for (Fault fault : faults) {
                if (fault.action() == Action.UPDATE_RULES) {
                    updateRules(cluster);
                    continue;
                }
                injector.injectFault(fault);
                afterFault.run();
                Thread.sleep(FAULT_GAP_MS);
            }
            Thread.sleep(Math.max(WARM_UP_MS / 2, minEndTime - System.currentTimeMillis()));
        } finally {
            producers.forEach(RecordingProducer::endSchedule);
        }
        List<SentRecord> sent = new ArrayList<>();
        for (RecordingProducer producer : producers) {
            sent.addAll(producer.awaitRecords());
        }
        return sent;
    }
}
