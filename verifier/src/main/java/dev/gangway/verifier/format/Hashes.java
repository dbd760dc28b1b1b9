package dev.gangway.verifier.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Non-cryptographic 64-bit hashes. Load reports contain them, so a change needs a new report version. */
public final class Hashes {
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Hashes() {}

    /** The SplitMix64 step: a bijection in which every input bit affects every output bit. */
    public static long mixBits(long value) {
        long bits = value + 0x9E3779B97F4A7C15L;
        bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }

    public static long hashPair(long first, long second) {
        return mixBits(mixBits(first) ^ second);
    }

    public static long hashValue(byte[] value) {
        return hashBytes(value, value.length, 0);
    }

    static long hashBytes(byte[] bytes, int length, long seed) {
        long hash = mixBits(seed + length);
        int index = 0;
        for (; index + Long.BYTES <= length; index += Long.BYTES) {
            hash = mixBits(hash ^ (long) LONG_VIEW.get(bytes, index));
        }
        long tail = 0;
        for (; index < length; index++) {
            tail = tail << 8 | (bytes[index] & 0xFF);
        }
        return mixBits(hash ^ tail);
    }
}
