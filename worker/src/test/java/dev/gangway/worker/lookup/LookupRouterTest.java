package dev.gangway.worker.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.Environment;
import dev.gangway.runtime.Permissions;
import dev.gangway.simulatedruntime.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LookupRouterTest {
    /** The first subscription makes the cluster's later updates wait for lookups. */
    @Test
    void onlyAClientThatMayReadATopicCausesTheSubscription() {
        Environment environment = new Simulator(1).addHost("worker").start().createEnvironment();
        List<LookupRouter> subscribers = new ArrayList<>();
        LookupRouter router = new LookupRouter(environment, subscribers::add, counts -> {});

        router.openSession(new Permissions(Set.of(), List.of(), List.of(), List.of()));
        assertThat(subscribers).isEmpty();
        router.openSession(Permissions.ALL);
        assertThat(subscribers).containsExactly(router);
    }
}
