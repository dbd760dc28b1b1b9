package dev.gangway.verifier.recount;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.Base64;
import java.util.BitSet;

/** Offsets relative to a block of a {@link LogDigest}, as runs of consecutive ones in any order. */
final class OffsetRuns {
    private static final int LENGTH_MASK = 0xFFFF;

    /** Each has the first offset in its high 16 bits, and the length in the low ones. */
    private final IntArrayList runs = new IntArrayList(1);

    void addRun(int start, int length) {
        int lastIndex = runs.size() - 1;
        if (lastIndex >= 0 && findEnd(runs.getInt(lastIndex)) == start) {
            runs.set(lastIndex, runs.getInt(lastIndex) + length);
        } else {
            runs.add(start << Short.SIZE | length);
        }
    }

    void addEncodedRuns(String encoded) {
        for (IntBuffer buffer = decodeRuns(encoded); buffer.hasRemaining(); ) {
            int run = buffer.get();
            addRun(run >>> Short.SIZE, run & LENGTH_MASK);
        }
    }

    int countRuns() {
        return runs.size();
    }

    /** Base64 of the runs as big-endian integers. */
    String encodeRuns() {
        ByteBuffer bytes = ByteBuffer.allocate(runs.size() * Integer.BYTES);
        bytes.asIntBuffer().put(runs.elements(), 0, runs.size());
        return Base64.getEncoder().encodeToString(bytes.array());
    }

    static BitSet decodeOffsets(String encoded) {
        BitSet offsets = new BitSet();
        for (IntBuffer buffer = decodeRuns(encoded); buffer.hasRemaining(); ) {
            int run = buffer.get();
            offsets.set(run >>> Short.SIZE, findEnd(run));
        }
        return offsets;
    }

    private static IntBuffer decodeRuns(String encoded) {
        return ByteBuffer.wrap(Base64.getDecoder().decode(encoded)).asIntBuffer();
    }

    private static int findEnd(int run) {
        return (run >>> Short.SIZE) + (run & LENGTH_MASK);
    }
}
