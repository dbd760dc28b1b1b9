package dev.gangway.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.node.PartitionService.ProducedBatch;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.runtime.Permissions;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.client.ModelConsumers;
import dev.gangway.verifier.recount.LogRecord;
import dev.gangway.worker.lookup.LookupError;
import dev.gangway.worker.lookup.LookupRequest;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.jspecify.annotations.Nullable;

/** Jobs that count the events of {@link RecoveryFixture#TOPIC}, a producer of those events, and their plain recount. */
final class CountingFixture {
    static final long WINDOW_MS = 4_000;
    private static final long DISORDER_MS = 300;

    record Event(int id, int card, int merchant, long timeMs) {}

    final RecoveryFixture base;
    private final List<Event> events = new ArrayList<>();
    private final Random random = new Random(1);
    private boolean sending;

    CountingFixture() {
        this(1);
    }

    CountingFixture(int logNodeCount) {
        this(new RecoveryFixture(logNodeCount));
    }

    CountingFixture(RecoveryFixture base) {
        this.base = base;
    }

    long getTimeMs() {
        return base.simulator.getCurrentTimeMs();
    }

    static JobSpec.Window createWindow(String keyField, String outputTopic) {
        return createWindow(keyField, WINDOW_MS / 1_000, outputTopic);
    }

    static JobSpec.Window createWindow(String keyField, long sizeSeconds, String outputTopic) {
        return new JobSpec.Window(
                0,
                keyField,
                List.of(sizeSeconds * 1_000),
                List.of("count_" + sizeSeconds + "s"),
                1,
                JobSpec.Emit.ON_EVENT,
                outputTopic);
    }

    static JobSpec createJob(
            String name, @Nullable String schema, JobSpec.Mode mode, long startFromMs, JobSpec.Window... windows) {
        List<JobSpec.Window> numbered = new ArrayList<>();
        for (JobSpec.Window window : windows) {
            numbered.add(window.replaceStageId(numbered.size() + 1));
        }
        JobSpec.Format format = schema == null ? JobSpec.Format.JSON : JobSpec.Format.AVRO;
        return new JobSpec(
                name,
                2,
                1,
                4,
                new SourceBuilder(RecoveryFixture.TOPIC, format)
                        .setSchema(schema)
                        .setEventTimeField("time")
                        .setMaxOutOfOrdernessMs(DISORDER_MS)
                        .setMaxClockSkewMs(400)
                        .setProducerTimeoutMs(500)
                        .setFailoverTimeoutMs(5_000)
                        .setMode(mode)
                        .setStartFromMs(startFromMs)
                        .buildSource(),
                new JobSpec.Deduplicate("id", 3_000, name + "-unique"),
                numbered,
                name + "-exceptions");
    }

    JobStatus submitJob(JobSpec spec) {
        return base.callAdmin((service, requestId) -> service.submitJob(new AdminRequest.SubmitJob(requestId, spec)));
    }

    JobStatus updateJob(JobSpec spec) {
        return base.callAdmin((service, requestId) -> service.updateJob(new AdminRequest.UpdateJob(requestId, spec)));
    }

    /** As {@code job update --discard-state}. */
    JobStatus updateJobDiscardingState(JobSpec spec) {
        return base.callAdmin((service, requestId) ->
                service.updateJob(new AdminRequest.UpdateJob(requestId, spec, List.of(), true)));
    }

    /** Makes the cluster one that has served a lookup. */
    void requestLookup() {
        requestLookup("unknown", 1, answer -> {}, error -> {});
        base.runForSeconds(1);
    }

    /** Asks the first worker, and runs no simulated time. */
    void requestLookup(String topic, int key, Consumer<byte[]> onAnswer, Consumer<LookupError> onError) {
        var server = base.cluster.getLookupEndpoint(base.cluster.getWorkers().get(0));
        var request = new LookupRequest(
                List.of(new LookupRequest.StageKey(topic, String.valueOf(key).getBytes(UTF_8))));
        server.loop()
                .executeTask(() -> server.service()
                        .openSession(Permissions.ALL)
                        .submitRequest(request, answers -> onAnswer.accept(answers.get(0)), onError));
    }

    List<String> planUpdate(JobSpec spec) {
        return base.callAdmin((service, requestId) -> service.planUpdate(new AdminRequest.UpdateJob(requestId, spec)))
                .changes();
    }

    void appendValue(int partition, byte[]... values) {
        appendRecords(
                partition,
                Arrays.stream(values).map(value -> new SimpleRecord(0, value)).toArray(SimpleRecord[]::new));
    }

    void appendRecords(int partition, SimpleRecord... batchRecords) {
        var records = MemoryRecords.withRecords(Compression.NONE, batchRecords);
        var batch = new ProducedBatch(partition, Unpooled.wrappedBuffer(records.buffer()), result -> {});
        TopicInfo topic = base.cluster.getTopic(RecoveryFixture.TOPIC);
        int topicId = topic.id();
        var log = base.cluster.getLogEndpoint(
                base.cluster.getShard(topic, partition).leader());
        log.loop().executeTask(() -> log.service().appendBatches(1, topicId, List.of(batch)));
    }

