package dev.gangway.cli.bridge;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import org.apache.kafka.common.Node;

/** Tells a silent Kafka broker, whose producers wait for their request timeout, from one that runs or has ended. */
final class BrokerSilence {
    private BrokerSilence() {}

    /** A running broker closes a connection that ends without a request, with any security protocol. */
    static boolean isSilent(Node broker, int timeoutMs) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(broker.host(), broker.port()), timeoutMs);
            socket.setSoTimeout(timeoutMs);
            socket.shutdownOutput();
            var unused = socket.getInputStream().read();
            return false;
        } catch (SocketTimeoutException | NoRouteToHostException | UnknownHostException e) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
