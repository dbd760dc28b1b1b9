package dev.gangway.coordinator.placement;

import java.util.Arrays;

/**
 * Assigns the key groups, or input partitions, of one stage to members. A member's fair share is proportional to its
 * number of tasks of the stage.
 */
final class KeyGroupAssigner {
    static final int NO_OWNER = -1;

    private final int[] taskCounts;
    private final int parallelism;
    private final int[] owners;
    private final int[] ownedCounts;
    private int unownedCount;

    /** {@code previousOwners} holds, for each key group, the member that has its state, or {@link #NO_OWNER}. */
    KeyGroupAssigner(int[] taskCounts, int[] previousOwners) {
        this.taskCounts = taskCounts;
        parallelism = Arrays.stream(taskCounts).sum();
        owners = previousOwners.clone();
        ownedCounts = new int[taskCounts.length];
        for (int keyGroup = 0; keyGroup < owners.length; keyGroup++) {
            if (owners[keyGroup] == NO_OWNER || taskCounts[owners[keyGroup]] == 0) {
                owners[keyGroup] = NO_OWNER;
                unownedCount++;
            } else {
                ownedCounts[owners[keyGroup]]++;
            }
        }
    }

    /**
     * Gives every member its fair share, rounded up or down, and moves as few key groups as that takes. A key group
     * that moves goes to its standby if that is below its share.
     */
    int[] assignBalanced(int[] standbys) {
        if (unownedCount == owners.length) {
            return assignContiguousRanges();
        }
        int[] quotas = computeQuotas();
        for (int keyGroup = owners.length - 1; keyGroup >= 0; keyGroup--) {
            int owner = owners[keyGroup];
            if (owner != NO_OWNER && ownedCounts[owner] > quotas[owner]) {
                ownedCounts[owner]--;
                owners[keyGroup] = NO_OWNER;
            }
        }
        for (int keyGroup = 0; keyGroup < owners.length; keyGroup++) {
            int standby = standbys[keyGroup];
            if (owners[keyGroup] == NO_OWNER && standby != NO_OWNER && ownedCounts[standby] < quotas[standby]) {
                owners[keyGroup] = standby;
                ownedCounts[standby]++;
            }
        }
        int member = 0;
        for (int keyGroup = 0; keyGroup < owners.length; keyGroup++) {
            if (owners[keyGroup] == NO_OWNER) {
                while (ownedCounts[member] >= quotas[member]) {
                    member++;
                }
                owners[keyGroup] = member;
                ownedCounts[member]++;
            }
        }
        return owners;
    }

    /**
     * Moves only the key groups that have lost their owner: to their standbys, or else to as many members as possible,
     * so that they are restored in parallel. After the loss of more than a third of them, balance comes first, since it
     * decides whether the survivors have enough memory.
     *
     * @param restoreCounts the key groups that each member restores in all stages; updated
     */
    int[] assignScattered(int[] standbys, int[] restoreCounts) {
        if (3 * unownedCount > owners.length) {
            return assignBalanced(standbys);
        }
        for (int keyGroup = 0; keyGroup < owners.length; keyGroup++) {
            int standby = standbys[keyGroup];
            if (owners[keyGroup] == NO_OWNER && standby != NO_OWNER && taskCounts[standby] > 0) {
                owners[keyGroup] = standby;
                ownedCounts[standby]++;
                unownedCount--;
            }
        }
        int memberCount =
                (int) Arrays.stream(taskCounts).filter(count -> count > 0).count();
        int limit = (unownedCount + memberCount - 1) / memberCount;
        int[] receivedCounts = new int[taskCounts.length];
        for (int keyGroup = 0; keyGroup < owners.length; keyGroup++) {
            if (owners[keyGroup] != NO_OWNER) {
                continue;
            }
            int best = NO_OWNER;
            for (int member = 0; member < taskCounts.length; member++) {
                if (taskCounts[member] > 0
                        && receivedCounts[member] < limit
                        && (best == NO_OWNER || isBetterReceiver(member, best, restoreCounts))) {
                    best = member;
                }
            }
            owners[keyGroup] = best;
            ownedCounts[best]++;
            receivedCounts[best]++;
            restoreCounts[best]++;
        }
        return owners;
    }

    private boolean isBetterReceiver(int member, int other, int[] restoreCounts) {
        int difference = ownedCounts[member] * taskCounts[other] - ownedCounts[other] * taskCounts[member];
        return difference != 0 ? difference < 0 : restoreCounts[member] < restoreCounts[other];
    }

    private int[] assignContiguousRanges() {
        int member = 0;
        long taskEnd = taskCounts[0];
        for (int keyGroup = 0; keyGroup < owners.length; keyGroup++) {
            while ((long) keyGroup * parallelism / owners.length >= taskEnd) {
                taskEnd += taskCounts[++member];
            }
            owners[keyGroup] = member;
        }
        return owners;
    }

    /** Rounds up first for the members that already own more than their rounded-down share. */
    private int[] computeQuotas() {
        int[] quotas = new int[taskCounts.length];
        int remainder = owners.length;
        for (int member = 0; member < quotas.length; member++) {
            quotas[member] = taskCounts[member] * owners.length / parallelism;
            remainder -= quotas[member];
        }
        int[] floors = quotas.clone();
        for (boolean ownsMore : new boolean[] {true, false}) {
            for (int member = 0; member < quotas.length && remainder > 0; member++) {
                boolean fractional = taskCounts[member] * owners.length % parallelism != 0;
                if (fractional && (ownedCounts[member] > floors[member]) == ownsMore) {
                    quotas[member]++;
                    remainder--;
                }
            }
        }
        return quotas;
    }
}
