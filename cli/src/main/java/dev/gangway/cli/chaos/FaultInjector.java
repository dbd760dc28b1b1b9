package dev.gangway.cli.chaos;

import static java.util.Objects.requireNonNull;

import dev.gangway.cli.command.Polling;
import dev.gangway.cli.demo.VerifiedRun;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.NodeStatus.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Applies planned faults to the processes and data directories of a local cluster. */
final class FaultInjector {
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

    private final VerifiedRun run;
    private final Random random;
    private final DiskFaults diskFaults;
    private final Map<String, ProcessHandle> processes = new TreeMap<>();

    private record Step(long timeMs, PlannedFault fault, NodeStatus node, boolean endsFault) {}

    /** Takes the backups for the first faults with an older data directory. All nodes must be running. */
    FaultInjector(VerifiedRun run, long seed) throws IOException {
        this.run = run;
        random = new Random(seed);
        diskFaults = new DiskFaults(seed, run.getDirectory().resolve("backups"));
        for (NodeStatus node : run.getClient().getClusterStatus().nodes()) {
            processes.put(node.id(), run.getCluster().findProcess(node.id()).orElseThrow());
            if (node.role() != NodeRole.WORKER) {
                sendSignal("STOP", node.id());
                diskFaults.createBackup(run.getCluster().getDataDirectory(node.id()));
                sendSignal("CONT", node.id());
            }
        }
    }

    /** Returns when every fault has ended, with all processes running again. */
    void injectFaults(List<PlannedFault> faults, ClusterStatus status) throws IOException {
        List<NodeStatus> rankedNodes = rankNodes(status);
        List<Step> steps = new ArrayList<>();
        for (PlannedFault fault : faults) {
            NodeStatus node = rankedNodes.stream()
                    .filter(candidate -> candidate.role() == fault.role())
                    .toList()
                    .get(fault.rank());
            steps.add(new Step(fault.startMs(), fault, node, false));
            steps.add(new Step(fault.endMs(), fault, node, true));
        }
        steps.sort(Comparator.comparingLong(Step::timeMs));
        long startNs = System.nanoTime();
        long startMs = System.currentTimeMillis();
        for (Step step : steps) {
            LockSupport.parkNanos(startNs + TimeUnit.MILLISECONDS.toNanos(step.timeMs()) - System.nanoTime());
            if (step.endsFault()) {
                endFault(step.fault().kind(), step.node().id());
                if (step.node().role() == NodeRole.LOG) {
                    run.recordOutage(
                            step.fault().kind() == PlannedFault.Kind.PAUSE,
                            startMs + step.fault().startMs());
                }
            } else {
                startFault(step.fault().kind(), step.node());
            }
        }
    }

    void requireAllRunning() {
        processes.keySet().forEach(this::requireRunning);
    }

    private void requireRunning(String nodeId) {
        if (!getProcess(nodeId).isAlive()) {
            throw CommandException.createFailure(nodeId + " exited by itself; see its log");
        }
    }

    /** Leaders and workers with tasks come first. Equal nodes are in a seeded order. */
    private List<NodeStatus> rankNodes(ClusterStatus status) {
        List<NodeStatus> nodes = new ArrayList<>(status.nodes());
        Collections.shuffle(nodes, random);
        nodes.sort(Comparator.comparing(node -> !isActive(node)));
        return nodes;
    }

    private static boolean isActive(NodeStatus node) {
        return node.leader() || node.ledShardCount() > 0 || node.usedSlotCount() > 0;
    }

    private void startFault(PlannedFault.Kind kind, NodeStatus node) throws IOException {
        requireRunning(node.id());
        if (kind == PlannedFault.Kind.PAUSE) {
            sendSignal("STOP", node.id());
        } else {
            getProcess(node.id()).destroyForcibly();
        }
        String leaderNote = isActive(node) && node.role() != NodeRole.WORKER ? " (leader)" : "";
        run.printStep("  %s%s: %s", node.id(), leaderNote, kind.startDescription);
    }

    private void endFault(PlannedFault.Kind kind, String nodeId) throws IOException {
        String detail = "";
        if (kind == PlannedFault.Kind.PAUSE) {
            sendSignal("CONT", nodeId);
        } else {
            if (!Polling.waitUntil(() -> !getProcess(nodeId).isAlive(), EXIT_TIMEOUT)) {
                throw CommandException.createFailure(nodeId + " is still running after SIGKILL");
            }
            Path dataDirectory = run.getCluster().getDataDirectory(nodeId);
            detail = diskFaults.applyFault(kind, dataDirectory);
            processes.put(nodeId, run.getCluster().spawnNode(nodeId));
        }
        run.printStep("  %s: %s%s", nodeId, kind.endDescription, detail);
    }

    /** The JDK sends only SIGTERM and SIGKILL. */
    private void sendSignal(String signal, String nodeId) throws IOException {
        String command = "kill -" + signal + " " + getProcess(nodeId).pid();
        if (new ProcessBuilder("sh", "-c", command).start().onExit().join().exitValue() != 0) {
            throw CommandException.createFailure("could not send SIG" + signal + " to " + nodeId);
        }
    }

    private ProcessHandle getProcess(String nodeId) {
        return requireNonNull(processes.get(nodeId));
    }
}
