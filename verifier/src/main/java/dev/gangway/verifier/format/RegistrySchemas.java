package dev.gangway.verifier.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** The schemas of a Confluent Schema Registry, fetched independently of the engine. Thread-safe. */
public final class RegistrySchemas {
    private static final int SCHEMA_NOT_FOUND = 40403;

    private final String url;
    private final String subject;
    private final Duration timeout;
    private final HttpClient client = HttpClient.newHttpClient();
    private final Map<Integer, Optional<Schema>> schemasById = new ConcurrentHashMap<>();

    public RegistrySchemas(String url, String topic) {
        this(url, topic, Duration.ofSeconds(30));
    }

    RegistrySchemas(String url, String topic, Duration timeout) {
        subject = topic + "-value";
        this.timeout = timeout;
        this.url = url.replaceFirst("/$", "");
    }

    /** Answers for {@code id} without a request. A null {@code schema} is a missing id. */
    public void putSchema(int id, @Nullable Schema schema) {
        schemasById.put(id, Optional.ofNullable(schema));
    }

    /** Empty if {@code id} names no Avro schema. Throws {@link UncheckedIOException} if the registry does not answer. */
    Optional<Schema> findSchema(int id) {
        return schemasById.computeIfAbsent(id, unused -> {
            try {
                JsonNode inContext = fetchJson("/schemas/ids/" + id + "?subject=" + subject);
                JsonNode entry = inContext.has("schema") ? inContext : fetchJson("/schemas/ids/" + id);
                return entry.has("schema")
                                && entry.path("schemaType").asText("AVRO").equals("AVRO")
                        ? Optional.of(parseEntry(
                                entry,
                                new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false),
                                new HashSet<>()))
                        : Optional.empty();
            } catch (IOException | InterruptedException e) {
                throw new UncheckedIOException(new IOException("schema registry " + url + ": " + e, e));
            }
        });
    }

    private Schema parseEntry(JsonNode entry, Schema.Parser parser, Set<String> parsedNames)
            throws IOException, InterruptedException {
        for (JsonNode reference : entry.path("references")) {
            if (parsedNames.add(reference.get("name").asText())) {
                String name = reference.get("subject").asText();
                String context = name.startsWith(":.")
                        ? ""
                        : entry.path("subject").asText().replaceFirst("^(:\\.[^:]*:)?.*", "$1");
                String path = "/subjects/%s/versions/%s?deleted=true"
                        .formatted(
                                URLEncoder.encode(context + name, UTF_8).replace("+", "%20"), reference.get("version"));
                parseEntry(fetchJson(path), parser, parsedNames);
            }
        }
        return parseSchema(parser, entry.path("schema").asText());
    }

    /** Also accepts <code>{"type": "Name"}</code> as a reference to a named type, as registries do. */
    public static Schema parseSchema(Schema.Parser parser, String text) throws IOException {
        JsonNode schema = new ObjectMapper()
                .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS.mappedFeature())
                .readTree(text.getBytes(UTF_8));
        return parser.parse(replaceReferences(schema).toString());
    }

    private static JsonNode replaceReferences(JsonNode type) {
        if (type.isArray()) {
            ArrayNode branches = JsonNodeFactory.instance.arrayNode();
            type.forEach(branch -> branches.add(replaceReferences(branch)));
            return branches;
        }
        if (!(type instanceof ObjectNode object)) {
            return type;
        }
        String name = object.path("type").asText();
        if (!name.equals("error")
                && Stream.of(Schema.Type.values())
                        .noneMatch(kind -> kind.getName().equals(name))) {
            return object.path("type");
        }
        object.path("fields").forEach(field -> ((ObjectNode) field).set("type", replaceReferences(field.path("type"))));
        Stream.of("items", "values")
                .filter(object::has)
                .forEach(member -> object.set(member, replaceReferences(object.get(member))));
        return object;
    }

    private JsonNode fetchJson(String path) throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path));
        String credentialsFile = System.getenv("GANGWAY_SCHEMA_REGISTRY_CREDENTIALS");
        for (String line : credentialsFile == null ? List.<String>of() : Files.readAllLines(Path.of(credentialsFile))) {
            String[] fields = line.strip().split("/?\\s+", 2);
            if (fields.length == 2 && fields[0].equals(url)) {
                request.setHeader(
                        "Authorization", "Basic " + Base64.getEncoder().encodeToString(fields[1].getBytes(UTF_8)));
            }
        }
        HttpResponse<String> response = awaitResponse(request.build(), path);
        if (response.statusCode() == 200 || response.statusCode() == 404) {
            JsonNode body = new ObjectMapper().readTree(response.body());
            if (response.statusCode() == 200 || body.path("error_code").asInt() == SCHEMA_NOT_FOUND) {
                return body;
            }
        }
        throw new IOException(path + " answered status=" + response.statusCode());
    }

    /** {@link HttpRequest#timeout} does not cover the body. */
    private HttpResponse<String> awaitResponse(HttpRequest request, String path)
            throws IOException, InterruptedException {
        var pending = client.sendAsync(request, HttpResponse.BodyHandlers.ofString());
        try {
            return pending.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        } catch (TimeoutException e) {
            throw new IOException("no complete response for " + path + " within " + timeout.toSeconds() + " s", e);
        } finally {
            pending.cancel(true);
        }
    }
}
