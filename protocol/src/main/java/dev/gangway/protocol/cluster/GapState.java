package dev.gangway.protocol.cluster;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The reader state with which a job continued at {@code offset} after an accepted loss. It includes the effects of lost
 * batches and log events, so a fill or a rebuild cannot compute it from the log.
 *
 * <p>It is an optional prefix of a {@link SourceCheckpoint}'s state, after its {@link InputLoss} prefixes. Layout: -1 in
 * place of the state's version (1 byte), {@code offset} (8), the length of {@code state} (4), {@code state}.
 */
public record GapState(long offset, byte[] state) {
    private static final byte MARKER = -1;
    private static final int HEADER_BYTES = 1 + Long.BYTES + Integer.BYTES;

    /** Advances {@code buffer} past the prefixes. */
    static List<GapState> readPrefixes(ByteBuffer buffer) {
        List<GapState> gapStates = new ArrayList<>();
        while (buffer.hasRemaining() && buffer.get(buffer.position()) == MARKER) {
            buffer.get();
            GapState gapState = new GapState(buffer.getLong(), new byte[buffer.getInt()]);
            buffer.get(gapState.state);
            gapStates.add(gapState);
        }
        return gapStates;
    }

    public byte[] addPrefix(byte[] suffix) {
        return ByteBuffer.allocate(HEADER_BYTES + state.length + suffix.length)
                .put(MARKER)
                .putLong(offset)
                .putInt(state.length)
                .put(state)
                .put(suffix)
                .array();
    }
}