    /** Sends a new event whose time differs from that of every other. */
    Event sendEvent(int card, long timeMs) {
        Event event = new Event(events.size(), card, random.nextInt(3), timeMs);
        events.add(event);
        sendCopy(event);
        return event;
    }

    /** Sends one new event to each partition, in a batch of two copies. */
    void sendEventToAllPartitions(long timeMs) {
        for (int partition = 0; partition < 2; partition++) {
            Event event = new Event(events.size(), partition, partition, timeMs);
            events.add(event);
            appendValue(partition, encodeEvent(event), encodeEvent(event));
        }
    }

    Event getLastEvent() {
        return events.get(events.size() - 1);
    }

    void sendCopy(Event event) {
        appendValue(random.nextInt(2), encodeEvent(event));
    }

    static byte[] encodeEvent(Event event) {
        String value = "{\"id\":%d,\"card\":%d,\"merchant\":%d,\"time\":%d}"
                .formatted(event.id(), event.card(), event.merchant(), event.timeMs());
        return value.getBytes(UTF_8);
    }

    /** Runs {@code sender} every 23 ms, also during commands, until {@link #stopSending}. */
    void startSending(Runnable sender) {
        sending = true;
        scheduleSend(sender);
    }

    private void scheduleSend(Runnable sender) {
        base.simulator.scheduleAction(Duration.ofMillis(23), () -> {
            if (sending) {
                sender.run();
                scheduleSend(sender);
            }
        });
    }

    /** Each event follows a copy of one that is up to 2 s old. */
    void startTraffic() {
        startSending(() -> {
            if (!events.isEmpty()) {
                sendCopy(events.get(events.size() - 1 - random.nextInt(Math.min(80, events.size()))));
            }
            sendEvent(random.nextInt(10), getTimeMs());
        });
    }

    /** Returns when {@code job} has emitted the rows of all input, and bootstraps no stage. */
    void stopSending(String job) {
        sending = false;
        long endMs = getTimeMs();
        waitForJob(
                job,
                status -> status.committedWatermark() > endMs + 100
                        && status.coverage().stream()
                                .noneMatch(limit -> limit.detail().contains("being computed")));
    }

    /** Destroys the changelogs of the job that writes {@code outputTopic} on the only log node, and accepts that loss. */
    void loseChangelogs(String outputTopic) {
        long jobId =
                base.cluster.getShard(base.cluster.getTopic(outputTopic), 0).jobId();
        SimulatedHost host = base.getLogNode(0);
        host.killProcess();
        base.cluster.refreshTopology().shards().stream()
                .filter(shard -> shard.kind() == TopicKind.CHANGELOG && shard.jobId() == jobId)
                .forEach(shard -> host.getDisk().deletePath("shards/" + shard.id()));
        host.restartProcess();
        base.runForSeconds(5);
        assertThat(base.acceptDataLoss().successions()).isEmpty();
    }

    void waitForJob(String name, Predicate<JobStatus> condition) {
        base.waitUntil(cluster -> condition.test(base.getCurrentJob(name)));
    }

    List<byte[]> readValues(String topic) {
        return readRecords(topic).stream().map(LogRecord::value).toList();
    }

    List<LogRecord> readRecords(String topic) {
        History history = new History();
        ModelConsumers consumers = new ModelConsumers(base.cluster, history, topic::equals);
        consumers.finishReading();
        base.simulator.runUntil(consumers::isFinished, Duration.ofSeconds(30));
        return history.listRecords(topic);
    }

    List<String> readRows(String topic) {
        return readValues(topic).stream()
                .map(value -> new String(value, UTF_8))
                .sorted()
                .toList();
    }

    /** Also has the rows of the topic's successors. */
    List<String> readSplicedRows(String topic) {
        return base.readSplicedTopics().listRecords(topic).stream()
                .map(row -> new String(row.value(), UTF_8))
                .sorted()
                .toList();
    }

    /** The rows of the events from {@code fromMs} on, by the plain recount of all events. */
    List<String> recountRows(String keyField, long fromMs) {
        return recountRows(keyField, WINDOW_MS / 1_000, fromMs);
    }

    List<String> recountRows(String keyField, long sizeSeconds, long fromMs) {
        ToIntFunction<Event> key = keyField.equals("card") ? Event::card : Event::merchant;
        return events.stream()
                .filter(event -> event.timeMs() >= fromMs)
                .map(event -> "{\"%s\":%d,\"window_end\":%d,\"count_%ds\":%d}"
                        .formatted(
                                keyField,
                                key.applyAsInt(event),
                                event.timeMs() + 1,
                                sizeSeconds,
                                events.stream()
                                        .filter(other -> key.applyAsInt(other) == key.applyAsInt(event)
                                                && other.timeMs() <= event.timeMs()
                                                && other.timeMs() > event.timeMs() - sizeSeconds * 1_000)
                                        .count()))
                .sorted()
                .toList();
    }

    void assertRows(String topic, String keyField, long fromMs) {
        assertThat(readRows(topic)).isNotEmpty().containsExactlyElementsOf(recountRows(keyField, fromMs));
    }

    static long findFirstRowTime(List<String> rows) {
        return rows.stream()
                .mapToLong(row -> Long.parseLong(row.split("[:,]", -1)[3]) - 1)
                .min()
                .orElseThrow();
    }
}
