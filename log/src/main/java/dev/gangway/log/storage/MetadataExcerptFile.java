package dev.gangway.log.storage;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import dev.gangway.protocol.cluster.MetadataExcerpt;
import dev.gangway.protocol.wire.VersionedWriter;
import dev.gangway.runtime.Disk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The file with the node's {@link MetadataExcerpt}. Layout: an {@link Envelope}, and the record as CBOR. */
public final class MetadataExcerptFile {
    private static final String PATH = "cluster.meta";

    private static final ObjectMapper MAPPER = CBORMapper.builder()
            .addModule(VersionedWriter.MODULE)
            .annotationIntrospector(VersionedWriter.REQUIRED_FIELDS)
            .build();

    private static final VersionedWriter WRITER = new VersionedWriter(MAPPER.writer());

    private MetadataExcerptFile() {}

    /** Returns null if the file is missing or damaged. Blocks: for startup only. */
    public static @Nullable MetadataExcerpt readCopy(Disk disk) throws IOException {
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

    private static MetadataExcerpt decodeCopy(byte[] body) throws IOException {
        ObjectNode record = MAPPER.readValue(body, ObjectNode.class);
        MetadataExcerpt.addMissingFields(record);
        return MAPPER.treeToValue(record, MetadataExcerpt.class);
    }

    /**
     * Writes {@code clusterId} into both files that name a stopped node's cluster. The result is false if the directory has
     * neither. Blocks for the reads.
     */
    public static CompletableFuture<Boolean> assignClusterId(Disk disk, String clusterId) {
        CompletableFuture<Boolean> result = CompletableFuture.completedFuture(false);
        try {
            // Its write raises the format version, and so comes first.
            NodeMetadata old = NodeMetadata.readFrom(disk);
            MetadataExcerpt copy = readCopy(disk);
            if (old != null) {
                var metadata = new NodeMetadata(old.formatVersion(), clusterId, old.topologyVersion(), old.diskBytes());
                result = startWrite(callback -> metadata.writeTo(disk, callback));
            }
            return copy == null
                    ? result
                    : result.thenCompose(unused ->
                            startWrite(callback -> writeCopy(disk, copy.replaceClusterId(clusterId), callback)));
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static CompletableFuture<Boolean> startWrite(Consumer<Disk.Callback> write) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        write.accept(error -> {
            if (error == null) {
                result.complete(true);
            } else {
                result.completeExceptionally(error);
            }
        });
        return result;
    }

    public static void writeCopy(Disk disk, MetadataExcerpt copy, Disk.Callback callback) {
        try {
            ByteBuf data = Unpooled.buffer()
                    .writeZero(Envelope.HEADER_BYTES)
                    .writeBytes(WRITER.encodeValue(copy).bytes());
            Envelope.sealBuffer(data);
            disk.replaceFile(PATH, data, callback);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
