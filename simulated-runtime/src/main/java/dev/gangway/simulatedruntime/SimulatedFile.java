package dev.gangway.simulatedruntime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The content of a file as processes read it, and the content that a power loss preserves. */
final class SimulatedFile {
    private static final int SECTOR_BYTES = 512;

    private final Content durableContent = new Content();
    private final List<Write> unsyncedWrites = new ArrayList<>();
    private Content visibleContent = new Content();
    private boolean entryDurable;

    private record Write(int position, byte[] data) {}

    /** What a power loss does to the unsynced writes of one file. */
    private enum PowerLossOutcome {
        DROP_ALL,
        KEEP_ALL,
        /** The writes stop at an arbitrary byte. */
        KEEP_PREFIX,
        /** Sectors persist independently of each other, and a lost one reads as its earlier content or as zeros. */
        KEEP_RANDOM_SECTORS
    }

    static SimulatedFile createDurable(byte[] data) {
        SimulatedFile file = new SimulatedFile();
        file.writeBytes(0, data);
        file.syncContent();
        return file;
    }

    int getSize() {
        return visibleContent.size;
    }

    byte[] readBytes(int position, int length) {
        return Arrays.copyOfRange(visibleContent.bytes, position, position + length);
    }

    void writeBytes(int position, byte[] data) {
        visibleContent.writeBytes(position, data, 0, data.length);
        unsyncedWrites.add(new Write(position, data));
    }

    void syncContent() {
        persistPrefix(Long.MAX_VALUE);
        unsyncedWrites.clear();
        entryDurable = true;
    }

    /** The pages of the unsynced writes become clean without being stored. */
    void failSync() {
        unsyncedWrites.clear();
    }

    void zeroRange(int position, int length) {
        visibleContent.zeroRange(position, length);
        durableContent.zeroRange(position, length);
    }

    /** The new size is durable; unsynced writes below it remain unsynced. */
    void truncateContent(int size) {
        visibleContent.truncateBytes(size);
        durableContent.truncateBytes(size);
        unsyncedWrites.removeIf(write -> write.position() >= size);
        unsyncedWrites.replaceAll(write -> new Write(
                write.position(), Arrays.copyOf(write.data(), Math.min(write.data().length, size - write.position()))));
    }

    void invertByte(int position) {
        visibleContent.invertByte(position);
        durableContent.invertByte(position);
    }

    /** Returns whether the file still exists. */
    boolean losePageCache(RandomGenerator random) {
        if (!entryDurable && random.nextBoolean()) {
            return false;
        }
        if (!unsyncedWrites.isEmpty()) {
            long unsyncedBytes = unsyncedWrites.stream()
                    .mapToLong(write -> write.data().length)
                    .sum();
            switch (PowerLossOutcome.values()[random.nextInt(PowerLossOutcome.values().length)]) {
                case DROP_ALL -> {}
                case KEEP_ALL -> persistPrefix(unsyncedBytes);
                case KEEP_PREFIX -> persistPrefix(random.nextLong(unsyncedBytes + 1));
                case KEEP_RANDOM_SECTORS -> unsyncedWrites.forEach(write -> persistRandomSectors(write, random));
            }
            unsyncedWrites.clear();
        }
        visibleContent = new Content();
        visibleContent.writeBytes(0, durableContent.bytes, 0, durableContent.size);
        entryDurable = true;
        return true;
    }

    private void persistPrefix(long byteCount) {
        long remainingBytes = byteCount;
        for (Write write : unsyncedWrites) {
            int length = (int) Math.min(write.data().length, remainingBytes);
            durableContent.writeBytes(write.position(), write.data(), 0, length);
            remainingBytes -= length;
        }
    }

    private void persistRandomSectors(Write write, RandomGenerator random) {
        int offset = 0;
        while (offset < write.data().length) {
            int position = write.position() + offset;
            int length = Math.min(write.data().length - offset, SECTOR_BYTES - position % SECTOR_BYTES);
            if (random.nextBoolean()) {
                durableContent.writeBytes(position, write.data(), offset, length);
            }
            offset += length;
        }
    }

    /** A growable byte array. Invariant: every byte at or above {@code size} is zero. */
    private static final class Content {
        private byte[] bytes = new byte[0];
        private int size;

        void writeBytes(int position, byte[] data, int offset, int length) {
            if (length == 0) {
                return;
            }
            size = Math.max(size, position + length);
            if (size > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.max(size, 2 * bytes.length));
            }
            System.arraycopy(data, offset, bytes, position, length);
        }

        void truncateBytes(int newSize) {
            if (newSize < size) {
                Arrays.fill(bytes, newSize, size, (byte) 0);
                size = newSize;
            }
        }

        void zeroRange(int position, int length) {
            Arrays.fill(bytes, Math.min(position, size), Math.min(position + length, size), (byte) 0);
        }

        void invertByte(int position) {
            if (position < size) {
                bytes[position] = (byte) ~bytes[position];
            }
        }
    }
}
