package dev.gangway.testsupport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The loopback ports of this test JVM.
 *
 * <p>A free port is not safe to use: it may belong to a node that another test has killed and will restart. So each JVM
 * reserves a block of ports until it exits, by listening on the block's last port. That also separates the builds of
 * several checkouts. All blocks are below the ephemeral range, so no outgoing connection takes one of their ports.
 */
public final class TestPorts {
    private static final int FIRST_PORT = 18_000;
    private static final int END_PORT = 30_000;
    private static final int BLOCK_SIZE = 1_000;

    private static @Nullable ServerSocket reservation;
    private static int nextPortOffset;

    private TestPorts() {}

    /** Returns the first of this JVM's 999 ports. Waits while other JVMs have reserved all blocks. */
    public static synchronized int getBasePort() {
        while (reservation == null) {
            for (int port = FIRST_PORT + BLOCK_SIZE - 1; port < END_PORT && reservation == null; port += BLOCK_SIZE) {
                reservation = tryListen(port);
            }
            if (reservation == null) {
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
            }
        }
        return reservation.getLocalPort() + 1 - BLOCK_SIZE;
    }

    /** Returns the next free port of this JVM's block. A port repeats only after all others were returned. */
    public static synchronized int allocatePort() {
        for (int attempt = 0; attempt < BLOCK_SIZE; attempt++) {
            int port = getBasePort() + nextPortOffset++ % BLOCK_SIZE;
            try (ServerSocket socket = tryListen(port)) {
                if (socket != null) {
                    return port;
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        throw new IllegalStateException("no port of the block at basePort=" + getBasePort() + " is free");
    }

    private static @Nullable ServerSocket tryListen(int port) {
        try {
            return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
        } catch (BindException e) {
            return null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
