package dev.gangway.log.fault;

import dev.gangway.log.storage.Envelope;
import dev.gangway.runtime.Disk;
import dev.gangway.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For how long the node's TCP state has existed. A reboot discards it, and so does a new network namespace, as in a
 * recreated container. The file {@code network} has the namespace's id, and the time at which a process found it changed.
 */
final class NetworkUptime {
    private static final Logger LOGGER = LoggerFactory.getLogger(NetworkUptime.class);
    private static final String PATH = "network";
    private static final long NEVER = Long.MIN_VALUE;

    private final EventLoop loop;
    private final Disk disk;
    private long changeTimeMs = NEVER;

    /** The same time on the monotonic clock, and at most that of this process's start. */
    private long changeMonotonicMs;

    private boolean stored;

    NetworkUptime(EventLoop loop, Disk disk) {
        this.loop = loop;
        this.disk = disk;
    }

    /** Blocks: for startup only. A damaged file counts as a change. */
    void loadNamespace() throws IOException {
        if (disk.listDirectory("").contains(PATH)) {
            ByteBuf data = disk.readBlocking(PATH, 0, Envelope.HEADER_BYTES + 2 * Long.BYTES);
            stored = Envelope.isIntact(data, 0)
                    && data.skipBytes(Envelope.HEADER_BYTES).readLong() == loop.getNetworkNamespaceId();
            changeTimeMs = stored ? data.readLong() : loop.getCurrentTimeMs();
            data.release();
        }
        if (changeTimeMs != NEVER) {
            changeMonotonicMs = getMonotonicMs() - Math.max(0, loop.getCurrentTimeMs() - changeTimeMs);
        }
    }

    /** Writes the file unless it is current. */
    void storeNamespace() {
        if (stored) {
            return;
        }
        stored = true;
        ByteBuf data = Unpooled.buffer().writeZero(Envelope.HEADER_BYTES);
        Envelope.sealBuffer(data.writeLong(loop.getNetworkNamespaceId()).writeLong(changeTimeMs));
        disk.replaceFile(PATH, data, error -> {
            if (error != null) {
                stored = false;
                LOGGER.error("Cannot write {}: {}", PATH, error.toString());
            }
        });
    }

    /** {@link Long#MAX_VALUE} if that is unknown. */
    long getUptimeMs() {
        return Math.min(
                loop.getHostUptimeMs(), changeTimeMs == NEVER ? Long.MAX_VALUE : getMonotonicMs() - changeMonotonicMs);
    }

    private long getMonotonicMs() {
        return TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime());
    }
}
