package dev.gangway.operators.window;

import org.jspecify.annotations.Nullable;

/** Loads the parts of a {@link WindowTotals} that a block of entries will update, in short loops that overlap the cache misses. */
final class TotalsPrefetcher {
    private final WindowScratch scratch = WindowScratch.getCurrent();
    private final KeyTable inlineTable;
    private final KeyTable recordIndex;
    private final KeyRecords records;
    private final @Nullable AggregateTable aggregates;
    private final int largestCountField;

    TotalsPrefetcher(
            KeyTable inlineTable,
            KeyTable recordIndex,
            KeyRecords records,
            @Nullable AggregateTable aggregates,
            int largestCountField) {
        this.inlineTable = inlineTable;
        this.recordIndex = recordIndex;
        this.records = records;
        this.aggregates = aggregates;
        this.largestCountField = largestCountField;
    }

    /** Loads what adding or undoing the entries of {@code block} will update. */
    void prefetchAddition(EntryBlock block, byte[] array) {
        prefetchInlineKeys(block);
        if (block.recordCount > 0) {
            int addressCount = findAddresses(block);
            records.prefetchRecords(scratch.prefetchTargets, addressCount, KeyRecords.COMPARED_KEY_WORDS);
            if (aggregates != null) {
                aggregates.prefetchWords(scratch.prefetchTargets, addressCount);
                aggregates.prefetchValues(block, array, false);
            }
        }
    }

    /** Loads what removing the entries of {@code block} from one size will update. It also completes the words that have only an address. */
    void prefetchExpiry(EntryBlock block, byte[] array, int sizeIndex) {
        prefetchInlineKeys(block);
        if (block.recordCount == 0) {
            return;
        }
        int[] addresses = scratch.prefetchTargets;
        int addressCount = findAddresses(block);
        boolean isLargest = 1 + sizeIndex == largestCountField;
        records.prefetchRecords(addresses, addressCount, block.hasAddresses ? 0 : KeyRecords.COMPARED_KEY_WORDS);
        if (block.hasAddresses) {
            int emptiedCount = readSlotWords(block);
            recordIndex.prefetchSlots(scratch.prefetchWords, isLargest ? emptiedCount : 0);
        }
        if (aggregates != null) {
            aggregates.prefetchValues(block, array, isLargest);
        }
    }

    private void prefetchInlineKeys(EntryBlock block) {
        if (block.recordCount == 0) {
            inlineTable.prefetchSlots(block.keyWords, block.entryCount);
        } else if (block.recordCount < block.entryCount) {
            inlineTable.prefetchSlots(scratch.prefetchWords, selectWords(block, true));
        }
    }

    /** Copies the inline words of {@code block}, or the others, to {@link WindowScratch#prefetchWords}. Returns their number. */
    private int selectWords(EntryBlock block, boolean selectsInline) {
        int count = 0;
        for (int index = 0; index < block.entryCount; index++) {
            scratch.prefetchWords[count] = block.keyWords[index];
            count += KeyWords.isInline(block.keyWords[index]) == selectsInline ? 1 : 0;
        }
        return count;
    }

    /** Leaves the likely addresses of the records of {@code block} in {@link WindowScratch#prefetchTargets}. Returns their number. */
    private int findAddresses(EntryBlock block) {
        long[] words = scratch.prefetchWords;
        int count = selectWords(block, false);
        if (!block.hasAddresses) {
            recordIndex.prefetchSlots(words, count);
            return recordIndex.findCandidates(words, count);
        }
        for (int index = 0; index < count; index++) {
            scratch.prefetchTargets[index] = KeyWords.getAddress(words[index]);
        }
        return count;
    }

    /**
     * Completes the words of {@code block} that have only an address. Copies those of the keys with one event to {@link
     * WindowScratch#prefetchWords}, and returns their number.
     */
    private int readSlotWords(EntryBlock block) {
        int count = 0;
        for (int index = 0; index < block.entryCount; index++) {
            if (!KeyWords.isInline(block.keyWords[index])) {
                int address = KeyWords.getAddress(block.keyWords[index]);
                long[] words = records.getWords(address);
                int offset = RecordPages.getOffset(address);
                block.keyWords[index] = words[offset];
                scratch.prefetchWords[count] = words[offset];
                count += (int) ((words[offset + largestCountField] - 2) >>> (Long.SIZE - 1));
            }
        }
        return count;
    }
}
