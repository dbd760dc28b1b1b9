package dev.gangway.log.storage;

import dev.gangway.protocol.control.NodeMessage.ShardPosition;
import dev.gangway.protocol.log.LogPosition;
import dev.gangway.runtime.Disk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Layout: an {@link Envelope}, and for each shard its id (4 bytes), a term (8) and a position (8). The file is overwritten and never
 * synced, so after a power loss it may be old or torn. Every intact version has only positions that were committed.
 */
public final class CommittedPositionsFile {
    /** No sync of another file delays a write in this directory. */
    private static final String DIRECTORY = "commits";

    private static final String NAME = "positions";
    private static final String PATH = DIRECTORY + "/" + NAME;

    private CommittedPositionsFile() {}

    /** Returns none if the file is missing or damaged. Blocks: for startup only. */
    public static List<ShardPosition> readPositions(Disk disk) throws IOException {
        List<ShardPosition> positions = new ArrayList<>();
        if (!disk.listDirectory(DIRECTORY).contains(NAME)) {
            return positions;
        }
        ByteBuf data = disk.readBlocking(PATH, 0, Math.toIntExact(disk.getFileSize(PATH)));
        try {
            if (Envelope.isIntact(data, 0)) {
                ByteBuf body = data.slice(Envelope.HEADER_BYTES, data.getInt(0) - Envelope.HEADER_BYTES);
                while (body.isReadable()) {
                    positions.add(new ShardPosition(body.readInt(), new LogPosition(body.readLong(), body.readLong())));
                }
            }
            return positions;
        } finally {
            data.release();
        }
    }

    public static void writePositions(Disk disk, List<ShardPosition> positions, Disk.Callback callback) {
        ByteBuf data = Unpooled.buffer().writeZero(Envelope.HEADER_BYTES);
        for (ShardPosition shard : positions) {
            data.writeInt(shard.shardId())
                    .writeLong(shard.position().term())
                    .writeLong(shard.position().position());
        }
        Envelope.sealBuffer(data);
        disk.writeFile(PATH, 0, data, callback);
    }
}
