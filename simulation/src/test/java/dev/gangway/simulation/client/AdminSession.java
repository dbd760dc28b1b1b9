package dev.gangway.simulation.client;

import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends administrative commands one at a time, and repeats each with the same request id until it has an answer. */
public final class AdminSession {
    private static final Logger LOG = LoggerFactory.getLogger(AdminSession.class);
    private static final long REQUEST_TIMEOUT_MS = 1_000;
    private static final Duration RETRY_BACKOFF = Duration.ofMillis(50);

    private final SimulatedCluster cluster;
    private final String name;
    private final ArrayDeque<Command> commands = new ArrayDeque<>();
    private int completedCount;

    /** One call of the {@link AdminService}. */
    public interface Command {
        CompletableFuture<?> callService(AdminService service, String requestId);
    }

    /** {@code name} is the prefix of the request ids. */
    public AdminSession(SimulatedCluster cluster, String name) {
        this.name = name;
        this.cluster = cluster;
    }

    public void submitCommand(String description, Command command) {
        LOG.info("{}-{}: {}", name, completedCount + commands.size(), description);
        commands.add(command);
        if (commands.size() == 1) {
            sendOldestCommand();
        }
    }

    /** Runs the simulation until {@code call} has succeeded. */
    public <T> T awaitResult(BiFunction<AdminService, String, CompletableFuture<T>> call, Duration timeout) {
        CompletableFuture<T> result = new CompletableFuture<>();
        submitCommand(
                "awaited call",
                (service, requestId) -> call.apply(service, requestId).thenAccept(result::complete));
        cluster.getSimulator().runUntil(result::isDone, timeout);
        return result.join();
    }

    public boolean isIdle() {
        return commands.isEmpty();
    }

    private void sendOldestCommand() {
        Command command = commands.element();
        String requestId = name + "-" + completedCount;
        cluster.chooseAdminEndpoint()
                .<Optional<Throwable>>sendRequest(
                        REQUEST_TIMEOUT_MS,
                        (service, reply) -> {
                            var unused = command.callService(cluster.lossApprovals.observeCalls(service), requestId)
                                    .whenComplete((result, error) -> reply.accept(Optional.ofNullable(error)));
                        },
                        response -> {
                            if (response.isEmpty()
                                    || response.get()
                                            .filter(AdminSession::isRetriable)
                                            .isPresent()) {
                                cluster.getSimulator().scheduleAction(RETRY_BACKOFF, this::sendOldestCommand);
                                return;
                            }
                            LOG.info(
                                    "{}: {}",
                                    requestId,
                                    response.get().map(Throwable::getMessage).orElse("succeeded"));
                            commands.remove();
                            completedCount++;
                            if (!commands.isEmpty()) {
                                sendOldestCommand();
                            }
                        });
    }

    private static boolean isRetriable(Throwable error) {
        if (!((error instanceof CompletionException ? error.getCause() : error) instanceof AdminException refusal)
                || refusal.getError().kind() == AdminError.Kind.INVALID) {
            throw new AssertionError("a valid command failed with " + error, error);
        }
        return isRetriable(refusal.getError());
    }

    public static boolean isRetriable(AdminError error) {
        return error.kind() == AdminError.Kind.NOT_LEADER || error.kind() == AdminError.Kind.UNAVAILABLE;
    }
}
