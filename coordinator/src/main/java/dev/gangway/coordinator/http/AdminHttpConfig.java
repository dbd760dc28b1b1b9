package dev.gangway.coordinator.http;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.tls.TlsCredentials;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one coordinator's HTTP server.
 *
 * @param httpAddresses the HTTP address of every coordinator by node id, this one included
 * @param listenAddress the local address at which this coordinator's entry of {@code httpAddresses} arrives
 * @param credentials null for plain HTTP
 */
public record AdminHttpConfig(
        String nodeId,
        Map<String, Address> httpAddresses,
        Address listenAddress,
        @Nullable TlsCredentials credentials) {
    public AdminHttpConfig {
        if (!httpAddresses.containsKey(nodeId)) {
            throw new IllegalArgumentException(
                    "nodeId=" + nodeId + " is not among the coordinators " + httpAddresses.keySet());
        }
    }

    /** Listens on the advertised address. */
    public AdminHttpConfig(String nodeId, Map<String, Address> httpAddresses, @Nullable TlsCredentials credentials) {
        this(nodeId, httpAddresses, Objects.requireNonNull(httpAddresses.get(nodeId), nodeId), credentials);
    }

    Address getAdvertisedAddress() {
        return Objects.requireNonNull(httpAddresses.get(nodeId));
    }

    String getScheme() {
        return credentials == null ? "http" : "https";
    }
}
