package dev.gangway.worker.lookup.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.netty.NettyRuntime;
import dev.gangway.testsupport.TestPorts;
import dev.gangway.worker.lookup.LookupRouter;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The conventions of Redis and HTTP on a server without any job. */
class LookupServerTest {
    private static final int MAX_CONNECTION_COUNT = 4_096;
    private static final int READ_TIMEOUT_MS = 60_000;

    private final NettyRuntime runtime = new NettyRuntime();
    private final Address address = new Address("127.0.0.1", TestPorts.allocatePort());
    private final List<Socket> sockets = new ArrayList<>();

    @BeforeEach
    void startServer() {
        var router = new LookupRouter(runtime.createEnvironment("lookup", 0), subscriber -> {}, counts -> {});
        new LookupServer(router, null).start(address);
    }

    @AfterEach
    void stopServer() throws IOException {
        runtime.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void inlineCommandMayEndWithALineFeed() throws Exception {
        assertThat(sendRequest("PING\r\n")).isEqualTo("+PONG");
        assertThat(sendRequest("PING\n")).isEqualTo("+PONG");
    }

    /** Redis clients retry only after Redis's own error text. A client that sends nothing is closed. */
    @Test
    void replyAtTheConnectionLimitIsOneThatClientsRetry() throws Exception {
        for (int index = 0; index < MAX_CONNECTION_COUNT; index++) {
            assertThat(sendRequest("PING\r\n")).isEqualTo("+PONG");
        }
        String redisReply = sendRequest("PING\r\n");
        String httpReply = sendRequest("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n");

        assertThat(redisReply).isEqualTo("-ERR max number of clients reached");
        assertThat(httpReply).startsWith("HTTP/1.1 503 ");
        assertThat(sendRequest("")).isEmpty();
    }

    /** Uses a new connection, which stays open. Returns the reply's first line, or "" after a close without one. */
    private String sendRequest(String request) throws IOException {
        Socket socket = new Socket(address.host(), address.port());
        sockets.add(socket);
        socket.setSoTimeout(READ_TIMEOUT_MS);
        socket.getOutputStream().write(request.getBytes(US_ASCII));
        var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
        return Objects.requireNonNullElse(reader.readLine(), "");
    }
}
