package dev.gangway.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.runtime.netty.Transport;
import dev.gangway.testsupport.KnownIssue;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdminHttpServerTest {
    private static final String CANCEL = "POST /api/v1/commands/cancel-job HTTP/1.1\nIf-Match: *\n";
    private static final String VALID_BODY = "{\"request_id\":\"request\",\"name\":\"job\"}";

    private final FakeCoordinator coordinator = new FakeCoordinator("coordinator-0", true, null);

    @AfterEach
    void stopServer() {
        coordinator.close();
    }

    @ParameterizedTest
    @CsvSource({
        "localhost:8080, http://localhost:8080, application/json; charset=utf-8, 200",
        "[::1]:8080, , application/json, 200",
        "127.0.0.1:8080, http://other.example, application/json, 403",
        "127.0.0.1:8080, http://127.0.0.1:9999, application/json, 403",
        "127.0.0.1:8080, null, application/json, 403",
        "other.example:8080, http://other.example:8080, application/json, 403",
        "127.0.0.1.other.example, , application/json, 403",
        "127.0.0.1:8080, , text/plain, 415",
        "127.0.0.1:8080, , application/x-www-form-urlencoded, 415"
    })
    void commandNeedsOwnHostOwnOriginAndJson(String host, String origin, String contentType, int expectedStatus)
            throws IOException {
        String response = coordinator.exchangeText(
                CANCEL + "Host: " + host + (origin == null ? "" : "\nOrigin: " + origin) + "\nContent-Type: "
                        + contentType + "\nContent-Length: " + VALID_BODY.length(),
                VALID_BODY);

        assertThat(response)
                .startsWith("HTTP/1.1 " + expectedStatus)
                .doesNotContainIgnoringCase("access-control-allow");
        assertThat(coordinator.calls).hasSize(expectedStatus == 200 ? 1 : 0);
    }

    /** The spec is the output of {@code job validate --json} of release 0.5.0. */
    @Test
    void refusalOfASpecOfRelease050NamesTheUpgradeStep() throws Exception {
        String body = """
                {"request_id":"request","spec":{"name":"job","parallelism":1,"min_parallelism":1,"max_parallelism":16,
                "source":{"topic":"events","format":"JSON","schema":null,"event_time_field":null,
                "max_out_of_orderness_ms":500,"max_clock_skew_ms":60000,"producer_timeout_ms":2000,
                "failover_timeout_ms":75000,"mode":"LIVE","start_from_ms":-9223372036854775808,"retry_timeout_ms":2500,
                "reconnect_timeout_ms":12000,"decoding":{"legacy_rules":false,"former_schemas":[],"registry":null,
                "updates":{"out_of_orderness":[],"retentions":[],"live_from_ms":null,"backfill_end_ms":-2305843009213693952},
                "reads_output":false,"rules":{"current_from_ms":-2305843009213693952,
                "output_batch_times_until_ms":-2305843009213693952,"input_batch_times_until_ms":-2305843009213693952,
                "input_delay_ms":0,"legacy_stages":[]}}},
                "deduplicate":{"key_field":"id","retention_ms":60000,"output_topic":"unique"},"windows":[],
                "exceptions_topic":"job-exceptions","output_retentions":[],"replicas":1}}
                """;
        String response = coordinator.exchangeText(
                "POST /api/v1/commands/submit-job HTTP/1.1\nIf-Match: *\nHost: localhost\n"
                        + "Content-Type: application/json\nContent-Length: " + body.length(),
                body);

        assertThat(response)
                .startsWith("HTTP/1.1 400")
                .contains("rules.legacy_stages is missing, unknown or invalid", "job validate --json");
    }

    @ParameterizedTest
    @CsvSource({
        "/api/v1/commands/cancel-job, 405",
        "/api/v1/unknown, 404",
        "/api/v1/jobs/%zz, 400",
        "/../Dashboard.class, 404",
        "/, 200"
    })
    void getRequestChangesNothing(String path, int expectedStatus) throws IOException {
        assertThat(getPage(path)).startsWith("HTTP/1.1 " + expectedStatus);
        assertThat(coordinator.calls).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "{\"name\":\"job\"} | body.request_id is missing",
                "{\"request_id\":\"r\",\"nmae\":\"job\"} | body.nmae is missing, unknown or invalid",
                "{\"request_id\":\"r\",\"name\":[]} | body.name is",
                "null | body is missing",
                "{\"request_id\" | not valid JSON"
            })
    void invalidBodyIsRefusedByFieldName(String body, String expectedMessage) throws IOException {
        String response = coordinator.exchangeText(
                CANCEL + "Host: localhost\nContent-Type: application/json\nContent-Length: " + body.length(), body);

        assertThat(response).startsWith("HTTP/1.1 400").contains(expectedMessage);
        assertThat(coordinator.calls).isEmpty();
    }

    /** A closed socket answers that byte with a reset, also if the network has lost its close. */
    @ParameterizedTest
    @ValueSource(strings = {"suspend-job", "force-recovery"})
    void commandWithoutAVersionStartsAfterItsClientHasReceivedAProbe(String command) throws Exception {
        assumeThat(Transport.selectAvailable()).isEqualTo(Transport.EPOLL);
        CompletableFuture<Socket> client = new CompletableFuture<>();
        List<Integer> receivedByteCounts = new CopyOnWriteArrayList<>();
        coordinator.interceptor = call -> {
            assertThatCode(() ->
                            receivedByteCounts.add(client.get().getInputStream().available()))
                    .doesNotThrowAnyException();
            return null;
        };
        String head = "POST /api/v1/commands/" + command
                + " HTTP/1.1\nHost: localhost\nContent-Type: application/json\nContent-Length: " + VALID_BODY.length();

        try (Socket socket = coordinator.sendText(head, VALID_BODY)) {
            client.complete(socket);
            await().until(() -> !receivedByteCounts.isEmpty());

            assertThat(receivedByteCounts).containsExactly(1);
            assertThat(socket.getInputStream()).asString(StandardCharsets.UTF_8).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void ignoresCommandWhoseClientHasLeft() throws IOException {
        assumeThat(Transport.selectAvailable()).isEqualTo(Transport.EPOLL);
        String head =
                CANCEL + "Host: localhost\nContent-Type: application/json\nContent-Length: " + VALID_BODY.length();
        // The interceptor runs on the server's thread, so the server reads the request after its client's close.
        coordinator.interceptor = call -> {
            coordinator.interceptor = laterCall -> null;
            assertThatCode(() -> coordinator
                            .sendText(head, VALID_BODY.replace("job", "old"))
                            .close())
                    .doesNotThrowAnyException();
            return null;
        };

        assertThat(coordinator.exchangeText(head, VALID_BODY)).startsWith("HTTP/1.1 200");
        assertThat(coordinator.exchangeText(head, VALID_BODY)).startsWith("HTTP/1.1 200");

        assertThat(coordinator.calls)
                .extracting(call -> ((AdminRequest.ChangeJob) call.argument()).name())
                .containsExactly("job", "job");
    }

    /** The open socket stands for a proxy, which delivers the body after its client has left and sent another command. */
    @Test
    void ignoresCommandThatAProxyDeliversAfterALaterOne() throws Exception {
        String head =
                CANCEL + "Host: localhost\nContent-Type: application/json\nContent-Length: " + VALID_BODY.length();
        try (Socket proxy = coordinator.sendText(head, "")) {
            assertThat(coordinator.exchangeText(head, VALID_BODY)).startsWith("HTTP/1.1 200");
            proxy.getOutputStream().write(VALID_BODY.replace("job", "old").getBytes(StandardCharsets.UTF_8));
            assertThat(proxy.getInputStream().readAllBytes()).isNotEmpty();
        }

        KnownIssue.expectFailure(
                "F1",
                "\"old\"",
                () -> assertThat(coordinator.calls)
                        .extracting(call -> ((AdminRequest.ChangeJob) call.argument()).name())
                        .containsExactly("job"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "cancel-job | \"name\":\"job\" | 428",
                "delete-topic | \"name\":\"topic\" | 428",
                "alter-topic | \"name\":\"topic\",\"retention_ms\":1 | 428",
                "remove-node | \"node_id\":\"log-0\" | 428",
                "alter-topic | \"name\":\"topic\",\"schema\":{\"format\":\"JSON\"} | 200",
                "suspend-job | \"name\":\"job\" | 200"
            })
    void onlyADestructiveCommandNeedsAVersion(String command, String fields, int expectedStatus) throws IOException {
        String body = "{\"request_id\":\"request\"," + fields + "}";
        String head = "POST /api/v1/commands/" + command
                + " HTTP/1.1\nHost: localhost\nContent-Type: application/json\nContent-Length: " + body.length();

        assertThat(coordinator.exchangeText(head, body)).startsWith("HTTP/1.1 " + expectedStatus);
        assertThat(coordinator.calls).hasSize(expectedStatus == 200 ? 1 : 0);
        assertThat(coordinator.exchangeText(head + "\nIf-Match: \"7.0\"", body)).startsWith("HTTP/1.1 200");
        assertThat(coordinator.conditions).containsExactly("7.0");
    }

    @Test
    void oversizedRequestIsRefusedBeforeItsBodyArrives() throws IOException {
        String response = coordinator.exchangeText(
                CANCEL + "Host: localhost\nConnection: close\nContent-Length: "
                        + (AdminHttpServer.MAX_REQUEST_BYTES + 1),
                "");

        assertThat(response).startsWith("HTTP/1.1 413");
    }

    @Test
    void leaderExportsEveryMetricThatTheAlertRulesUse() throws IOException {
        String metrics = getPage("/metrics");

        assertThat(metrics.lines())
                .contains(
                        "gangway_coordinator_leader{node=\"coordinator-0\"} 1.0",
                        "gangway_node_disk_remaining_seconds{node=\"log-0\",role=\"log\"} 172800.0",
                        "gangway_job_results_delayed_seconds{job_name=\"card-velocity\"} 0.0",
                        "gangway_node_up{node=\"worker-37\",role=\"worker\"} 0.0",
                        "gangway_node_lookup_answers_total{node=\"worker-0\",role=\"worker\"} 12.0",
                        "gangway_node_lookup_errors_total{kind=\"overloaded\",node=\"worker-0\",role=\"worker\"} 3.0",
                        "gangway_job_records_total{class=\"late\",job_name=\"card-velocity\"} 12.0",
                        "gangway_job_watermark_hold_start_time_seconds{cause=\"backlog\",job_name=\"card-velocity\"} 1.80000000005E9",
                        "gangway_job_covering_out_of_orderness_seconds{job_name=\"card-velocity\"} 0.18",
                        "gangway_job_commit_latency_seconds{job_name=\"card-velocity\",percentile=\"99\"} 0.021");
        coordinator.outage = true;
        String allMetrics = metrics + getPage("/metrics");
        List<String> alertMetricNames = Pattern.compile("gangway_\\w+")
                .matcher(Files.readString(Path.of("../deploy/prometheus-alerts.yaml")))
                .results()
                .map(match -> match.group())
                .toList();
        assertThat(alertMetricNames)
                .isNotEmpty()
                .allSatisfy(name -> assertThat(allMetrics).contains("# TYPE " + name + " "));
    }

    @Test
    void outageExportsTheDelayAndOmitsUnknownMeasurements() throws IOException {
        coordinator.outage = true;

        assertThat(getPage("/metrics").lines().filter(line -> line.contains("card-velocity")))
                .contains(
                        "gangway_job_results_delayed_seconds{job_name=\"card-velocity\"} 45.0",
                        "gangway_job_results_delay_cause{cause=\"" + StatusFixtures.OUTAGE
                                + "\",job_name=\"card-velocity\"} 1.0",
                        "gangway_job_records_total{class=\"late\",job_name=\"card-velocity\"} 12.0")
                .noneMatch(line -> line.contains("latency") || line.contains("input_lag") || line.contains("ratio{"));
    }

    @Test
    void reusedJobNameExportsOnlyTheNewestJob() throws IOException {
        coordinator.jobName = StatusFixtures.MARKUP;
        coordinator.outage = true;

        assertThat(getPage("/metrics").lines().filter(line -> line.startsWith("gangway_job_results_delayed_seconds")))
                .singleElement()
                .asString()
                .endsWith(" 0.0");
    }

    @Test
    void followerExportsOnlyItsOwnState() throws IOException {
        coordinator.leading = false;
        coordinator.recoveryStatus = "starting";

        assertThat(getPage("/metrics").lines().filter(line -> line.startsWith("gangway_")))
                .containsExactly(
                        "gangway_coordinator_leader{node=\"coordinator-0\"} 0.0",
                        "gangway_coordinator_recovering{node=\"coordinator-0\"} 1.0");
    }

    @Test
    void idleConnectionsGiveWayToARequest() throws IOException {
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int index = 0; index < 300; index++) {
                sockets.add(new Socket(coordinator.address.host(), coordinator.address.port()));
            }
            assertThat(getPage("/metrics")).contains("gangway_coordinator_leader");
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private String getPage(String path) throws IOException {
        return coordinator.exchangeText("GET " + path + " HTTP/1.1\nHost: localhost", "");
    }
}
