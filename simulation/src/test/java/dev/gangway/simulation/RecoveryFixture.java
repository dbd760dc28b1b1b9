package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.metadata.FormerRules;
import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.admin.DataLossReport;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.Succession;
import dev.gangway.protocol.admin.TopicStatus;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.check.OutputCheck;
import dev.gangway.simulation.check.SplicedTopics;
import dev.gangway.simulation.client.AdminSession;
import dev.gangway.simulation.client.EventSource;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.client.ModelConsumers;
import dev.gangway.simulation.client.ModelProducer;
import dev.gangway.simulation.client.ProducerSettings;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.scenario.ClusterShape;
import dev.gangway.simulation.scenario.Experiments;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.Record;

/** A small cluster, and the steps from which the tests of lost and foreign data are built. */
final class RecoveryFixture {
    static final String TOPIC = "events";
    static final String JOB = "job";

    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int WORKER_COUNT = 2;
    private static final int SLOTS_PER_WORKER = 8;

    final Simulator simulator;
    final SimulatedCluster cluster;
    final History history = new History();

    private final AdminSession admin;
    private final EventSource events;
    private long lastProducerId;

    RecoveryFixture(int logNodeCount) {
        this(logNodeCount, 1, SLOTS_PER_WORKER);
    }

    RecoveryFixture(int logNodeCount, long seed, int slotsPerWorker) {
        this(logNodeCount, seed, WORKER_COUNT, slotsPerWorker);
    }

    RecoveryFixture(int logNodeCount, long seed, int workerCount, int slotsPerWorker) {
        this(new Simulator(seed), logNodeCount, "", workerCount, 1, slotsPerWorker);
        runForSeconds(3);
        createTopic(TOPIC);
    }

    /** Runs no simulated time, so that the caller can still replace the disks. */
    RecoveryFixture(Simulator simulator, int logNodeCount, String hostPrefix) {
        this(simulator, logNodeCount, hostPrefix, WORKER_COUNT, 1, SLOTS_PER_WORKER);
    }

    private RecoveryFixture(
            Simulator simulator,
            int logNodeCount,
            String hostPrefix,
            int workerCount,
            int workersPerHost,
            int slotsPerWorker) {
        this.simulator = simulator;
        ClusterShape shape = new ClusterShape(
                3,
                logNodeCount,
                workerCount,
                1,
                slotsPerWorker,
                ClusterShape.AMPLE_MEMORY_BYTES,
                16 << 10,
                1 << 20,
                50,
                60_000,
                true,
                Experiments.NONE);
        cluster = new SimulatedCluster(simulator, shape, workersPerHost, hostPrefix);
        events = new EventSource(simulator.getRandom(), JobSpec.Format.JSON, true);
        admin = new AdminSession(cluster, hostPrefix + "request");
        lastProducerId = hostPrefix.isEmpty() ? 0 : 1_000;
    }

    /** Has three log nodes, and a topic with a shard on each. */
    static RecoveryFixture createWithHosts(long seed, int workerCount, int workersPerHost, int slotsPerWorker) {
        RecoveryFixture fixture =
                new RecoveryFixture(new Simulator(seed), 3, "", workerCount, workersPerHost, slotsPerWorker);
        fixture.runForSeconds(3);
        fixture.callAdmin((service, requestId) ->
                service.createTopic(new AdminRequest.CreateTopic(requestId, TOPIC, 6, null, null, null)));
        return fixture;
    }

    /** A cluster of version 7, whose upgrade {@link #finalizeUpgrade} completes. */
    static RecoveryFixture createBeforeFinalization(int logNodeCount, long seed) {
        return createBeforeFinalization(logNodeCount, seed, SLOTS_PER_WORKER);
    }

    static RecoveryFixture createBeforeFinalization(int logNodeCount, long seed, int slotsPerWorker) {
        return createBeforeFinalization(logNodeCount, seed, WORKER_COUNT, slotsPerWorker);
    }

