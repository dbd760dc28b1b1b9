package dev.gangway.worker.warmup;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.LookupRoute;
import dev.gangway.runtime.Environment;
import dev.gangway.worker.lookup.LookupRouter;
import dev.gangway.worker.lookup.server.InMemoryRedisClient;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Looks up keys in the window stages of a {@link WarmUpRun}, through a private router and Redis connection, and discards the answers. */
final class SampleLookups {
    private static final int REQUESTS_PER_EPOCH = 64;

    /** Some of these keys have a record, and some have none. */
    private static final int MAX_KEY_BITS = 24;

    private final LookupRouter router;
    private final InMemoryRedisClient client;
    private List<LookupRoute> routes = List.of();
    private long remainingCount;
    private long answerCount;

    SampleLookups(Environment environment, long requestCount) {
        remainingCount = requestCount;
        router = new LookupRouter(environment, unused -> {}, counts -> {});
        client = new InMemoryRedisClient(router, environment.network().getAllocator());
    }

    void updateRoutes(Deployment deployment) {
        routes = deployment.spec().windows().stream()
                .map(window -> new LookupRoute(
                        deployment.spec().name(),
                        "counts-" + window.stageId(),
                        window.stageId(),
                        window.stageId(),
                        LookupRoute.Layout.createLayout(deployment.spec(), window),
                        List.of(new LookupRoute.Copy(
                                deployment.jobId(),
                                deployment.members().stream()
                                        .map(Deployment.Member::address)
                                        .toList(),
                                deployment.stages().get(0).keyGroupOwners())),
                        "",
                        true))
                .toList();
        router.updateRoutes(routes);
    }

    /** Sends one epoch's commands, and discards the replies that have arrived. */
    void sendRequests() {
        answerCount += client.discardReplies();
        router.renewLease(router.getLoop().getNanoTime() + TimeUnit.MILLISECONDS.toNanos(LookupRoute.MAX_LEAD_MS));
        RandomGenerator random = router.getLoop().getRandom();
        for (int index = 0; index < REQUESTS_PER_EPOCH && !routes.isEmpty() && remainingCount > 0; index++) {
            remainingCount--;
            client.sendGet(routes.get(index % routes.size()).outputTopic() + ":"
                    + random.nextInt(2 << random.nextInt(MAX_KEY_BITS)));
        }
    }

    long getAnswerCount() {
        return answerCount;
    }

    /** Without routes, the router closes its connections. */
    void close() {
        client.close();
        router.updateRoutes(List.of());
    }
}
