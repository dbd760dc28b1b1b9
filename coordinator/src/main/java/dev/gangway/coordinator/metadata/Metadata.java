package dev.gangway.coordinator.metadata;

import static java.util.Objects.requireNonNull;

import dev.gangway.protocol.cluster.MetadataPosition;
import dev.gangway.protocol.cluster.ShardDeletions;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.control.GroupMembership;
import dev.gangway.protocol.registry.SchemaRegistry;
import dev.gangway.protocol.wire.VersionRange;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of the cluster. It changes only through {@link Change}s, deterministically. All values are
 * immutable, and every collection iterates in key order.
 */
public final class Metadata {
    private final Map<String, WorkerRecord> workers = new TreeMap<>();
    private final Map<String, LogNodeRecord> logNodes = new TreeMap<>();
    private final Map<Integer, ShardInfo> shards = new TreeMap<>();
    private final Map<Integer, Topic> topics = new TreeMap<>();
    private final Map<Long, Job> jobs = new TreeMap<>();
    private final NavigableMap<String, GroupOffsets> consumerGroups = new TreeMap<>();
    private final GroupMemberships groupMemberships = new GroupMemberships();
    private final Map<String, ExclusionRecord> exclusions = new TreeMap<>();
    private final RequestRecords requests = new RequestRecords();
    private final LossRecords lossRecords = new LossRecords();
    private final CommandFragments commandFragments = new CommandFragments();
    private IncidentHistory incidents = IncidentHistory.EMPTY;
    private @Nullable String clusterId;
    private long lastCommandId;
    private long topologyVersion;
    private long lastAttempt;
    private long lastJobId;
    private int lastTopicId;
    private int lastShardId;
    private int lastBrokerId;
    private boolean servesLookups;
    private int clusterVersion = VersionRange.FIRST_VERSION;
    /** Counted on demand, so that a copy of the metadata stays cheap. */
    private @Nullable Long offsetBytes;

    Metadata() {}

    Metadata(Snapshot snapshot) {
        snapshot.workers().forEach(this::putWorker);
        snapshot.logNodes().forEach(this::putLogNode);
        snapshot.shards().forEach(this::putShard);
        snapshot.topics().forEach(this::putTopic);
        snapshot.jobs().forEach(job -> jobs.put(job.id(), job));
        snapshot.consumerGroups().forEach(group -> consumerGroups.put(group.name(), group));
        snapshot.groupMemberships().forEach(this::putGroupMembership);
        requests.restoreFrom(snapshot.requests());
        snapshot.exclusions().forEach(this::putExclusion);
        if (snapshot.lossRecords() != null) {
            lossRecords.restoreFrom(snapshot.lossRecords());
        }
        incidents = snapshot.incidents();
        commandFragments.restoreFrom(snapshot.commandFragments());
        clusterId = snapshot.clusterId();
        lastCommandId = snapshot.lastCommandId();
        topologyVersion = snapshot.topologyVersion();
        lastAttempt = snapshot.lastAttempt();
        lastJobId = snapshot.lastJobId();
        lastTopicId = snapshot.lastTopicId();
        lastShardId = snapshot.lastShardId();
        lastBrokerId = snapshot.lastBrokerId();
        servesLookups = snapshot.servesLookups();
        raiseClusterVersion(snapshot.clusterVersion());
    }

    Snapshot toSnapshot() {
        return new Snapshot(
                clusterId,
                lastCommandId,
                topologyVersion,
                lastAttempt,
                lastJobId,
                lastTopicId,
                lastShardId,
                lastBrokerId,
                List.copyOf(workers.values()),
                List.copyOf(logNodes.values()),
                List.copyOf(shards.values()),
                List.copyOf(topics.values()),
                List.copyOf(jobs.values()),
                List.copyOf(consumerGroups.values()),
                groupMemberships.toSnapshot(),
                requests.toStored(),
                List.copyOf(exclusions.values()),
                lossRecords.toStored(),
                incidents,
                commandFragments.toStored(),
                servesLookups,
                clusterVersion);
    }

    /** Returns false, and changes nothing, if {@code command} was decided on another state. */
    boolean applyCommand(Command command) {
        if (command.previousId() != lastCommandId) {
            return false;
        }
        command.changes().forEach(change -> change.applyTo(this));
        lastCommandId = command.id();
        lossRecords.setHistory(lossRecords.getHistory().countCommand());
        return true;
    }

    CommandFragments getCommandFragments() {
        return commandFragments;
    }

    long getLastCommandId() {
        return lastCommandId;
    }

    /** Null until the first leader has initialized the cluster. */
    public @Nullable String getClusterId() {
        return clusterId;
    }

