package dev.gangway.coordinator;

import dev.gangway.runtime.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.atomic.AtomicInteger;

/** Hands out free loopback ports below the ephemeral range, so that no outgoing connection takes a stopped server's. */
public final class TestPorts {
    private static final int LAST_PORT = 25_899;
    private static final AtomicInteger NEXT_PORT = new AtomicInteger(25_000);

    private TestPorts() {}

    public static Address allocateAddress() {
        while (true) {
            int port = NEXT_PORT.getAndIncrement();
            try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                return new Address("127.0.0.1", socket.getLocalPort());
            } catch (IOException e) {
                if (port >= LAST_PORT) {
                    throw new UncheckedIOException(e);
                }
            }
        }
    }
}
