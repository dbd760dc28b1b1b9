package dev.gangway.runtime.memory;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Repeats a decoding that has overflowed its thread's stack, so that a record's class does not depend on the stack size. */
public final class LargeStack {
    /** An Avro datum has up to 200 nested records, with up to 500 levels between two of them, and two frames per level. */
    private static final long STACK_BYTES = 128L << 20;

    private LargeStack() {}

    /** Blocks until {@code task} has ended on a new thread, and throws its {@link RuntimeException}. */
    public static void runTask(Runnable task) {
        try {
            CompletableFuture.runAsync(task, action -> new Thread(null, action, "large-stack", STACK_BYTES).start())
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
