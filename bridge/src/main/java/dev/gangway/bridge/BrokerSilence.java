package dev.gangway.bridge;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Timer;

/** Tells a silent Kafka broker, whose producers wait for their request timeout, from one that runs or has ended. */
final class BrokerSilence {
    private static final long POLL_INTERVAL_MS = 20;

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

    /**
     * Returns whether {@code broker} stops leading in the epochs of {@code queries}, or its connection fails, within
     * {@code timeoutMs}. A proxy, or the network thread of a broker with a hung disk, passes {@link #isSilent} while
     * producers get no answer. Only that method tells an unreachable host from a refused connection.
     */
    static boolean awaitResignation(
            Endpoint source, Node broker, List<OffsetForLeaderPartition> queries, int timeoutMs) {
        var requests = LogEndReader.createRequests(source.getTopic(), Map.of(broker, queries));
        try (BrokerClient client = new BrokerClient(source, timeoutMs)) {
            Timer timer = Time.SYSTEM.timer(client.getTimeoutMs());
            try {
                for (; timer.notExpired(); timer.sleep(POLL_INTERVAL_MS)) {
                    var response = client.sendRequests(requests, OffsetsForLeaderEpochResponse.class)
                            .get(0);
                    if (!response.errorCounts().containsKey(Errors.NONE)) {
                        return true;
                    }
                }
                return false;
            } catch (KafkaException e) {
                timer.update();
                return timer.notExpired();
            }
        }
    }
}
