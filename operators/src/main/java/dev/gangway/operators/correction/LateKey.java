package dev.gangway.operators.correction;

import java.nio.ByteBuffer;
import java.util.Comparator;

/**
 * A key with correctable entries in one round, and the window ends between which they may have made its rows wrong.
 *
 * @param key the key's encoding
 */
record LateKey(long roundEnd, ByteBuffer key, long firstWindowEnd, long lastWindowEnd) {
    /** The order in which corrections are written. Stored positions depend on it. */
    static final Comparator<LateKey> ORDER =
            Comparator.comparingLong(LateKey::roundEnd).thenComparing(LateKey::key);

    boolean containsWindowEnds(LateKey other) {
        return firstWindowEnd <= other.firstWindowEnd && other.lastWindowEnd <= lastWindowEnd;
    }

    LateKey includeWindowEnds(LateKey other) {
        return new LateKey(
                roundEnd,
                key,
                Math.min(firstWindowEnd, other.firstWindowEnd),
                Math.max(lastWindowEnd, other.lastWindowEnd));
    }

    /** Returns an equal object whose key has its own array. */
    LateKey copyKey() {
        return new LateKey(roundEnd, ByteBuffer.wrap(copyEncoding()), firstWindowEnd, lastWindowEnd);
    }

    byte[] copyEncoding() {
        return copyBytes(key);
    }

    static byte[] copyBytes(ByteBuffer key) {
        byte[] encoding = new byte[key.remaining()];
        key.get(key.position(), encoding);
        return encoding;
    }
}
