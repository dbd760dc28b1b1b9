package dev.gangway.simulation.fault;

import static dev.gangway.simulation.Invariants.require;
import static dev.gangway.simulation.scenario.Choices.chooseElement;
import static dev.gangway.simulation.scenario.Choices.chooseInt;
import static dev.gangway.simulation.scenario.Choices.choosePercent;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.admin.ShardStatus;
import dev.gangway.protocol.cluster.RecoveryReport.Wait;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.client.AdminSession;
import dev.gangway.simulation.cluster.ConsensusGroup;
import dev.gangway.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The faults that may destroy every copy of acknowledged data, and the oracle for waits. It keeps the intact files, and
 * returns them only when the status asks for them. So a cluster that continues without them fails the clients' checks,
 * and one that waits without a reason fails the liveness checks.
 *
 * <p>Each fault begins in a healthy cluster, and after the time within which a position must be recorded. That excludes
 * the loss that no node can detect.
 */
final class DataLossFaults {
    private static final Logger LOG = LoggerFactory.getLogger(DataLossFaults.class);
    private static final Duration RECORDING_PERIOD = Duration.ofSeconds(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration DETECTION_TIMEOUT = Duration.ofSeconds(10);

    private final SimulatedCluster cluster;
    private final ForeignNodes foreignNodes;
    private final Simulator simulator;
    private final RandomGenerator random;
    private final Map<String, NavigableMap<String, byte[]>> intactFilesByNodeId = new TreeMap<>();
    private final Map<Integer, ShardInfo> damagedShardsById = new HashMap<>();
    private final Map<Integer, List<String>> unwrittenReplicasByShardId = new HashMap<>();
    private final Set<Integer> returnedShardIds = new HashSet<>();
    private final AdminSession approvalSession;
    private final int lastInitialShardId;
    private boolean rolledBack;
    private @Nullable String rollbackWait;

    /** From now on every wait for lost data needs a fault that explains it. */
    DataLossFaults(SimulatedCluster cluster, ForeignNodes foreignNodes) {
        this.foreignNodes = foreignNodes;
        this.cluster = cluster;
        simulator = cluster.getSimulator();
        random = simulator.getRandom();
        approvalSession = new AdminSession(cluster, "approval");
        lastInitialShardId = cluster.refreshTopology().shards().stream()
                .mapToInt(ShardInfo::id)
                .max()
                .orElseThrow();
        pollStatus();
    }

    /**
     * All coordinators restart from an old backup. Later their newest directories return, or the operator approves. Even
     * then no row may be lost or repeated.
     */
    void rollBackCoordinators(boolean approvals) {
        ConsensusGroup consensus = cluster.getConsensus();
        ConsensusGroup.Backup old = consensus.takeBackup();
        simulator.runFor(RECORDING_PERIOD.multipliedBy(2).plusMillis(random.nextInt(1_500)));
        ConsensusGroup.Backup newest = consensus.takeBackup();
        LOG.info("The coordinators restart from old metadata");
        rolledBack = true;
        consensus.restoreBackup(old);
        if (random.nextBoolean()) {
            simulator.getHosts().forEach(SimulatedHost::cutPower);
        }
        simulator.getHosts().stream().filter(host -> !host.isRunning()).forEach(SimulatedHost::restartProcess);
        simulator.runUntil(() -> rollbackWait != null, DETECTION_TIMEOUT);
        long version = cluster.refreshTopology().version();
        simulator.runFor(Duration.ofMillis(random.nextInt(3_000)));
        require(cluster.refreshTopology().version() == version, "waiting coordinators have changed the topology");
        if (approvals) {
            acceptDataLoss();
        } else {
            LOG.info("The coordinators restart from their newest metadata");
            consensus.restoreBackup(newest);
            cluster.getCoordinators().forEach(SimulatedHost::restartProcess);
        }
        simulator.runUntil(() -> rollbackWait == null, DETECTION_TIMEOUT);
        rolledBack = false;
    }

    /** Any number of log nodes restart with damaged files, or an empty or old directory. */
    void damageLogNodes() {
        List<SimulatedHost> hosts = cluster.getLogNodes();
        List<SimulatedDisk.Snapshot> oldDisks =
                hosts.stream().map(host -> host.getDisk().takeSnapshot()).toList();
        simulator.runFor(Duration.ofMillis(random.nextInt(1_500)));
        if (random.nextBoolean()) {
            SimulatedHost lagging = chooseElement(random, hosts);
            LOG.info("{} falls behind", lagging);
            lagging.getDisk().setHung(true);
            simulator.runFor(Duration.ofMillis(random.nextInt(800)));
        }
        hosts.forEach(host -> host.getDisk().setHung(true));
        simulator.runFor(RECORDING_PERIOD);
        for (ShardInfo shard : cluster.refreshTopology().shards()) {
            damagedShardsById.put(shard.id(), shard);
            unwrittenReplicasByShardId.put(
                    shard.id(),
                    shard.replicas().stream()
                            .filter(nodeId -> isReplicaEmpty(nodeId, shard.id()))
                            .toList());
        }
        int damagedPercent = chooseInt(random, 50, 80, 100);
        String prefix = choosePercent(random, 70)
                ? toDirectory(chooseElement(random, cluster.refreshTopology().shards())
                        .id())
                : "";
        for (int index = 0; index < hosts.size(); index++) {
            SimulatedHost host = hosts.get(index);
            if (choosePercent(random, damagedPercent)) {
                host.killProcess();
                damageDisk(host, oldDisks.get(index), prefix);
            }
        }
        for (SimulatedHost host : hosts) {
            host.getDisk().clearFaults();
            if (!host.isRunning()) {
                host.restartProcess();
            }
        }
    }

    /** Files are chosen below {@code prefix}, so that the damage of several nodes often overlaps. */
    private void damageDisk(SimulatedHost host, SimulatedDisk.Snapshot oldDisk, String prefix) {
        SimulatedDisk disk = host.getDisk();
        NavigableMap<String, byte[]> intactFiles = new TreeMap<>();
        disk.listFiles().forEach(path -> intactFiles.put(path, disk.readFile(path)));
        intactFilesByNodeId.put(host.getName(), intactFiles);
        switch (random.nextInt(5)) {
            case 0 -> {
                LOG.info("{} gets an empty directory", host);
                disk.eraseFiles();
            }
            case 1 -> {
                LOG.info("{} gets an old directory", host);
                disk.restoreSnapshot(oldDisk);
            }
            default -> {
                LOG.info("{} gets damaged files", host);
                for (int count = chooseInt(random, 1, 2, 6); count > 0; count--) {
                    List<String> paths = disk.listFiles().stream()
                            .filter(path -> path.startsWith(prefix))
                            .toList();
                    FileDamage.damageRandomFile(disk, paths, random);
                }
            }
        }
    }

    private void pollStatus() {
        simulator.scheduleAction(POLL_INTERVAL, this::pollStatus);
        cluster.chooseAdminEndpoint()
                .<ClusterStatus>sendRequest(
                        POLL_INTERVAL.toMillis(),
                        (service, reply) -> {
                            var unused = service.getClusterStatus().thenAccept(reply);
                        },
                        response -> response.ifPresent(this::checkWaits));
    }

    private void checkWaits(ClusterStatus status) {
        rollbackWait = status.waitingFor();
        require(rollbackWait == null || rolledBack, "the coordinators wait without a rollback: %s", rollbackWait);
        for (ShardStatus shard : status.shards()) {
            if (!shard.waitsFor().needsApproval()) {
                continue;
            }
            if (shard.waitsFor() == Wait.EMPTY_MAJORITY
                    && shard.id() > lastInitialShardId
                    && !damagedShardsById.containsKey(shard.id())) {
                // One empty disk suffices if another replica of the new shard has stored nothing yet. Nothing is lost.
                acceptDataLoss();
                continue;
            }
            ShardInfo damaged = damagedShardsById.get(shard.id());
            List<String> damagedIds = damaged == null
                    ? List.of()
                    : damaged.replicas().stream()
                            .filter(intactFilesByNodeId::containsKey)
                            .toList();
            require(
                    damaged != null
                            && !damagedIds.isEmpty()
                            && damagedIds.size() + countUnwrittenReplicas(shard, damaged) >= damaged.countMajority(),
                    "%s waits for lost data, although only %s were damaged",
                    shard,
                    damagedIds);
            require(shard.detail() != null, "%s does not say why it waits", shard);
            // Files that return to a foreign disk would leave with it.
            if (damagedIds.stream().map(simulator::getHost).noneMatch(foreignNodes::hasForeignDisk)
                    && returnedShardIds.add(shard.id())) {
                LOG.info("The intact files return for {}", shard);
                damagedIds.forEach(nodeId -> returnFiles(nodeId, shard));
            }
        }
    }

    /** Counts the undamaged replicas that have never stored an entry, and equal erased ones after a restart or a disk error. */
    private long countUnwrittenReplicas(ShardStatus shard, ShardInfo damaged) {
        if (shard.waitsFor() != Wait.EMPTY_MAJORITY || shard.id() <= lastInitialShardId) {
            return 0;
        }
        return unwrittenReplicasByShardId.getOrDefault(shard.id(), List.of()).stream()
                .filter(nodeId -> !intactFilesByNodeId.containsKey(nodeId))
                .filter(nodeId -> !cluster.isIntactFounder(nodeId, damaged))
                // The status may be older than the return of the files.
                .filter(nodeId -> returnedShardIds.contains(shard.id()) || isReplicaEmpty(nodeId, shard.id()))
                .count();
    }

    private boolean isReplicaEmpty(String nodeId, int shardId) {
        SimulatedDisk disk = simulator.getHost(nodeId).getDisk();
        return disk.listFiles().stream()
                .filter(path -> path.startsWith(toDirectory(shardId)) && path.endsWith("/log"))
                .allMatch(path -> disk.readFile(path).length == 0);
    }

    private void acceptDataLoss() {
        if (approvalSession.isIdle()) {
            approvalSession.submitCommand(
                    "accept data loss",
                    (service, requestId) -> service.acceptDataLoss(new AdminRequest.AcceptDataLoss(requestId)));
        }
    }

    /** A shard that lacks only sealed segments has kept committing, so it keeps its newer segments. */
    private void returnFiles(String nodeId, ShardStatus shard) {
        SimulatedHost host = simulator.getHost(nodeId);
        String directory = toDirectory(shard.id());
        NavigableMap<String, byte[]> files =
                intactFilesByNodeId.get(nodeId).subMap(directory, true, directory + Character.MAX_VALUE, false);
        host.killProcess();
        if (shard.waitsFor() == Wait.SEALED_SEGMENTS) {
            String lastLog = files.descendingKeySet().stream()
                    .filter(path -> path.endsWith("/log"))
                    .findFirst()
                    .orElse(directory);
            files = files.headMap(lastLog.replaceFirst("log$", ""), false);
        } else {
            host.getDisk().deletePath(directory.replaceFirst("/$", ""));
        }
        files.forEach(host.getDisk()::writeFile);
        // A log node that starts during a step of its clock is outside the guarantees.
        host.setClockOffset(Duration.ZERO);
        host.restartProcess();
    }

    private static String toDirectory(int shardId) {
        return "shards/" + shardId + "/";
    }
}