    /** Increases with each change of a log node, shard, topic or attempt. */
    public long getTopologyVersion() {
        return topologyVersion;
    }

    public LossRecords getLossRecords() {
        return lossRecords;
    }

    public IncidentHistory getIncidents() {
        return incidents;
    }

    void setIncidents(IncidentHistory newIncidents) {
        incidents = newIncidents;
    }

    /** Whether any worker has ever been given the routes for lookups. */
    public boolean servesLookups() {
        return servesLookups;
    }

    void recordLookupUse() {
        servesLookups = true;
    }

    /** No message and no stored record may need a later one. */
    public int getClusterVersion() {
        return clusterVersion;
    }

    void raiseClusterVersion(int version) {
        if (version > VersionRange.SUPPORTED.max()) {
            throw new IllegalStateException(
                    "this coordinator cannot run: " + VersionRange.SUPPORTED.describeMismatch(version));
        }
        clusterVersion = Math.max(clusterVersion, version);
    }

    public long getLastAttempt() {
        return lastAttempt;
    }

    public long getNextJobId() {
        return lastJobId + 1;
    }

    public int getNextTopicId() {
        return lastTopicId + 1;
    }

    public int getNextShardId() {
        return lastShardId + 1;
    }

    public int getNextBrokerId() {
        return lastBrokerId + 1;
    }

    public Collection<WorkerRecord> getWorkers() {
        return Collections.unmodifiableCollection(workers.values());
    }

    public Collection<LogNodeRecord> getLogNodes() {
        return Collections.unmodifiableCollection(logNodes.values());
    }

    public Collection<ExclusionRecord> getExclusions() {
        return Collections.unmodifiableCollection(exclusions.values());
    }

    public @Nullable ExclusionRecord findExclusion(String nodeId) {
        return exclusions.get(nodeId);
    }

    public Collection<ShardInfo> getShards() {
        return Collections.unmodifiableCollection(shards.values());
    }

    public Collection<Topic> getTopics() {
        return Collections.unmodifiableCollection(topics.values());
    }

    /** The submitted jobs, in submission order, each as its first copy. */
    public Collection<Job> getJobs() {
        return getCopies().stream().filter(job -> job.findCopyIndex() == 0).toList();
    }

    /** Every copy of the submitted jobs. Each takes its own slots. */
    public Collection<Job> getCopies() {
        return jobs.values().stream()
                .filter(job -> job.definition().parentId() == 0)
                .toList();
    }

    /** The one or two copies of {@code job}, by index. */
    public List<Job> listCopies(Job job) {
        return jobs.values().stream()
                .filter(copy -> copy.firstCopyId() == job.firstCopyId())
                .toList();
    }

    public @Nullable Job findOtherCopy(Job job) {
        return listCopies(job).stream()
                .filter(copy -> copy.id() != job.id())
                .findFirst()
                .orElse(null);
    }

    /** The copy whose commit the next attempt of either one starts from. */
    public Job findNewestCopy(Job job) {
        return Collections.max(listCopies(job), Job.COMMIT_ORDER);
    }

    /** The first copy of {@code job} that holds slots, if any does. */
    public @Nullable Job findActiveCopy(Job job) {
        return listCopies(job).stream()
                .filter(copy -> copy.state().occupiesSlots())
                .findFirst()
                .orElse(null);
    }

    /** The copies, and the jobs that bootstrap added stages. Those run in their parents' slots. */
    public Collection<Job> getCopiesAndBootstraps() {
        return Collections.unmodifiableCollection(jobs.values());
    }

    /** A job has several bootstraps only during a switch, and no stage is in more than one. */
    public List<Job> listBootstraps(Job parent) {
        return jobs.values().stream()
                .filter(job -> job.definition().parentId() == parent.firstCopyId())
                .toList();
    }

    /** The stored answers of the job's registry. A bootstrap shares those of its parent. */
    public @Nullable SchemaRegistry findRegistry(Job job) {
        long parentId = job.definition().parentId();
        return (parentId == 0 ? job : getJob(parentId))
                .spec()
                .source()
                .decoding()
                .registry();
    }

    /** Every output has its rows up to it. A stage that is added again lacks rows below the watermark that the job has published. */
    public long findCompleteWatermark(Job job) {
        return job.limitToBootstrappedRows(job.progress().visibleWatermark(), listBootstraps(job));
    }

    /** The outputs that other jobs read have every row up to this watermark. No job reads a topic during its bootstrap. */
    public long findReadableWatermark(Job writer) {
        return Math.max(
                writer.progress().visibleWatermark(), findNewestCopy(writer).findRowWatermark());
    }

