package dev.gangway.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.gangway.cli.command.Polling;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.admin.AdminJson;
import dev.gangway.protocol.admin.AdminTransport;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Looks up keys over HTTP. It repeats a retriable failure at the next server. */
public final class LookupClient {
    /** Above the longest time for which a server keeps a request of this client. */
    private static final int RESPONSE_TIMEOUT_MS = 3_000;

    private static final int HTTP_TOO_MANY_REQUESTS = 429;

    private final List<String> servers;
    private final @Nullable SSLContext sslContext;
    private int serverIndex;
    private @Nullable String answer;
    private String failure = "";

    /** {@code servers} is the cluster's {@code lookup_servers}. */
    public LookupClient(String servers, @Nullable SSLContext sslContext) {
        if (servers.isEmpty()) {
            throw CommandException.createFailure("no live worker has a lookup_address in its node file");
        }
        this.servers = List.of(servers.split(",", -1));
        this.sslContext = sslContext;
    }

    /** Returns the key's JSON object, once its state is ready and has reached any {@code minWindowEnd}. */
    public String fetchAnswer(String outputTopic, String key, @Nullable Long minWindowEnd, Duration timeout) {
        String path = "/api/v1/lookups/" + outputTopic + "/"
                + URLEncoder.encode(key, UTF_8).replace("+", "%20")
                + (minWindowEnd == null
                        ? ""
                        : "?min_window_end=" + minWindowEnd + "&timeout_ms=" + Math.min(timeout.toMillis(), 1_000));
        if (!Polling.waitUntil(() -> tryFetch(path), timeout)) {
            throw CommandException.createFailure(failure);
        }
        return requireNonNull(answer);
    }

    private boolean tryFetch(String path) {
        String server = servers.get(serverIndex);
        try {
            answer = sendRequest(URI.create((sslContext == null ? "http://" : "https://") + server + path));
        } catch (IOException error) {
            answer = null;
            failure = "cannot reach the lookup server " + server + ": " + error.getMessage();
        }
        serverIndex = answer == null ? (serverIndex + 1) % servers.size() : serverIndex;
        return answer != null;
    }

    /** Returns null after a retriable error. */
    private @Nullable String sendRequest(URI uri) throws IOException {
        HttpURLConnection connection = AdminTransport.openConnection(uri, sslContext, RESPONSE_TIMEOUT_MS);
        int status = connection.getResponseCode();
        try (InputStream body =
                status == HttpURLConnection.HTTP_OK ? connection.getInputStream() : connection.getErrorStream()) {
            String text = body == null ? "" : new String(body.readAllBytes(), UTF_8);
            if (status == HttpURLConnection.HTTP_OK) {
                return text;
            }
            failure = AdminJson.createMapper().readTree(text).path("message").asText("HTTP status=" + status);
        }
        return switch (status) {
            case HttpURLConnection.HTTP_UNAVAILABLE, HTTP_TOO_MANY_REQUESTS -> null;
            case HttpURLConnection.HTTP_BAD_REQUEST -> throw CommandException.createUsageError(failure);
            default -> throw CommandException.createFailure(failure);
        };
    }
}
