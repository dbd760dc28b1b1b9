package dev.gangway.localrun.sort;

import static java.util.Objects.requireNonNull;

import dev.gangway.commandsupport.CommandException;
import dev.gangway.operators.format.bytes.ByteWriter;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Append-only temporary storage for any number of threads. The first {@code memoryBytes} stay on the heap, so a small
 * input needs no file. The file is unlinked when it is opened, so it is removed however the process ends.
 */
public final class SpillFile implements AutoCloseable {
    /** A range of {@code array}, or of the file if that is null. */
    record Extent(byte @Nullable [] array, long position, int length) {
        Extent slice(int offset, int sliceLength) {
            return new Extent(array, position + offset, sliceLength);
        }
    }

    private final Path directory;
    private final AtomicLong freeMemoryBytes;
    private final AtomicLong fileBytes = new AtomicLong();
    private volatile @Nullable FileChannel channel;

    public SpillFile(Path directory, long memoryBytes) {
        this.directory = directory;
        freeMemoryBytes = new AtomicLong(memoryBytes);
    }

    Extent appendBlock(ByteWriter block) {
        int length = block.getLength();
        if (freeMemoryBytes.addAndGet(-length) >= 0) {
            return new Extent(block.toByteArray(), 0, length);
        }
        long position = fileBytes.getAndAdd(length);
        try {
            FileChannel file = getOrOpenChannel();
            for (ByteBuffer bytes = ByteBuffer.wrap(block.getArray(), 0, length); bytes.hasRemaining(); ) {
                file.write(bytes, position + bytes.position());
            }
        } catch (IOException error) {
            throw describeFailure(error);
        }
        return new Extent(null, position, length);
    }

    /** Replaces the content of {@code target} with {@code length} bytes from {@code offset} of {@code extent}. */
    void readBytes(Extent extent, int offset, int length, ByteWriter target) {
        target.clear();
        long position = extent.position + offset;
        if (extent.array != null) {
            target.writeBytes(extent.array, (int) position, length);
            return;
        }
        target.reserveBytes(length);
        try {
            for (ByteBuffer bytes = ByteBuffer.wrap(target.getArray(), 0, length); bytes.hasRemaining(); ) {
                if (requireNonNull(channel).read(bytes, position + bytes.position()) < 0) {
                    throw new EOFException("the file ends before position=" + (position + length));
                }
            }
        } catch (IOException error) {
            throw describeFailure(error);
        }
    }

    private synchronized FileChannel getOrOpenChannel() throws IOException {
        if (channel == null) {
            channel = FileChannel.open(
                    Files.createTempFile(directory, "gangway-run-", ".tmp"),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        }
        return channel;
    }

    private CommandException describeFailure(IOException error) {
        String cause = error instanceof AccessDeniedException
                ? "permission denied"
                : error instanceof NoSuchFileException ? "no such directory" : error.getMessage();
        return CommandException.createFailure(
                "cannot use a temporary file in " + directory + ": " + cause + "; select another with --temp-dir");
    }

    @Override
    public synchronized void close() {
        try {
            if (channel != null) {
                channel.close();
            }
        } catch (IOException error) {
            throw describeFailure(error);
        }
    }
}
