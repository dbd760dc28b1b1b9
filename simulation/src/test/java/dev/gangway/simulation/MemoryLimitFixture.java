package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.plan.StateEstimate;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.ExpressionParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.protocol.job.WindowRules.Function;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.ProgressHeader;
import dev.gangway.runtime.Environment;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.worker.log.LogClient;
import dev.gangway.worker.state.SpillPolicy;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.SimpleRecord;
import org.jspecify.annotations.Nullable;

/** A cluster with a small memory limit, and a bridge that imports days of event time in seconds. */
final class MemoryLimitFixture {
    private static final int BATCH_SIZE = 100;
    private static final int SLOTS_PER_WORKER = 32;
    private static final long TIMEOUT_MS = 40_000;

    final RecoveryFixture base;
    final CountingFixture counting;
    private long eventTimeMs;

    MemoryLimitFixture(int workerCount, long memoryLimitBytes) {
        base = new RecoveryFixture(1, 1, workerCount, SLOTS_PER_WORKER);
        counting = new CountingFixture(base);
        eventTimeMs = counting.getTimeMs() - Duration.ofDays(10).toMillis();
        base.cluster.setMemoryLimit(memoryLimitBytes);
        base.runForSeconds(3);
    }

    /** A job with {@code parallelism} 1 and the mode {@code BRIDGED}. */
    static JobSpec createJob(int keyGroupCount, JobSpec.@Nullable Deduplicate deduplicate, JobSpec.Window... windows) {
        JobSpec.Source source = new SourceBuilder(TOPIC, JobSpec.Format.JSON)
                .setEventTimeField("time")
                .setMode(JobSpec.Mode.BRIDGED)
                .buildSource();
        List<JobSpec.Window> numbered = IntStream.range(0, windows.length)
                .mapToObj(index -> windows[index].replaceStageId(index + 1).replaceOutputTopic("rows-" + index))
                .toList();
        return new JobSpec(JOB, 1, 1, keyGroupCount, source, deduplicate, numbered, "exceptions");
    }

    /** A stage on the field {@code key}. Its {@code having} is never true, which saves the time for its rows. */
    static JobSpec.Window createWindow(long slideSeconds, List<WindowRules.Aggregate> aggregates, long... sizeSeconds) {
        List<String> countFields = LongStream.of(sizeSeconds)
                .mapToObj(size -> "count_" + size + "s")
                .toList();
        return new JobSpec.Window(
                0,
                "key",
                LongStream.of(sizeSeconds).mapToObj(size -> size * 1_000).toList(),
                countFields,
                slideSeconds * 1_000,
                JobSpec.Emit.ON_EVENT,
                "rows",
                new WindowRules(
                        List.of(),
                        null,
                        aggregates,
                        ExpressionParser.parseCondition(countFields.get(0) + " < 0"),
                        List.of()));
    }

