package dev.gangway.operators.window;

import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.PagePrefetcher;
import dev.gangway.operators.state.StateLimitException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * A slab allocator for records of a few longs, which never move. A page has records of one length. The lowest free
 * address is allocated first, so that the last pages empty and are freed when the number of records falls.
 *
 * <p>An address is non-negative: {@code pageIndex << PAGE_BITS | offset}, with the offset in longs.
 */
final class RecordPages {
    /** After the last record of a page, so that a prefetch beyond a record needs no bound that depends on a cache miss. */
    static final int PADDING_WORDS = 3;

    private static final int PAGE_BITS = 13;
    private static final int PAGE_WORDS = 1 << PAGE_BITS;
    private static final int MAX_PAGE_COUNT = 1 << (Integer.SIZE - 1 - PAGE_BITS);
    private static final int PAGE_OVERHEAD_BYTES = 128;
    private static final int SMALL_PAGE_COUNT = 8;
    private static final long[] NO_WORDS = new long[0];

    /** Which records of a page are allocated. */
    private static final class Page {
        final BitSet usedRecords = new BitSet();
        int recordWords;
        int usedCount;

        /** No record below this index is free. */
        int searchStart;

        boolean isFull() {
            return (usedCount + 1) * recordWords > PAGE_WORDS;
        }
    }

    private final MemoryAccount memory;
    private final List<Page> pages = new ArrayList<>();
    private final BitSet usedPages = new BitSet();

    /** For each record length, the used pages that are not full. */
    private final List<BitSet> openPagesByRecordWords = new ArrayList<>();

    private long[][] wordsByPage = new long[0][];

    /** Stored only so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    RecordPages(MemoryAccount memory) {
        this.memory = memory;
    }

    static int getOffset(int address) {
        return address & (PAGE_WORDS - 1);
    }

    /** The array that holds the record. Allocating or freeing a record may replace it. */
    long[] getWords(int address) {
        return wordsByPage[address >>> PAGE_BITS];
    }

    /** Loads up to three cache lines of each record; see {@link PagePrefetcher}. */
    void prefetchWords(int[] addresses, int addressCount, int firstWord, int lastWord) {
        long[][] arrays = wordsByPage;
        int middleWord = (firstWord + lastWord) >>> 1;
        long sum = 0;
        if (lastWord - firstWord <= PagePrefetcher.CACHE_LINE_WORDS) {
            for (int index = 0; index < addressCount; index++) {
                long[] words = arrays[addresses[index] >>> PAGE_BITS];
                int offset = getOffset(addresses[index]);
                sum += words[offset + firstWord] + words[offset + lastWord];
            }
        } else {
            for (int index = 0; index < addressCount; index++) {
                long[] words = arrays[addresses[index] >>> PAGE_BITS];
                int offset = getOffset(addresses[index]);
                sum += words[offset + firstWord] + words[offset + middleWord] + words[offset + lastWord];
            }
        }
        prefetchSum = sum;
    }

    int getRecordWords(int address) {
        return pages.get(address >>> PAGE_BITS).recordWords;
    }

    /** Returns the address of a record whose content is undefined. */
    int allocateRecord(int recordWords) {
        while (openPagesByRecordWords.size() <= recordWords) {
            openPagesByRecordWords.add(new BitSet(0));
        }
        BitSet openPages = openPagesByRecordWords.get(recordWords);
        int pageIndex = openPages.nextSetBit(0);
        if (pageIndex < 0) {
            pageIndex = allocatePage(recordWords);
            openPages.set(pageIndex);
        }
        Page page = pages.get(pageIndex);
        int recordIndex = page.usedRecords.nextClearBit(page.searchStart);
        page.usedRecords.set(recordIndex);
        page.searchStart = recordIndex + 1;
        page.usedCount++;
        if (page.isFull()) {
            openPages.clear(pageIndex);
        }
        int endOffset = (recordIndex + 1) * recordWords;
        if (endOffset + PADDING_WORDS > wordsByPage[pageIndex].length) {
            // A page starts small only while it is one of the first, since doubling it makes garbage.
            resizePage(pageIndex, pageIndex < SMALL_PAGE_COUNT ? Math.min(PAGE_WORDS, 2 * endOffset) : PAGE_WORDS);
        }
        return pageIndex << PAGE_BITS | (endOffset - recordWords);
    }

    void freeRecord(int address) {
        int pageIndex = address >>> PAGE_BITS;
        Page page = pages.get(pageIndex);
        int recordIndex = getOffset(address) / page.recordWords;
        page.usedRecords.clear(recordIndex);
        page.searchStart = Math.min(page.searchStart, recordIndex);
        page.usedCount--;
        openPagesByRecordWords.get(page.recordWords).set(pageIndex, page.usedCount > 0);
        if (page.usedCount == 0) {
            resizePage(pageIndex, 0);
            usedPages.clear(pageIndex);
            memory.addBytes(-PAGE_OVERHEAD_BYTES);
        } else if (pageIndex < SMALL_PAGE_COUNT) {
            int usedWords = page.usedRecords.length() * page.recordWords;
            if (8 * usedWords + PADDING_WORDS < wordsByPage[pageIndex].length) {
                resizePage(pageIndex, 2 * usedWords);
            }
        }
    }

    /** Visits the addresses of all allocated records in increasing order, and returns their number. */
    long visitRecords(IntConsumer visitor) {
        long recordCount = 0;
        for (int pageIndex = usedPages.nextSetBit(0); pageIndex >= 0; pageIndex = usedPages.nextSetBit(pageIndex + 1)) {
            Page page = pages.get(pageIndex);
            for (int index = page.usedRecords.nextSetBit(0);
                    index >= 0;
                    index = page.usedRecords.nextSetBit(index + 1)) {
                visitor.accept(pageIndex << PAGE_BITS | index * page.recordWords);
            }
            recordCount += page.usedCount;
        }
        return recordCount;
    }

    private int allocatePage(int recordWords) {
        int pageIndex = usedPages.nextClearBit(0);
        if (pageIndex == MAX_PAGE_COUNT) {
            throw new StateLimitException(
                    "the keys of one window key group take more than " + (long) MAX_PAGE_COUNT * PAGE_WORDS * Long.BYTES
                            + " bytes; shorten the window sizes or raise max_parallelism");
        }
        if (pageIndex == pages.size()) {
            pages.add(new Page());
        }
        if (pageIndex == wordsByPage.length) {
            wordsByPage = Arrays.copyOf(wordsByPage, 2 * pageIndex + 1);
        }
        wordsByPage[pageIndex] = NO_WORDS;
        pages.get(pageIndex).recordWords = recordWords;
        usedPages.set(pageIndex);
        memory.addBytes(PAGE_OVERHEAD_BYTES);
        return pageIndex;
    }

    private void resizePage(int pageIndex, int recordWordCount) {
        int wordCount = recordWordCount == 0 ? 0 : recordWordCount + PADDING_WORDS;
        memory.addBytes((long) (wordCount - wordsByPage[pageIndex].length) * Long.BYTES);
        wordsByPage[pageIndex] = Arrays.copyOf(wordsByPage[pageIndex], wordCount);
    }
}
