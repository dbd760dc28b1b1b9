package dev.gangway.log.fault;

import dev.gangway.log.replication.NodeReport;
import dev.gangway.runtime.Address;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Identifies the TCP state of a peer's host. {@code bootTimeMs} is on this node's monotonic clock, and the other times are uptimes of that host. */
record NetworkIdentity(
        @Nullable Address address, long namespaceId, long bootTimeMs, long uptimeMs, long formerIsolationMs) {
    private static final long BOOT_TIME_TOLERANCE_MS = 1_000;

    /** Null if the peer's operating system does not tell. */
    static @Nullable NetworkIdentity createIdentity(@Nullable Address address, NodeReport report, long nowMs) {
        return report.networkNamespaceId() == 0 || report.hostUptimeMs() == Long.MAX_VALUE
                ? null
                : new NetworkIdentity(
                        address,
                        report.networkNamespaceId(),
                        nowMs - report.hostUptimeMs(),
                        report.hostUptimeMs(),
                        report.formerIsolationMs());
    }

    /** Whether the host's former process has run without its peers after it gave the answer {@code earlier}. */
    boolean hasRunInIsolationSince(@Nullable NetworkIdentity earlier) {
        return earlier != null && earlier.uptimeMs < formerIsolationMs && formerIsolationMs <= uptimeMs;
    }

    boolean isSameNetwork(@Nullable NetworkIdentity other) {
        return other != null
                && Objects.equals(address, other.address)
                && namespaceId == other.namespaceId
                && Math.abs(bootTimeMs - other.bootTimeMs) <= BOOT_TIME_TOLERANCE_MS;
    }
}
