package dev.gangway.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Spreads many workers evenly over the CPUs. A barrier wakes them all at once, and Linux then queues them on a few CPUs
 * while a quarter of the host idles. See journal/decisions/message-cost.md.
 *
 * @param cpus the numbers of the CPUs that this process may use
 */
record CpuAffinity(List<Integer> cpus) {
    private static final String STATUS_PREFIX = "Cpus_allowed_list:";

    static CpuAffinity readOwnAffinity() throws IOException {
        return parseCpuList(Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(STATUS_PREFIX))
                .findFirst()
                .orElseThrow(() -> new IOException("/proc/self/status has no " + STATUS_PREFIX))
                .substring(STATUS_PREFIX.length()));
    }

    /** {@code cpuList} is in the kernel's format, such as {@code 0-3,8}. */
    static CpuAffinity parseCpuList(String cpuList) {
        return new CpuAffinity(Arrays.stream(cpuList.strip().split(","))
                .map(range -> range.split("-"))
                .flatMapToInt(bounds ->
                        IntStream.rangeClosed(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1])))
                .boxed()
                .toList());
    }

    /** A list of two CPUs, so that one busy thread of another process cannot block the worker. */
    String chooseCpuList(int workerIndex) {
        return cpus.get(2 * workerIndex % cpus.size()) + "," + cpus.get((2 * workerIndex + 1) % cpus.size());
    }
}
