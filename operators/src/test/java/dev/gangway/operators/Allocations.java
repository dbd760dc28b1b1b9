package dev.gangway.operators;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

public final class Allocations {
    private Allocations() {}

    /** The bytes that {@code task} allocates on this thread. */
    public static long measureAllocatedBytes(Runnable task) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long initialBytes = threads.getCurrentThreadAllocatedBytes();
        task.run();
        return threads.getCurrentThreadAllocatedBytes() - initialBytes;
    }
}
