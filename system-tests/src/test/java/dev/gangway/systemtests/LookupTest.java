package dev.gangway.systemtests;

import static dev.gangway.systemtests.support.TestJob.CARD_COUNTS;
import static dev.gangway.systemtests.support.TestJob.INPUT;
import static dev.gangway.systemtests.support.TestJob.MERCHANT_COUNTS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.systemtests.support.Command;
import dev.gangway.systemtests.support.Event;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import dev.gangway.systemtests.support.Waiting;
import dev.gangway.testsupport.ClientPrograms;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisFuture;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.RedisProtocol;

/** Stock clients and raw sockets against the lookup servers of three workers. */
class LookupTest {
    private static final long CARD_ID = 4111_1111_1111_1111L;

    @RegisterExtension
    static final TestCluster cluster = new TestCluster("--workers=3 --slots=6 --log-nodes=1 --coordinators=1");

    private List<String> servers;
    private TestJob job;
    private String key;

    @Test
    void stockClientsAndRawRequestsGetAnswersOrClearErrors() throws Exception {
        startJob("clients");
        for (String server : servers) {
            checkJedis(server, RedisProtocol.RESP2);
            checkJedis(server, RedisProtocol.RESP3);
        }
        checkLettuce();
        checkHttp();
        checkBadRedisInput();
        checkFlood();
        assertThat(cluster.runSuccessfully("job query --json", "clients", job.getTopic(CARD_COUNTS), CARD_ID, 5))
                .matches("\\{\"card_id\":" + CARD_ID
                        + ",.*:2}\n\\{\"card_id\":5,\"window_end\":\\d+,\"count_10s\":0,\"count_60s\":0}\n");
        assertThat(cluster.runCommand("job query", "clients", job.getTopic(INPUT), 5)
                        .requireExitCode(2)
                        .stderr())
                .contains(job.getTopic(CARD_COUNTS));
        assertThat(cluster.readLogs().values()).noneMatch(log -> log.contains(String.valueOf(CARD_ID)));
    }

    @Test
    void clientsOfOtherLanguagesAndTheManualsScorerWork() throws Exception {
        String directory = ClientPrograms.requireRedisClients();
        String python = directory + "/bin/python";
        startJob("languages");
        Command.runProgram(python, "system-tests/src/test/python/check_lookups.py", servers.get(0), key)
                .requireExitCode(0);
        Command.runProgram(
                        "env",
                        "NODE_PATH=" + directory + "/node_modules",
                        directory + "/bin/node",
                        "system-tests/src/test/node/check-lookups.js",
                        servers.get(1),
                        key)
                .requireExitCode(0);
        assertThat(Command.runProgram(directory + "/bin/redis-cli", "-u", "redis://" + servers.get(2), "HGETALL", key)
                        .requireExitCode(0)
                        .stdout())
                .endsWith("count_60s\n2\n");

        cluster.getClients().createTopic("payment-requests", 2);
        cluster.runSuccessfully("job submit examples/scoring.yaml");
        String output = Command.runProgram(
                        python, "examples/scorer.py", cluster.getClients().bootstrapServers(), servers.get(0))
                .requireExitCode(0)
                .stdout();
        cluster.runSuccessfully("job cancel scoring");
        assertThat(output.lines().map(line -> line.replaceAll(".*'spent_1h': (\\d+)}", "$1")))
                .containsExactly("1250", "1250", "2500", "3750", "5000");
        String script = Files.readString(Command.HOME_DIRECTORY.resolve("examples/scorer.py"));
        assertThat(Command.HOME_DIRECTORY.resolve("docs/lookups.md"))
                .content()
                .contains(script.substring(script.indexOf("import")));
    }

    private void startJob(String name) throws Exception {
        servers = List.of(cluster.queryJson("cluster status")
                .path("lookup_servers")
                .asText()
                .split(",", -1));
        assertThat(servers).hasSize(3);
        job = cluster.createJob(name, 2).setField("/parallelism", 3).submitJob();
        key = job.getTopic(CARD_COUNTS) + ":" + CARD_ID;
        long timeMs = Event.getUpcomingTimeMs();
        job.sendEvents(new Event(1, CARD_ID, timeMs), new Event(1, CARD_ID, timeMs), new Event(2, CARD_ID, timeMs));
        assertThat(exchangeBytes("GANGWAY.GET " + key + " " + (timeMs + 100) + " 60000\r\n"))
                .endsWith("\"count_60s\":2}\r\n");
        job.waitForCommit();
    }

    private void checkJedis(String server, RedisProtocol protocol) {
        try (Jedis jedis = new Jedis(
                HostAndPort.from(server),
                DefaultJedisClientConfig.builder()
                        .protocol(protocol)
                        .timeoutMillis(60_000)
                        .build())) {
            assertThat(jedis.mget(key, job.getTopic(MERCHANT_COUNTS) + ":77"))
                    .hasSize(2)
                    .allMatch(answer -> answer.endsWith("\"count_60s\":2}"));
            assertThat(jedis.hgetAll(key)).containsOnlyKeys("card_id", "window_end", "count_10s", "count_60s");
            assertThat(jedis.hmget(key, "count_60s", "absent")).containsExactly("2", null);
            assertThatThrownBy(() -> jedis.get("absent:1")).hasMessageContaining("no window stage");

            Pipeline pipeline = jedis.pipelined();
            IntStream.range(0, 5_000).forEach(card -> pipeline.hget(job.getTopic(CARD_COUNTS) + ":" + card, "card_id"));
            assertThat(pipeline.syncAndReturnAll())
                    .isEqualTo(
                            IntStream.range(0, 5_000).mapToObj(String::valueOf).toList());
        }
    }

