package dev.gangway.operators.window;

import dev.gangway.protocol.job.JobSpec;
import java.util.stream.IntStream;

/** The window sizes of a stage, in the order of the job file. In a <b>size mask</b>, bit i stands for index i. */
final class WindowSizes {
    final long[] sizesMs;
    /** The indexes by increasing size. */
    final int[] sortedIndexes;

    final int largestIndex;
    final long largestMs;
    final int fullMask;

    WindowSizes(JobSpec.Window window) {
        sizesMs = window.sizesMs().stream().mapToLong(Long::longValue).toArray();
        for (long sizeMs : sizesMs) {
            if (sizeMs <= 0 || sizeMs % window.slideMs() != 0) {
                throw new IllegalArgumentException(
                        "sizeMs=" + sizeMs + " must be a positive multiple of slideMs=" + window.slideMs());
            }
        }
        sortedIndexes = IntStream.range(0, sizesMs.length)
                .boxed()
                .sorted((first, second) -> Long.compare(sizesMs[first], sizesMs[second]))
                .mapToInt(Integer::intValue)
                .toArray();
        largestIndex = sortedIndexes[sizesMs.length - 1];
        largestMs = sizesMs[largestIndex];
        fullMask = (int) ((1L << sizesMs.length) - 1);
    }

    int getCount() {
        return sizesMs.length;
    }

    /** The sizes whose window starts at or before {@code eventTime}, if it ends at {@code windowEnd}. */
    int findMask(long eventTime, long windowEnd) {
        int mask = 0;
        for (int index = 0; index < sizesMs.length; index++) {
            mask |= eventTime >= windowEnd - sizesMs[index] ? 1 << index : 0;
        }
        return mask;
    }
}
