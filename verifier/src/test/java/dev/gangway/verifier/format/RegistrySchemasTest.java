package dev.gangway.verifier.format;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(20)
class RegistrySchemasTest {
    @Test
    void incompleteBodyEndsAtTheTimeout() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress("localhost", 0), 0);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 100);
            exchange.getResponseBody().write('{');
            exchange.getResponseBody().flush();
        });
        server.start();
        try {
            var schemas = new RegistrySchemas(
                    "http://localhost:" + server.getAddress().getPort(), "input", Duration.ofSeconds(2));

            assertThatThrownBy(() -> schemas.findSchema(1))
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining("no complete response for /schemas/ids/1?subject=input-value within 2 s");
        } finally {
            server.stop(0);
        }
    }
}
