package dev.gangway.coordinator.metadata;

import static java.util.Objects.requireNonNull;

import dev.gangway.protocol.admin.Succession;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.registry.SchemaRegistry;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the jobs of the {@link Metadata}, and how their copies, bootstraps and readers relate. */
public interface JobView extends TopicView {
    /** The copies, and the jobs that bootstrap added stages. Those run in their parents' slots. */
    Collection<Job> getCopiesAndBootstraps();

    @Nullable
    Job findJob(long jobId);

    default Job getJob(long jobId) {
        return requireNonNull(findJob(jobId));
    }

    /** Finds the most recently submitted job with this name. */
    default @Nullable Job findJob(String name) {
        Job newest = null;
        for (Job job : getJobs()) {
            if (job.spec().name().equals(name)) {
                newest = job;
            }
        }
        return newest;
    }

    /** The submitted jobs, in submission order, each as its first copy. */
    default Collection<Job> getJobs() {
        return getCopies().stream().filter(job -> job.findCopyIndex() == 0).toList();
    }

    /** Every copy of the submitted jobs. Each takes its own slots. */
    default Collection<Job> getCopies() {
        return getCopiesAndBootstraps().stream()
                .filter(job -> job.definition().parentId() == 0)
                .toList();
    }

    /** The one or two copies of {@code job}, by index. */
    default List<Job> listCopies(Job job) {
        return getCopiesAndBootstraps().stream()
                .filter(copy -> copy.firstCopyId() == job.firstCopyId())
                .toList();
    }

    default @Nullable Job findOtherCopy(Job job) {
        return listCopies(job).stream()
                .filter(copy -> copy.id() != job.id())
                .findFirst()
                .orElse(null);
    }

    /** The copy whose commit the next attempt of either one starts from. */
    default Job findNewestCopy(Job job) {
        return Collections.max(listCopies(job), Job.COMMIT_ORDER);
    }

    /** The first copy of {@code job} that holds slots, if any does. */
    default @Nullable Job findActiveCopy(Job job) {
        return listCopies(job).stream()
                .filter(copy -> copy.state().occupiesSlots())
                .findFirst()
                .orElse(null);
    }

    /** The job that writes the topic, if any does. */
    default @Nullable Job findWriter(int topicId) {
        Topic topic = findTopic(topicId);
        return topic == null ? null : findJob(topic.jobId());
    }

    /** The jobs that {@code job} has replaced, newest first, as far as their records are kept. */
    default List<Job> listPredecessors(Job job) {
        Succession succession = job.lineage().predecessor();
        return succession == null
                ? List.of()
                : getJobs().stream()
                        .filter(other -> succession.equals(other.lineage().successor()))
                        .flatMap(other -> Stream.concat(Stream.of(other), listPredecessors(other).stream()))
                        .toList();
    }

    /** The job that a user has submitted, or else its oldest successor whose record is kept. */
    default Job findOriginalJob(Job job) {
        List<Job> predecessors = listPredecessors(job);
        return predecessors.isEmpty() ? job : predecessors.get(predecessors.size() - 1);
    }

    /** No stage is in more than one. */
    default List<Job> listBootstraps(Job parent) {
        return getCopiesAndBootstraps().stream()
                .filter(job -> job.definition().parentId() == parent.firstCopyId())
                .toList();
    }

    /** The stored answers of the job's registry. A bootstrap shares those of its parent. */
    default @Nullable SchemaRegistry findRegistry(Job job) {
        long parentId = job.definition().parentId();
        return (parentId == 0 ? job : getJob(parentId))
                .spec()
                .source()
                .decoding()
                .registry();
    }

    /** The fence that the job's attempts write with. */
    default Fence findFence(Job job) {
        return job.definition().parentId() == 0
                ? job.fence()
                : getJob(job.definition().parentId()).fence();
    }

    /** Every output has its rows up to it. A stage that is added again lacks rows below the watermark that the job has published. */
    default long findCompleteWatermark(Job job) {
        return BootstrapProgress.limitToBootstrappedRows(job, job.progress().visibleWatermark(), listBootstraps(job));
    }

    /** The outputs that other jobs read have every row up to this watermark. No job reads a topic during its bootstrap. */
    default long findReadableWatermark(Job writer) {
        return Math.max(
                writer.progress().visibleWatermark(), findNewestCopy(writer).findRowWatermark());
    }

    /** Whether a successor has yet to write rows that its predecessors' topics may have. Their last fences find the end of those. */
    default boolean isBehindPredecessors(Job writer) {
        return listPredecessors(writer).stream().anyMatch(predecessor -> {
            Long fencedWatermark = predecessor.fence().endWatermark();
            long endWatermark = fencedWatermark != null
                    ? Math.max(fencedWatermark, findReadableWatermark(predecessor))
                    : requireNonNull(predecessor.lineage().successor()).overlapUntilMs();
            return findReadableWatermark(writer) < Watermarks.toReported(endWatermark);
        });
    }

    /** Whether a bootstrap of {@code writer} has yet to write rows to the topic, which may be below the writer's watermark. */
    default boolean isBootstrappingTopic(Job writer, int topicId) {
        return !writer.state().hasEnded()
                && writer.listAllStages().stream()
                        .anyMatch(stage -> stage.bootstrapping() && stage.outputTopicId() == topicId);
    }

    /**
     * Whether {@code job} is a successor that must not start yet. Its input is a removed topic that is being computed again, or it is a
     * backfill and must not take its end offsets yet.
     */
    default boolean awaitsWriter(Job job) {
        Job writer = findWriter(job.definition().inputTopicId());
        return job.lineage().predecessor() != null
                && job.findCommittedEpoch().checkpoints().isEmpty()
                && writer != null
                && (isBootstrappingTopic(writer, job.definition().inputTopicId())
                        || (job.spec().source().mode() == JobSpec.Mode.BACKFILL && isBehindPredecessors(writer)));
    }

    /** The append time that the input of {@code job} has reached. That of an output topic follows its writer's watermark. */
    default long findInputTimeMs(Job job, long wallClockMs) {
        Topic input = findTopic(job.definition().inputTopicId());
        Job writer = input == null ? null : findJob(input.jobId());
        return writer == null ? wallClockMs : Math.min(wallClockMs, findReadableWatermark(writer));
    }

    /** The slots that tasks hold on each worker that has any. */
    default Map<String, Integer> countUsedSlots() {
        Map<String, Integer> usedSlots = new TreeMap<>();
        for (Job job : getCopies()) {
            TaskGroup group = job.findActiveGroup();
            if (group != null) {
                group.countTasksByWorker().forEach((id, count) -> usedSlots.merge(id, count, Integer::sum));
            }
        }
        return usedSlots;
    }
}
