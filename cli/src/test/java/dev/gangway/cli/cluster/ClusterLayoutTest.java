package dev.gangway.cli.cluster;

import static dev.gangway.protocol.job.ByteSize.GIB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.cli.node.NodeConfig;
import dev.gangway.protocol.admin.NodeStatus.NodeRole;
import dev.gangway.runtime.Address;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ClusterLayoutTest {
    private static final int BASE_PORT = 5000;

    @Property(tries = 200, seed = "1")
    void portsAreDistinctAndWithinTheRange(
            @ForAll @IntRange(min = 1, max = ClusterLayout.MAX_WORKERS) int workerCount,
            @ForAll @IntRange(min = 1, max = ClusterLayout.MAX_LOG_NODES) int logNodeCount,
            @ForAll @IntRange(min = 1, max = ClusterLayout.MAX_COORDINATORS) int coordinatorCount,
            @ForAll @IntRange(min = 1, max = 4096) int coreCount) {
        var settings = ClusterSettings.createUntuned(workerCount, 600, logNodeCount, coordinatorCount, BASE_PORT);
        int loopCount = new ClusterSizing(settings, new HostResources(GIB, coreCount)).countDataLoops();
        List<NodeConfig> nodes = new ClusterLayout(settings).listNodes(loopCount);
        assertThat(nodes).hasSize(workerCount + logNodeCount + coordinatorCount);
        assertThat(nodes.stream().flatMap(node -> node.listAddresses().stream()).map(Address::port))
                .doesNotHaveDuplicates()
                .allMatch(port -> port >= BASE_PORT && port <= BASE_PORT + 999);
    }

    @Property(tries = 200, seed = "1")
    void heapsFitInTheMemoryOfTheHost(
            @ForAll @IntRange(min = 1, max = 150) int workerCount,
            @ForAll @IntRange(min = 24, max = 2048) int memoryGib) {
        var settings = ClusterSettings.createUntuned(workerCount, 4, 3, 3, BASE_PORT);
        var sizing = new ClusterSizing(settings, new HostResources(memoryGib * GIB, 2));
        long workerHeapBytes = sizing.computeHeapBytes(NodeRole.WORKER);
        long serverHeapBytes =
                3 * (sizing.computeHeapBytes(NodeRole.LOG) + sizing.computeHeapBytes(NodeRole.COORDINATOR));
        assertThat(workerCount * workerHeapBytes + serverHeapBytes).isLessThan(memoryGib * GIB);
        assertThat(workerHeapBytes).isLessThan(32 * GIB);
    }

    @Example
    void shortensTheWorkersWarmUpOnACrowdedHostAndSkipsItOnASmallOne() {
        assertThat(listWorkerOptions(8, 16)).contains("-Dgangway.warmUpMs=12000");
        assertThat(listWorkerOptions(150, 32)).contains("-Dgangway.warmUpMs=3000");
        assertThat(listWorkerOptions(1, 2)).contains("-Dgangway.warmUpMs=0");
    }

    private static List<String> listWorkerOptions(int workerCount, int coreCount) {
        var settings = ClusterSettings.createUntuned(workerCount, 4, 3, 3, BASE_PORT);
        return new ClusterSizing(settings, new HostResources(128 * GIB, coreCount)).listJvmOptions(NodeRole.WORKER);
    }
}
