package dev.gangway.simulation.client;

import static dev.gangway.simulation.Invariants.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.runtime.Permissions;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.cluster.Endpoint;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.scenario.Choices;
import dev.gangway.simulation.scenario.JobShapes;
import dev.gangway.verifier.recount.LogRecord;
import dev.gangway.verifier.recount.LookupAnswer;
import dev.gangway.worker.lookup.LookupError;
import dev.gangway.worker.lookup.LookupRequest;
import dev.gangway.worker.lookup.LookupRouter;
import dev.gangway.worker.lookup.LookupSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One pipelining connection to each worker, also to those that are cut off. It asks for the keys of the rows that the consumers have read, checks
 * the order of window ends, and adds the answers to the history.
 */
public final class LookupClients {
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(40);
    private static final int KEY_COUNT = 24;
    private static final long FINAL_TIMEOUT_MS = 1_000;

    private record Client(Endpoint<LookupRouter> endpoint, LookupSession session, Map<String, Long> windowEndsByKey) {}

    private final SimulatedCluster cluster;
    private final History history;
    private final Predicate<String> topicFilter;
    private final Map<String, Client> clientsByHost = new HashMap<>();
    private final List<LogRecord> rows = new ArrayList<>();

    /** Its own source, so that the lookups leave the other choices of a seed as they are. */
    private final Random random;

    private boolean stopped;

    /** {@code topicFilter} selects the topics of window stages. */
    public LookupClients(SimulatedCluster cluster, History history, Predicate<String> topicFilter) {
        this.cluster = cluster;
        this.history = history;
        this.topicFilter = topicFilter;
        random = new Random(cluster.getSimulator().getSeed());
        sendRequest();
    }

    /** Ends the random lookups. Every worker must answer for every stage of {@code jobs}, which have no more input, at their committed watermarks. */
    public void checkIdleJobs(List<JobStatus> jobs) {
        stopped = true;
        for (JobStatus job : jobs) {
            for (LogRecord row : chooseStageRows(job)) {
                LookupRequest request = createRequest(
                        List.of(row), job.committedWatermark() - JobShapes.MAX_WINDOW_MS, FINAL_TIMEOUT_MS);
                cluster.getWorkers().forEach(host -> requireAnswer(host, request));
            }
        }
    }

    /**
     * Asks every worker for every stage of {@code jobs}, and restarts one worker or all while the requests wait for their window end.
     * The result tells whether each request has been answered since. Every error must be retriable.
     */
    public BooleanSupplier restartWorkersDuringLookups(List<JobStatus> jobs) {
        long minWindowEnd = cluster.getSimulator().getCurrentTimeMs() + JobShapes.MAX_WINDOW_MS;
        List<CompletableFuture<Void>> answers = new ArrayList<>();
        for (JobStatus job : jobs) {
            for (LogRecord row : chooseStageRows(job)) {
                for (SimulatedHost host : cluster.getWorkers()) {
                    CompletableFuture<Void> answer = new CompletableFuture<>();
                    answers.add(answer);
                    repeatRequest(host, createRequest(List.of(row), minWindowEnd, FINAL_TIMEOUT_MS), answer);
                }
            }
        }
        cluster.getSimulator().runFor(Duration.ofMillis(random.nextLong(JobShapes.MAX_WINDOW_MS)));
        (random.nextBoolean() ? cluster.getWorkers() : List.of(Choices.chooseElement(random, cluster.getWorkers())))
                .forEach(SimulatedHost::restartProcess);
        return () -> answers.stream().allMatch(CompletableFuture::isDone);
    }

    /** One row of each window stage that has any. */
    private List<LogRecord> chooseStageRows(JobStatus job) {
        return job.stages().stream()
                .filter(stage -> stage.stageId() > JobSpec.DEDUPLICATE_STAGE_ID
                        && history.getTopics().contains(stage.outputTopic()))
                .map(stage -> history.findLastRecord(stage.outputTopic(), random))
                .filter(Objects::nonNull)
                .toList();
    }

