package dev.gangway.worker.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.simulatedruntime.Simulator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class LogClientTest {
    private static final Address ADDRESS = new Address("log", 1);

    private final Simulator simulator = new Simulator(1);
    private final LogClient client =
            new LogClient(simulator.addHost("worker").start().createEnvironment());

    /** Records the request types of one connection. */
    private record Recorder(List<Class<?>> types) implements Connection.Listener {
        @Override
        public void onFrame(ByteBuf frame) {
            types.add(LogRequest.CODEC.decodeMessage(frame).getClass());
        }

        @Override
        public void onClose() {}
    }

    @Test
    void changelogReadsUseAConnectionOfTheirOwn() {
        List<List<Class<?>>> typesByConnection = new ArrayList<>();
        simulator.addHost("log").start().createEnvironment().network().listen(ADDRESS, connection -> {
            Recorder recorder = new Recorder(new ArrayList<>());
            typesByConnection.add(recorder.types());
            return recorder;
        });
        client.updateTopology(new LogTopology(
                "cluster",
                1,
                List.of(new LogNodeInfo("log", 0, ADDRESS, ADDRESS, true)),
                List.of(),
                List.of(createShard(1, TopicKind.INPUT), createShard(2, TopicKind.CHANGELOG))));
        submitRequest(2, requestId -> new LogRequest.FetchChangelog(requestId, 2, 2, 0, 1, 0, 0, 1_000));
        submitRequest(1, requestId -> new LogRequest.FetchInput(requestId, 1, 1, 1, 0, 0, 0, false, List.of()));
        simulator.runFor(Duration.ofMillis(100));
        assertThat(typesByConnection)
                .containsExactlyInAnyOrder(
                        List.of(LogRequest.Hello.class, LogRequest.FetchChangelog.class),
                        List.of(LogRequest.Hello.class, LogRequest.FetchInput.class));
    }

    @Test
    void appendThatNoLogNodeAcceptsFailsInsteadOfBeingRetried() {
        ByteBuf[] parts = new ByteBuf[62];
        byte[] bytes = new byte[1 << 20];
        Arrays.setAll(parts, index -> Unpooled.wrappedBuffer(bytes));
        ByteBuf payload = Unpooled.wrappedBuffer(parts);

        assertThatThrownBy(() -> client.submitRequest(
                        this,
                        1,
                        requestId -> new LogRequest.Append(requestId, 1, 1, List.of()),
                        payload,
                        (response, data) -> {}))
                .hasMessageContaining("payloadBytes=" + (62 << 20));
        assertThat(payload.refCnt()).isZero();
    }

    private void submitRequest(int shardId, LongFunction<LogRequest> factory) {
        client.submitRequest(this, shardId, factory, Unpooled.EMPTY_BUFFER, (response, payload) -> {});
    }

    private static ShardInfo createShard(int id, TopicKind kind) {
        return new ShardInfo(id, kind, 0, List.of("log"), "log", 0, 1, List.of(), List.of());
    }
}
