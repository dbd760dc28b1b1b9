package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.PagePrefetcher;
import java.util.function.IntConsumer;

/**
 * What does not fit into the slots of a {@link KeyTable}. A record never moves.
 *
 * <p>Layout in longs: a header, which is 0 in a new record; the key's words.
 */
final class KeyRecords {

    /** Enough for a UUID or a card number. */
    static final int COMPARED_KEY_WORDS = RecordPages.PADDING_WORDS;

    private final RecordPages pages;
    private final int headerWordCount;

    KeyRecords(int headerWordCount, MemoryAccount memory) {
        this.headerWordCount = headerWordCount;
        pages = new RecordPages(memory);
    }

    /** The array in which the record starts at {@link RecordPages#getOffset}. */
    long[] getWords(int address) {
        return pages.getWords(address);
    }

    /** The index of the key's first word in {@link #getWords}. */
    int getKeyOffset(int address) {
        return RecordPages.getOffset(address) + headerWordCount;
    }

    /** Returns the address of a new record, whose header is 0. */
    int createRecord(byte[] array, int keyOffset) {
        int length = Key.getEncodedLength(array, keyOffset);
        int address = pages.allocateRecord(headerWordCount + (length + Long.BYTES - 1) / Long.BYTES);
        long[] words = pages.getWords(address);
        for (int index = RecordPages.getOffset(address); index < getKeyOffset(address); index++) {
            words[index] = 0;
        }
        Key.copyToWords(array, keyOffset, length, words, getKeyOffset(address));
        return address;
    }

    void visitRecords(IntConsumer addressVisitor) {
        pages.visitRecords(addressVisitor);
    }

    void freeRecord(int address) {
        pages.freeRecord(address);
    }

    /** The first word of a key determines its length, so a shorter key differs before its record ends. */
    boolean hasKey(int address, byte[] array, int keyOffset) {
        long[] words = pages.getWords(address);
        int index = getKeyOffset(address);
        int end = keyOffset + Key.getEncodedLength(array, keyOffset);
        for (; end - keyOffset > Long.BYTES; keyOffset += Long.BYTES) {
            if (words[index++] != Bytes.getLong(array, keyOffset)) {
                return false;
            }
        }
        return words[index] == Bytes.getPartialWord(array, keyOffset, end - keyOffset);
    }

    /** Loads the header of each record, and the first {@code keyWordCount} words of its key, up to {@link RecordPages#PADDING_WORDS}. */
    void prefetchRecords(int[] addresses, int addressCount, int keyWordCount) {
        int lastWord = headerWordCount + keyWordCount - 1;
        for (int firstWord = 0; firstWord <= lastWord; firstWord += 2 * PagePrefetcher.CACHE_LINE_WORDS + 1) {
            pages.prefetchWords(
                    addresses,
                    addressCount,
                    firstWord,
                    Math.min(lastWord, firstWord + 2 * PagePrefetcher.CACHE_LINE_WORDS));
        }
    }
}
