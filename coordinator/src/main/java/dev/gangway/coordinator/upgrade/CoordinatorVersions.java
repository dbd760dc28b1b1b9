package dev.gangway.coordinator.upgrade;

import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.wire.VersionRange;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import io.netty.buffer.ByteBuf;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Asks the other coordinators which versions they support, since they have no session with the active one. */
public final class CoordinatorVersions {
    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    private CoordinatorVersions() {}

    /** Completes on the event loop, with the ranges of those that have answered, by node id. */
    public static CompletableFuture<Map<String, VersionRange>> fetchVersions(
            Environment environment, String localId, Map<String, Address> addresses) {
        Map<String, VersionRange> ranges = new TreeMap<>(Map.of(localId, VersionRange.SUPPORTED));
        CompletableFuture<?>[] answers = addresses.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(localId))
                .map(entry -> fetchRange(environment, localId, entry.getKey(), entry.getValue(), ranges))
                .toArray(CompletableFuture[]::new);
        return CompletableFuture.allOf(answers).thenApply(unused -> ranges);
    }

    private static CompletableFuture<Boolean> fetchRange(
            Environment environment, String localId, String nodeId, Address address, Map<String, VersionRange> ranges) {
        CompletableFuture<Boolean> answered = new CompletableFuture<>();
        Connection connection = environment.network().connect(address, new Connection.Listener() {
            @Override
            public void onFrame(ByteBuf frame) {
                if (CoordinatorMessage.CODEC.decodeMessage(frame) instanceof CoordinatorMessage.Versions answer) {
                    ranges.put(nodeId, answer.range());
                    answered.complete(true);
                }
            }

            @Override
            public void onClose() {
                answered.complete(false);
            }
        });
        connection.sendFrame(NodeMessage.CODEC.encodeMessage(
                environment.network().getAllocator(), new NodeMessage.FetchVersions(localId)));
        environment.loop().scheduleTask(TIMEOUT_NS, () -> {
            connection.close();
            answered.complete(false);
        });
        return answered;
    }
}
