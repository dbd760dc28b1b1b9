package dev.gangway.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The memory and cores that this process may use. The JVM applies the limits of its cgroup and CPU affinity. */
record HostResources(long memoryBytes, int coreCount) {
    static HostResources detectResources() {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return new HostResources(system.getTotalMemorySize(), system.getAvailableProcessors());
    }
}
