package dev.gangway.coordinator.topic;

import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.protocol.admin.OutputSchemas;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Corrections;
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
        if (spec.windows().isEmpty()) {
            return spec;
        }
        Metadata metadata = transaction.getMetadata();
        Corrections corrections = Objects.requireNonNullElse(
                spec.corrections(), Corrections.createDefault(spec.name(), spec.deduplicate()));
        Topic topic = metadata.findTopic(corrections.outputTopic());
        if (topic == null || topic.jobId() != jobId || !topic.info().hasCorrections()) {
            if (!corrections.explicitOutput()) {
                corrections = corrections.replaceOutputTopic(chooseUnusedName(transaction, corrections.outputTopic()));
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
                        spec.windows().stream().map(JobSpec.Window::outputTopic))
                .distinct()
                .toList();
        if (!rowTopics.equals(topic.info().rowTopics())) {
            transaction.addChange(
                    new Change.PutTopic(topic.replaceInfo(topic.info().replaceRowTopics(rowTopics))));
            adoptRowRetention(transaction, metadata.getTopic(topic.info().id()));
        }
        return spec.replaceCorrections(corrections);
    }

    /** Gives the corrections {@code topic} the longest retention of its rows. */
    static void adoptRowRetention(Transaction transaction, Topic topic) {
        streamRowTopics(transaction.getMetadata(), topic)
                .mapToLong(rows -> rows.info().retentionMs())
                .max()
                .ifPresent(retentionMs ->
                        TopicOperations.setRetention(transaction, topic.info().name(), retentionMs, null));
    }

    /** A topic that the job file does not name is deleted with the job's last other topic, since it would keep their shards. */
    static void deleteRemainingTopic(Transaction transaction, long jobId) {
        Metadata metadata = transaction.getMetadata();
        Job job = metadata.findJob(jobId);
        Corrections corrections = job == null ? null : job.spec().corrections();
        List<Topic> outputs = metadata.getTopics().stream()
                .filter(topic -> topic.jobId() == jobId && topic.info().kind() == TopicKind.OUTPUT)
                .toList();
        if (outputs.size() == 1
                && isObsolete(metadata, outputs.get(0))
                && (corrections == null || !corrections.explicitOutput())) {
            transaction.addChange(new Change.DeleteTopic(outputs.get(0).info().id()));
        }
    }

    /**
     * A job file that names no corrections topic is never refused because of it. Such a topic is replaced if its job has
     * ended and all of its rows were deleted, since a consumer would otherwise apply it to the new job's rows.
     */
    private static String chooseUnusedName(Transaction transaction, String defaultName) {
        Metadata metadata = transaction.getMetadata();
        for (int number = 1; ; number++) {
            String name = number == 1 ? defaultName : defaultName + "-" + number;
            Topic existing = metadata.findTopic(name);
            if (existing != null && isObsolete(metadata, existing)) {
                transaction.addChange(new Change.DeleteTopic(existing.info().id()));
            }
            if (metadata.findTopic(name) == null) {
                return name;
            }
        }
    }

    private static boolean isObsolete(Metadata metadata, Topic topic) {
        Job writer = metadata.findJob(topic.jobId());
        return topic.info().hasCorrections()
                && (writer == null || writer.state().hasEnded())
                && streamRowTopics(metadata, topic).findAny().isEmpty();
    }

    private static Stream<Topic> streamRowTopics(Metadata metadata, Topic topic) {
        return topic.info().rowTopics().stream()
                .flatMap(name -> Stream.ofNullable(metadata.findTopic(name)))
                .filter(rows -> rows.jobId() == topic.jobId());
    }
}
