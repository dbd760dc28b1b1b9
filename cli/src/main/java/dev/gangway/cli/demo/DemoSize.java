package dev.gangway.cli.demo;

import dev.gangway.cli.cluster.ClusterSettings;
import java.util.List;

/**
 * The size of the demo's cluster and load.
 *
 * @param replicaCount of log nodes, and of coordinators
 * @param rate events per second
 * @param jvmOptions for the nodes, the load and the verifier
 */
record DemoSize(int replicaCount, int producerCount, long rate, List<String> jvmOptions) {
    private static final int WORKER_COUNT = 2;
    private static final int MIN_CORES_FOR_FULL_SIZE = 12;
    private static final DemoSize FULL = new DemoSize(3, 4, 20_000, List.of());
    /** On few cores, the optimizing compilers of all JVMs would occupy the host for most of the demo. */
    private static final DemoSize SMALL =
            new DemoSize(1, 1, 2_000, List.of("-XX:TieredStopAtLevel=1", "-XX:-UseTransparentHugePages"));

    static DemoSize selectSize(int coreCount) {
        return coreCount >= MIN_CORES_FOR_FULL_SIZE ? FULL : SMALL;
    }

    /** Each worker alone has enough slots for the job. */
    ClusterSettings createSettings(int basePort) {
        return ClusterSettings.createUntuned(
                WORKER_COUNT,
                VerifiedRun.JOB_SLOT_COUNT,
                replicaCount,
                replicaCount,
                basePort,
                jvmOptions.toArray(String[]::new));
    }
}
