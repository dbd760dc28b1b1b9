package dev.gangway.protocol.admin;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.runtime.Address;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** One HTTP exchange with one coordinator. {@link HttpURLConnection} loads far fewer classes than the newer client. */
public final class AdminTransport {
    private final ObjectMapper mapper = AdminJson.createMapper();
    private final @Nullable SSLContext sslContext;

    AdminTransport(@Nullable SSLContext sslContext) {
        this.sslContext = sslContext;
    }

    /**
     * Sends one request and decodes its response.
     *
     * @param argument the body of a command, or the name in a query's path
     * @param version on which a command is conditional
     * @throws AdminException if the coordinator answers with an error
     */
    <T> T sendRequest(
            Address address,
            AdminEndpoint endpoint,
            Object argument,
            @Nullable String version,
            Class<T> responseType,
            int timeoutMs)
            throws IOException {
        String name = endpoint.takesName()
                ? URLEncoder.encode(argument.toString(), StandardCharsets.UTF_8).replace("+", "%20")
                : "";
        URI uri = URI.create((sslContext == null ? "http://" : "https://") + address + endpoint.getPath() + name);
        HttpURLConnection connection = openConnection(uri, sslContext, timeoutMs);
        if (version != null) {
            connection.setRequestProperty("If-Match", '"' + version + '"');
        }
        try {
            if (endpoint.isCommand()) {
                connection.setDoOutput(true);
                connection.setRequestProperty("Content-Type", "application/json");
                try (OutputStream body = connection.getOutputStream()) {
                    mapper.writeValue(body, argument);
                }
            }
            return readResponse(connection, responseType);
        } finally {
            connection.disconnect();
        }
    }

    /** A connection to any node, without a proxy or redirects. */
    public static HttpURLConnection openConnection(URI uri, @Nullable SSLContext sslContext, int timeoutMs)
            throws IOException {
        HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        if (sslContext != null) {
            ((HttpsURLConnection) connection).setSSLSocketFactory(sslContext.getSocketFactory());
        }
        connection.setConnectTimeout(timeoutMs);
        connection.setReadTimeout(timeoutMs);
        connection.setInstanceFollowRedirects(false);
        return connection;
    }

    private <T> T readResponse(HttpURLConnection connection, Class<T> responseType) throws IOException {
        int statusCode = connection.getResponseCode();
        boolean succeeded = statusCode == HttpURLConnection.HTTP_OK;
        try (InputStream body = succeeded ? connection.getInputStream() : connection.getErrorStream()) {
            if (body == null || !"application/json".equals(connection.getContentType())) {
                throw new IOException("HTTP status=" + statusCode + " without JSON; this is not a coordinator's API");
            }
            if (succeeded) {
                return mapper.readValue(body, responseType);
            }
            throw new AdminException(mapper.readValue(body, AdminError.class));
        }
    }
}
