package dev.gangway.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.consensus.MetadataLog;
import dev.gangway.coordinator.fixtures.InMemoryConsensus;
import dev.gangway.coordinator.fixtures.JobSpecs;
import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.coordinator.topic.TopicLimit;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.admin.TopicStatus;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Overlapping random commands, failures of workers and failovers, with small limits. An exception in a coordinator fails
 * the simulation. The checks of {@link MetadataStore} and the handlers of unexpected exceptions must never be needed.
 */
class RandomCommandsTest {
    private static final int COMMAND_COUNT = 120;
    private static final int MAX_ENTRY_BYTES = 1_024;
    private static final List<String> JOB_NAMES = List.of("first", "second", "third");
    private static final String[] UNEXPECTED_MESSAGES = {
        "the command is refused", "cannot be stored", "cannot process the command", "internal error"
    };

    private final List<String> failureMessages = new ArrayList<>();
    private SimulatedCluster cluster;
    private Random random;
    private int maxTopicCount;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("coordinator.seeds", 24));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void metadataKeepsItsInvariantsAndReplays(long seed) {
        maxTopicCount = 7 + (int) (seed % 8);
        cluster = new SimulatedCluster(seed, 3, 3, 3, new TopicLimit(maxTopicCount));
        cluster.consensus.setMaxEntryBytes(MAX_ENTRY_BYTES);
        random = new Random(seed);
        for (int index = 0; index < COMMAND_COUNT; index++) {
            cluster.behavior.prepareDelayMs = chooseElement(List.of(0, 0, 1_000));
            cluster.behavior.bootstrapsPaused = random.nextInt(4) == 0;
            var unused = sendCommand().exceptionally(failure -> {
                failureMessages.add(failure.getMessage());
                return null;
            });
            cluster.runForMs(chooseElement(List.of(1, 20, 100, 400)));
            if (random.nextInt(10) == 0) {
                injectFault();
            }
        }
        cluster.runForMs(5_000);

        assertThat(failureMessages).allSatisfy(message -> assertThat(message).doesNotContain(UNEXPECTED_MESSAGES));
        Metadata replayed = replayEntries(cluster.consensus.listEntries());
        assertThat(cluster.callAdmin(AdminService::listTopics))
                .extracting(TopicStatus::name)
                .containsExactlyInAnyOrderElementsOf(replayed.getTopics().stream()
                        .filter(topic -> topic.info().kind() != TopicKind.CHANGELOG)
                        .map(topic -> topic.info().name())
                        .toList());
        assertThat(cluster.callAdmin(AdminService::listJobs))
                .extracting(JobStatus::submittedAtMs)
                .containsExactlyElementsOf(
                        replayed.getJobs().stream().map(Job::submittedAtMs).toList());
    }

    private CompletableFuture<?> sendCommand() {
        AdminService admin = cluster.getLeaderService();
        String requestId = cluster.createRequestId();
        String jobName = chooseElement(JOB_NAMES);
        String topic = "topic-" + random.nextInt(3);
        return switch (random.nextInt(12)) {
            case 0, 1 -> admin.submitJob(new AdminRequest.SubmitJob(requestId, createSpec(jobName)));
            case 2, 3, 4, 5 -> admin.updateJob(new AdminRequest.UpdateJob(requestId, createSpec(jobName)));
            case 6 -> admin.suspendJob(new AdminRequest.ChangeJob(requestId, jobName));
            case 7 -> admin.resumeJob(new AdminRequest.ChangeJob(requestId, jobName));
            case 8 -> admin.cancelJob(new AdminRequest.ChangeJob(requestId, jobName));
            case 9 -> admin.createTopic(new AdminRequest.CreateTopic(requestId, topic, 2, null, null, null));
            case 10 -> admin.alterTopic(new AdminRequest.AlterTopic(requestId, topic, null, null, createSchema()));
            default -> deleteTopics(admin);
        };
    }

    /** Deletes every topic that no job uses, other than the jobs' input. */
    private CompletableFuture<?> deleteTopics(AdminService admin) {
        return admin.listTopics()
                .thenCompose(topics -> CompletableFuture.allOf(topics.stream()
                        .filter(topic -> !topic.name().equals(JobSpecs.INPUT_TOPIC))
                        .map(topic -> admin.deleteTopic(
                                new AdminRequest.DeleteTopic(cluster.createRequestId(), topic.name())))
                        .toArray(CompletableFuture[]::new)));
    }

    /** Job "first" deduplicates, and job "third" reads an output of job "second". */
    private JobSpec createSpec(String name) {
        List<JobSpec.Window> windows = IntStream.rangeClosed(1, 1 + random.nextInt(3) / 2)
                .mapToObj(stageId -> JobSpecs.createWindow(stageId, name + "-" + stageId + "-" + random.nextInt(2)))
                .toList();
        return new JobSpec(
                name,
                1 + random.nextInt(2),
                1,
                4,
                new SourceBuilder(name.equals("third") ? "second-1-0" : JobSpecs.INPUT_TOPIC, JobSpec.Format.JSON)
                        .buildSource(),
                name.equals("first") ? new JobSpec.Deduplicate("event_id", JobSpecs.RETENTION_MS, null) : null,
                windows,
                name + "-exceptions");
    }

    private TopicSchema createSchema() {
        return new TopicSchema(
                JobSpec.Format.AVRO,
                "{\"type\": \"record\", \"name\": \"Event\", \"fields\": [], \"doc\": \"%s\"}"
                        .formatted("x".repeat(random.nextInt(20_000))));
    }

    private void injectFault() {
        String nodeId = random.nextBoolean()
                ? cluster.consensus.getLeaderId()
                : chooseElement(List.copyOf(cluster.workers.keySet()));
        cluster.getHost(nodeId).killProcess();
        cluster.runForMs(random.nextInt(1_500));
        cluster.getHost(nodeId).restartProcess();
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Checks the state after each entry. A second replica continues from snapshots, and must reach the same state. */
    private Metadata replayEntries(List<byte[]> entries) {
        MetadataLog log = new InMemoryConsensus(List.of()).createLog("replica", null);
        List<Metadata> states = new ArrayList<>();
        MetadataStateMachine replica = new MetadataStateMachine(log, random, store -> {
            states.add(store.getCommitted());
            return new MetadataStateMachine.Term() {
                @Override
                public void onCommit(List<Change> changes) {}

                @Override
                public void endTerm() {}
            };
        });
        replica.onLeadershipChange(true, "replica");
        replica.onLeadershipChange(false, null);
        Metadata metadata = states.get(0);
        MetadataStateMachine restored = new MetadataStateMachine(log, random, store -> null);
        for (byte[] entry : entries) {
            replica.applyCommand(entry);
            restored.applyCommand(entry);
            if (random.nextInt(20) == 0) {
                restored.restoreSnapshot(restored.takeSnapshot());
            }
            assertThat(MetadataInvariants.listViolations(metadata)).isEmpty();
            assertThat(metadata.getTopics()).hasSizeLessThanOrEqualTo(maxTopicCount + JOB_NAMES.size());
            metadata.getJobs().forEach(job -> assertThat(job.attempt().reason()).doesNotContain(UNEXPECTED_MESSAGES));
        }
        assertThat(restored.takeSnapshot()).isEqualTo(replica.takeSnapshot());
        return metadata;
    }
}