    private void repeatRequest(SimulatedHost host, LookupRequest request, CompletableFuture<Void> answer) {
        if (answer.isDone()) {
            return;
        }
        cluster.getSimulator()
                .scheduleAction(Duration.ofMillis(FINAL_TIMEOUT_MS), () -> repeatRequest(host, request, answer));
        submitRequest(
                host,
                request,
                outcome -> outcome.ifPresentOrElse(
                        error -> require(
                                error.kind() == LookupError.Kind.UNAVAILABLE,
                                "%s returns %s during a restart",
                                host.getName(),
                                error),
                        () -> answer.complete(null)));
    }

    private void requireAnswer(SimulatedHost host, LookupRequest request) {
        CompletableFuture<Optional<LookupError>> outcome = new CompletableFuture<>();
        submitRequest(host, request, outcome::complete);
        cluster.getSimulator().runUntil(outcome::isDone, Duration.ofSeconds(5));
        require(outcome.join().isEmpty(), "%s does not answer after the recovery: %s", host.getName(), outcome.join());
    }

    private void sendRequest() {
        if (stopped) {
            return;
        }
        cluster.getSimulator().scheduleAction(REQUEST_INTERVAL, this::sendRequest);
        sampleRow();

        if (rows.isEmpty()) {
            return;
        }
        List<LogRecord> asked = Stream.generate(() -> Choices.chooseElement(random, rows))
                .limit(1 + random.nextInt(4))
                .toList();
        boolean waits = random.nextInt(5) == 0;
        submitRequest(
                Choices.chooseElement(random, cluster.getWorkers()),
                createRequest(
                        asked,
                        waits
                                ? cluster.getSimulator().getCurrentTimeMs() - random.nextInt(200)
                                : LookupRequest.ANY_WINDOW_END,
                        waits ? random.nextInt(400) : 0),
                error -> require(
                        error.isEmpty() || error.get().kind() != LookupError.Kind.INVALID,
                        "the key of a row is refused: %s",
                        error));
    }

    private static LookupRequest createRequest(List<LogRecord> keyRows, long minWindowEnd, long timeoutMs) {
        return new LookupRequest(
                keyRows.stream()
                        .map(row -> new LookupRequest.StageKey(row.topic(), row.key()))
                        .toList(),
                minWindowEnd,
                timeoutMs);
    }

    /** {@code onCompletion} does not run if the worker's process ends first. */
    private void submitRequest(
            SimulatedHost host, LookupRequest request, Consumer<Optional<LookupError>> onCompletion) {
        Endpoint<LookupRouter> endpoint = cluster.getLookupEndpoint(host);
        endpoint.loop().executeTask(() -> {
            Client client = clientsByHost.compute(
                    host.getName(),
                    (name, known) -> known != null && known.endpoint.equals(endpoint)
                            ? known
                            : new Client(endpoint, endpoint.service().openSession(Permissions.ALL), new HashMap<>()));
            client.session.submitRequest(
                    request,
                    answers -> {
                        recordAnswers(client, request, answers);
                        onCompletion.accept(Optional.empty());
                    },
                    error -> onCompletion.accept(Optional.of(error)));
        });
    }

    private void sampleRow() {
        List<String> topics = history.getTopics().stream().filter(topicFilter).toList();
        if (topics.isEmpty()) {
            return;
        }
        LogRecord row = history.findLastRecord(Choices.chooseElement(random, topics), random);
        if (row != null && rows.size() < KEY_COUNT) {
            rows.add(row);
        } else if (row != null && random.nextInt(4) == 0) {
            rows.set(random.nextInt(KEY_COUNT), row);
        }
    }

    private void recordAnswers(Client client, LookupRequest request, List<byte[]> answers) {
        for (int index = 0; index < answers.size(); index++) {
            LookupRequest.StageKey key = request.keys().get(index);
            var answer = new LookupAnswer(
                    key.outputTopic(), new String(key.text(), UTF_8), new String(answers.get(index), UTF_8));
            long windowEnd = answer.readWindowEnd();
            Long previousEnd = client.windowEndsByKey.put(answer.topic() + ":" + answer.key(), windowEnd);
            require(
                    previousEnd == null || previousEnd <= windowEnd,
                    "%s follows window_end=%s on its connection",
                    answer,
                    previousEnd);
            require(windowEnd >= request.minWindowEnd(), "%s is below minWindowEnd=%d", answer, request.minWindowEnd());
            history.getLookupAnswers().add(answer);
        }
    }
}
