package dev.gangway.worker.state;

import dev.gangway.operators.cold.ColdTier;
import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.operators.state.MemoryAccount;
import java.util.List;
import java.util.function.Supplier;

/** Applies a {@link SpillPolicy} to one job's state on one data loop. */
final class SpillBudget {
    /** Once a job spills, the ids and entries of its key groups take this part of the limit. */
    private static final int HOT_DIVISOR = 8;

    /** The assumed number of key groups on a loop that owns none yet. */
    private static final int PRELOADED_COUNT = 32;

    /** Above this share, input waits for spilling. */
    private static final double EXHAUSTED_SHARE = 0.65;

    /** Copies are dropped below this share, so the memory above it belongs to running jobs. */
    private static final double SHARED_LOOP_SHARE = 0.87;

    private final SpillPolicy policy;
    private final MemoryAccount loopMemory;
    private final Supplier<List<VersionedKeyGroup>> ownedReplicas;

    SpillBudget(SpillPolicy policy, MemoryAccount loopMemory, Supplier<List<VersionedKeyGroup>> ownedReplicas) {
        this.policy = policy;
        this.loopMemory = loopMemory;
        this.ownedReplicas = ownedReplicas;
    }

    boolean maySpill(KeyGroupState state) {
        return state.getHistoryMs() >= policy.minHistoryMs();
    }

    /** When one owned key group spills, all do, so that a restart replays little of any. */
    long computeMaxHotBytes(ColdTier tier) {
        boolean spills = tier.hasColdState() || exceedsShare(policy.memoryShare());
        int tierCount = 0;
        for (VersionedKeyGroup replica : ownedReplicas.get()) {
            ColdTier other = replica.findColdTier();
            tierCount += other == null ? 0 : 1;
            spills |= other != null && other.hasColdState();
        }
        long hotBytes = Math.min(policy.maxHotBytes(), loopMemory.getLimitBytes() / HOT_DIVISOR);
        return spills ? hotBytes / (tierCount == 0 ? PRELOADED_COUNT : tierCount) : Long.MAX_VALUE;
    }

    boolean isExhausted() {
        return exceedsShare(EXHAUSTED_SHARE);
    }

    private boolean exceedsShare(double share) {
        double limitBytes = (double) loopMemory.getLimitBytes();
        if ((double) loopMemory.getUsedBytes() <= share * limitBytes) {
            return false;
        }
        long ownedBytes = 0;
        for (VersionedKeyGroup replica : ownedReplicas.get()) {
            ownedBytes += replica.getState().getMemory().getUsedBytes();
        }
        return (double) ownedBytes > share * limitBytes
                || (double) loopMemory.getUsedBytes() > SHARED_LOOP_SHARE * limitBytes;
    }
}
