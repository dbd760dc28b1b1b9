package dev.gangway.log.replication;

import dev.gangway.log.partition.ShardStore;
import dev.gangway.log.storage.ShardFiles;
import dev.gangway.log.storage.ShardLog;
import dev.gangway.protocol.cluster.RecoveryReport.Wait;
import dev.gangway.protocol.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a loaded replica complete. Side by side it runs a {@link Scrubber}, a {@link GapRepair} while the log has gaps, and a {@link
 * SegmentRepair} of one segment in which a read found damage. It remembers what could not be repaired.
 */
final class RepairScheduler implements SegmentRepair.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(RepairScheduler.class);
    private static final long RETRY_DELAY_MS = 1_000;

    /** After every voter has answered, only restored files can help. */
    private static final long LOST_RETRY_DELAY_MS = 5_000;

    private final LocalNode node;
    private final Supplier<ShardInfo> shard;
    private final ShardFiles files;
    private final ShardStore store;
    private final Scrubber scrubber;
    private final Set<Long> requestedBases = new LinkedHashSet<>();
    private final Map<Long, FailedRepair> failuresByBase = new TreeMap<>();
    private @Nullable SegmentRepair repair;
    private @Nullable PeerReader peers;
    private @Nullable GapRepair gapRepair;
    private @Nullable FailedRepair gapFailure;
    private long gapReadNs;
    private boolean gapRead;

    private record FailedRepair(SegmentRepair.Failure failure, long timeNs) {}

    RepairScheduler(LocalNode node, Supplier<ShardInfo> shard, ShardFiles files, ShardStore store) {
        this.node = node;
        this.shard = shard;
        this.files = files;
        this.store = store;
        scrubber = new Scrubber(node, files, store);
    }

    void requestRepair(long base) {
        if (!failuresByBase.containsKey(base) && (repair == null || repair.getBase() != base)) {
            requestedBases.add(base);
            startNextRepair();
        }
    }

    void handleGapRead() {
        gapRead = true;
        gapReadNs = node.getNanoTime();
    }

    void handleTick() {
        scrubber.handleTick();
        if (peers != null) {
            peers.handleTick();
        }
        failuresByBase.keySet().removeIf(base -> !store.getLog().containsPosition(base));
        failuresByBase.forEach((base, failed) -> {
            if (repair == null && isRetryDue(failed)) {
                requestedBases.add(base);
            }
        });
        startNextRepair();
        maintainGapRepair();
    }

    boolean isIdle() {
        return repair == null && gapRepair == null && requestedBases.isEmpty() && getMissingBytes() == 0;
    }

    private boolean isRetryDue(FailedRepair failed) {
        return node.getElapsedMs(failed.timeNs)
                >= (failed.failure.silentVoters().isEmpty() ? LOST_RETRY_DELAY_MS : RETRY_DELAY_MS);
    }

    private void startNextRepair() {
        ShardLog log = store.getLog();
        while (repair == null && !requestedBases.isEmpty()) {
            long base = requestedBases.iterator().next();
            requestedBases.remove(base);
            if (log.containsPosition(base)) {
                peers = new PeerReader(node, shard.get());
                long end = Math.min(log.findSegmentEnd(base), log.getSyncedPosition());
                repair = new SegmentRepair(
                        files, store, peers, node.getBudgets().getSegmentCopies(), base, end, position -> false, this);
                repair.start();
            }
        }
    }

    @Override
    public void onProgress(int byteCount, Runnable next) {
        next.run();
    }

    @Override
    public void onFinished(SegmentRepair.@Nullable Failure failure) {
        if (repair != null && failure == null) {
            failuresByBase.remove(repair.getBase());
        } else if (repair != null && failure != null) {
            failuresByBase.put(repair.getBase(), recordFailure(failure, failuresByBase.get(repair.getBase())));
        }
        closeRepair();
        startNextRepair();
    }

    private FailedRepair recordFailure(SegmentRepair.Failure failure, @Nullable FailedRepair previous) {
        if (previous == null || !previous.failure.equals(failure)) {
            LOGGER.error("Cannot repair {}: {}", files, describeFailure(failure));
        }
        return new FailedRepair(failure, node.getNanoTime());
    }

    private void maintainGapRepair() {
        if (gapRepair != null) {
            gapRepair.handleTick();
            if (!gapRepair.isFinished()) {
                return;
            }
            SegmentRepair.Failure failure = gapRepair.findFailure();
            gapFailure = failure == null ? null : recordFailure(failure, gapFailure);
            gapRepair.close();
            gapRepair = null;
        }
        if (store.getMissingBytes() == 0) {
            gapFailure = null;
        } else if (store.isTailCommitted() && repair == null && (gapFailure == null || isRetryDue(gapFailure))) {
            gapRepair = new GapRepair(
                    node, shard.get(), files, store, () -> gapRead && node.getElapsedMs(gapReadNs) < RETRY_DELAY_MS);
            gapRepair.start();
        }
    }

    /** Retention must not delete a segment under repair, which a write would then create again. */
    long getRetainedPosition() {
        return Math.min(
                repair == null ? Long.MAX_VALUE : repair.getBase(),
                gapRepair == null ? Long.MAX_VALUE : gapRepair.getRetainedPosition());
    }

    /** The retained ranges that could not be repaired, newest first. */
    List<SegmentRepair.Failure> listFailures() {
        List<SegmentRepair.Failure> failures = new ArrayList<>();
        failuresByBase.values().forEach(failed -> failures.add(failed.failure));
        if (gapFailure != null && !store.getLog().containsPosition(gapFailure.failure.end() - 1)) {
            failures.add(gapFailure.failure);
        }
        failures.removeIf(
                failure -> failure.end() <= store.getState().getLogStart().dataPosition());
        failures.sort(Comparator.comparingLong(SegmentRepair.Failure::position).reversed());
        return failures;
    }

    /** The bytes that the replica lacks: its gaps, and its damaged segments from the first damaged entry on. */
    long getMissingBytes() {
        long byteCount = store.getMissingBytes();
        for (FailedRepair failed : failuresByBase.values()) {
            byteCount += failed.failure.end() - failed.failure.position();
        }
        return byteCount;
    }

    /** Null unless readers wait for data that no reachable replica has. */
    @Nullable
    RecoveryWait findWait() {
        List<SegmentRepair.Failure> failures = listFailures();
        for (SegmentRepair.Failure failure : failures) {
            if (failure.silentVoters().isEmpty()) {
                return new RecoveryWait(Wait.SEALED_SEGMENTS, getMissingBytes(), describeFailure(failure));
            }
        }
        return failures.isEmpty() ? null : new RecoveryWait(Wait.REPLICAS, 0, describeFailure(failures.get(0)));
    }

    private static String describeFailure(SegmentRepair.Failure failure) {
        String range = " the entries from position=" + failure.position() + " to position=" + failure.end();
        if (failure.unreadable()) {
            return "the disk cannot read" + range + ", even after a repair";
        }
        return failure.silentVoters().isEmpty()
                ? "no replica has" + range + " intact, so their readers wait; " + LossCheck.REMEDY
                : "no reachable replica has" + range + " intact; waiting for "
                        + String.join(", ", failure.silentVoters());
    }

    private void closeRepair() {
        if (repair != null && peers != null) {
            repair.close();
            peers.close();
        }
        repair = null;
        peers = null;
    }

    void close() {
        scrubber.close();
        closeRepair();
        if (gapRepair != null) {
            gapRepair.close();
        }
    }
}
