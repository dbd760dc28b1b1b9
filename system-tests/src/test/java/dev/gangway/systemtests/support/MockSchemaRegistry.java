package dev.gangway.systemtests.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * The part of Confluent Schema Registry's REST API that Gangway uses, on loopback, with TLS and basic authentication.
 * Processes of {@link Command} trust it, and find {@link #writeCredentials}.
 */
public final class MockSchemaRegistry implements BeforeAllCallback, AfterAllCallback {
    public static final String PASSWORD = "s3cret-of-the-registry";
    private static final String STORE_PASSWORD = "changeit";

    private final ObjectMapper mapper = new ObjectMapper();
    private final List<JsonNode> entries = new ArrayList<>();
    private final Map<String, List<Integer>> idsBySubject = new HashMap<>();
    private Path directory;
    private HttpsServer server;
    private volatile boolean hidden;

    private record Response(int status, JsonNode body) {}

    @Override
    public void beforeAll(ExtensionContext context) throws Exception {
        directory = Files.createTempDirectory("gangway-test-");
        Path store = directory.resolve("registry.p12");
        Command.runProgram((Path.of(System.getProperty("java.home"), "bin", "keytool")
                                + " -genkeypair -keyalg EC -dname CN=registry -ext san=ip:127.0.0.1 -storepass "
                                + STORE_PASSWORD + " -keystore " + store)
                        .split(" "))
                .requireExitCode(0);
        KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
        keys.init(KeyStore.getInstance(store.toFile(), STORE_PASSWORD.toCharArray()), STORE_PASSWORD.toCharArray());
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(keys.getKeyManagers(), null, null);
        server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(tls));
        server.createContext("/", this::handleExchange);
        server.start();
        writeCredentials(PASSWORD);
        Command.ENVIRONMENT.put(
                "GANGWAY_SCHEMA_REGISTRY_CREDENTIALS",
                directory.resolve("credentials").toString());
        Command.ENVIRONMENT.put(
                "JDK_JAVA_OPTIONS",
                "-Djavax.net.ssl.trustStore=" + store + " -Djavax.net.ssl.trustStorePassword=" + STORE_PASSWORD);
    }

    @Override
    public void afterAll(ExtensionContext context) throws IOException {
        Command.ENVIRONMENT.clear();
        server.stop(0);
        TestCluster.deleteDirectory(directory);
    }

    public String getUrl() {
        return "https://127.0.0.1:" + server.getAddress().getPort();
    }

    public void writeCredentials(String password) throws IOException {
        Files.writeString(
                directory.resolve("credentials"),
                getUrl() + "/other user:other\n" + getUrl() + " user:" + password + "\n");
    }

    /** While hidden, it answers like a proxy that has lost its route: 404 without an error code. */
    public void setHidden(boolean hidden) {
        this.hidden = hidden;
    }

    /** Each of {@code referencedNames} is the subject of a type that {@code schema} uses. Returns the id. */
    public synchronized int addSchema(String subject, String schema, String... referencedNames) {
        ObjectNode entry = mapper.createObjectNode().put("schema", schema);
        for (String name : referencedNames) {
            entry.withArrayProperty("references")
                    .addObject()
                    .put("name", name)
                    .put("subject", name)
                    .put("version", 1);
        }
        if (!entries.contains(entry)) {
            entries.add(entry);
        }
        int id = entries.indexOf(entry) + 1;
        idsBySubject.computeIfAbsent(subject, key -> new ArrayList<>()).add(id);
        return id;
    }

    public synchronized List<Integer> listIds(String subject) {
        return List.copyOf(idsBySubject.getOrDefault(subject, List.of()));
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            Response response = routeRequest(exchange);
            byte[] body = response.body().toString().getBytes(UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "application/vnd.schemaregistry.v1+json");
            exchange.sendResponseHeaders(response.status(), body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private synchronized Response routeRequest(HttpExchange exchange) throws IOException {
        String authorization = "Basic " + Base64.getEncoder().encodeToString(("user:" + PASSWORD).getBytes(UTF_8));
        String schema =
                mapper.readTree(exchange.getRequestBody()).path("schema").asText();
        String[] path = exchange.getRequestURI().getPath().split("/", -1);
        String route = exchange.getRequestMethod() + " " + path[1] + " " + (path.length - 1);
        if (hidden) {
            return new Response(404, mapper.createObjectNode());
        } else if (!authorization.equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
            return createError(401, 401);
        }
        return switch (route) {
            case "GET schemas 3" -> findEntry(Integer.parseInt(path[3]));
            case "GET subjects 4" -> findVersion(listIds(path[2]), path[4]);
            case "POST subjects 2" ->
                listIds(path[2]).stream()
                        .filter(id -> entries.get(id - 1).get("schema").asText().equals(schema))
                        .findFirst()
                        .map(this::createIdResponse)
                        .orElse(createError(404, idsBySubject.containsKey(path[2]) ? 40403 : 40401));
            case "POST subjects 3" -> createIdResponse(addSchema(path[2], schema));
            default -> createError(404, 404);
        };
    }

    private Response findVersion(List<Integer> ids, String version) {
        if (ids.isEmpty()) {
            return createError(404, 40401);
        }
        int id = ids.get((version.equals("latest") ? ids.size() : Integer.parseInt(version)) - 1);
        return new Response(200, entries.get(id - 1).<ObjectNode>deepCopy().put("id", id));
    }

    private Response findEntry(int id) {
        return id >= 1 && id <= entries.size() ? new Response(200, entries.get(id - 1)) : createError(404, 40403);
    }

    private Response createIdResponse(int id) {
        return new Response(200, mapper.createObjectNode().put("id", id));
    }

    private Response createError(int status, int errorCode) {
        return new Response(
                status, mapper.createObjectNode().put("error_code", errorCode).put("message", "error"));
    }
}
