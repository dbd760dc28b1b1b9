package dev.gangway.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.MalformedFrameException;
import dev.gangway.runtime.Network;
import dev.gangway.runtime.ReachabilityCheck;
import dev.gangway.testsupport.TestPorts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class NettyRuntimeTest {
    private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
    private final NettyRuntime runtime = new NettyRuntime(null, fatalErrors::add);

    @AfterEach
    void closeRuntime() {
        runtime.close();
        assertThat(fatalErrors).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void echoesFramesOfEverySizeInOrder(int ioThreadCount) throws Exception {
        Environment environment = runtime.createEnvironment("test", ioThreadCount);
        Address address = startListener(environment, EchoListener::new);
        Random random = new Random(1);
        List<byte[]> expected = new ArrayList<>();
        for (int index = 0; index < 500; index++) {
            expected.add(new byte[index == 250 ? 20 << 20 : random.nextInt(1 << random.nextInt(20))]);
            random.nextBytes(expected.get(index));
        }
        RecordingListener client = new RecordingListener();
        Connection connection = callOnLoop(environment, () -> {
            Connection opened = environment.network().connect(new Address("localhost", address.port()), client);
            expected.forEach(frame -> opened.sendFrame(Unpooled.wrappedBuffer(frame)));
            return opened;
        });
        for (byte[] frame : expected) {
            assertThat(client.frames.take()).isEqualTo(frame);
        }
        await().until(() -> callOnLoop(environment, connection::getPendingBytes) == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void executeAfterReadsFollowsTheFramesThatHaveArrived(int ioThreadCount) throws Exception {
        Environment environment = runtime.createEnvironment("test", ioThreadCount);
        RecordingListener server = new RecordingListener();
        Address address = startListener(environment, connection -> server);
        try (Socket socket = new Socket("localhost", address.port())) {
            socket.setTcpNoDelay(true);
            byte[] frame = {0, 0, 0, 1, 7};
            socket.getOutputStream().write(frame);
            assertThat(server.frames.take()).containsExactly(7);
            for (int count = 1; count <= 200; count++) {
                CompletableFuture<Integer> frameCount = new CompletableFuture<>();
                environment.loop().executeTask(() -> {
                    assertThatCode(() -> socket.getOutputStream().write(frame)).doesNotThrowAnyException();
                    environment.loop().executeAfterReads(() -> frameCount.complete(server.frames.size()));
                });
                assertThat(frameCount.get()).isEqualTo(count);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void sendFrameNowWritesAllFramesBeforeItsTaskEnds(int ioThreadCount) throws Exception {
        RecordingListener server = new RecordingListener();
        Address address = startListener(runtime.createEnvironment("server", 0), connection -> server);
        Environment environment = runtime.createEnvironment("test", ioThreadCount);
        Connection connection =
                callOnLoop(environment, () -> environment.network().connect(address, new RecordingListener()));
        environment.loop().executeTask(() -> connection.sendFrameNow(Unpooled.wrappedBuffer(new byte[] {1})));
        assertThat(server.frames.take()).containsExactly(1);

        callOnLoop(environment, () -> {
            connection.sendFrame(Unpooled.wrappedBuffer(new byte[] {2}));
            connection.sendFrameNow(Unpooled.wrappedBuffer(new byte[] {3}));
            await().until(() -> server.frames.size() == 2);
            return connection;
        });

        assertThat(server.frames).containsExactly(new byte[] {2}, new byte[] {3});
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void probeIsAcknowledgedAndLeavesTheFramesIntact(int ioThreadCount) throws Exception {
        Environment environment = runtime.createEnvironment("test", ioThreadCount);
        RecordingListener server = new RecordingListener();
        Address address = startListener(environment, connection -> server);
        Connection connection =
                callOnLoop(environment, () -> environment.network().connect(address, new RecordingListener()));
        for (int frameBytes : List.of(1, 0, 100_000)) {
            byte[] frame = new byte[frameBytes];
            new Random(1).nextBytes(frame);
            environment.loop().executeTask(() -> connection.sendFrame(Unpooled.wrappedBuffer(frame)));
            assertThat(server.frames.take()).isEqualTo(frame);

            environment
                    .loop()
                    .executeTask(() -> connection.probePeer(() -> {
                        connection.sendFrame(Unpooled.wrappedBuffer(frame));
                        connection.sendFrame(Unpooled.wrappedBuffer(frame));
                    }));

            assertThat(server.frames.take()).isEqualTo(frame);
            assertThat(server.frames.take()).isEqualTo(frame);
        }
        await().until(() -> callOnLoop(environment, connection::getPendingBytes) == 0);
    }

    @Test
    void probeOfAClosedSocketIsNotAcknowledged() throws Exception {
        assumeThat(Transport.selectAvailable()).isEqualTo(Transport.EPOLL);
        Environment environment = runtime.createEnvironment("test", 0);
        RecordingListener server = new RecordingListener();
        CompletableFuture<Connection> accepted = new CompletableFuture<>();
        Address address = startListener(environment, connection -> {
            accepted.complete(connection);
            return server;
        });
        CompletableFuture<Void> acknowledged = new CompletableFuture<>();
        Socket socket = new Socket("localhost", address.port());
        Connection connection = accepted.get();

        environment.loop().executeTask(() -> {
            assertThatCode(socket::close).doesNotThrowAnyException();
            connection.probePeer(() -> acknowledged.complete(null));
        });
        server.closed.get();

        assertThat(callOnLoop(environment, acknowledged::isDone)).isFalse();
    }

    @Test
    void addressIsReachableWithoutItsProcessAndNotOnceItsPortIsClosed() throws Exception {
        Environment environment = runtime.createEnvironment("test", 0);
        Address address;
        try (ServerSocket neverAccepting = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            address = new Address("127.0.0.1", neverAccepting.getLocalPort());
            assertThat(checkReachability(environment, address)).isTrue();
        }
        assertThat(checkReachability(environment, address)).isFalse();
    }

    private static boolean checkReachability(Environment environment, Address address) throws Exception {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        environment.loop().executeTask(() -> ReachabilityCheck.checkAddress(environment, address, result::complete));
        return result.get();
    }

    @Test
    void hostHasRunForLongerThanThisProcess() {
        long processMs = ManagementFactory.getRuntimeMXBean().getUptime();
        assertThat(runtime.createEnvironment("test", 0).loop().getHostUptimeMs())
                .isGreaterThan(processMs);
    }

    @Test
    void keepsTheOrderOfFramesThatAFullSocketAcceptsInPart() throws Exception {
        Environment environment = runtime.createEnvironment("test", 0);
        BlockingQueue<ByteBuf> retainedFrames = new LinkedBlockingQueue<>();
        CompletableFuture<Connection> accepted = new CompletableFuture<>();
        Address address = startListener(environment, connection -> {
            connection.setReadEnabled(false);
            accepted.complete(connection);
            return new RecordingListener() {
                @Override
                public void onFrame(ByteBuf frame) {
                    retainedFrames.add(frame.retain());
                }
            };
        });
        Connection sender =
                callOnLoop(environment, () -> environment.network().connect(address, new RecordingListener()));
        Connection receiver = accepted.get();
        Random random = new Random(1);
        List<byte[]> expected = new ArrayList<>();
        // Each frame has a task of its own. The receiver starts to read once 1 MiB waits behind the socket's buffer.
        for (int laterCount = 0; laterCount < 300; ) {
            byte[] frame = new byte[8 + random.nextInt(DirectWriter.CAPACITY_BYTES + 1000)];
            random.nextBytes(frame);
            expected.add(frame);
            long pendingBytes = callOnLoop(environment, () -> {
                sender.sendFrame(
                        Unpooled.wrappedBuffer(frame, 0, 8), Unpooled.wrappedBuffer(frame, 8, frame.length - 8));
                return sender.getPendingBytes();
            });
            if ((laterCount > 0 || pendingBytes > 1 << 20) && laterCount++ == 0) {
                environment.loop().executeTask(() -> receiver.setReadEnabled(true));
            }
        }

        await().until(() -> retainedFrames.size() == expected.size());
        for (byte[] frame : expected) {
            ByteBuf received = retainedFrames.remove();
            assertThat(ByteBufUtil.getBytes(received)).isEqualTo(frame);
            received.release();
        }
        await().until(() -> callOnLoop(environment, sender::getPendingBytes) == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void deliversFramesThatWereSentBeforeClose(int ioThreadCount) throws Exception {
        Environment environment = runtime.createEnvironment("test", ioThreadCount);
        RecordingListener server = new RecordingListener();
        Address address = startListener(environment, connection -> {
            connection.sendFrame(Unpooled.wrappedBuffer(new byte[] {7}));
            connection.close();
            return server;
        });
        RecordingListener client = new RecordingListener();
        callOnLoop(environment, () -> environment.network().connect(address, client));
        client.closed.get();
        assertThat(client.frames).containsExactly(new byte[] {7});
        assertThat(server.closed).isNotDone();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void disabledReadingBacksUpToTheSender(int ioThreadCount) throws Exception {
        Environment environment = runtime.createEnvironment("test", ioThreadCount);
        RecordingListener server = new RecordingListener();
        CompletableFuture<Connection> accepted = new CompletableFuture<>();
        Address address = startListener(environment, connection -> {
            connection.setReadEnabled(false);
            accepted.complete(connection);
            return server;
        });
        Connection sender =
                callOnLoop(environment, () -> environment.network().connect(address, new RecordingListener()));
        Connection receiver = accepted.get();
        environment.loop().executeTask(() -> {
            for (int index = 0; index < 64; index++) {
                sender.sendFrame(Unpooled.wrappedBuffer(new byte[1 << 20]));
            }
        });
        assertThat(server.frames.poll(200, TimeUnit.MILLISECONDS)).isNull();
        assertThat(callOnLoop(environment, sender::getPendingBytes)).isPositive();
        environment.loop().executeTask(() -> receiver.setReadEnabled(true));
        await().until(() -> server.frames.size() == 64);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, (64 << 20) + 1, 1})
    void malformedInputClosesOnlyItsConnection(int frameLength) throws Exception {
        Environment environment = runtime.createEnvironment("test", 1);
        RecordingListener server = new RecordingListener() {
            @Override
            public void onFrame(ByteBuf frame) {
                throw new MalformedFrameException("expected by the test");
            }
        };
        Address address = startListener(environment, connection -> server);
        try (Socket socket = new Socket(address.host(), address.port())) {
            socket.getOutputStream()
                    .write(ByteBufUtil.getBytes(
                            Unpooled.buffer().writeInt(frameLength).writeByte(0)));
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        server.closed.get();
    }

    @Test
    void refusesAnOversizedClientFrameAtItsLengthPrefix() throws Exception {
        Address address = listenForClients(new RecordingListener());
        try (Socket socket = new Socket(address.host(), address.port())) {
            new DataOutputStream(socket.getOutputStream()).writeInt(Network.MAX_CLIENT_FRAME_BYTES + 1);
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void closesAClientWhenTheIncompleteFramesOfAllExceedTheirLimit() throws Exception {
        RecordingListener server = new RecordingListener();
        Address address = listenForClients(server);
        List<Socket> sockets = new ArrayList<>();
        try {
            for (long bufferedBytes = 0;
                    bufferedBytes <= Network.MAX_PARTIAL_CLIENT_BYTES;
                    bufferedBytes += Network.MAX_CLIENT_FRAME_BYTES) {
                assertThat(server.closed).isNotDone();
                Socket socket = new Socket(address.host(), address.port());
                sockets.add(socket);
                new DataOutputStream(socket.getOutputStream()).writeInt(Network.MAX_CLIENT_FRAME_BYTES);
                socket.getOutputStream().write(new byte[Network.MAX_CLIENT_FRAME_BYTES - 1]);
            }
            server.closed.get();
            assertThat(server.evicted).isDone();
            sockets.get(sockets.size() - 1).getOutputStream().write(0);
            assertThat(server.frames.take()).hasSize(Network.MAX_CLIENT_FRAME_BYTES);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void reportsRefusedConnectionAsClose() throws Exception {
        Environment environment = runtime.createEnvironment("test", 0);
        Address address = new Address("127.0.0.1", TestPorts.allocatePort());
        RecordingListener client = new RecordingListener();
        ByteBuf frame = Unpooled.buffer().writeZero(10_000);
        environment
                .loop()
                .executeTask(
                        () -> environment.network().connect(address, client).sendFrame(frame));
        client.closed.get();
        assertThat(frame.refCnt()).isZero();
    }

    @Test
    void watchSendsNothingAndReportsWhetherItWasEstablished() throws Exception {
        Environment environment = runtime.createEnvironment("test", 0);
        BlockingQueue<Boolean> ends = new LinkedBlockingQueue<>();
        Address address;
        try (ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
            address = new Address("127.0.0.1", server.getLocalPort());
            Runnable closeAction =
                    callOnLoop(environment, () -> environment.network().watchAddress(address, ends::add));
            try (Socket socket = server.accept()) {
                environment.loop().executeTask(closeAction);
                assertThat(socket.getInputStream().read()).isEqualTo(-1);
            }

            callOnLoop(environment, () -> environment.network().watchAddress(address, ends::add));
            server.accept().close();
            assertThat(ends.take()).isTrue();
        }
        callOnLoop(environment, () -> environment.network().watchAddress(address, ends::add));

        assertThat(ends.take()).isFalse();
        assertThat(ends).isEmpty();
    }

    @Test
    void listenNamesTheAddressThatIsInUse() throws Exception {
        Environment environment = runtime.createEnvironment("test", 0);
        Address address = startListener(environment, EchoListener::new);
        assertThatThrownBy(() -> startListener(environment, address, EchoListener::new))
                .cause()
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("cannot listen on address=" + address);
    }

    @Test
    void runsTimersInDeadlineOrderAndSkipsCanceledOnes() {
        EventLoop loop = runtime.createEnvironment("test", 0).loop();
        List<String> events = new CopyOnWriteArrayList<>();
        loop.executeTask(() -> {
            loop.scheduleTask(0, () -> events.add("first"));
            loop.scheduleTask(100_000, () -> events.add("canceled")).cancel();
            loop.scheduleTask(200_000, () -> events.add("second"));
        });
        await().untilAsserted(() -> assertThat(events).containsExactly("first", "second"));
    }

    @Test
    void passesEscapedExceptionsToTheFatalErrorHandler() throws Exception {
        Environment environment = runtime.createEnvironment("test", 0);
        environment.loop().executeTask(() -> {
            throw new OutOfMemoryError("in task");
        });
        assertThat(fatalErrors.take()).hasMessage("in task");
        Address address = startListener(environment, connection -> new RecordingListener() {
            @Override
            public void onFrame(ByteBuf frame) {
                throw new IllegalStateException("in listener");
            }
        });
        try (Socket socket = new Socket(address.host(), address.port())) {
            new DataOutputStream(socket.getOutputStream()).writeInt(0);
            assertThat(fatalErrors.take()).hasMessage("in listener");
        }
    }

    private static Address startListener(Environment environment, Function<Connection, Connection.Listener> acceptor)
            throws IOException {
        return startListener(environment, new Address("127.0.0.1", TestPorts.allocatePort()), acceptor);
    }

    private static Address startListener(
            Environment environment, Address address, Function<Connection, Connection.Listener> acceptor) {
        return callOnLoop(environment, () -> {
            environment.network().listen(address, acceptor);
            return address;
        });
    }

    private Address listenForClients(Connection.Listener listener) throws IOException {
        Environment environment = runtime.createEnvironment("test", 1);
        Address address = new Address("127.0.0.1", TestPorts.allocatePort());
        return callOnLoop(environment, () -> {
            environment.network().listenForClients(address, connection -> listener);
            return address;
        });
    }

    private static <T> T callOnLoop(Environment environment, Supplier<T> supplier) {
        return CompletableFuture.supplyAsync(supplier, environment.loop()::executeTask)
                .join();
    }

    private record EchoListener(Connection connection) implements Connection.Listener {
        @Override
        public void onFrame(ByteBuf frame) {
            connection.sendFrame(frame.retain());
        }

        @Override
        public void onClose() {}
    }

    private static class RecordingListener implements Connection.Listener {
        final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
        final CompletableFuture<Void> closed = new CompletableFuture<>();
        final CompletableFuture<Void> evicted = new CompletableFuture<>();

        @Override
        public void onEviction() {
            evicted.complete(null);
            onClose();
        }

        @Override
        public void onFrame(ByteBuf frame) {
            frames.add(ByteBufUtil.getBytes(frame));
        }

        @Override
        public void onClose() {
            closed.complete(null);
        }
    }
}
