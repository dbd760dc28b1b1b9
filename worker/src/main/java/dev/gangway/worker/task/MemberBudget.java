package dev.gangway.worker.task;

/**
 * Derives a member's buffer sizes from its data loop's memory limit, so that operators tune none of them.
 *
 * @param sourceFactor the number of members for which this one reads the input; at least 1. It multiplies the limits
 *     that bound the receivers' memory
 */
record MemberBudget(long memoryLimitBytes, int memberCount, int sourceFactor) {
    /** Neither a fetch of one partition nor an epoch is limited to less. */
    static final int MIN_FETCH_BYTES = 16 << 10;

    private static final long MIB = 1 << 20;
    private static final long MAX_EPOCH_BYTES = 4 * MIB;

    /** The budget for the input that a member holds beside those of other jobs. An outage makes all hold it at the same time. */
    MemberBudget divideAmongJobs(int jobCount) {
        return new MemberBudget(memoryLimitBytes / Math.max(1, jobCount), memberCount, sourceFactor);
    }

    /**
     * The input that one epoch of a backlog releases. A large group takes less per member, as they all wait for each.
     */
    long computeEpochBytes() {
        return computeShareBytes(1);
    }

    /** The part of that input which this member reads. */
    long computeBarrierBytes() {
        return computeShareBytes(sourceFactor);
    }

    /** The input that this member's barriers may cover beyond the job's watermark. They cross a large group slowly, so it takes as much per member as a small one. */
    long computeBarrierWindowBytes() {
        return Math.max(MIN_FETCH_BYTES, sourceFactor * Math.min(memoryLimitBytes / 64, MAX_EPOCH_BYTES));
    }

    /** The input that the source requests from all shards at once. It holds that twice while it fetches in advance. */
    long computeFetchBytes() {
        return Math.min(
                        computeBarrierWindowBytes(),
                        Math.max(MIN_FETCH_BYTES, Math.min(memoryLimitBytes / 64, 15 * MIB)))
                / 2;
    }

    private long computeShareBytes(int shareCount) {
        long groupBytes = Math.max(MIB, Math.min(MAX_EPOCH_BYTES, 128 * MIB / memberCount));
        return Math.max(MIN_FETCH_BYTES, Math.min(memoryLimitBytes / 64, shareCount * groupBytes));
    }

    /** The buffered records that one {@link BarrierPass} processes. They are larger than the input that they came from. */
    long computePassBytes() {
        return 2 * computeEpochBytes();
    }

    /** The decompressed input that is decoded without interruption. The largest takes a few hundred microseconds. */
    int computeDecodeSliceBytes() {
        return (int) Math.min(computeEpochBytes() / 16, 64 << 10);
    }

    /** The input that each of {@code keyGroupCount} lagging window key groups queues, applies ahead of its rows, and fetches at once. */
    long computeKeyGroupQueueBytes(int keyGroupCount) {
        return Math.min(1 + memoryLimitBytes / 16 / Math.max(16, keyGroupCount), MIB);
    }

    /** The changelog entries that corrections keep in memory. */
    long computeCorrectionBytes() {
        return memoryLimitBytes / 16;
    }

    /** The input that the source pushes beyond the job's watermark before it leaves records in the log. */
    long computePushedInputBytes() {
        return sourceFactor * (memoryLimitBytes / 16);
    }

    /** The input that may be released beyond the committed epoch. */
    long computeLeadBytes() {
        return sourceFactor * Math.max(4 * computeEpochBytes(), Math.min(memoryLimitBytes / 16, 32 * MIB));
    }

    long computeShuffleBytes() {
        return Math.min(memoryLimitBytes / 16, 64 * MIB);
    }

    long computeAppendBytes() {
        return Math.min(memoryLimitBytes / 16, 32 * MIB);
    }
}
