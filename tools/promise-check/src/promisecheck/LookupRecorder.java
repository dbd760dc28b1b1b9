package promisecheck;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import promisecheck.Codec.CountRow;

/** Looks up keys at one server with the JDK's HTTP client, which keeps one connection, and records the answers. */
final class LookupRecorder extends Thread {
    record Answer(Workload.Window window, CountRow row, long receiveTime) {}

    private static final long INTERVAL_NS = 10_000_000;
    private static final int SOCKET_TIMEOUT_MS = 5_000;
    private static final int MAX_KEY_COUNT = 8;

    private final String server;
    private final Workload workload;
    private final Random random;
    private final Report report;
    private final List<Answer> answers = new ArrayList<>();
    /** Of the current connection, by topic and key. */
    private final Map<String, Long> lastWindowEnds = new HashMap<>();

    private long errorCount;
    private volatile long lastAnswerTime;
    private volatile boolean isFinishing;

    LookupRecorder(String server, Workload workload, long seed, Report report) {
        this.server = server;
        this.workload = workload;
        this.report = report;
        random = new Random(seed);
        setDaemon(true);
        start();
    }

    /** Returns once the server has answered again. */
    List<Answer> finishRecording() throws Exception {
        long finishTime = System.currentTimeMillis();
        Cluster.waitUntil(server + " answers a lookup after the faults", 30_000, () -> lastAnswerTime > finishTime);
        isFinishing = true;
        join();
        Report.printLine("%s: %d lookup answers, %d errors", server, answers.size(), errorCount);
        return answers;
    }

    @Override
    public void run() {
        Codec codec = new Codec(workload);
        while (!isFinishing) {
            Workload.Window window = workload.windows().get(random.nextInt(workload.windows().size()));
            // The keys have the distribution of the events.
            List<String> keys = Stream.generate(() -> codec.createEvent(codec.createId(random), 0, random).getKey(window.keyField()))
                    .limit(random.nextInt(1, MAX_KEY_COUNT + 1))
                    .toList();
            try {
                requestKeys(window, keys, random.nextInt(20) == 0 ? System.currentTimeMillis() : 0);
            } catch (IOException exception) {
                errorCount++;
                lastWindowEnds.clear();
            } catch (RuntimeException exception) {
                report.checkPromise("a lookup's answer has the fields of a row", false, exception::toString);
            }
            LockSupport.parkNanos(INTERVAL_NS);
        }
    }

    /** A {@code minWindowEnd} of 0 is not sent. */
    private void requestKeys(Workload.Window window, List<String> keys, long minWindowEnd) throws IOException {
        String query = keys.stream()
                .map(key -> "key=" + URLEncoder.encode(key, UTF_8).replace("+", "%20"))
                .collect(Collectors.joining("&", "?", minWindowEnd == 0 ? "" : "&min_window_end=" + minWindowEnd));
        var connection = (HttpURLConnection) URI.create("http://" + server + "/api/v1/lookups/" + window.getTopic() + query)
                .toURL()
                .openConnection();
        connection.setConnectTimeout(SOCKET_TIMEOUT_MS);
        connection.setReadTimeout(SOCKET_TIMEOUT_MS);
        int status = connection.getResponseCode();
        JsonNode body;
        try (InputStream stream = status == HttpURLConnection.HTTP_OK ? connection.getInputStream() : connection.getErrorStream()) {
            body = Codec.parseJson(stream.readAllBytes());
        }
        if (status != HttpURLConnection.HTTP_OK) {
            errorCount++;
            report.checkPromise(
                    "a lookup's error is retriable, and has no key",
                    (status == 503 || status == 429) && !body.toString().contains("口座"),
                    () -> status + " " + body);
            return;
        }
        lastAnswerTime = System.currentTimeMillis();
        List<CountRow> rows = body.valueStream().map(row -> Codec.decodeJsonRow(window, row)).toList();
        report.checkPromise(
                "a lookup answers its keys in order, at min_window_end or later",
                rows.stream().map(CountRow::key).toList().equals(keys)
                        && rows.stream().allMatch(row -> row.windowEnd() >= minWindowEnd),
                () -> keys + " from " + minWindowEnd + ": " + body);
        for (CountRow row : rows) {
            Long lastWindowEnd = lastWindowEnds.put(window.getTopic() + ":" + row.key(), row.windowEnd());
            report.checkPromise(
                    "on one connection, a key's window_end never decreases",
                    lastWindowEnd == null || lastWindowEnd <= row.windowEnd(),
                    () -> row + " follows " + lastWindowEnd + " at " + server);
            answers.add(new Answer(window, row, lastAnswerTime));
        }
    }
}
