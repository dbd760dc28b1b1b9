package dev.gangway.protocol.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.protocol.avro.AvroLimits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.SocketException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The REST API of Confluent Schema Registry. TLS follows the JVM's {@code javax.net.ssl} properties.
 *
 * <p>Each line of the credentials file is a registry's URL, a space and {@code user:password}. So a job file contains no
 * secret, and cannot direct one to another server. The file is read for each request.
 *
 * <p>Whoever submits a job chooses the URL. So a coordinator's client discloses the cause and the time of a failure only if
 * the file lists the URL, or if that server has answered as a registry.
 */
public final class SchemaRegistryClient implements SchemaRegistryService {
    public static final String CREDENTIALS_VARIABLE = "GANGWAY_SCHEMA_REGISTRY_CREDENTIALS";

    private static final String CONTENT_TYPE = "application/vnd.schemaregistry.v1+json";
    private static final int SUBJECT_NOT_FOUND = 40401;
    private static final int VERSION_NOT_FOUND = 40402;
    private static final int SCHEMA_NOT_FOUND = 40403;
    /** Unauthorized, forbidden, incompatible, and an invalid schema or a read-only subject. */
    private static final Set<Integer> REFUSAL_STATUSES = Set.of(401, 403, 409, 422);

    private static final int MAX_REFERENCE_COUNT = 256;
    private static final int MAX_BODY_BYTES = 8 << 20;

    /** A JSON tree may take over 40 times the size of its text. A schema is one token of an answer. */
    private static final int MAX_TOKEN_COUNT = 50_000;

    /** Of the answers for one schema and its references. */
    private static final int MAX_SCHEMA_NODE_COUNT = 500_000;

