package dev.gangway.runtime.file;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs the mutations of one directory in submission order, and those of different directories in parallel. The deletion
 * of a directory is also ordered with every mutation below it. A task only ever waits for tasks that were submitted
 * before it, so there is no deadlock. Thread-safe.
 */
final class MutationQueues {
    private final Executor executor;

    /** A directory has a queue exactly while a thread drains it. The head is the running task. */
    private final Map<Path, ArrayDeque<Task>> queues = new HashMap<>();

    /** The newest unfinished deletion of each path. */
    private final Map<Path, Task> deletions = new HashMap<>();

    /** {@code executor} must not limit its thread count. */
    MutationQueues(Executor executor) {
        this.executor = executor;
    }

    synchronized void submitMutation(Path path, Runnable action) {
        enqueueTask(new Task(path, action, findAncestorDeletions(path)));
    }

    synchronized void submitDeletion(Path path, Runnable action) {
        List<Task> prerequisites = findAncestorDeletions(path);
        queues.forEach((directory, queue) -> {
            if (directory.startsWith(path)) {
                prerequisites.add(queue.getLast());
            }
        });
        Task task = new Task(path, action, prerequisites);
        deletions.put(path, task);
        enqueueTask(task);
    }

    private List<Task> findAncestorDeletions(Path path) {
        List<Task> result = new ArrayList<>();
        deletions.forEach((deleted, task) -> {
            if (path.startsWith(deleted)) {
                result.add(task);
            }
        });
        return result;
    }

    private void enqueueTask(Task task) {
        ArrayDeque<Task> queue = queues.computeIfAbsent(task.path.getParent(), key -> new ArrayDeque<>());
        queue.add(task);
        if (queue.size() == 1) {
            executor.execute(() -> drainQueue(task));
        }
    }

    private void drainQueue(Task first) {
        for (Task task = first; task != null; task = removeAndGetNext(task)) {
            task.prerequisites.forEach(prerequisite -> prerequisite.completion.join());
            task.prerequisites.clear();
            task.action.run();
            task.completion.complete(null);
        }
    }

    private synchronized @Nullable Task removeAndGetNext(Task finished) {
        deletions.remove(finished.path, finished);
        ArrayDeque<Task> queue = Objects.requireNonNull(queues.get(finished.path.getParent()));
        queue.remove();
        if (queue.isEmpty()) {
            queues.remove(finished.path.getParent());
        }
        return queue.peek();
    }

    private static final class Task {
        final Path path;
        final Runnable action;
        final List<Task> prerequisites;
        final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();

        Task(Path path, Runnable action, List<Task> prerequisites) {
            this.path = path;
            this.action = action;
            this.prerequisites = prerequisites;
        }
    }
}
