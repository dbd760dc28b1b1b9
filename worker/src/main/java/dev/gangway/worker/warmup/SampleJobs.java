package dev.gangway.worker.warmup;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.runtime.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The jobs, the group and the log topology of a {@link SampleWarmUp}. */
final class SampleJobs {
    static final int PARTITION_COUNT = 18;
    static final long MAX_OUT_OF_ORDERNESS_MS = 50;
    static final int CHANGELOG_SHARD_ID = 4;
    static final long RETENTION_MS = 1_500;
    static final Address LOG_ADDRESS = new Address("log", 1);

    private static final int MEMBER_COUNT = 3;
    private static final int KEY_GROUP_COUNT = 12;
    private static final int MAX_WINDOW_COUNT = 4;
    private static final long MAX_SLIDE_MS = 100;
    private static final long MIN_ON_EVENT_SIZE_MS = 300;
    private static final long TIMEOUT_MS = 1_000;
    private static final TopicInfo INPUT_TOPIC = createTopic(1, TopicKind.INPUT, PARTITION_COUNT, List.of(1, 2));
    private static final TopicInfo EXCEPTIONS_TOPIC = createTopic(2, TopicKind.OUTPUT, KEY_GROUP_COUNT, List.of(3));

    private static final TopicInfo CORRECTIONS_TOPIC =
            createTopic(3, TopicKind.OUTPUT, KEY_GROUP_COUNT, EXCEPTIONS_TOPIC.shardIds());

    private static final String DEFAULT_SCHEMA = """
            {"type": "record", "name": "Sample", "fields": [
              {"name": "id", "type": {"type": "fixed", "name": "Id", "size": 16}},
              {"name": "key", "type": "long"},
              {"name": "other_key", "type": "long"},
              {"name": "amount", "type": "long"},
              {"name": "time", "type": "long"}]}""";

    private SampleJobs() {}

    /** The job that runs until the worker knows a real one. */
    static JobSpec createDefaultJob() {
        List<String> countFields = List.of("short_count", "long_count");
        return createJob(
                createSource(JobSpec.Format.AVRO, DEFAULT_SCHEMA, "time"),
                new JobSpec.Deduplicate("id", RETENTION_MS, "unique"),
                List.of(
                        createWindow(1, "key", countFields, 1, JobSpec.Emit.ON_EVENT),
                        createWindow(2, "other_key", countFields, MAX_SLIDE_MS, JobSpec.Emit.ON_EVENT)));
    }

    /** Keeps the format, fields and stages. Durations shrink, so that state stays small and expires within a run. */
    static JobSpec scaleDownJob(JobSpec job) {
        JobSpec.Deduplicate deduplicate = job.deduplicate();
        return createJob(
                createSource(
                        job.source().format(),
                        job.source().schema(),
                        job.source().eventTimeField()),
                deduplicate == null ? null : deduplicate.replaceRetention(RETENTION_MS),
                job.windows().stream()
                        .limit(MAX_WINDOW_COUNT)
                        .map(window -> createWindow(
                                        window.stageId(),
                                        window.keyField(),
                                        window.countFields(),
                                        Math.min(window.slideMs(), MAX_SLIDE_MS),
                                        window.emit())
                                .replaceRules(window.rules()))
                        .toList());
    }

    /** The attempt after that of {@code base}. Each attempt moves the first key groups to other members. */
    static Deployment createDeployment(JobSpec job, Deployment.CommittedEpoch base) {
        long attempt = base.attempt() + 1;
        int[] owners = assignOwners(KEY_GROUP_COUNT);
        for (int keyGroup = 0; keyGroup < MEMBER_COUNT; keyGroup++) {
            owners[keyGroup] = (int) ((keyGroup + attempt) % MEMBER_COUNT);
        }
        List<Integer> stageIds = new ArrayList<>();
        if (job.deduplicate() != null) {
            stageIds.add(JobSpec.DEDUPLICATE_STAGE_ID);
        }
        job.windows().forEach(window -> stageIds.add(window.stageId()));
        return new Deployment(
                1,
                attempt,
                job,
                IntStream.range(0, MEMBER_COUNT)
                        .mapToObj(index ->
                                new Deployment.Member("warm-up", index, new Address("warm-up-" + index, 1), 0, false))
                        .toList(),
                INPUT_TOPIC.id(),
                EXCEPTIONS_TOPIC.id(),
                job.windows().isEmpty() ? Deployment.NO_TOPIC : CORRECTIONS_TOPIC.id(),
                assignOwners(PARTITION_COUNT),
                owners,
                IntStream.range(0, stageIds.size())
                        .mapToObj(index -> new Deployment.Stage(
                                stageIds.get(index),
                                createOutputTopic(index).id(),
                                createChangelogTopic(index).id(),
                                Watermarks.MIN,
                                owners,
                                new int[0]))
                        .toList(),
                1,
                1,
                Watermarks.STEP_MS,
                Deployment.Bounds.UNBOUNDED,
                base);
    }

