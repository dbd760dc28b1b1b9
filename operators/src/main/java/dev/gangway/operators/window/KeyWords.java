package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.Key;

/**
 * The one long that stands for a key in a {@link KeyTable}. It is never 0, and its upper half is the key's hash.
 *
 * <ul>
 *   <li>An <b>inline</b> word is odd, and a bijection of an encoding of up to 8 bytes. Equal words are equal keys.
 *   <li>Any other word is even. In a slot, its lower half is twice the address of the record that has the key.
 * </ul>
 */
final class KeyWords {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    /** The product with {@link #MULTIPLIER} is 1. */
    private static final long INVERSE_MULTIPLIER = 0xF1DE83E19937733DL;

    private KeyWords() {}

    /** The word of the key at {@code offset}, without an address. */
    static long computeWord(byte[] array, int offset, boolean mayInline) {
        int length = Key.getEncodedLength(array, offset);
        if (length <= Long.BYTES) {
            long word = encodeInline(Bytes.getPartialWord(array, offset, length));
            return mayInline ? word : keepHash(word);
        }
        long hash = 0;
        int lastOffset = offset + length - Long.BYTES;
        for (; offset < lastOffset; offset += Long.BYTES) {
            hash = foldHalves((hash ^ Bytes.getLong(array, offset)) * MULTIPLIER);
        }
        return keepHash(foldHalves((hash ^ Bytes.getLong(array, lastOffset)) * MULTIPLIER) * MULTIPLIER);
    }

    private static long keepHash(long word) {
        return (word >>> Integer.SIZE | 1) << Integer.SIZE;
    }

    /** The tag of such a short encoding is below 128, so doubling it frees the lowest bit. */
    static long encodeInline(long encoding) {
        return foldHalves((encoding + (encoding & 0xFF) + 1) * MULTIPLIER) * MULTIPLIER;
    }

    static long decodeInline(long word) {
        long shifted = foldHalves(word * INVERSE_MULTIPLIER) * INVERSE_MULTIPLIER;
        return (shifted & ~0xFFL) | (shifted & 0xFF) >>> 1;
    }

    /** It is its own inverse, and keeps the lowest bit. */
    private static long foldHalves(long value) {
        return value ^ (value >>> Integer.SIZE & ~1L);
    }

    /** Mixes the hash of {@code otherWord} into that of {@code word}. For each {@code otherWord} it is a bijection. */
    static long combineWords(long word, long otherWord) {
        return word + (((otherWord >>> Integer.SIZE) * MULTIPLIER) << (Integer.SIZE + 1));
    }

    static boolean isInline(long word) {
        return (word & 1) != 0;
    }

    /** Whether {@code slotWord} has a record, and the hash of {@code word}, which has no address. */
    static boolean hasSameHash(long slotWord, long word) {
        return (slotWord & 0xFFFFFFFF00000001L) == word;
    }

    static long addAddress(long word, int address) {
        return word | (long) address << 1;
    }

    static long removeAddress(long slotWord) {
        return slotWord & -1L << Integer.SIZE;
    }

    static int getAddress(long slotWord) {
        return (int) slotWord >>> 1;
    }
}