    /** The append time that the input of {@code job} has reached. That of an output topic follows its writer's watermark. */
    public long findInputTimeMs(Job job, long wallClockMs) {
        Topic input = findTopic(job.definition().inputTopicId());
        Job writer = input == null ? null : findJob(input.jobId());
        return writer == null ? wallClockMs : Math.min(wallClockMs, findReadableWatermark(writer));
    }

    /** The fence that the job's attempts write with. */
    public Fence findFence(Job job) {
        return job.definition().parentId() == 0
                ? job.fence()
                : getJob(job.definition().parentId()).fence();
    }

    public Collection<GroupOffsets> getConsumerGroups() {
        return Collections.unmodifiableCollection(consumerGroups.values());
    }

    public @Nullable WorkerRecord findWorker(String nodeId) {
        return workers.get(nodeId);
    }

    public @Nullable LogNodeRecord findLogNode(String nodeId) {
        return logNodes.get(nodeId);
    }

    public LogNodeRecord getLogNode(String nodeId) {
        return requireNonNull(logNodes.get(nodeId), nodeId);
    }

    public @Nullable ShardInfo findShard(int shardId) {
        return shards.get(shardId);
    }

    public ShardInfo getShard(int shardId) {
        return requireNonNull(shards.get(shardId));
    }

    public @Nullable Topic findTopic(int topicId) {
        return topics.get(topicId);
    }

    public Topic getTopic(int topicId) {
        return requireNonNull(topics.get(topicId));
    }

    /** Finds an input or output topic. */
    public @Nullable Topic findCorrectionsTopic(long jobId) {
        return getTopics().stream()
                .filter(topic -> topic.jobId() == jobId && topic.info().hasCorrections())
                .findFirst()
                .orElse(null);
    }

    public @Nullable Topic findTopic(String name) {
        for (Topic topic : topics.values()) {
            if (topic.info().kind() != TopicKind.CHANGELOG
                    && topic.info().name().equals(name)) {
                return topic;
            }
        }
        return null;
    }

    public @Nullable Job findJob(long jobId) {
        return jobs.get(jobId);
    }

    public Job getJob(long jobId) {
        return requireNonNull(jobs.get(jobId));
    }

    /** Finds the most recently submitted job with this name. */
    public @Nullable Job findJob(String name) {
        Job newest = null;
        for (Job job : getJobs()) {
            if (job.spec().name().equals(name)) {
                newest = job;
            }
        }
        return newest;
    }

    public @Nullable GroupOffsets findConsumerGroup(String name) {
        return consumerGroups.get(name);
    }

    /** The first {@code maxCount} groups after {@code previousName} that have offsets or members, in order. */
    public List<String> listGroupNames(String previousName, int maxCount) {
        return Stream.concat(
                        consumerGroups.tailMap(previousName, false).keySet().stream()
                                .limit(maxCount),
                        groupMemberships.getGroupNames().stream().filter(name -> name.compareTo(previousName) > 0))
                .distinct()
                .sorted()
                .limit(maxCount)
                .toList();
    }

    public @Nullable GroupMembership findGroupMembership(String name) {
        return groupMemberships.findMembership(name);
    }

    long countOffsetBytes() {
        if (offsetBytes == null) {
            offsetBytes = consumerGroups.values().stream()
                    .mapToLong(GroupOffsets::estimateBytes)
                    .sum();
        }
        return offsetBytes;
    }

    long countMembershipBytes() {
        return groupMemberships.getTotalBytes();
    }

    public RequestRecords getRequests() {
        return requests;
    }

    /** The slots that tasks hold on each worker that has any. */
    public Map<String, Integer> countUsedSlots() {
        Map<String, Integer> usedSlots = new TreeMap<>();
        for (Job job : getCopies()) {
            TaskGroup group = job.findActiveGroup();
            if (group != null) {
                group.countTasksByWorker().forEach((id, count) -> usedSlots.merge(id, count, Integer::sum));
            }
        }
        return usedSlots;
    }

    void initializeCluster(String newClusterId) {
        clusterId = newClusterId;
        topologyVersion++;
    }

    void beginTerm(long termId) {
        if (lossRecords.getPosition().termNumber() == 0) {
            // Earlier releases recorded no deletions, and skipped no shard id.
            lossRecords.setDeletions(ShardDeletions.NONE);
            IntStream.rangeClosed(1, lastShardId)
                    .filter(id -> !shards.containsKey(id))
                    .forEach(this::deleteShard);
        }
        lossRecords.setHistory(lossRecords.getHistory().beginTerm(termId));
    }

