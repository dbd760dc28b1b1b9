package dev.gangway.cli.cluster;

import dev.gangway.cli.node.NodeConfig;
import dev.gangway.runtime.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Probes of the local cluster's own ports. */
final class Ports {
    private static final int CONNECT_TIMEOUT_MS = 1000;

    private Ports() {}

    static Optional<Address> findUsedPort(List<NodeConfig> nodes) {
        return nodes.stream()
                .flatMap(node -> Stream.concat(node.listAddresses().stream(), Stream.ofNullable(node.lookupAddress())))
                .filter(address -> !isFree(address))
                .findFirst();
    }

    private static boolean isFree(Address address) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(address.host(), address.port()));
            return true;
        } catch (IOException error) {
            return false;
        }
    }

    /** Connects instead of binding, since a bound probe could make a starting node fail to listen. */
    static boolean isListening(Address address) {
        try (Socket socket = new Socket()) {
            socket.setReuseAddress(true);
            socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_TIMEOUT_MS);
            return true;
        } catch (IOException error) {
            return false;
        }
    }
}
