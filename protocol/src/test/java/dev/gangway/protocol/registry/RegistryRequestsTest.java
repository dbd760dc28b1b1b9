package dev.gangway.protocol.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import dev.gangway.testsupport.KnownIssue;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a job's {@code schema_registry} can make a coordinator send to, and disclose of, a server that is no registry. */
@Timeout(30)
class RegistryRequestsTest {
    private static final byte[] SUCCESS_HEADERS = "HTTP/1.1 200 OK\r\nContent-Length: 67108864\r\n\r\n".getBytes(UTF_8);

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
            assertThatThrownBy(() -> new SchemaRegistryClient(null)
                            .fetchSchema(url, "input-value", 1)
                            .get())
                    .hasMessageContaining("status=302")
                    .hasMessageNotContaining("confidential");
        } finally {
            server.stop(0);
        }
        return requests;
    }

    @Test
    void urlCannotChooseTheEndOfThePath() throws IOException {
        assertThat(recordRequests()).containsExactly("GET /schemas/ids/1?subject=input-value");
        assertThat(List.of("http://registry/a?", "http://registry/a#", "http://registry/a%3F", "file:///a"))
                .noneMatch(SchemaRegistry::isValidUrl);
    }

    /** The mock on loopback is no registry, and no credentials file lists it. */
    @Test
    void unlistedServerGetsNoRequest() throws Exception {
        List<String> requests = recordRequests();

        KnownIssue.expectFailure(
                "A48", "requests", () -> assertThat(requests).as("requests").isEmpty());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SSH-2.0-confidential\r\n",
                "HTTP/1.1 200 OK\r\nconfidential name: 1\r\n\r\n",
                "HTTP/1.1 200 OK\r\nContent-Length: confidential\r\n\r\n",
                "confidential"
            })
    void failureDoesNotQuoteAnInvalidResponse(String response) throws Exception {
        assertThat(fetchFailureMessage(output -> output.write(response.getBytes(UTF_8))))
                .doesNotContain("confidential")
                .contains("no valid HTTP response");
    }

    @Test
    void oversizedResponseIsNotBuffered() throws Exception {
        String message = fetchFailureMessage(output -> {
            output.write(SUCCESS_HEADERS);
            for (int index = 0; index < 64; index++) {
                output.write(new byte[1 << 20]);
            }
        });

        assertThat(message).contains("exceeds 8388608 bytes");
    }

    @Test
    void largeJsonTreeIsNotBuilt() throws Exception {
        String body = "{\"other\":[" + "[],".repeat(100_000) + "0],\"schema\":\"\"}";
        String response = "HTTP/1.1 200 OK\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;

        assertThat(fetchFailureMessage(output -> output.write(response.getBytes(UTF_8))))
                .contains("has no schema");
    }

    @ParameterizedTest
    @CsvSource({
        "0, 3000000, 0, true",
        "0, 3000000, 2, false",
        "0, 9000000, 0, false",
        "600000, 0, 0, false",
        "0, 0, 257, false"
    })
    void largeSchemaGetsAPermanentAnswer(int arrayCount, int paddingLength, int referenceCount, boolean isAccepted)
            throws Exception {
        ObjectNode answer = JsonNodeFactory.instance.objectNode();
        answer.put(
                "schema",
                "{\"type\":\"int\",\"other\":[" + "[],".repeat(arrayCount) + " ".repeat(paddingLength) + "0]}");
        byte[] referenceBody = answer.toString().getBytes(UTF_8);
        for (int index = 0; index < referenceCount; index++) {
            answer.withArrayProperty("references")
                    .addObject()
                    .put("name", "type" + index)
                    .put("subject", "type");
        }
        byte[] schemaBody = answer.toString().getBytes(UTF_8);
        HttpServer server = HttpServer.create(new InetSocketAddress("localhost", 0), 0);
        server.createContext("/", exchange -> {
            byte[] body = exchange.getRequestURI().getPath().startsWith("/schemas") ? schemaBody : referenceBody;
            exchange.getResponseHeaders().add("Content-Type", "application/vnd.schemaregistry.v1+json");
            // Otherwise each response waits for a delayed acknowledgement.
            exchange.getResponseHeaders().add("Connection", "close");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        try {
            String url = "http://localhost:" + server.getAddress().getPort();

            assertThat(new SchemaRegistryClient(null)
                            .fetchSchema(url, "input-value", 1)
                            .get())
                    .contains(isAccepted ? "{\"type\":\"int\",\"other\":[0]}" : WriterSchema.NOT_AVRO);
        } finally {
            server.stop(0);
        }
    }

    /** The mock ends only when the client closes the connection. */
    @Test
    void timeoutClosesTheConnectionOfAnEndlessResponse() throws Exception {
        String message = fetchFailureMessage(output -> {
            output.write(SUCCESS_HEADERS);
            while (true) {
                output.write(' ');
                Thread.sleep(20);
            }
        });

        assertThat(message).contains("within 5 s");
    }

    /** Only the check sees the link-local address. Every request goes to the mock on loopback. */
    @ParameterizedTest
    @ValueSource(strings = {"169.254.0.1", "::ffff:169.254.0.1", "fe80::1"})
    void linkLocalHostGetsARequestOnlyIfTheOperatorHasListedIt(String address, @TempDir Path directory)
            throws IOException {
        SchemaRegistryClient.HostResolver resolver = host -> InetAddress.getAllByName(address);
        HttpServer server = HttpServer.create(new InetSocketAddress("localhost", 0), 0);
        server.start();
        try {
            String url = "http://localhost:" + server.getAddress().getPort();
            Path credentialsFile = Files.createFile(directory.resolve("credentials"));
            SchemaRegistryClient client = new SchemaRegistryClient(credentialsFile.toString(), resolver, false);
            assertThatThrownBy(() -> client.fetchSchema(url, "input-value", 1).get())
                    .hasMessageContaining("link-local");

            Files.writeString(credentialsFile, url);
            assertThatThrownBy(() -> client.fetchSchema(url, "input-value", 1).get())
                    .hasMessageContaining("status=404");
        } finally {
            server.stop(0);
        }
    }

    /** Every URL is that of a mock on loopback: a closed port, a silent one, and paths that answer with various statuses. */
    @Test
    void coordinatorDisclosesAFailureOnlyOfARegistryOrAListedUrl(@TempDir Path directory) throws Exception {
        HttpServer server = HttpServer.create(new InetSocketAddress("localhost", 0), 0);
        server.createContext("/", exchange -> {
            String prefix = exchange.getRequestURI().getPath().split("/", -1)[1];
            byte[] body = (prefix.equals("registry") ? "{\"error_code\":40101}" : "{}").getBytes(UTF_8);
            exchange.sendResponseHeaders(prefix.matches("\\d+") ? Integer.parseInt(prefix) : 401, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket unlistening = new Socket()) {
            unlistening.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            String url = "http://localhost:" + server.getAddress().getPort();
            Path credentialsFile = Files.writeString(directory.resolve("credentials"), url + "/listed");
            SchemaRegistryClient client = SchemaRegistryClient.createConcealingClient(credentialsFile.toString());
            List<String> otherUrls = List.of(
                    "http://localhost:" + unlistening.getLocalPort(),
                    "http://localhost:" + silent.getLocalPort(),
                    url + "/200",
                    url + "/401",
                    url + "/404");
            var failures = otherUrls.stream()
                    .map(other -> client.fetchSchema(other, "input-value", 1)
                            .handle((schema, error) -> error.toString().replace(other, "URL")))
                    .toList();

            for (String path : List.of("/registry", "/listed")) {
                assertThatThrownBy(() ->
                                client.fetchSchema(url + path, "input-value", 1).get())
                        .hasCauseInstanceOf(RegistryRefusalException.class)
                        .hasMessageContaining("status=401");
            }
            assertThat(failures.stream().map(CompletableFuture::join).distinct())
                    .singleElement()
                    .asString()
                    .contains("no registry has answered");
        } finally {
            server.stop(0);
        }
    }

    private interface ResponseWriter {
        void writeResponse(OutputStream output) throws IOException, InterruptedException;
    }

    /** Requests a schema from a mock on loopback, and waits until {@code writer} has ended. */
    private static String fetchFailureMessage(ResponseWriter writer) throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var answer = new SchemaRegistryClient(null)
                    .fetchSchema("http://localhost:" + server.getLocalPort(), "input-value", 1);
            try (Socket socket = server.accept()) {
                var request = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
                assertThat(request.lines().takeWhile(line -> !line.isEmpty())).isNotEmpty();
                writer.writeResponse(socket.getOutputStream());
            } catch (SocketException expected) {
                // The client has closed the connection.
            }
            return String.valueOf(catchThrowable(answer::get));
        }
    }

    /** Id 1 is in two contexts, and so is the subject that it refers to. Only the default context has id 2. */
    @Test
    void subjectSelectsTheContextOfAnIdAndOfItsReferences() throws Exception {
        Map<String, String> answers = Map.of(
                "/schemas/ids/1?subject=input-value",
                        "{'subject':':.linked:input-value','schema':'`Card`','references':[{'name':'Card','subject':'card','version':1}]}",
                "/schemas/ids/1", "{'schema':'`int`'}",
                "/subjects/%3A.linked%3Acard/versions/1?deleted=true",
                        "{'schema':'{`type`:`fixed`,`name`:`Card`,`size`:8}'}",
                "/subjects/card/versions/1?deleted=true", "{'schema':'{`type`:`fixed`,`name`:`Card`,`size`:4}'}",
                "/schemas/ids/2", "{'schema':'`long`'}");
        HttpServer server = HttpServer.create(new InetSocketAddress("localhost", 0), 0);
        server.createContext("/", exchange -> {
            String uri = exchange.getRequestURI().toString();
            byte[] body = answers.getOrDefault(uri, "{'error_code':40403}")
                    .replace('\'', '"')
                    .replace("`", "\\\"")
                    .getBytes(UTF_8);
            exchange.sendResponseHeaders(answers.containsKey(uri) ? 200 : 404, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        try {
            String url = "http://localhost:" + server.getAddress().getPort();
            SchemaRegistryClient client = new SchemaRegistryClient(null);

            assertThat(client.fetchSchema(url, "input-value", 1).get().orElseThrow())
                    .contains("\"size\":8");
            assertThat(client.fetchSchema(url, "input-value", 2).get()).contains("\"long\"");
            assertThat(client.fetchSchema(url, "input-value", 3).get()).isEmpty();
        } finally {
            server.stop(0);
        }
    }
}
