package dev.gangway.runtime.netty;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** The times of all the host's cores since its boot: that in which they ran, and that in which the hypervisor kept them waiting. */
record HostCpuTimes(long busyNs, long stealNs) {
    private static final Path STAT_FILE = Path.of("/proc/stat");
    private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final HostCpuTimes UNKNOWN = new HostCpuTimes(0, 0);

    /** Both times are 0 on a system without {@link #STAT_FILE}. */
    static HostCpuTimes readTimes() {
        try (BufferedReader reader = Files.newBufferedReader(STAT_FILE)) {
            return parseTimes(String.valueOf(reader.readLine()));
        } catch (IOException e) {
            return UNKNOWN;
        }
    }

    /** The fields of {@code line} are a label, then user, nice, system, idle, iowait, irq, softirq and steal. */
    static HostCpuTimes parseTimes(String line) {
        if (!line.matches("cpu( +\\d{1,15}){8,}")) {
            return UNKNOWN;
        }
        long[] ticks = Arrays.stream(line.split(" +"))
                .skip(1)
                .mapToLong(Long::parseLong)
                .toArray();
        return new HostCpuTimes(TICK_NS * (ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6]), TICK_NS * ticks[7]);
    }

    /** See {@link dev.gangway.runtime.ProcessUsage#stealRatio}. */
    double computeStealRatio(HostCpuTimes previous, long elapsedNs) {
        long stolenNs = Math.max(0, stealNs - previous.stealNs);
        return (double) stolenNs / (double) Math.max(elapsedNs, stolenNs + Math.max(0, busyNs - previous.busyNs));
    }
}
