package dev.gangway.log.storage;

import dev.gangway.runtime.Disk;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/** The unfinished disk reads of one replica. */
final class PendingReads {
    private final Set<Long> pendingIds = new LinkedHashSet<>();
    private long nextId;
    private long oldestId = -1;
    private long oldestSinceNs;

    Disk.ReadCallback trackRead(Consumer<ByteBuf> onData, Consumer<IOException> onError) {
        Long id = nextId++;
        pendingIds.add(id);
        return Disk.ReadCallback.createCallback(
                data -> {
                    pendingIds.remove(id);
                    onData.accept(data);
                },
                error -> {
                    pendingIds.remove(id);
                    onError.accept(error);
                });
    }

    /** The time since the first call that found the same oldest read; 0 if none is pending. */
    long measureStallNs(long nowNs) {
        if (pendingIds.isEmpty()) {
            return 0;
        }
        long id = pendingIds.iterator().next();
        if (id != oldestId) {
            oldestId = id;
            oldestSinceNs = nowNs;
        }
        return nowNs - oldestSinceNs;
    }
}
