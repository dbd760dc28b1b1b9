package dev.gangway.protocol.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.gangway.testsupport.KnownIssue;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** What a job's {@code schema_registry} can make a coordinator send to, and disclose of, a server that is no registry. */
class RegistryRequestsTest {
    /** Returns the requests that a mock on loopback receives. It answers with a redirect and a confidential body. */
    private static List<String> recordRequests() throws IOException {
        List<String> requests = new CopyOnWriteArrayList<>();
        HttpServer server = HttpServer.create(new InetSocketAddress("localhost", 0), 0);
        server.createContext("/", exchange -> {
            requests.add(exchange.getRequestMethod() + " " + exchange.getRequestURI());
            byte[] body = "{\"message\":\"confidential\"}".getBytes(UTF_8);
            exchange.getResponseHeaders().add("Location", "/redirected");
            exchange.sendResponseHeaders(302, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        try {
            String url = "http://localhost:" + server.getAddress().getPort();
            assertThatThrownBy(() ->
                            new SchemaRegistryClient(null).fetchSchema(url, 1).get())
                    .hasMessageContaining("status=302")
                    .hasMessageNotContaining("confidential");
        } finally {
            server.stop(0);
        }
        return requests;
    }

    @Test
    void urlCannotChooseTheEndOfThePath() throws IOException {
        assertThat(recordRequests()).containsExactly("GET /schemas/ids/1");
        assertThat(List.of("http://registry/a?", "http://registry/a#", "http://registry/a%3F", "file:///a"))
                .noneMatch(SchemaRegistry::isValidUrl);
    }

    @Test
    void serverThatNoOperatorHasListedGetsNoRequest() throws Exception {
        List<String> requests = recordRequests();

        KnownIssue.expectFailure(
                "K37", "/schemas/ids/1", () -> assertThat(requests).isEmpty());
    }
}
