package dev.gangway.simulation.fault;

/** What a {@link FaultSchedule} can inject. */
enum FaultKind {
    KILL,
    PAUSE,
    POWER_LOSS,
    CLUSTER_POWER_LOSS,
    /** Every log disk is slow, so much is written and not yet synced when the whole cluster loses power. */
    POWER_LOSS_DURING_SYNC,
    ISOLATION,
    PARTITION,
    ONE_WAY_PARTITION,
    BROKEN_LINK,
    /** A worker with appends in flight is replaced, and then reaches the log but no coordinator. */
    ZOMBIE_WORKER,
    CONNECTION_RESET,
    PACKET_LOSS,
    /** Random workers' connections to a worker or a log node deliver nothing for up to 400 ms, so frames take detours, and fetches relays. */
    LINK_STALLS,
    CLOCK_JUMP,
    /** The clocks of any number of running nodes step together, and are then corrected. */
    CLOCK_STEP,
    ELECTION,
    SLOW_DISK,
    HUNG_DISK,
    FULL_DISK,
    DISK_ERRORS,
    CORRUPT_FILE,
    /** A stopped node loses a file, or a part of one. */
    DAMAGED_FILE,
    EMPTY_DISK,
    OLD_DISK,
    /** A replica falls behind, a second one loses its newest data, and then the only complete one becomes unreachable. */
    OLD_DISK_IN_MAJORITY,
    /** Any log node runs on the directory of another cluster for a while. */
    FOREIGN_DISK,
    /** An empty process on another host has the id of a log node for a while. */
    DUPLICATE_LOG_NODE,
    DESTROYED_LOG_NODE,
    PRODUCER_PAUSE,
    OPERATOR_ACTION
}
