package dev.gangway.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.netty.NettyRuntime;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NodeHealthTest {
    @Test
    void blockedLoopFailsLivenessOnlyAfterStartup() {
        var unblocked = new CompletableFuture<Void>();
        try (NettyRuntime runtime = new NettyRuntime()) {
            EventLoop loop = runtime.createEnvironment("data-0", 0).loop();
            var health = new NodeHealth(Duration.ofMillis(50));
            health.addLoop("data-0", loop);
            loop.executeTask(unblocked::join);
            try {
                assertThat(health.findLivenessFailure()).isNull();
                assertThat(health.findReadinessFailure()).isEqualTo("the node is starting");

                health.completeStartup(loop, () -> null);

                assertThat(health.findLivenessFailure()).startsWith("data-0: the event loop has not responded");
                assertThat(health.findReadinessFailure()).startsWith("data-0: the event loop has not responded");
            } finally {
                unblocked.complete(null);
            }
        }
    }
}
