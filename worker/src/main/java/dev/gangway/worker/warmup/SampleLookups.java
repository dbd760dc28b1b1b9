package dev.gangway.worker.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.LookupRoute;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.Permissions;
import dev.gangway.worker.lookup.LookupRequest;
import dev.gangway.worker.lookup.LookupRouter;
import dev.gangway.worker.lookup.LookupSession;
import java.util.List;
import java.util.random.RandomGenerator;

/** Looks up keys in the window stages of a {@link WarmUpRun}, through a private router, and discards the answers. */
final class SampleLookups {
    private static final int REQUESTS_PER_EPOCH = 64;

    /** Some of these keys have a record, and some have none. */
    private static final int MAX_KEY_BITS = 24;

    private final LookupRouter router;
    private final LookupSession session;
    private List<LookupRoute> routes = List.of();
    private long answerCount;

    SampleLookups(Environment environment) {
        router = new LookupRouter(environment, unused -> {}, counts -> {});
        session = router.openSession(Permissions.ALL);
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

    void sendRequests() {
        RandomGenerator random = router.getLoop().getRandom();
        for (int index = 0; index < REQUESTS_PER_EPOCH && !routes.isEmpty() && !session.hasBacklog(); index++) {
            byte[] key = Integer.toString(random.nextInt(2 << random.nextInt(MAX_KEY_BITS)))
                    .getBytes(UTF_8);
            String topic = routes.get(index % routes.size()).outputTopic();
            session.submitRequest(
                    new LookupRequest(List.of(new LookupRequest.StageKey(topic, key))),
                    answers -> answerCount++,
                    error -> {});
        }
    }

    long getAnswerCount() {
        return answerCount;
    }

    /** Without routes, the router closes its connections. */
    void close() {
        session.close();
        router.updateRoutes(List.of());
    }
}
