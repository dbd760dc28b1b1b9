package dev.gangway.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.testsupport.ClientPrograms;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** One tab of a headless Chromium, driven through the DevTools protocol. */
final class Browser implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
    private final Process process;
    private final WebSocket socket;
    private int lastRequestId;

    Browser(Path profileDirectory) throws Exception {
        process = startChromium(profileDirectory);
        try {
            Path portFile = profileDirectory.resolve("DevToolsActivePort");
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> Files.readAllLines(portFile).size() == 2);
            URI targets = URI.create(
                    "http://127.0.0.1:" + Files.readAllLines(portFile).get(0) + "/json/list");
            String tabUrl = await().atMost(TIMEOUT).until(() -> findTabUrl(targets), url -> !url.isEmpty());
            socket = HttpClient.newHttpClient()
                    .newWebSocketBuilder()
                    .buildAsync(URI.create(tabUrl), new MessageListener())
                    .get();
        } catch (Exception e) {
            close();
            throw e;
        }
    }

    private static Process startChromium(Path profileDirectory) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                ClientPrograms.requireProgram("chromium"),
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + profileDirectory,
                "--remote-debugging-port=0",
                "--window-size=1280,900",
                "about:blank"));
        if (System.getProperty("user.name").equals("root")) {
            // Chromium does not start as root with its sandbox.
            command.add("--no-sandbox");
        }
        ProcessBuilder builder = new ProcessBuilder(command);
        // A killed Chromium leaves its temporary files.
        builder.environment().put("TMPDIR", profileDirectory.toString());
        return builder.redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    private static String findTabUrl(URI targets) throws IOException {
        try (var content = targets.toURL().openStream()) {
            for (JsonNode target : MAPPER.readTree(content)) {
                if (target.path("type").asText().equals("page")) {
                    return target.path("webSocketDebuggerUrl").asText();
                }
            }
        }
        return "";
    }

    JsonNode callMethod(String method, Map<String, ?> parameters) throws IOException, InterruptedException {
        int requestId = ++lastRequestId;
        socket.sendText(
                        MAPPER.writeValueAsString(Map.of("id", requestId, "method", method, "params", parameters)),
                        true)
                .join();
        while (true) {
            String message = messages.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            assertThat(message).as("the response to %s", method).isNotNull();
            JsonNode response = MAPPER.readTree(message);
            if (response.path("id").asInt() == requestId) {
                return response.path("result");
            }
        }
    }

    void openPage(String url) throws IOException, InterruptedException {
        callMethod("Page.navigate", Map.of("url", url));
    }

    /** Returns the value of the JavaScript {@code expression} as text; empty if it throws. */
    String evaluateScript(String expression) throws IOException, InterruptedException {
        return callMethod("Runtime.evaluate", Map.of("expression", expression, "returnByValue", true))
                .at("/result/value")
                .asText();
    }

    /** Returns the first value of {@code expression} that contains {@code expectedPart}. */
    String waitForValue(String expression, String expectedPart) {
        return await().atMost(TIMEOUT).until(() -> evaluateScript(expression), value -> value.contains(expectedPart));
    }

    @Override
    public void close() {
        List<ProcessHandle> children = process.descendants().toList();
        process.destroyForcibly().onExit().join();
        children.forEach(ProcessHandle::destroyForcibly);
    }

    private final class MessageListener implements WebSocket.Listener {
        private final StringBuilder message = new StringBuilder();

        @Override
        public CompletionStage<?> onText(WebSocket source, CharSequence part, boolean last) {
            message.append(part);
            if (last) {
                messages.add(message.toString());
                message.setLength(0);
            }
            return WebSocket.Listener.super.onText(source, part, last);
        }
    }
}
