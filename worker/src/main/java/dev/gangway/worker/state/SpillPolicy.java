package dev.gangway.worker.state;

import java.util.concurrent.TimeUnit;

/**
 * When state leaves memory. It changes no row.
 *
 * @param minHistoryMs a stage with a shorter history reads nothing but its changelog, and spills only when the memory is nearly full
 * @param memoryShare the share of a loop's memory limit that the state of its jobs may take before it spills
 * @param maxHotBytes the most that a job's key groups on one loop keep of ids and entries once they spill. A restart replays them
 */
public record SpillPolicy(long minHistoryMs, double memoryShare, long maxHotBytes) {
    public static final SpillPolicy DEFAULT = new SpillPolicy(TimeUnit.MINUTES.toMillis(5), 0.5, 128 << 20);
}
