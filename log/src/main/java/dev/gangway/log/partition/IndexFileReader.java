package dev.gangway.log.partition;

import dev.gangway.log.memory.ByteBudget;
import dev.gangway.log.storage.ShardFiles;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the index files of one replica, within the node's limit for the buffers of such reads. */
record IndexFileReader(ShardFiles files, ByteBudget.Account buffers) {
    /** What a read takes besides its data. */
    private static final int READ_OVERHEAD_BYTES = 4 << 10;

    /** Yields the result of {@code decoder}, which does not own its input, or null after an error. */
    <T> void readRange(
            long base,
            long offset,
            int length,
            Function<ByteBuf, @Nullable T> decoder,
            Consumer<@Nullable T> callback) {
        int byteCount = length + READ_OVERHEAD_BYTES;
        buffers.reserveBytes(
                byteCount,
                byteCount,
                reservation -> files.readIndex(base, offset, length, data -> {
                    T result = null;
                    if (data != null) {
                        result = decoder.apply(data);
                        data.release();
                    }
                    reservation.release();
                    callback.accept(result);
                }));
    }
}