    private void checkLettuce() throws Exception {
        try (RedisClient client = RedisClient.create("redis://" + servers.get(0));
                var connection = client.connect()) {
            List<RedisFuture<String>> answers = Stream.generate(
                            () -> connection.async().get(key))
                    .limit(1_000)
                    .toList();
            for (RedisFuture<String> answer : answers) {
                assertThat(answer.get()).endsWith("\"count_60s\":2}");
            }
            assertThat(connection.sync().hgetall(key)).containsEntry("count_60s", "2");
        }
    }

    private void checkHttp() throws IOException {
        String path = "/api/v1/lookups/" + job.getTopic(CARD_COUNTS);
        assertThat(sendHttp("GET " + path + "/" + CARD_ID))
                .startsWith("HTTP/1.1 200")
                .endsWith("\"count_60s\":2}");
        assertThat(sendHttp("GET " + path + "?key=%35&key=" + CARD_ID))
                .containsPattern("\\[\\{\"card_id\":5,.*:0},\\{.*:2}]$");
        assertThat(sendHttp("GET " + path + "/5?min_window_end=" + Long.MAX_VALUE + "&timeout_ms=0"))
                .startsWith("HTTP/1.1 503")
                .contains("has not reached");
        assertThat(sendHttp("GET " + path + "/5?timeout_ms=60001"))
                .startsWith("HTTP/1.1 400")
                .contains("from 0 to 60000");
        for (String suffix : List.of(
                "",
                "/x" + CARD_ID,
                "/%ff",
                "/%",
                "/5?key=5",
                "/5?timeout=1",
                "/5?timeout_ms=x",
                "/" + "5".repeat(16_400))) {
            assertThat(sendHttp("GET " + path + suffix)).contains(" 400 ").doesNotContain(String.valueOf(CARD_ID));
        }
        assertThat(sendHttp("GET /")).startsWith("HTTP/1.1 404");
        assertThat(sendHttp("DELETE " + path + "/5")).startsWith("HTTP/1.1 405");
        assertThat(exchangeBytes("GET " + path + "/5 HTTP/1.1\r\nHost: attacker.example\r\n\r\n"))
                .startsWith("HTTP/1.1 403");
    }

    private void checkBadRedisInput() throws IOException {
        assertThat(exchangeBytes("GET " + CARD_ID + "\r\nGET\r\nGET " + key + "x\r\n" + CARD_ID
                                + "\r\nAUTH a\r\nHELLO 4\r\nSELECT 1\r\nQUIT\r\nPING\r\n")
                        .lines())
                .noneMatch(line -> line.contains(String.valueOf(CARD_ID)))
                .map(line -> line.split(" ", -1)[0])
                .containsExactly("-ERR", "-ERR", "-ERR", "-ERR", "-ERR", "-NOPROTO", "-ERR", "+OK");
        assertThat(exchangeBytes("MGET" + (" " + key).repeat(1025) + "\r\nPING\r\n"))
                .endsWith("the limit is 1024\r\n+PONG\r\n");
        assertThat(exchangeBytes("*2\r\n$4\r\nECHO\r\n$0\r\n\r\n")).isEqualTo("$0\r\n\r\n");
        assertThat(exchangeBytes(":1\r\n")).startsWith("-ERR unknown command").hasLineCount(1);
        for (String input : List.of(
                "*1\r\n$2000000\r\n", "*100000\r\n", "*1\r\n*1\r\n", "*x\r\n", "*1\r\n$1\r\n" + CARD_ID + "\r\n")) {
            assertThat(exchangeBytes("PING\r\n" + input))
                    .startsWith("+PONG\r\n-ERR Protocol error")
                    .hasLineCount(2);
        }
    }

    /** The server reads the connections in turns. Each request gets its answer or a refusal, in order, and before the close. */
    private void checkFlood() throws IOException {
        HostAndPort server = HostAndPort.from(servers.get(0));
        String requests = IntStream.range(0, 300)
                .mapToObj(card -> "HGET " + job.getTopic(CARD_COUNTS) + ":" + card + " card_id\r\n")
                .collect(Collectors.joining());
        List<Socket> sockets = new ArrayList<>();
        while (sockets.size() < 200) {
            sockets.add(new Socket(server.getHost(), server.getPort()));
        }
        for (Socket socket : sockets) {
            socket.setSoTimeout((int) Waiting.TIMEOUT.toMillis());
            socket.getOutputStream().write(requests.getBytes(UTF_8));
            socket.shutdownOutput();
        }
        for (Socket socket : sockets) {
            try (socket) {
                List<String> replies = new String(socket.getInputStream().readAllBytes(), UTF_8)
                        .lines()
                        .filter(line -> !line.startsWith("$"))
                        .toList();
                assertThat(replies).hasSize(300);
                assertThat(IntStream.range(0, 300))
                        .allMatch(card -> replies.get(card).equals(String.valueOf(card))
                                || replies.get(card).startsWith("-TRYAGAIN"));
            }
        }
    }

    private String sendHttp(String methodAndUri) throws IOException {
        return exchangeBytes(methodAndUri + " HTTP/1.1\r\nHost: localhost\r\n\r\n");
    }

    /** Returns all that the first server sends before it closes the connection. */
    private String exchangeBytes(String request) throws IOException {
        HostAndPort server = HostAndPort.from(servers.get(0));
        try (Socket socket = new Socket(server.getHost(), server.getPort())) {
            socket.setSoTimeout((int) Waiting.TIMEOUT.toMillis());
            socket.getOutputStream().write(request.getBytes(UTF_8));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
