package dev.gangway.coordinator.metadata;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits an encoded command that exceeds one log entry into fragments, and joins them. The command applies at its last
 * fragment. A leader appends the fragments consecutively, so any other entry shows that the rest will never follow.
 *
 * <p>Layout of a fragment: {@link #MARKER} (1 byte), its index (4 bytes), the fragment count (4 bytes), a part of the
 * command. The command's own checksum covers the parts.
 */
final class CommandFragments {
    /** In the position of a command's version, which is positive. */
    private static final byte MARKER = -1;

    private static final int HEADER_BYTES = 1 + 2 * Integer.BYTES;

    private final List<byte[]> fragments = new ArrayList<>();

    /** Returns the log entries of {@code command}, each of at most {@code maxEntryBytes}. */
    static List<byte[]> splitCommand(byte[] command, int maxEntryBytes) {
        if (command.length <= maxEntryBytes) {
            return List.of(command);
        }
        int partBytes = maxEntryBytes - HEADER_BYTES;
        int fragmentCount = (command.length - 1) / partBytes + 1;
        List<byte[]> entries = new ArrayList<>();
        for (int index = 0; index < fragmentCount; index++) {
            int length = Math.min(partBytes, command.length - index * partBytes);
            entries.add(ByteBuffer.allocate(HEADER_BYTES + length)
                    .put(MARKER)
                    .putInt(index)
                    .putInt(fragmentCount)
                    .put(command, index * partBytes, length)
                    .array());
        }
        return entries;
    }

    /** Returns the command that the committed {@code entry} completes, or null if more fragments follow. */
    byte @Nullable [] addEntry(byte[] entry) {
        if (entry.length < HEADER_BYTES || entry[0] != MARKER) {
            fragments.clear();
            return entry;
        }
        ByteBuffer header = ByteBuffer.wrap(entry, 1, HEADER_BYTES - 1);
        int index = header.getInt();
        if (index == 0) {
            fragments.clear();
        } else if (index != fragments.size()) {
            throw new IllegalStateException(
                    "a command's fragment with index=" + index + " follows fragmentCount=" + fragments.size());
        }
        fragments.add(entry);
        if (fragments.size() < header.getInt()) {
            return null;
        }
        ByteArrayOutputStream command = new ByteArrayOutputStream(fragments.size() * fragments.get(0).length);
        fragments.forEach(fragment -> command.write(fragment, HEADER_BYTES, fragment.length - HEADER_BYTES));
        fragments.clear();
        return command.toByteArray();
    }

    List<byte[]> toStored() {
        return List.copyOf(fragments);
    }

    void restoreFrom(List<byte[]> stored) {
        fragments.addAll(stored);
    }
}
