package dev.gangway.runtime.file;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs the mutations of one directory in submission order, and those of different directories in parallel. The deletion
 * of a directory is also ordered with every mutation below it. A task only ever waits for tasks that were submitted
 * before it, and occupies no thread meanwhile, so there is no deadlock. Thread-safe.
 */
final class MutationQueues {
    /** A thread for each of thousands of shards would starve the event loop. */
    static final int MAX_THREAD_COUNT = 64;

    private final Executor executor;
    /** The newest unfinished task of each directory. */
    private final Map<Path, Task> lastTasks = new HashMap<>();
    /** The newest unfinished deletion of each path. */
    private final Map<Path, Task> deletions = new HashMap<>();
    /** The tasks that wait only for a thread. */
    private final Queue<Task> readyTasks = new ArrayDeque<>();

    private int threadCount;

    MutationQueues(Executor executor) {
        this.executor = executor;
    }

    synchronized void submitMutation(Path path, Runnable action) {
        enqueueTask(new Task(path, action));
    }

    synchronized void submitDeletion(Path path, Runnable action) {
        Task task = new Task(path, action);
        lastTasks.forEach((directory, last) -> {
            if (directory.startsWith(path)) {
                task.addPrerequisite(last);
            }
        });
        enqueueTask(task);
        deletions.put(path, task);
    }

    private void enqueueTask(Task task) {
        deletions.forEach((deleted, deletion) -> {
            if (task.path.startsWith(deleted)) {
                task.addPrerequisite(deletion);
            }
        });
        Task previous = lastTasks.put(task.path.getParent(), task);
        if (previous != null) {
            task.addPrerequisite(previous);
        }
        if (task.prerequisiteCount > 0) {
            return;
        }
        if (threadCount < MAX_THREAD_COUNT) {
            threadCount++;
            executor.execute(() -> runTasks(task));
        } else {
            readyTasks.add(task);
        }
    }

    private void runTasks(Task first) {
        for (Task task = first; task != null; task = finishAndGetNext(task)) {
            task.action.run();
        }
    }

    private synchronized @Nullable Task finishAndGetNext(Task finished) {
        deletions.remove(finished.path, finished);
        lastTasks.remove(finished.path.getParent(), finished);
        for (Task dependent : finished.dependents) {
            if (--dependent.prerequisiteCount == 0) {
                readyTasks.add(dependent);
            }
        }
        if (readyTasks.isEmpty()) {
            threadCount--;
        }
        return readyTasks.poll();
    }

    private static final class Task {
        final Path path;
        final Runnable action;
        final List<Task> dependents = new ArrayList<>();
        int prerequisiteCount;

        Task(Path path, Runnable action) {
            this.path = path;
            this.action = action;
        }

        void addPrerequisite(Task prerequisite) {
            prerequisite.dependents.add(this);
            prerequisiteCount++;
        }
    }
}
