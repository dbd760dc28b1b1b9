package dev.gangway.runtime.netty;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** The time since the host's kernel started. */
final class HostUptime {
    private static final Path UPTIME_FILE = Path.of("/proc/uptime");

    private final long readNs = System.nanoTime();
    private final long initialMs = readUptimeMs();

    /** {@link Long#MAX_VALUE} on a system without {@link #UPTIME_FILE}. */
    long getUptimeMs() {
        return initialMs < 0 ? Long.MAX_VALUE : initialMs + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - readNs);
    }

    private static long readUptimeMs() {
        try {
            return Math.round(
                    1000 * Double.parseDouble(Files.readString(UPTIME_FILE).split(" ", 2)[0]));
        } catch (IOException | NumberFormatException e) {
            return -1;
        }
    }
}
