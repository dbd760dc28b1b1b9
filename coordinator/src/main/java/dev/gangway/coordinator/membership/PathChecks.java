package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.wire.VersionRange;
import dev.gangway.runtime.Address;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Asks workers to check paths, whether or not they have tasks. It checks nothing before cluster version 8. */
final class PathChecks {
    /** Above the duration of a check that finds packet loss. */
    private static final long TIMEOUT_MS = 750;

    /** A target that answers this leader later may have been down or cut off entirely, which says nothing about the path. */
    private static final long TARGET_REPLY_MS = 200;

    private static final class Check {
        final long id;
        final List<Runnable> completionListeners = new ArrayList<>();
        boolean targetReplied;

        Check(long id) {
            this.id = id;
        }
    }

    private final LeaderClock clock;
    private final MetadataStore store;
    private final Function<String, @Nullable Session> findLiveNode;
    private final BiConsumer<NetworkPath, Boolean> resultListener;
    private final Map<NetworkPath, Check> pendingChecks = new LinkedHashMap<>();
    private long lastCheckId;

    /** {@code resultListener} receives each path with a result, and whether it works. */
    PathChecks(
            LeaderClock clock,
            MetadataStore store,
            Function<String, @Nullable Session> findLiveNode,
            BiConsumer<NetworkPath, Boolean> resultListener) {
        this.clock = clock;
        this.store = store;
        this.findLiveNode = findLiveNode;
        this.resultListener = resultListener;
    }

    /** Runs {@code onCompletion}, possibly within this call, when the check of each path has a result or has timed out. */
    void checkPaths(Collection<NetworkPath> paths, Runnable onCompletion) {
        int[] remainingCount = {1};
        Runnable countDown = () -> {
            if (--remainingCount[0] == 0) {
                onCompletion.run();
            }
        };
        for (NetworkPath path : paths) {
            Check check = pendingChecks.computeIfAbsent(path, this::startCheck);
            if (check != null) {
                remainingCount[0]++;
                check.completionListeners.add(countDown);
            }
        }
        countDown.run();
    }

    void handleResult(Session worker, NodeMessage.PathChecked result) {
        NetworkPath path = new NetworkPath(worker.getNodeId(), result.nodeId());
        Check check = pendingChecks.get(path);
        if (check != null && check.id == result.checkId()) {
            if (result.usable() || check.targetReplied) {
                resultListener.accept(path, result.usable());
            }
            endCheck(path, check);
        }
    }

    private @Nullable Check startCheck(NetworkPath path) {
        Session worker = findLiveNode.apply(path.workerId());
        Session target = findLiveNode.apply(path.targetId());
        if (worker == null
                || target == null
                || worker.equals(target)
                || store.getCommitted().getClusterVersion() < VersionRange.VERSION_8) {
            return null;
        }
        Check check = new Check(++lastCheckId);
        long startMs = clock.getTimeMs();
        worker.sendMessage(new CoordinatorMessage.CheckPath(check.id, target.getNodeId(), getAddress(target)));
        Session.sendProbeUnlessPending(List.of(target), clock.getNanoTime());
        clock.scheduleMs(TARGET_REPLY_MS, () -> check.targetReplied = target.getLiveness().lastReceivedMs >= startMs);
        clock.scheduleMs(TIMEOUT_MS, () -> endCheck(path, check));
        return check;
    }

    private void endCheck(NetworkPath path, Check check) {
        if (pendingChecks.remove(path, check)) {
            check.completionListeners.forEach(Runnable::run);
        }
    }

    private static Address getAddress(Session node) {
        return node instanceof WorkerSession worker
                ? worker.getRegistration().loopAddresses().get(0)
                : ((LogSession) node).getRegistration().address();
    }
}