    static RecoveryFixture createBeforeFinalization(int logNodeCount, long seed, int workerCount, int slotsPerWorker) {
        RecoveryFixture fixture =
                new RecoveryFixture(new Simulator(seed), logNodeCount, "", workerCount, 1, slotsPerWorker);
        FormerRules.beginAtFirstVersion(fixture.cluster.getConsensus());
        fixture.runForSeconds(3);
        fixture.createTopic(TOPIC);
        return fixture;
    }

    void finalizeUpgrade() {
        callAdmin((service, requestId) -> service.finalizeUpgrade(new AdminRequest.FinalizeUpgrade(requestId)));
    }

    void runForSeconds(int seconds) {
        simulator.runFor(Duration.ofSeconds(seconds));
    }

    void setCoordinatorClockError(int seconds) {
        cluster.getCoordinators().forEach(host -> host.setClockOffset(Duration.ofSeconds(seconds)));
    }

    SimulatedHost getLogNode(int index) {
        return cluster.getLogNodes().get(index);
    }

    <T> T callAdmin(BiFunction<AdminService, String, CompletableFuture<T>> call) {
        return admin.awaitResult(call, TIMEOUT);
    }

    /** Returns the message with which the active coordinator refuses {@code call}. A deposed one must refuse it likewise, or ask for a retry. */
    String readRefusal(BiFunction<AdminService, String, CompletableFuture<?>> call) {
        // A deposed coordinator leads until it learns of the election.
        List<SimulatedHost> leaders = cluster.getConsensus().listLeadingHosts();
        List<CompletableFuture<?>> earlyResults = new ArrayList<>();
        if (leaders.size() > 1) {
            leaders.forEach(host ->
                    earlyResults.add(call.apply(cluster.getAdminEndpoint(host).service(), "refused")));
        }
        simulator.runUntil(() -> cluster.getConsensus().listLeadingHosts().size() == 1, TIMEOUT);
        AdminException refusal =
                awaitRefusal(call.apply(cluster.chooseAdminEndpoint().service(), "refused"));
        for (CompletableFuture<?> result : earlyResults) {
            AdminException earlyRefusal = awaitRefusal(result);
            if (!AdminSession.isRetriable(earlyRefusal.getError())) {
                assertThat(earlyRefusal).hasMessage(refusal.getMessage());
            }
        }
        return refusal.getMessage();
    }

    private AdminException awaitRefusal(CompletableFuture<?> result) {
        simulator.runUntil(result::isDone, TIMEOUT);
        Throwable failure = result.handle((value, error) -> error).join();
        assertThat(failure).isInstanceOf(AdminException.class);
        return (AdminException) failure;
    }

    /** The topic has one shard. */
    void createTopic(String name) {
        callAdmin((service, requestId) ->
                service.createTopic(new AdminRequest.CreateTopic(requestId, name, 2, null, null, null)));
    }

    List<String> listTopicNames() {
        return callAdmin((service, requestId) -> service.listTopics()).stream()
                .map(TopicStatus::name)
                .toList();
    }

    void submitJob(String name) {
        submitJob(createSpec(name, List.of()));
    }

    void submitJob(JobSpec spec) {
        callAdmin((service, requestId) -> service.submitJob(new AdminRequest.SubmitJob(requestId, spec)));
    }

    static JobSpec createSpec(String name, List<JobSpec.Window> windows) {
        return new JobSpec(
                name,
                2,
                1,
                4,
                new SourceBuilder(TOPIC, JobSpec.Format.JSON)
                        .setEventTimeField("event_time")
                        .setMaxOutOfOrdernessMs(50)
                        .setMaxClockSkewMs(400)
                        .setFailoverTimeoutMs(5_000)
                        .buildSource(),
                new JobSpec.Deduplicate("event_id", 2_000, name + "-unique"),
                windows,
                name + "-exceptions");
    }

    static JobSpec.Window createWindow(int stageId, String keyField) {
        return new JobSpec.Window(
                stageId,
                keyField,
                List.of(1_000L),
                List.of("count_1s"),
                10,
                JobSpec.Emit.ON_EVENT,
                keyField + "-counts");
    }

