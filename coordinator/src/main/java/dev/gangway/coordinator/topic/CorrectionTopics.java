package dev.gangway.coordinator.topic;

import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.OutputSchemas;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.FormerWindow;
import dev.gangway.protocol.job.JobSpec;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Creates the corrections topic of a job, and keeps its readers and its retention those of the job's rows. */
public final class CorrectionTopics {
    private CorrectionTopics() {}

    /**
     * Creates the topic unless the job has it, and adds the outputs of the windows, which must exist, to its row topics.
     * Returns {@code spec} with the topic's name. A refusal is an {@code AdminException}.
     */
    public static JobSpec defineTopic(Transaction transaction, long jobId, JobSpec spec, List<Integer> outputShardIds) {
        if (spec.windows().isEmpty() && spec.formerWindows().isEmpty()) {
            return spec;
        }
        Metadata metadata = transaction.getMetadata();
        Corrections corrections = Objects.requireNonNullElse(
                spec.corrections(), Corrections.createDefault(spec.name(), spec.deduplicate()));
        Topic topic = metadata.findTopic(corrections.outputTopic());
        if (topic == null || topic.jobId() != jobId || !topic.info().hasCorrections()) {
            deleteObsoleteTopics(transaction);
            if (!corrections.explicitOutput()) {
                corrections = corrections.replaceOutputTopic(chooseUnusedName(metadata, corrections.outputTopic()));
            }
            TopicOperations.requireUnusedOutputName(transaction, jobId, corrections.outputTopic());
            topic = metadata.getTopic(TopicOperations.addTopic(
                    transaction,
                    corrections.outputTopic(),
                    TopicKind.OUTPUT,
                    spec.maxParallelism(),
                    outputShardIds,
                    jobId,
                    OutputSchemas.JSON));
        }
        // The corrections of a removed stage stay in the topic.
        List<String> rowTopics = Stream.concat(
                        topic.info().rowTopics().stream(),
                        Stream.concat(
                                        spec.windows().stream(),
                                        spec.formerWindows().stream().map(FormerWindow::window))
                                .map(JobSpec.Window::outputTopic))
                .distinct()
                .toList();
        if (!rowTopics.equals(topic.info().rowTopics())) {
            transaction.addChange(
                    new Change.PutTopic(topic.replaceInfo(topic.info().replaceRowTopics(rowTopics))));
            adoptRowRetention(
                    transaction,
                    metadata.getTopic(topic.info().id()),
                    topic.info().hasCorrections() ? findRowRetentionMs(metadata, topic) : Long.MAX_VALUE);
        }
        return spec.replaceCorrections(corrections);
    }

    /**
     * Adds {@code change}, which sets the retention of {@code topic}. Rows are wrong without their corrections, so the retention of
     * those follows, and a shorter one is refused.
     */
    static void changeRetention(Transaction transaction, Topic topic, Change change) {
        Metadata metadata = transaction.getMetadata();
        Topic corrections = metadata.findCorrectionsTopic(topic.jobId());
        long formerRowRetentionMs = corrections == null ? 0 : findRowRetentionMs(metadata, corrections);
        transaction.addChange(change);
        if (corrections != null
                && corrections.info().rowTopics().contains(topic.info().name())) {
            adoptRowRetention(transaction, corrections, formerRowRetentionMs);
        } else if (topic.info().hasCorrections()
                && metadata.getTopic(topic.info().id()).info().retentionMs() < formerRowRetentionMs) {
            throw new AdminException(
                    AdminError.Kind.INVALID,
                    "topic " + topic.info().name() + " needs at least retention_ms=" + formerRowRetentionMs
                            + ", since the rows of " + topic.info().rowTopics()
                            + " are wrong without their corrections; lower the retention of those topics, and it follows");
        }
    }

    /** Refuses a size limit for {@code topic} if it has the corrections of rows that still exist. */
    static void requireNoRows(Metadata metadata, Topic topic) {
        if (streamRowTopics(metadata, topic).findAny().isPresent()) {
            throw new AdminException(
                    AdminError.Kind.INVALID,
                    "topic " + topic.info().name() + " takes no retention_bytes, since the rows of "
                            + topic.info().rowTopics()
                            + " are wrong without their corrections; limit those topics, and the corrections expire with their rows");
        }
    }

    /** Gives the corrections {@code topic} the longest retention of its rows, unless it was set to a longer one than {@code formerRowRetentionMs}. */
    private static void adoptRowRetention(Transaction transaction, Topic topic, long formerRowRetentionMs) {
        long retentionMs = findRowRetentionMs(transaction.getMetadata(), topic);
        long oldMs = topic.info().retentionMs();
        if (retentionMs > oldMs || (retentionMs > 0 && oldMs <= formerRowRetentionMs)) {
            TopicOperations.setRetention(transaction, topic.info().name(), retentionMs, null);
        }
    }

    /** 0 if all row topics are deleted. */
    private static long findRowRetentionMs(Metadata metadata, Topic topic) {
        return streamRowTopics(metadata, topic)
                .mapToLong(rows -> rows.info().retentionMs())
                .reduce(0, Math::max);
    }

    /**
     * Deletes the default-named topics of ended jobs whose row topics were all deleted. A consumer would apply one to the rows
     * of a new job with the same names, and it keeps its shards. Deleting it with its rows would fail a client that deletes it next.
     */
    private static void deleteObsoleteTopics(Transaction transaction) {
        Metadata metadata = transaction.getMetadata();
        for (Topic topic : List.copyOf(metadata.getTopics())) {
            Job writer = metadata.findJob(topic.jobId());
            Corrections corrections = writer == null ? null : writer.spec().corrections();
            if (topic.info().hasCorrections()
                    && (writer == null || writer.state().hasEnded())
                    && (corrections == null || !corrections.explicitOutput())
                    && streamRowTopics(metadata, topic).findAny().isEmpty()) {
                transaction.addChange(new Change.DeleteTopic(topic.info().id()));
            }
        }
    }

    /** A job file that names no corrections topic is never refused because of it. */
    private static String chooseUnusedName(Metadata metadata, String defaultName) {
        String name = defaultName;
        for (int number = 2; metadata.findTopic(name) != null; number++) {
            name = defaultName + "-" + number;
        }
        return name;
    }

    private static Stream<Topic> streamRowTopics(Metadata metadata, Topic topic) {
        return topic.info().rowTopics().stream()
                .flatMap(name -> Stream.ofNullable(metadata.findTopic(name)))
                .filter(rows -> rows.jobId() == topic.jobId());
    }
}
