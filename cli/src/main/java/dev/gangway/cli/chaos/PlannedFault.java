package dev.gangway.cli.chaos;

import dev.gangway.protocol.admin.NodeStatus.NodeRole;

/**
 * One node's outage, in milliseconds from the start of its round.
 *
 * @param rank selects the node among those of {@code role}; 0 is a leader, or a worker with tasks
 */
record PlannedFault(Kind kind, NodeRole role, int rank, long startMs, long endMs) {
    enum Kind {
        PAUSE("SIGSTOP", "SIGCONT"),
        KILL("SIGKILL", "restart with its data"),
        EMPTY_DATA("SIGKILL", "restart with an empty data directory"),
        OLDER_DATA("SIGKILL", "restart with an older data directory"),
        CORRUPT_SEGMENT("SIGKILL", "restart with a corrupted segment"),
        TORN_SEGMENT("SIGKILL", "restart with a torn segment");

        final String startDescription;
        final String endDescription;

        Kind(String startDescription, String endDescription) {
            this.startDescription = startDescription;
            this.endDescription = endDescription;
        }

        boolean losesData() {
            return this != PAUSE && this != KILL;
        }
    }
}
