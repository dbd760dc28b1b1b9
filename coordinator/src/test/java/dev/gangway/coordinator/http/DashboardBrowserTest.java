package dev.gangway.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.gangway.runtime.Address;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Renders the page in headless Chromium. Skipped if {@code chromium} is not on the PATH. */
class DashboardBrowserTest {
    @TempDir
    Path directory;

    @Test
    void showsEveryWorkerAndKeepsNamesAsText() throws IOException, InterruptedException {
        try (FakeCoordinator coordinator = new FakeCoordinator("coordinator-0", true, null)) {
            await().atMost(Duration.ofSeconds(30))
                    .until(() -> coordinator
                            .exchangeText("GET /dashboard.json HTTP/1.1\nHost: localhost", "")
                            .contains("\"rows_per_second\":{\"0\""));

            String page = renderPage(coordinator.address);

            assertThat(page.split("class=\"worker[ \"]", -1)).hasSize(150 + 1);
            assertThat(page)
                    .contains(
                            "148 of 150 up",
                            "16 of 592 slots free",
                            "merchant-counts",
                            "2M/s",
                            "wait 14%",
                            "connection closed");
            assertThat(page).contains("class=\"restart\"", "held by partition 17, producer 4 (backlog)");
            assertThat(page).contains("&lt;img src=x", "<title>Gangway</title>").doesNotContain("<img");
        }
    }

    @Test
    void explainsWhyThereIsNoLeader() throws IOException, InterruptedException {
        try (FakeCoordinator coordinator = new FakeCoordinator("coordinator-0", false, null)) {
            coordinator.recoveryStatus = "waiting for coordinator-2";

            assertThat(renderPage(coordinator.address))
                    .contains("There is no active coordinator. coordinator-0: waiting for coordinator-2");
        }
    }

    /** Returns the document after its scripts have run. */
    private String renderPage(Address address) throws IOException, InterruptedException {
        Optional<Path> chromium = Pattern.compile(File.pathSeparator)
                .splitAsStream(System.getenv("PATH"))
                .map(pathEntry -> Path.of(pathEntry, "chromium"))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(chromium.isPresent(), "chromium is not installed");
        List<String> command = new ArrayList<>(List.of(
                chromium.get().toString(),
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + directory.resolve("profile"),
                "--virtual-time-budget=500",
                "--dump-dom",
                "http://" + address + "/"));
        if (System.getProperty("user.name").equals("root")) {
            // Chromium does not start as root with its sandbox.
            command.add("--no-sandbox");
        }
        Path documentFile = directory.resolve("document.html");
        Process process = new ProcessBuilder(command)
                .redirectOutput(documentFile.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            assertThat(process.waitFor(120, TimeUnit.SECONDS)).isTrue();
        } finally {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
        return Files.readString(documentFile);
    }
}
