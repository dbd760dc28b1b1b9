package dev.gangway.worker.warmup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.LookupRoute;
import dev.gangway.runtime.Environment;
import dev.gangway.worker.lookup.LookupRouter;
import dev.gangway.worker.lookup.server.LookupServer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.random.RandomGenerator;

/** Looks up keys in the window stages of a {@link WarmUpRun}, through a private router and Redis connection, and discards the answers. */
final class SampleLookups {
    private static final int REQUESTS_PER_EPOCH = 64;

    /** Some of these keys have a record, and some have none. */
    private static final int MAX_KEY_BITS = 24;

    private final LookupRouter router;
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private List<LookupRoute> routes = List.of();
    private long remainingCount;
    private long answerCount;

    SampleLookups(Environment environment, long requestCount) {
        remainingCount = requestCount;
        router = new LookupRouter(environment, unused -> {}, counts -> {});
        channel.config().setAllocator(environment.network().getAllocator());
        new LookupServer(router, null).serveChannel(channel);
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
        discardReplies();
        RandomGenerator random = router.getLoop().getRandom();
        for (int index = 0; index < REQUESTS_PER_EPOCH && !routes.isEmpty() && remainingCount > 0; index++) {
            remainingCount--;
            String key = routes.get(index % routes.size()).outputTopic() + ":"
                    + random.nextInt(2 << random.nextInt(MAX_KEY_BITS));
            ByteBuf command = channel.alloc().ioBuffer();
            command.writeCharSequence("*2\r\n$3\r\nGET\r\n$" + key.length() + "\r\n" + key + "\r\n", US_ASCII);
            channel.writeInbound(command);
        }
    }

    long getAnswerCount() {
        return answerCount;
    }

    /** Without routes, the router closes its connections. */
    void close() {
        channel.finishAndReleaseAll();
        router.updateRoutes(List.of());
    }

    /** Each answer is one flat JSON object. */
    private void discardReplies() {
        for (ByteBuf replies = channel.readOutbound(); replies != null; replies = channel.readOutbound()) {
            answerCount += replies.toString(US_ASCII)
                    .chars()
                    .filter(character -> character == '{')
                    .count();
            replies.release();
        }
    }
}