    JobStatus getJob(String name) {
        return callAdmin((service, requestId) -> service.getJobStatus(name));
    }

    /** The job's last successor, or the job itself. */
    JobStatus getCurrentJob(String name) {
        JobStatus job = getJob(name);
        return job.successor() == null ? job : getCurrentJob(job.successor().successor());
    }

    /** The job file with which a user updates the job's only successor. */
    JobSpec renameSpec(JobSpec spec) {
        Succession succession = getJob(spec.name()).successor();
        return spec.replaceNames(
                succession.successor(), topic -> succession.topics().getOrDefault(topic, topic));
    }

    /** See {@link SplicedTopics}. */
    History readSplicedTopics() {
        return readSplicedTopics(name -> true);
    }

    History readSplicedTopics(Predicate<String> topicFilter) {
        History topics = new History();
        readTopics(topics, topicFilter);
        return SplicedTopics.spliceTopics(topics, callAdmin((service, requestId) -> service.listJobs()));
    }

    /** Requires that the job has ended, and that its rows and its successors' equal the recount of the surviving input. */
    void checkSuccessors(JobSpec spec) {
        assertThat(getJob(spec.name()).successor()).isNotNull();
        new OutputCheck(spec, readSplicedTopics()).checkRecount();
    }

    /** Waits until the job has shown the rows of all input so far. */
    void awaitJobProgress() {
        long timeMs = simulator.getCurrentTimeMs();
        waitUntil(status -> getCurrentJob(JOB).committedWatermark() >= timeMs);
    }

    /** Runs for {@code durationMs}, and returns the longest time in which the committed watermark did not advance. */
    long measureStallMs(long durationMs, long pollIntervalMs) {
        long progressMs = simulator.getCurrentTimeMs();
        long endMs = progressMs + durationMs;
        long watermark = Long.MIN_VALUE;
        long stallMs = 0;
        for (long nowMs = progressMs; nowMs < endMs; nowMs = simulator.getCurrentTimeMs()) {
            stallMs = Math.max(stallMs, nowMs - progressMs);
            long committedWatermark = getJob(JOB).committedWatermark();
            progressMs = committedWatermark > watermark ? nowMs : progressMs;
            watermark = committedWatermark;
            simulator.runFor(Duration.ofMillis(pollIntervalMs));
        }
        return stallMs;
    }

    ClusterStatus getStatus() {
        return callAdmin((service, requestId) -> service.getClusterStatus());
    }

    ClusterStatus waitUntil(Predicate<ClusterStatus> condition) {
        long deadlineNs = simulator.getElapsedNs() + TIMEOUT.toNanos();
        while (true) {
            ClusterStatus status = getStatus();
            if (condition.test(status)) {
                return status;
            }
            assertThat(simulator.getElapsedNs())
                    .as(() -> "timeout in " + status + " with " + callAdmin((service, requestId) -> service.listJobs()))
                    .isLessThan(deadlineNs);
            simulator.runFor(Duration.ofMillis(100));
        }
    }

    ClusterStatus awaitReplication() {
        return waitUntil(status -> status.unavailableShardCount() == 0 && status.underReplicatedShardCount() == 0);
    }

    DataLossReport acceptDataLoss() {
        return callAdmin((service, requestId) -> service.acceptDataLoss(new AdminRequest.AcceptDataLoss(requestId)));
    }

    /** Keeps the history in whose description the status has {@code text}. */
    DataLossReport keepHistory(String text) {
        String wait = waitUntil(status -> status.waitingFor() != null).waitingFor();
        Matcher matcher =
                Pattern.compile("history (\\p{XDigit}{16}) \\([^)]*" + text).matcher(wait);
        assertThat(matcher.find()).as(wait).isTrue();
        return callAdmin(
                (service, id) -> service.acceptDataLoss(new AdminRequest.AcceptDataLoss(id, null, matcher.group(1))));
    }