    static LogTopology createTopology() {
        LogNodeInfo node = new LogNodeInfo("log", 0, LOG_ADDRESS, LOG_ADDRESS, true);
        List<TopicInfo> topics = new ArrayList<>(List.of(INPUT_TOPIC, EXCEPTIONS_TOPIC, CORRECTIONS_TOPIC));
        for (int index = 0; index <= MAX_WINDOW_COUNT; index++) {
            topics.addAll(List.of(createOutputTopic(index), createChangelogTopic(index)));
        }
        List<ShardInfo> shards = topics.stream()
                .flatMap(topic -> topic.shardIds().stream()
                        .map(shardId -> new ShardInfo(
                                shardId, topic.kind(), 0, List.of(node.id()), node.id(), 0, 1, List.of(), List.of())))
                .distinct()
                .toList();
        return new LogTopology("warm-up", 1, List.of(node), topics, shards);
    }

    private static JobSpec createJob(
            JobSpec.Source source, JobSpec.@Nullable Deduplicate deduplicate, List<JobSpec.Window> windows) {
        return new JobSpec("warm-up", MEMBER_COUNT, 1, KEY_GROUP_COUNT, source, deduplicate, windows, "exceptions");
    }

    private static JobSpec.Source createSource(
            JobSpec.Format format, @Nullable String schema, @Nullable String eventTimeField) {
        return new SourceBuilder(INPUT_TOPIC.name(), format)
                .setSchema(schema)
                .setEventTimeField(eventTimeField)
                .setMaxOutOfOrdernessMs(MAX_OUT_OF_ORDERNESS_MS)
                .setMaxClockSkewMs(TIMEOUT_MS)
                .setProducerTimeoutMs(TIMEOUT_MS)
                .setFailoverTimeoutMs(TIMEOUT_MS)
                .buildSource();
    }

    /** With {@code every_window} an event has one row for each slide of a size, so those sizes are a few slides. */
    private static JobSpec.Window createWindow(
            int stageId, String keyField, List<String> countFields, long slideMs, JobSpec.Emit emit) {
        long unitMs = emit == JobSpec.Emit.ON_EVENT ? MIN_ON_EVENT_SIZE_MS / slideMs * slideMs : slideMs;
        List<Long> sizesMs = LongStream.rangeClosed(1, countFields.size())
                .mapToObj(factor -> 2 * factor * unitMs)
                .toList();
        return new JobSpec.Window(stageId, keyField, sizesMs, countFields, slideMs, emit, "counts");
    }

    private static int[] assignOwners(int count) {
        return IntStream.range(0, count).map(index -> index % MEMBER_COUNT).toArray();
    }

    private static TopicInfo createOutputTopic(int stageIndex) {
        return createTopic(4 + 2 * stageIndex, TopicKind.OUTPUT, KEY_GROUP_COUNT, EXCEPTIONS_TOPIC.shardIds());
    }

    private static TopicInfo createChangelogTopic(int stageIndex) {
        return createTopic(5 + 2 * stageIndex, TopicKind.CHANGELOG, KEY_GROUP_COUNT, List.of(CHANGELOG_SHARD_ID));
    }

    private static TopicInfo createTopic(int id, TopicKind kind, int partitionCount, List<Integer> shardIds) {
        return new TopicInfo(id, "topic-" + id, kind, partitionCount, shardIds, RETENTION_MS, TopicInfo.UNLIMITED);
    }
}