    private static final int THREAD_COUNT = 8;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** Exceeds {@link #TIMEOUT}, so that a silent port fails at the same time as a closed one. */
    private static final Duration CONCEALED_FAILURE_DELAY = TIMEOUT.plusSeconds(1);

    /** {@code schema} is as in {@link WriterSchema#schema}. */
    public record SubjectVersion(int id, String schema) {}

    interface HostResolver {
        InetAddress[] resolveHost(String host) throws UnknownHostException;
    }

    /** The registry's own answer exceeds {@link #MAX_BODY_BYTES}. Unlike a proxy's page, it will not change. */
    private static final class OversizedAnswerException extends IOException {
        private static final long serialVersionUID = 1;

        OversizedAnswerException(String message) {
            super(message);
        }
    }

    private final HostResolver resolver;
    private final boolean concealsFailures;

    /** Those that are listed, or have answered as a registry. */
    private final Set<String> registryUrls = ConcurrentHashMap.newKeySet();

    private final ObjectMapper mapper = new ObjectMapper(JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxTokenCount(MAX_TOKEN_COUNT)
                    .build())
            .build());
    private final Object parserLock = new Object();
    private final @Nullable String credentialsFile;
    private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT, task -> {
        Thread thread = new Thread(task, "schema-registry");
        thread.setDaemon(true);
        return thread;
    });
    private @Nullable HttpClient client;

    public SchemaRegistryClient() {
        this(System.getenv(CREDENTIALS_VARIABLE));
    }

    public SchemaRegistryClient(@Nullable String credentialsFile) {
        this(credentialsFile, InetAddress::getAllByName, false);
    }

    /** For URLs that another user has chosen. */
    public static SchemaRegistryClient createConcealingClient(@Nullable String credentialsFile) {
        return new SchemaRegistryClient(credentialsFile, InetAddress::getAllByName, true);
    }

    SchemaRegistryClient(@Nullable String credentialsFile, HostResolver resolver, boolean concealsFailures) {
        this.concealsFailures = concealsFailures;
        this.credentialsFile = credentialsFile;
        this.resolver = resolver;
    }

    @Override
    public CompletableFuture<Optional<String>> fetchSchema(String url, String subject, int id) {
        return submitCall(url, () -> {
            try {
                String path = "/schemas/ids/" + id;
                JsonNode answer = sendRequest(
                        url, path + "?subject=" + encodeSubject(subject), null, SUBJECT_NOT_FOUND, SCHEMA_NOT_FOUND);
                if (answer == null) {
                    // Not every registry continues with the default context if the subject lacks the id.
                    answer = sendRequest(url, path, null, SCHEMA_NOT_FOUND);
                }
                return answer == null ? Optional.empty() : Optional.of(resolveReferences(url, answer));
            } catch (OversizedAnswerException e) {
                return Optional.of(WriterSchema.NOT_AVRO);
            }
        });
    }

    @Override
    public CompletableFuture<Integer> registerSchema(String url, String subject, String schema) {
        return submitCall(url, () -> {
            // The lookup needs no write permission, so an operator can register the schema in advance.
            JsonNode answer = lookUpSchema(url, subject, schema);
            if (answer == null) {
                answer = requireNonNull(sendRequest(url, buildPath(subject) + "/versions", formatBody(schema)));
            }
            return readId(answer, subject);
        });
    }

    /** Returns the version of {@code subject} with {@code preferredSchema}, or else the latest one. Empty if it has no version. */
    public CompletableFuture<Optional<SubjectVersion>> findVersion(String url, String subject, String preferredSchema) {
        return submitCall(url, () -> {
            JsonNode answer = lookUpSchema(url, subject, preferredSchema);
            if (answer != null) {
                return Optional.of(new SubjectVersion(readId(answer, subject), preferredSchema));
            }
            answer = sendRequest(
                    url, buildPath(subject) + "/versions/latest", null, SUBJECT_NOT_FOUND, VERSION_NOT_FOUND);
            return answer == null
                    ? Optional.empty()
                    : Optional.of(new SubjectVersion(readId(answer, subject), resolveReferences(url, answer)));
        });
    }

    private @Nullable JsonNode lookUpSchema(String url, String subject, String schema) throws Exception {
        return sendRequest(url, buildPath(subject), formatBody(schema), SUBJECT_NOT_FOUND, SCHEMA_NOT_FOUND);
    }

    private String formatBody(String schema) {
        return mapper.createObjectNode().put("schema", schema).toString();
    }

    private static int readId(JsonNode answer, String subject) throws IOException {
        if (!answer.path("id").isInt()) {
            throw new IOException("the answer for subject=" + subject + " has no id");
        }
        return answer.get("id").intValue();
    }

    private static String buildPath(String subject) {
        return "/subjects/" + encodeSubject(subject);
    }

    private static String encodeSubject(String subject) {
        return URLEncoder.encode(subject, UTF_8).replace("+", "%20");
    }

    /** A reference without a context, which is a prefix such as {@code :.linked:}, is in that of its schema. */
    private static String qualifyReference(String subject, String parentSubject) {
        boolean inherits = parentSubject.startsWith(":.") && !subject.startsWith(":.");
        return inherits ? parentSubject.substring(0, parentSubject.indexOf(':', 1) + 1) + subject : subject;
    }

    private <T> CompletableFuture<T> submitCall(String url, Callable<T> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        executor.execute(() -> {
            long startNs = System.nanoTime();
            String prefix = "schema registry " + url + ": ";
            try {
                T value = call.call();
                registryUrls.add(url);
                result.complete(value);
            } catch (Exception e) {
                if (concealsFailures && !registryUrls.contains(url)) {
                    long delayNs = CONCEALED_FAILURE_DELAY.toNanos() - (System.nanoTime() - startNs);
                    CompletableFuture.delayedExecutor(delayNs, TimeUnit.NANOSECONDS, Runnable::run)
                            .execute(() -> result.completeExceptionally(new IOException(prefix
                                    + "no registry has answered; for the cause, or for a link-local address, list the URL in the file that "
                                    + CREDENTIALS_VARIABLE + " names")));
                } else if (e instanceof RegistryRefusalException) {
                    result.completeExceptionally(new RegistryRefusalException(prefix + e.getMessage()));
                } else {
                    String detail = e.getClass() == IOException.class ? e.getMessage() : e.toString();
                    result.completeExceptionally(new IOException(prefix + detail));
                }
            }
        });
        return result;
    }

    private String resolveReferences(String url, JsonNode answer) throws Exception {
        if (!answer.path("schemaType").asText("AVRO").equals("AVRO")) {
            return WriterSchema.NOT_AVRO;
        }
        List<String> texts = new ArrayList<>();
        if (!collectTexts(url, answer, new HashSet<>(), texts, new AnswerSize())) {
            // A schema id is immutable, so a retry would stall the job for good.
            return WriterSchema.NOT_AVRO;
        }
        // One tree at a time bounds the memory.
        synchronized (parserLock) {
            return mergeTexts(texts);
        }
    }

    private static String mergeTexts(List<String> texts) {
        try {
            Schema.Parser parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
            texts.subList(0, texts.size() - 1).forEach(text -> AvroLimits.parseSchema(parser, text));
            return AvroLimits.parseSchema(parser, texts.get(texts.size() - 1)).toString();
        } catch (RuntimeException e) {
            return WriterSchema.NOT_AVRO;
        }
    }

    private static final class AnswerSize {
        private long charCount;
        private long nodeCount;

        /** Returns whether the total is within the limits. */
        boolean addAnswer(JsonNode answer) {
            String text = answer.toString();
            charCount += text.length();
            // An upper bound: each node of a JSON tree but the root follows one of these.
            nodeCount += text.chars()
                    .filter(character -> "[{,".indexOf(character) >= 0)
                    .count();
            return charCount <= MAX_BODY_BYTES && nodeCount <= MAX_SCHEMA_NODE_COUNT;
        }
    }

    /** Adds each schema to {@code texts} after those that it refers to. Returns false if they exceed a limit. */
    private boolean collectTexts(String url, JsonNode answer, Set<String> names, List<String> texts, AnswerSize size)
            throws Exception {
        if (!answer.path("schema").isTextual()) {
            throw new IOException("the answer has no schema");
        }
        if (!size.addAnswer(answer) || names.size() > MAX_REFERENCE_COUNT) {
            return false;
        }
        for (JsonNode reference : answer.path("references")) {
            if (names.add(reference.path("name").asText())) {
                String path = buildPath(qualifyReference(
                                reference.path("subject").asText(),
                                answer.path("subject").asText()))
                        + "/versions/" + reference.path("version").asInt() + "?deleted=true";
                if (!collectTexts(url, requireNonNull(sendRequest(url, path, null)), names, texts, size)) {
                    return false;
                }
            }
        }
        texts.add(answer.get("schema").textValue());
        return true;
    }

    /** Returns null for status 404 with one of {@code notFoundCodes}. A proxy's 404 has none, and is a failure. */
    private @Nullable JsonNode sendRequest(String url, String path, @Nullable String body, int... notFoundCodes)
            throws Exception {
        URI uri = URI.create(url + path);
        HttpRequest.Builder request = HttpRequest.newBuilder(uri).header("Accept", CONTENT_TYPE);
        if (body != null) {
            request.header("Content-Type", CONTENT_TYPE).POST(HttpRequest.BodyPublishers.ofString(body));
        }
        Optional<String> userInfo = readUserInfo(url);
        if (userInfo.isPresent()) {
            registryUrls.add(url);
        }
        if (userInfo.isPresent() && !userInfo.get().isEmpty()) {
            request.header(
                    "Authorization",
                    "Basic " + Base64.getEncoder().encodeToString(userInfo.get().getBytes(UTF_8)));
        } else if (userInfo.isEmpty() && isLinkLocal(uri.getHost())) {
            throw new IOException("the host has a link-local address, so the URL must be listed in the file that "
                    + CREDENTIALS_VARIABLE + " names");
        }
        HttpResponse<Optional<byte[]>> response = awaitResponse(request.build());
        int status = response.statusCode();
        boolean hasRegistryType =
                response.headers().firstValue("Content-Type").orElse("").startsWith(CONTENT_TYPE);
        if (hasRegistryType) {
            registryUrls.add(url);
        }
        if (response.body().isEmpty()) {
            String message = "the answer for " + path + " exceeds " + MAX_BODY_BYTES + " bytes";
            throw status == 200 && hasRegistryType ? new OversizedAnswerException(message) : new IOException(message);
        }
        JsonNode answer = parseAnswer(response.body().get());
        int errorCode = answer.path("error_code").asInt();
        // A registry's error code is the status, with up to two more digits.
        if (errorCode == status || errorCode / 100 == status) {
            registryUrls.add(url);
        }
        if (status == 200) {
            return answer;
        } else if (status == 404 && Arrays.stream(notFoundCodes).anyMatch(code -> code == errorCode)) {
            return null;
        }
        // The server's own message may repeat the credentials.
        String advice =
                switch (status) {
                    case 401, 403 -> "; check the file that " + CREDENTIALS_VARIABLE + " names";
                    case 409 -> "; the schema is incompatible with the subject's earlier versions";
                    default -> "";
                };
        String message = path + " answered status=" + status + " error_code=" + errorCode + advice;
        throw REFUSAL_STATUSES.contains(status) ? new RegistryRefusalException(message) : new IOException(message);
    }

    /** Cloud metadata services have such addresses. The request finds the same answer in the JVM's DNS cache. */
    private boolean isLinkLocal(String host) {
        try {
            return Arrays.stream(resolver.resolveHost(host)).anyMatch(InetAddress::isLinkLocalAddress);
        } catch (UnknownHostException e) {
            // A proxy may resolve the name.
            return false;
        }
    }

    /** A request's own timeout would end with the headers. */
    private HttpResponse<Optional<byte[]>> awaitResponse(HttpRequest request) throws Exception {
        var response = getClient().sendAsync(request, info -> new BoundedBodySubscriber(MAX_BODY_BYTES));
        try {
            return response.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
            response.cancel(true);
            throw new IOException("no complete response within " + TIMEOUT.toSeconds() + " s", e);
        } catch (ExecutionException e) {
            Throwable cause = requireNonNull(e.getCause());
            // The messages of the HTTP parser quote what the server has sent.
            boolean transportFailure = cause instanceof SocketException
                    || cause instanceof SSLException
                    || cause instanceof HttpTimeoutException;
            throw new IOException(
                    transportFailure
                            ? cause.toString()
                            : "no valid HTTP response (" + cause.getClass().getName() + ")",
                    e);
        }
    }

    private JsonNode parseAnswer(byte[] body) {
        try {
            return mapper.readTree(body);
        } catch (IOException e) {
            return mapper.missingNode();
        }
    }

    private Optional<String> readUserInfo(String url) throws IOException {
        return credentialsFile == null
                ? Optional.empty()
                : Files.readAllLines(Path.of(credentialsFile)).stream()
                        .map(line -> line.strip().split("\\s+", 2))
                        .filter(fields -> SchemaRegistry.normalizeUrl(fields[0]).equals(url))
                        .map(fields -> fields.length == 2 ? fields[1] : "")
                        .findFirst();
    }

    /** A process that uses no registry does not pay for the client's threads and trust store. */
    private synchronized HttpClient getClient() {
        if (client == null) {
            client = HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .connectTimeout(TIMEOUT)
                    .build();
        }
        return client;
    }

    /** Collects an HTTP body. Above {@code maxBytes} the result is empty, and the connection is closed. */
    private static final class BoundedBodySubscriber implements HttpResponse.BodySubscriber<Optional<byte[]>> {
        private final CompletableFuture<Optional<byte[]>> result = new CompletableFuture<>();
        private final ByteArrayOutputStream body = new ByteArrayOutputStream();
        private final int maxBytes;
        private Runnable cancellation = () -> {};

        BoundedBodySubscriber(int maxBytes) {
            this.maxBytes = maxBytes;
        }

        @Override
        public CompletionStage<Optional<byte[]>> getBody() {
            return result;
        }

        @Override
        public void onSubscribe(Flow.Subscription subscription) {
            cancellation = subscription::cancel;
            subscription.request(Long.MAX_VALUE);
        }

        @Override
        public void onNext(List<ByteBuffer> buffers) {
            for (ByteBuffer buffer : buffers) {
                if (body.size() + buffer.remaining() > maxBytes) {
                    result.complete(Optional.empty());
                    cancellation.run();
                    return;
                }
                byte[] bytes = new byte[buffer.remaining()];
                buffer.get(bytes);
                body.writeBytes(bytes);
            }
        }

        @Override
        public void onError(Throwable error) {
            result.completeExceptionally(error);
        }

        @Override
        public void onComplete() {
            result.complete(Optional.of(body.toByteArray()));
        }
    }
}
