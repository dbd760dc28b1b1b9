package dev.gangway.log.storage;

import dev.gangway.runtime.Disk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The file that identifies a log node's data directory.
 *
 * @param formatVersion no structure in the directory has a later one, so an older release refuses the whole directory
 * @param topologyVersion the newest topology that the node has applied. An older one never deletes a shard
 * @param diskBytes the most disk space that was ever available to the node
 */
public record NodeMetadata(int formatVersion, String clusterId, long topologyVersion, long diskBytes) {
    /** Replaces {@link Envelope#FORMAT_VERSION} from cluster version 8 on, whose files release 0.6.0 cannot parse. */
    public static final int FINALIZED_FORMAT_VERSION = 8;

    private static final String PATH = "node.meta";
    private static final int MAX_BYTES = 4096;

    /** Returns null if the file is missing or damaged. Throws if an unknown format version wrote the directory. */
    public static @Nullable NodeMetadata readFrom(Disk disk) throws IOException {
        if (!disk.listDirectory("").contains(PATH)) {
            return null;
        }
        ByteBuf data = disk.readBlocking(PATH, 0, MAX_BYTES);
        try {
            int version = Envelope.findVersion(data, 0);
            if (version < 0) {
                return null;
            }
            if (!Envelope.isSupported(version) && version != FINALIZED_FORMAT_VERSION) {
                throw new IOException(PATH + " has formatVersion=" + version + ", but this release supports at most "
                        + FINALIZED_FORMAT_VERSION);
            }
            long topologyVersion = data.writerIndex(data.getInt(0))
                    .skipBytes(Envelope.HEADER_BYTES)
                    .readLong();
            long diskBytes = data.readLong();
            return new NodeMetadata(version, data.toString(StandardCharsets.UTF_8), topologyVersion, diskBytes);
        } finally {
            data.release();
        }
    }

    /** Writes at least the current format version. */
    public void writeTo(Disk disk, Disk.Callback callback) {
        ByteBuf data = Unpooled.buffer()
                .writeZero(Envelope.HEADER_BYTES)
                .writeLong(topologyVersion)
                .writeLong(diskBytes);
        data.writeCharSequence(clusterId, StandardCharsets.UTF_8);
        Envelope.sealBuffer(data);
        Envelope.updateCrc(data.setByte(Envelope.VERSION_OFFSET, Math.max(formatVersion, Envelope.FORMAT_VERSION)));
        disk.replaceFile(PATH, data, callback);
    }
}
