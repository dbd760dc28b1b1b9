package dev.gangway.localrun;

import dev.gangway.localrun.sort.ExternalSort;
import dev.gangway.localrun.sort.SpillFile;
import java.nio.file.Path;

/**
 * What one run may use. Only {@code chunkBytes} affects the order of the output.
 *
 * @param chunkBytes the text that one thread parses at a time. An input of one chunk has one key group
 * @param memoryBytes the budget for the state and the buffers of the key groups that run at the same time
 */
public record RunResources(Path temporaryDirectory, int threadCount, int chunkBytes, long memoryBytes) {
    /** Fixed, since rows with equal times are ordered by key group. The smallest heap must hold the state of one. */
    static final int KEY_GROUP_COUNT = 32;

    private static final int CHUNK_BYTES = 4 << 20;
    private static final long MAX_MEMORY_BYTES = 1L << 30;
    private static final long MEMORY_BYTES_PER_THREAD = 32 << 20;
    private static final long MEMORY_BYTES_PER_MERGED_RUN = 256 << 10;

    public static RunResources createForHost(Path temporaryDirectory) {
        Runtime runtime = Runtime.getRuntime();
        long memoryBytes = Math.min(MAX_MEMORY_BYTES, runtime.maxMemory() / 2);
        long threadCount = Math.min(runtime.availableProcessors(), (memoryBytes - 1) / MEMORY_BYTES_PER_THREAD + 1);
        return new RunResources(temporaryDirectory, (int) threadCount, CHUNK_BYTES, memoryBytes);
    }

    SpillFile createSpillFile() {
        return new SpillFile(temporaryDirectory, memoryBytes / 64);
    }

    ExternalSort createSort(int keyGroupCount) {
        return new ExternalSort(
                createSpillFile(), keyGroupCount, (int) Math.max(2, memoryBytes / MEMORY_BYTES_PER_MERGED_RUN));
    }
}
