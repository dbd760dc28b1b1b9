package dev.gangway.log.fault;

import dev.gangway.log.replication.LocalNode;
import dev.gangway.log.storage.Envelope;
import dev.gangway.protocol.wire.VersionRange;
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
 * recreated container. The file {@code network} has the namespace's id, the time at which a process found it changed, and
 * the host's uptime when a process last began to run without any peer. From cluster version 8 on, the host's uptime at that
 * change follows, since the wall clock may step between two processes.
 */
final class NetworkUptime {
    private static final Logger LOGGER = LoggerFactory.getLogger(NetworkUptime.class);
    private static final String PATH = "network";
    private static final long NEVER = Long.MIN_VALUE;

    private final LocalNode node;
    private final EventLoop loop;
    private final Disk disk;
    private long changeTimeMs = NEVER;
    private long changeUptimeMs = NEVER;

    /** The same time on the monotonic clock, and at most that of this process's start. */
    private long changeMonotonicMs;

    private long formerIsolationMs = NEVER;
    private long isolationMs = NEVER;
    private boolean isolated;
    private boolean stored;
    private boolean writing;

    NetworkUptime(LocalNode node, Disk disk) {
        this.node = node;
        loop = node.getLoop();
        this.disk = disk;
    }

    /** Blocks: for startup only. A damaged file counts as a change. */
    void loadNamespace() throws IOException {
        if (disk.listDirectory("").contains(PATH)) {
            ByteBuf data = disk.readBlocking(PATH, 0, Envelope.HEADER_BYTES + 4 * Long.BYTES);
            stored = Envelope.isIntact(data, 0)
                    && data.skipBytes(Envelope.HEADER_BYTES).readLong() == loop.getNetworkNamespaceId();
            changeTimeMs = stored ? data.readLong() : loop.getCurrentTimeMs();
            formerIsolationMs = stored && data.isReadable() ? data.readLong() : NEVER;
            changeUptimeMs = !stored ? loop.getHostUptimeMs() : data.isReadable() ? data.readLong() : NEVER;
            isolationMs = formerIsolationMs;
            data.release();
        }
        if (changeTimeMs != NEVER) {
            long hostUptimeMs = loop.getHostUptimeMs();
            boolean hasUptimes =
                    changeUptimeMs != NEVER && changeUptimeMs <= hostUptimeMs && hostUptimeMs != Long.MAX_VALUE;
            long elapsedMs = hasUptimes ? hostUptimeMs - changeUptimeMs : loop.getCurrentTimeMs() - changeTimeMs;
            changeMonotonicMs = getMonotonicMs() - Math.max(0, elapsedMs);
        }
    }

    /** Writes the file unless it is current. */
    void storeNamespace() {
        if (stored || writing) {
            return;
        }
        stored = true;
        writing = true;
        ByteBuf data = Unpooled.buffer().writeZero(Envelope.HEADER_BYTES);
        data.writeLong(loop.getNetworkNamespaceId()).writeLong(changeTimeMs).writeLong(isolationMs);
        if (node.getTopology().supportsVersion(VersionRange.VERSION_8)) {
            data.writeLong(changeUptimeMs);
        }
        Envelope.sealBuffer(data);
        disk.replaceFile(PATH, data, error -> {
            writing = false;
            if (error != null) {
                stored = false;
                LOGGER.error("Cannot write {}: {}", PATH, error.toString());
            } else {
                storeNamespace();
            }
        });
    }

    /** Stores the start of each period in which no peer answers, for the next process. */
    void setIsolated(boolean newIsolated) {
        if (newIsolated && !isolated) {
            isolationMs = loop.getHostUptimeMs();
            stored = false;
            storeNamespace();
        }
        isolated = newIsolated;
    }

    /** The last such start of an earlier process, or {@link Long#MIN_VALUE}. */
    long getFormerIsolationMs() {
        return formerIsolationMs;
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