    void endRollback(long termNumber, int skippedIdCount, List<MetadataPosition> acceptedTerms) {
        lossRecords.setRollback(null);
        lossRecords.setHistory(lossRecords.getHistory().restartAt(termNumber, acceptedTerms));
        lossRecords.recordServing();
        shards.replaceAll((id, shard) -> shard.withLeaderEpoch(shard.leaderEpoch() + skippedIdCount));
        topologyVersion += skippedIdCount;
        lastAttempt += skippedIdCount;
        lastJobId += skippedIdCount;
        lastTopicId = Math.addExact(lastTopicId, skippedIdCount);
        lastShardId = Math.addExact(lastShardId, skippedIdCount);
    }

    private void deleteShard(int shardId) {
        shards.remove(shardId);
        lossRecords.recordShardDeletion(shardId);
    }

    void putWorker(WorkerRecord worker) {
        workers.put(worker.id(), worker);
    }

    void putLogNode(LogNodeRecord node) {
        logNodes.put(node.id(), node);
        lastBrokerId = Math.max(lastBrokerId, node.info().brokerId());
        topologyVersion++;
    }

    void deleteNode(String nodeId) {
        workers.remove(nodeId);
        if (logNodes.remove(nodeId) != null) {
            topologyVersion++;
        }
    }

    void putExclusion(ExclusionRecord exclusion) {
        exclusions.put(exclusion.nodeId(), exclusion);
    }

    void deleteExclusion(String nodeId) {
        exclusions.remove(nodeId);
    }

    void putShard(ShardInfo shard) {
        ShardInfo previous = shards.put(shard.id(), shard);
        if (previous != null) {
            lossRecords.setDeletions(lossRecords.getDeletions().applyPlacement(previous, shard));
        }
        lastShardId = Math.max(lastShardId, shard.id());
        topologyVersion++;
    }

    void putTopic(Topic topic) {
        topics.put(topic.info().id(), topic);
        lastTopicId = Math.max(lastTopicId, topic.info().id());
        topologyVersion++;
    }

    void deleteTopic(int topicId) {
        Set<Integer> unusedShardIds = new HashSet<>(getTopic(topicId).info().shardIds());
        topics.remove(topicId);
        topics.values().forEach(topic -> topic.info().shardIds().forEach(unusedShardIds::remove));
        unusedShardIds.forEach(this::deleteShard);
        consumerGroups.replaceAll((name, group) -> group.removeTopic(topicId));
        consumerGroups.values().removeIf(group -> group.offsets().isEmpty());
        offsetBytes = null;
        topologyVersion++;
    }

    void putJob(Job job) {
        jobs.put(job.id(), job);
        Job other = findOtherCopy(job);
        if (other != null) {
            jobs.put(other.id(), other.followCopy(job));
        }
        requests.handleJobChange(job);
        lastJobId = Math.max(lastJobId, job.id());
    }

    /** Changes the copies at once, so that neither takes over the other's former commit. */
    void replaceCopies(Job job, UnaryOperator<Job> replacement) {
        listCopies(job).forEach(copy -> jobs.put(copy.id(), replacement.apply(copy)));
    }

    void deleteJob(long jobId) {
        Job deleted = jobs.get(jobId);
        if (deleted != null && deleted.findCopyIndex() > 0) {
            // The sum over the copies is a metrics counter, which must not decrease.
            jobs.computeIfPresent(
                    deleted.firstCopyId(),
                    (id, first) -> first.addRestartCount(deleted.history().restartCount()));
        }
        jobs.values().removeIf(job -> job.id() == jobId || job.firstCopyId() == jobId);
        requests.handleJobDeletion(jobId);
        topologyVersion++;
    }

    void advanceTopologyVersion() {
        topologyVersion++;
    }

    long allocateAttempt() {
        topologyVersion++;
        return ++lastAttempt;
    }

    void commitOffsets(GroupOffsets update) {
        GroupOffsets current =
                consumerGroups.getOrDefault(update.name(), new GroupOffsets(update.name(), 0, List.of()));
        GroupOffsets merged = current.mergeOffsets(update);
        updateOffsetBytes(consumerGroups.put(update.name(), merged), merged);
    }

    void resetOffsets() {
        consumerGroups.replaceAll((name, group) -> group.resetOffsets());
    }

    void deleteConsumerGroup(String name) {
        updateOffsetBytes(consumerGroups.remove(name), null);
    }

    private void updateOffsetBytes(@Nullable GroupOffsets removed, @Nullable GroupOffsets added) {
        if (offsetBytes != null) {
            offsetBytes +=
                    (added == null ? 0 : added.estimateBytes()) - (removed == null ? 0 : removed.estimateBytes());
        }
    }

    void putGroupMembership(String name, GroupMembership membership) {
        groupMemberships.putMembership(name, membership);
    }
}
