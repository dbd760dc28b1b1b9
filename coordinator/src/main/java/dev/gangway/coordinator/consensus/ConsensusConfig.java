package dev.gangway.coordinator.consensus;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.tls.TlsCredentials;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one replica of the metadata log. They are the same at every start.
 *
 * @param replicas the consensus address of every coordinator by node id, this one included
 * @param listenAddress the local address at which this coordinator's entry of {@code replicas} arrives; null if they are equal
 * @param dataDirectory used by this replica alone; it may be missing, empty or old
 * @param credentials null for plaintext
 * @param snapshotIntervalEntries the maximum number of log entries between two snapshots
 */
public record ConsensusConfig(
        String nodeId,
        Map<String, Address> replicas,
        @Nullable Address listenAddress,
        Path dataDirectory,
        @Nullable TlsCredentials credentials,
        int snapshotIntervalEntries) {
    private static final int DEFAULT_SNAPSHOT_INTERVAL_ENTRIES = 8192;
    private static final long SNAPSHOT_INTERVAL_BYTES_PER_ENTRY = 4096;

    public ConsensusConfig {
        if (!replicas.containsKey(nodeId)) {
            throw new IllegalArgumentException(
                    "nodeId=" + nodeId + " is not among the coordinators " + replicas.keySet());
        }
        replicas = Collections.unmodifiableMap(new TreeMap<>(replicas));
    }

    public ConsensusConfig(
            String nodeId, Map<String, Address> replicas, Path dataDirectory, @Nullable TlsCredentials credentials) {
        this(nodeId, replicas, null, dataDirectory, credentials, DEFAULT_SNAPSHOT_INTERVAL_ENTRIES);
    }

    public ConsensusConfig withListenAddress(Address address) {
        return new ConsensusConfig(nodeId, replicas, address, dataDirectory, credentials, snapshotIntervalEntries);
    }

    Address getBindAddress() {
        return listenAddress == null ? getAddress(nodeId) : listenAddress;
    }

    Address getAddress(String replicaId) {
        return Objects.requireNonNull(replicas.get(replicaId), () -> "unknown coordinator nodeId=" + replicaId);
    }

    /** Larger entries end the interval earlier, at this total size. */
    long countSnapshotIntervalBytes() {
        return SNAPSHOT_INTERVAL_BYTES_PER_ENTRY * snapshotIntervalEntries;
    }

    int countMajority() {
        return replicas.size() / 2 + 1;
    }
}