    /** Aggregates of the field {@code value}, which differ in their {@code where}. */
    static List<WindowRules.Aggregate> createAggregates(Function function, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new WindowRules.Aggregate(
                        "aggregate_" + index,
                        function,
                        "value",
                        null,
                        ExpressionParser.parseCondition("value >= " + index)))
                .toList();
    }

    /** The least memory that {@code job validate} prints for one event per second. */
    static long estimateMinMemoryBytes(JobSpec job, long keyCount) {
        return StateEstimate.estimateState(job, 1, keyCount, SpillPolicy.DEFAULT.minHistoryMs()).stages().stream()
                .mapToLong(StateEstimate.Stage::minMemoryBytes)
                .sum();
    }

    long getEventTimeMs() {
        return eventTimeMs;
    }

    /** {@code formatFields} returns the JSON fields of an event other than {@code time}. */
    void importEvents(int eventCount, long intervalMs, IntFunction<String> formatFields) {
        for (int first = 0; first < eventCount; first += BATCH_SIZE) {
            List<SimpleRecord> records = new ArrayList<>();
            for (int index = first; index < Math.min(eventCount, first + BATCH_SIZE); index++) {
                eventTimeMs += intervalMs;
                records.add(createRecord(formatFields.apply(index), eventTimeMs));
            }
            counting.appendRecords(first / BATCH_SIZE % 2, records.toArray(SimpleRecord[]::new));
            base.simulator.runFor(Duration.ofMillis(20));
        }
    }

    void importLateEvent(String fields, long ageMs) {
        counting.appendRecords(0, createRecord(fields, eventTimeMs - ageMs));
    }

    private SimpleRecord createRecord(String fields, long timeMs) {
        Header progress =
                new RecordHeader(ProgressHeader.NAME, Long.toString(eventTimeMs).getBytes(US_ASCII));
        byte[] value = ("{" + fields + ",\"time\":" + timeMs + "}").getBytes(US_ASCII);
        return new SimpleRecord(0, null, value, new Header[] {progress});
    }

    /** Appends one event to each partition, {@code durationMs} after the last event. */
    void advanceEventTime(long durationMs) {
        eventTimeMs += durationMs;
        for (int partition = 0; partition < 2; partition++) {
            counting.appendRecords(partition, createRecord("\"id\":-1,\"key\":0,\"value\":0", eventTimeMs));
        }
    }

    /** Asserts that the job commits all imported events. The message starts with {@code phase} and the job's failure. */
    void assertJobCatchesUp(String phase) {
        assertJobsCatchUp(phase, List.of(JOB));
    }

    void assertJobsCatchUp(String phase, List<String> jobNames) {
        long watermark = eventTimeMs;
        advanceEventTime(3_000);
        jobNames.forEach(name -> assertJobCommits(phase, name, watermark));
    }

    void assertJobCommits(String phase, String jobName, long watermark) {
        long deadlineMs = counting.getTimeMs() + TIMEOUT_MS;
        JobStatus job;
        do {
            base.runForSeconds(1);
            job = base.getJob(jobName);
        } while (job.state() != JobState.FAILED
                && job.committedWatermark() < watermark
                && counting.getTimeMs() < deadlineMs);
        assertThat(job.state() == JobState.RUNNING && job.committedWatermark() >= watermark)
                .withFailMessage(
                        "%s: %s (state=%s, committedWatermark=%d, expected %d)",
                        phase, job.reason(), job.state(), job.committedWatermark(), watermark)
                .isTrue();
    }

    /** Reads from the log which key groups have stored a snapshot or a run after {@code timeMs}. Requires one stateful stage. */
    List<Integer> listKeyGroupsWithManifestAfter(long timeMs) {
        LogTopology topology = base.cluster.refreshTopology();
        TopicInfo changelog = topology.topics().stream()
                .filter(topic -> topic.kind() == TopicKind.CHANGELOG)
                .findFirst()
                .orElseThrow();
        SimulatedHost host =
                base.simulator.addHost("reader-" + base.simulator.getHosts().size());
        Environment environment = host.start().createEnvironment();
        LogClient log = new LogClient(environment);
        log.updateTopology(topology);
        Map<Integer, Boolean> hasManifestByKeyGroup = new TreeMap<>();
        IntConsumer reader = keyGroup -> log.submitRequest(
                this,
                changelog.findShardId(keyGroup),
                requestId -> new LogRequest.FetchChangelog(
                        requestId,
                        changelog.findShardId(keyGroup),
                        changelog.id(),
                        changelog.findLanePartition(keyGroup, TopicInfo.MANIFEST_LANE),
                        topology.version(),
                        timeMs,
                        0,
                        1),
                Unpooled.EMPTY_BUFFER,
                (response, payload) -> hasManifestByKeyGroup.put(
                        keyGroup, response instanceof LogResponse.Changelog && payload.isReadable()));
        environment
                .loop()
                .executeTask(
                        () -> IntStream.range(0, changelog.partitionCount()).forEach(reader));
        base.waitUntil(cluster -> hasManifestByKeyGroup.size() == changelog.partitionCount());
        host.killProcess();
        return hasManifestByKeyGroup.keySet().stream()
                .filter(hasManifestByKeyGroup::get)
                .toList();
    }

    void suspendJob() {
        base.callAdmin((service, requestId) -> service.suspendJob(new AdminRequest.ChangeJob(requestId, JOB)));
        counting.waitForJob(JOB, job -> job.state() == JobState.SUSPENDED);
    }

    /** Does not wait for the answer, which needs a running job. */
    void resumeJob() {
        var unused = base.cluster.chooseAdminEndpoint().service().resumeJob(new AdminRequest.ChangeJob("resume", JOB));
    }
}
