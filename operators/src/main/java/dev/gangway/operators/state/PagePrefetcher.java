package dev.gangway.operators.state;

/**
 * Loads cache lines of paged state before they are used.
 *
 * <p>Java has no prefetch instruction, and a load that misses blocks the retirement of all later instructions. The CPU thus
 * overlaps only as many misses as fit into its reorder buffer: a miss takes 7 ns in a loop of 4 instructions, and 47 ns in one of
 * 34. So callers first compute all targets without touching a page, and the loop with the loads does nothing else.
 */
public final class PagePrefetcher {
    public static final int CACHE_LINE_WORDS = 8;

    public final int[] pageIndexes;
    public final int[] offsets;
    final int[] lengths;

    /** Stored only so that the compiler keeps the loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    public PagePrefetcher(int capacity) {
        pageIndexes = new int[capacity];
        offsets = new int[capacity];
        lengths = new int[capacity];
    }

    /** For each of the first {@code targetCount} targets, loads its word and the one a cache line after it. */
    public void loadTwoLines(long[][] pages, int targetCount) {
        int[] targetPages = pageIndexes;
        int[] targetWords = offsets;
        long sum = 0;
        for (int index = 0; index < targetCount; index++) {
            long[] page = pages[targetPages[index]];
            int word = targetWords[index];
            sum += page[word + CACHE_LINE_WORDS] + page[word];
        }
        prefetchSum = sum;
    }

    /** Like {@link #loadTwoLines}, for the 16 words from each target on, which are in up to three lines. */
    public void loadThreeLines(long[][] pages, int targetCount) {
        int[] targetPages = pageIndexes;
        int[] targetWords = offsets;
        long sum = 0;
        for (int index = 0; index < targetCount; index++) {
            long[] page = pages[targetPages[index]];
            int word = targetWords[index];
            sum += page[word + 2 * CACHE_LINE_WORDS - 1] + page[word] + page[word + CACHE_LINE_WORDS];
        }
        prefetchSum = sum;
    }

    /** Loads the start, the middle and the byte after each target. The CPU prefetches the rest of a longer range itself. */
    void loadRanges(byte[][] pages, int targetCount) {
        int[] targetPages = pageIndexes;
        int[] targetOffsets = offsets;
        int[] targetLengths = lengths;
        int sum = 0;
        for (int index = 0; index < targetCount; index++) {
            byte[] page = pages[targetPages[index]];
            int offset = targetOffsets[index];
            sum += page[offset] + page[offset + (targetLengths[index] >> 1)] + page[offset + targetLengths[index]];
        }
        prefetchSum = sum;
    }
}
