package dev.gangway.runtime.memory;

import com.sun.jna.Function;
import com.sun.jna.NativeLong;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Periodically returns the free pages of glibc's arenas to the kernel. The arenas otherwise keep the peak of the
 * compilers' and the network buffers' allocations, so the resident size rises with each fault. {@code
 * -XX:TrimNativeHeapInterval} does the same, but a JDK without that option would not start. See
 * journal/measurements/weeks.md.
 */
public final class NativeHeapTrimmer {
    private static final Logger LOG = LoggerFactory.getLogger(NativeHeapTrimmer.class);

    /** Memory that is allocated again after a trim takes page faults. */
    private static final Duration TRIM_INTERVAL = Duration.ofMinutes(1);

    private NativeHeapTrimmer() {}

    /** Starts a daemon thread, which ends if the C library has no {@code malloc_trim}. */
    public static void startThread() {
        Thread thread = new Thread(NativeHeapTrimmer::trimPeriodically, "native-heap-trimmer");
        thread.setDaemon(true);
        thread.start();
    }

    private static void trimPeriodically() {
        try {
            while (true) {
                Thread.sleep(TRIM_INTERVAL.toMillis());
                Function mallocTrim = NativeFunctions.loadFunction("malloc_trim");
                mallocTrim.invokeInt(new Object[] {new NativeLong(0)});
            }
        } catch (InterruptedException | LinkageError error) {
            LOG.info("The native heap is not trimmed: {}", error.toString());
        }
    }
}
