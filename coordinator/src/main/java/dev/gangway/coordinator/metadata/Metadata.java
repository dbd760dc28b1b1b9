package dev.gangway.coordinator.metadata;

import static java.util.Objects.requireNonNull;

import dev.gangway.protocol.cluster.MetadataPosition;
import dev.gangway.protocol.cluster.RecordedPosition;
import dev.gangway.protocol.cluster.ShardDeletions;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.log.LogPosition;
import dev.gangway.protocol.wire.VersionRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of the cluster. It changes only through {@link Change}s, deterministically. All values are
 * immutable, and every collection iterates in key order.
 */
public final class Metadata implements JobView {
    private static final int MAX_REMOVED_PROCESS_COUNT = 1_000;

    private final Map<String, WorkerRecord> workers = new TreeMap<>();
    private final Map<String, LogNodeRecord> logNodes = new TreeMap<>();
    private final Map<Integer, ShardInfo> shards = new TreeMap<>();
    private final Map<Integer, Topic> topics = new TreeMap<>();
    private final Map<Long, Job> jobs = new TreeMap<>();
    private final ConsumerGroups consumerGroups = new ConsumerGroups();
    private final Map<String, ExclusionRecord> exclusions = new TreeMap<>();
    private final Set<String> drainedCoordinatorIds = new TreeSet<>();

    /** Oldest first. */
    private final List<RemovedProcess> removedProcesses = new ArrayList<>();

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

    Metadata() {}

    Metadata(Snapshot snapshot) {
        snapshot.workers().forEach(this::putWorker);
        snapshot.logNodes().forEach(this::putLogNode);
        snapshot.shards().forEach(this::putShard);
        snapshot.topics().forEach(this::putTopic);
        snapshot.jobs().forEach(job -> jobs.put(job.id(), job));
        consumerGroups.restoreFrom(snapshot);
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
        drainedCoordinatorIds.addAll(Objects.requireNonNullElse(snapshot.drainedCoordinatorIds(), List.of()));
        removedProcesses.addAll(Objects.requireNonNullElse(snapshot.removedProcesses(), List.of()));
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
                List.copyOf(consumerGroups.listOffsets()),
                consumerGroups.listMemberships(),
                requests.toStored(),
                List.copyOf(exclusions.values()),
                lossRecords.toStored(),
                incidents,
                commandFragments.toStored(),
                servesLookups,
                clusterVersion,
                drainedCoordinatorIds.isEmpty() ? null : List.copyOf(drainedCoordinatorIds),
                removedProcesses.isEmpty() ? null : List.copyOf(removedProcesses));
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

    /** The records of the existing shards that {@code positionsByShardId} raises. */
    public List<RecordedPosition> listAdvancedPositions(Map<Integer, LogPosition> positionsByShardId) {
        List<RecordedPosition> advanced = new ArrayList<>();
        positionsByShardId.forEach((shardId, position) -> {
            RecordedPosition recorded = getLossRecords().getShardPosition(shardId);
            if (findShard(shardId) != null && position.compareTo(recorded.position()) > 0) {
                advanced.add(recorded.withPosition(position));
            }
        });
        return advanced;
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

    @Override
    public Collection<ShardInfo> getShards() {
        return Collections.unmodifiableCollection(shards.values());
    }

    @Override
    public Collection<Topic> getTopics() {
        return Collections.unmodifiableCollection(topics.values());
    }

    @Override
    public Collection<Job> getCopiesAndBootstraps() {
        return Collections.unmodifiableCollection(jobs.values());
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

    @Override
    public @Nullable ShardInfo findShard(int shardId) {
        return shards.get(shardId);
    }

    @Override
    public @Nullable Topic findTopic(int topicId) {
        return topics.get(topicId);
    }

    @Override
    public @Nullable Job findJob(long jobId) {
        return jobs.get(jobId);
    }

    public ConsumerGroups getConsumerGroups() {
        return consumerGroups;
    }

    public RequestRecords getRequests() {
        return requests;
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

    public boolean isCoordinatorDrained(String nodeId) {
        return drainedCoordinatorIds.contains(nodeId);
    }

    void setCoordinatorDrained(String nodeId, boolean drained) {
        if (drained) {
            drainedCoordinatorIds.add(nodeId);
        } else {
            drainedCoordinatorIds.remove(nodeId);
        }
    }

    public boolean isRemoved(RemovedProcess process) {
        return removedProcesses.contains(process);
    }

    void putRemovedProcess(RemovedProcess process) {
        removedProcesses.removeIf(other -> other.nodeId().equals(process.nodeId()));
        removedProcesses.add(process);
        if (removedProcesses.size() > MAX_REMOVED_PROCESS_COUNT) {
            removedProcesses.remove(0);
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
        consumerGroups.removeTopic(topicId);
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
}
