package dev.gangway.log.storage;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import dev.gangway.protocol.cluster.MetadataCopy;
import dev.gangway.runtime.Disk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** The file with the node's {@link MetadataCopy}. Layout: an {@link Envelope}, and the record as CBOR. */
public final class MetadataCopyFile {
    private static final String PATH = "cluster.meta";

    private static final ObjectMapper MAPPER =
            new CBORMapper().enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

    private MetadataCopyFile() {}

    /** Returns null if the file is missing or damaged. Blocks: for startup only. */
    public static @Nullable MetadataCopy readCopy(Disk disk) throws IOException {
        if (!disk.listDirectory("").contains(PATH)) {
            return null;
        }
        ByteBuf data = disk.readBlocking(PATH, 0, Math.toIntExact(disk.getFileSize(PATH)));
        try {
            return Envelope.isIntact(data, 0)
                    ? decodeCopy(
                            ByteBufUtil.getBytes(data, Envelope.HEADER_BYTES, data.getInt(0) - Envelope.HEADER_BYTES))
                    : null;
        } finally {
            data.release();
        }
    }

    private static MetadataCopy decodeCopy(byte[] body) throws IOException {
        ObjectNode record = MAPPER.readValue(body, ObjectNode.class);
        MetadataCopy.addMissingFields(record);
        return MAPPER.treeToValue(record, MetadataCopy.class);
    }

    public static void writeCopy(Disk disk, MetadataCopy copy, Disk.Callback callback) {
        try {
            ByteBuf data =
                    Unpooled.buffer().writeZero(Envelope.HEADER_BYTES).writeBytes(MAPPER.writeValueAsBytes(copy));
            Envelope.sealBuffer(data);
            disk.replaceFile(PATH, data, callback);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
