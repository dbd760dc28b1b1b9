package dev.gangway.runtime.memory;

import com.sun.jna.Function;
import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the page faults of a growing heap on a background thread.
 *
 * <p>G1 copies new state into the lowest free regions. While state grows these have never been touched, so every pause
 * includes their page faults, which on a virtual machine take several times as long as the copying. This thread keeps
 * the pages just above the used size resident. Unlike {@code -XX:+AlwaysPreTouch} it neither delays the start nor takes
 * memory that the job does not need. The system call changes no content and blocks no safepoint. See
 * journal/decisions/page-faults.md.
 */
public final class HeapPrefaulter {
    private static final Logger LOG = LoggerFactory.getLogger(HeapPrefaulter.class);

    /** Linux 5.14 and later. */
    private static final int MADV_POPULATE_WRITE = 23;

    /** One huge page. The kernel locks the process's mappings during a call. */
    private static final long STEP_BYTES = 2 << 20;

    private static final long MIN_HEADROOM_BYTES = 16 << 20;
    private static final long MAX_HEADROOM_BYTES = 128 << 20;
    private static final long POLL_INTERVAL_MS = 500;

    /** A range of virtual addresses. */
    record Mapping(long startAddress, long sizeBytes) {}

    private HeapPrefaulter() {}

    /** Starts a daemon thread, which ends when the whole heap is resident or the system refuses. */
    public static void startThread() {
        Thread thread = new Thread(HeapPrefaulter::run, "heap-prefaulter");
        thread.setDaemon(true);
        thread.start();
    }

    /** The largest anonymous writable mapping among the lines of {@code /proc/self/maps}, if it is most of the heap. */
    static Optional<Mapping> findHeapMapping(List<String> lines, long heapBytes) {
        return lines.stream()
                .map(line -> line.strip().split("[- ]", 3))
                .filter(fields -> fields[2].startsWith("rw-p") && fields[2].endsWith(" 0"))
                .map(fields -> {
                    long startAddress = Long.parseUnsignedLong(fields[0], 16);
                    return new Mapping(startAddress, Long.parseUnsignedLong(fields[1], 16) - startAddress);
                })
                .max(Comparator.comparingLong(Mapping::sizeBytes))
                .filter(mapping -> mapping.sizeBytes() > heapBytes / 2);
    }

    private static void run() {
        try {
            Optional<Mapping> heap = findHeapMapping(
                    Files.readAllLines(Path.of("/proc/self/maps")),
                    Runtime.getRuntime().maxMemory());
            if (heap.isPresent()) {
                prefaultHeap(heap.get());
            } else {
                LOG.info("The heap is not prefaulted, because -Xms is far below -Xmx");
            }
        } catch (IOException | InterruptedException | LinkageError error) {
            LOG.info("The heap is not prefaulted: {}", error.toString());
        }
    }

    private static void prefaultHeap(Mapping heap) throws IOException, InterruptedException {
        Function madvise = NativeFunctions.loadFunction("madvise");
        Runtime runtime = Runtime.getRuntime();
        long headroomBytes = Math.max(MIN_HEADROOM_BYTES, Math.min(heap.sizeBytes() / 32, MAX_HEADROOM_BYTES));
        long residentBytes = 0;
        while (residentBytes + STEP_BYTES <= heap.sizeBytes()) {
            long usedBytes = runtime.totalMemory() - runtime.freeMemory();
            // The used size omits the unused ends of regions.
            if (residentBytes >= usedBytes + usedBytes / 32 + headroomBytes) {
                Thread.sleep(POLL_INTERVAL_MS);
                continue;
            }
            Object[] arguments = {new Pointer(heap.startAddress() + residentBytes), STEP_BYTES, MADV_POPULATE_WRITE};
            if (madvise.invokeInt(arguments) != 0) {
                throw new IOException("madvise failed with errno=" + Native.getLastError());
            }
            residentBytes += STEP_BYTES;
        }
    }
}
