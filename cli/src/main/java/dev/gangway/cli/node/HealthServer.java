package dev.gangway.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.runtime.Address;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Serves {@code /live} and {@code /ready}. It uses no TLS, because a kubelet cannot present a client certificate. */
final class HealthServer {
    private static final int THREAD_COUNT = 8;

    private HealthServer() {}

    /** The server runs until the process ends. */
    static void startServer(Address address, NodeHealth health) {
        // In seconds. By default, an incomplete request occupies a thread without limit.
        System.setProperty("sun.net.httpserver.maxReqTime", "5");
        HttpServer server;
        try {
            server = HttpServer.create(new InetSocketAddress(address.host(), address.port()), 0);
        } catch (IOException error) {
            throw CommandException.createFailure(
                    "cannot listen on health_address=" + address + ": " + error.getMessage());
        }
        server.setExecutor(Executors.newFixedThreadPool(THREAD_COUNT));
        server.createContext("/", exchange -> {
            switch (exchange.getRequestURI().getPath()) {
                case "/live" -> sendResult(exchange, health.findLivenessFailure());
                case "/ready" -> sendResult(exchange, health.findReadinessFailure());
                default -> sendText(exchange, HttpURLConnection.HTTP_NOT_FOUND, "expected /live or /ready");
            }
        });
        server.start();
    }

    private static void sendResult(HttpExchange exchange, @Nullable String failure) throws IOException {
        if (failure == null) {
            sendText(exchange, HttpURLConnection.HTTP_OK, "ok");
        } else {
            sendText(exchange, HttpURLConnection.HTTP_UNAVAILABLE, failure);
        }
    }

    private static void sendText(HttpExchange exchange, int status, String text) throws IOException {
        try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.sendResponseHeaders(status, -1);
                return;
            }
            byte[] body = (text + "\n").getBytes(UTF_8);
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
