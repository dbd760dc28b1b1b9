package dev.gangway.operators.state;

/**
 * Loads cache lines of a paged hash table before they are probed.
 *
 * <p>Java has no prefetch instruction, and a load that misses blocks the retirement of all later instructions. The CPU thus
 * overlaps only as many misses as fit into its reorder buffer: a miss takes 7 ns in a loop of 4 instructions, and 47 ns in one of
 * 34. So callers first compute all targets without touching a page, and the loop with the loads does nothing else.
 */
public final class PagePrefetcher {
    public static final int CACHE_LINE_WORDS = 8;

    public final int[] pageIndexes;
    public final int[] wordIndexes;

    /** Stored only so that the compiler keeps the loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    public PagePrefetcher(int capacity) {
        pageIndexes = new int[capacity];
        wordIndexes = new int[capacity];
    }

    /** For each of the first {@code targetCount} targets, loads its word and the one a cache line after it. */
    public void loadTwoLines(long[][] pages, int targetCount) {
        int[] targetPages = pageIndexes;
        int[] targetWords = wordIndexes;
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
        int[] targetWords = wordIndexes;
        long sum = 0;
        for (int index = 0; index < targetCount; index++) {
            long[] page = pages[targetPages[index]];
            int word = targetWords[index];
            sum += page[word + 2 * CACHE_LINE_WORDS - 1] + page[word] + page[word + CACHE_LINE_WORDS];
        }
        prefetchSum = sum;
    }
}
