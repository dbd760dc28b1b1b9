package dev.gangway.runtime.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class MutationQueuesTest {
    private final List<Runnable> threads = new ArrayList<>();
    private final MutationQueues queues = new MutationQueues(threads::add);
    private final List<String> actions = new ArrayList<>();

    @Test
    void thousandsOfDirectoriesShareABoundedNumberOfThreadsAndKeepTheirOrder() {
        for (int shardId = 0; shardId < 3_000; shardId++) {
            queues.submitMutation(Path.of("/data/shards/" + shardId + "/log"), () -> actions.add("write"));
        }
        queues.submitDeletion(Path.of("/data/shards"), () -> actions.add("delete"));
        queues.submitMutation(Path.of("/data/shards/0/log"), () -> actions.add("create"));
        queues.submitMutation(Path.of("/data/shards/0/index"), () -> actions.add("index"));

        assertThat(threads.size()).isEqualTo(MutationQueues.MAX_THREAD_COUNT);
        threads.forEach(Runnable::run);

        List<String> expected = new ArrayList<>(Collections.nCopies(3_000, "write"));
        expected.addAll(List.of("delete", "create", "index"));
        assertThat(actions).isEqualTo(expected);
    }
}
