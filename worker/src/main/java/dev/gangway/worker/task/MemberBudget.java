package dev.gangway.worker.task;

/** Derives a member's buffer sizes from its data loop's memory limit, so that operators tune none of them. */
record MemberBudget(long memoryLimitBytes, int memberCount) {
    private static final long MIB = 1 << 20;

    /**
     * The input that one epoch of a backlog releases. A large group takes less per member, as they all wait for each.
     */
    long computeEpochBytes() {
        return Math.min(memoryLimitBytes / 64, Math.max(MIB, Math.min(4 * MIB, 128 * MIB / memberCount)));
    }

    /** The fetched input that is decoded without interruption. The largest takes a few hundred microseconds. */
    int computeDecodeSliceBytes() {
        return (int) Math.max(1, Math.min(computeEpochBytes() / 16, 64 << 10));
    }

    /** The input that one lagging window key group keeps in memory. */
    long computeKeyGroupQueueBytes() {
        return Math.min(memoryLimitBytes / 256, MIB);
    }

    /** The records of one partition with one effective time, which a single epoch must release. */
    long computeStalledInputBytes() {
        return Math.min(memoryLimitBytes / 4, 256 * MIB);
    }

    long computeShuffleBytes() {
        return Math.min(memoryLimitBytes / 16, 64 * MIB);
    }

    long computeAppendBytes() {
        return Math.min(memoryLimitBytes / 16, 32 * MIB);
    }
}