    /** Runs {@code cluster restore} for the coordinators and {@code logNodes}, which must be stopped. */
    void assignClusterId(String clusterId, List<SimulatedHost> logNodes) {
        cluster.getConsensus().assignClusterId(clusterId);
        logNodes.forEach(host -> cluster.assignClusterId(host, clusterId));
    }

    /** Returns when every record is acknowledged and in {@link #history}. */
    void produceRecords(String topic, int seconds) {
        produceRecords(topic, seconds, history);
    }

    void produceRecords(String topic, int seconds, History target) {
        ModelProducer producer = startProducer(topic, target);
        runForSeconds(seconds);
        finishProducer(producer);
    }

    ModelProducer startProducer(String topic, History target) {
        return new ModelProducer(
                cluster,
                target,
                new ProducerSettings(++lastProducerId, topic, ProducerSettings.Traffic.STEADY, 1_000),
                events);
    }

    void finishProducer(ModelProducer producer) {
        producer.endSchedule();
        simulator.runUntil(producer::isClosed, TIMEOUT);
    }

    /** Reads every topic, and fails if a record of {@link #history} is missing or has changed. */
    void verifyRecords() {
        readTopics(history);
    }

    void readTopics(History target) {
        readTopics(target, name -> true);
    }

    void readTopics(History target, Predicate<String> topicFilter) {
        ModelConsumers consumers = new ModelConsumers(cluster, target, topicFilter);
        consumers.finishReading();
        simulator.runUntil(consumers::isFinished, TIMEOUT);
    }

    /** -1 if no leader serves the partition. */
    long findEndOffset(String topicName, int partition) {
        TopicInfo topic = cluster.getTopic(topicName);
        PartitionService.OffsetRange range = cluster.getLogEndpoint(
                        cluster.getShard(topic, partition).leader())
                .service()
                .getOffsetRange(topic.id(), partition);
        return range.status() == PartitionService.Status.OK ? range.endOffset() : -1;
    }

    /** The records of one read at the partition's leader, from the batch that contains {@code offset} on. */
    Iterable<Record> readPartition(String topicName, int partition, long offset) {
        TopicInfo topic = cluster.getTopic(topicName);
        CompletableFuture<PartitionService.ReadResult> read = new CompletableFuture<>();
        cluster.getLogEndpoint(cluster.getShard(topic, partition).leader())
                .service()
                .readPartition(topic.id(), partition, offset, 1 << 20, read::complete);
        simulator.runUntil(read::isDone, TIMEOUT);
        byte[] batches = ByteBufUtil.getBytes(read.join().batches());
        read.join().batches().release();
        return MemoryRecords.readableRecords(ByteBuffer.wrap(batches)).records();
    }

    List<String> listShardDirectories(TopicKind kind) {
        return cluster.refreshTopology().shards().stream()
                .filter(shard -> shard.kind() == kind)
                .map(shard -> "shards/" + shard.id())
                .toList();
    }

    /** Returns an action that restarts every log node with the present files of the shards of {@code kind}. */
    Runnable saveShards(TopicKind kind) {
        return saveDirectories(listShardDirectories(kind));
    }

    Runnable saveDirectories(List<String> directories) {
        Map<SimulatedHost, Map<String, byte[]>> oldFiles = new LinkedHashMap<>();
        for (SimulatedHost host : cluster.getLogNodes()) {
            oldFiles.put(
                    host,
                    host.getDisk().listFiles().stream()
                            .filter(path ->
                                    directories.stream().anyMatch(directory -> path.startsWith(directory + "/")))
                            .collect(Collectors.toMap(path -> path, host.getDisk()::readFile)));
        }
        return () -> oldFiles.forEach((host, files) -> {
            host.killProcess();
            directories.forEach(host.getDisk()::deletePath);
            files.forEach(host.getDisk()::writeFile);
            host.restartProcess();
        });
    }

    static boolean hasShardFiles(SimulatedHost host, int shardId) {
        return host.getDisk().listFiles().stream().anyMatch(path -> path.startsWith("shards/" + shardId + "/"));
    }
}
