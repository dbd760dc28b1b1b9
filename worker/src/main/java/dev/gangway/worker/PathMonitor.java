package dev.gangway.worker;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.ReachabilityCheck;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Checks the paths to the nodes that a stalled member waits for, and reports those that are broken. A wait alone does
 * not tell a broken path from a saturated node or a lost packet. See journal/decisions/saturation-and-failure.md.
 *
 * <p>Thread ownership: one data loop.
 */
final class PathMonitor {
    /** Beyond the barrier interval. It doubles with each round of checks, since a watermark may be held for a minute. */
    private static final long MIN_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(150);

    private static final long MAX_DELAY_NS = TimeUnit.SECONDS.toNanos(4);

    /** The value of {@link Stall#delayNs} from which a check also fails at severe packet loss: a stall's second round. */
    private static final long LOSS_CHECK_DELAY_NS = 4 * MIN_DELAY_NS;

    /** The time for which one member has had one durable watermark. */
    private static final class Stall {
        final long watermark;
        long nextCheckNs;
        long delayNs = MIN_DELAY_NS;

        Stall(long watermark, long nextCheckNs) {
            this.watermark = watermark;
            this.nextCheckNs = nextCheckNs;
        }
    }

    private final Environment environment;
    private final Consumer<NodeMessage.AttemptReport> reports;
    private final Map<Long, Stall> stallsByAttempt = new HashMap<>();
    private final Map<String, Address> logAddressesById = new HashMap<>();

    PathMonitor(Environment environment, Consumer<NodeMessage.AttemptReport> reports) {
        this.environment = environment;
        this.reports = reports;
    }

    void updateTopology(LogTopology topology) {
        logAddressesById.clear();
        topology.nodes().forEach(node -> logAddressesById.put(node.id(), node.address()));
    }

    /** Called periodically for each member of a job that is not idle. */
    void checkProgress(Deployment deployment, NodeMessage.MemberProgress progress) {
        long nowNs = environment.loop().getNanoTime();
        Stall stall = stallsByAttempt.get(progress.attempt());
        if (stall == null || stall.watermark != progress.durableWatermark()) {
            // A changelog is sent once per commit, so a healthy watermark stands for that long.
            long delayNs =
                    Math.max(MIN_DELAY_NS, TimeUnit.MILLISECONDS.toNanos(3L * deployment.computeEpochIntervalMs() / 2))
                            + TimeUnit.MILLISECONDS.toNanos(deployment.barrierIntervalMs());
            stallsByAttempt.put(progress.attempt(), new Stall(progress.durableWatermark(), nowNs + delayNs));
        } else if (nowNs - stall.nextCheckNs >= 0 && !progress.waitingFor().isEmpty()) {
            stall.delayNs = Math.min(MAX_DELAY_NS, 2 * stall.delayNs);
            stall.nextCheckNs = nowNs + stall.delayNs;
            progress.waitingFor().forEach(nodeId -> checkPath(deployment, nodeId, stall));
        }
    }

    /** Forgets the attempts that have no element in {@code progress}. */
    void retainAttempts(List<NodeMessage.MemberProgress> progress) {
        stallsByAttempt
                .keySet()
                .removeIf(attempt -> progress.stream().noneMatch(member -> member.attempt() == attempt));
    }

    private void checkPath(Deployment deployment, String nodeId, Stall stall) {
        Address address = deployment.members().stream()
                .filter(member -> member.workerId().equals(nodeId))
                .map(Deployment.Member::address)
                .findFirst()
                .orElse(logAddressesById.get(nodeId));
        if (address != null) {
            Consumer<Boolean> callback = reachable -> {
                if (!reachable && stall.equals(stallsByAttempt.get(deployment.attempt()))) {
                    stall.delayNs = MIN_DELAY_NS;
                    reports.accept(new NodeMessage.Unreachable(deployment.attempt(), nodeId));
                }
            };
            if (stall.delayNs < LOSS_CHECK_DELAY_NS) {
                ReachabilityCheck.checkAddress(environment, address, callback);
            } else {
                PacketLossCheck.checkSevereLoss(environment, address, callback);
            }
        }
    }
}
