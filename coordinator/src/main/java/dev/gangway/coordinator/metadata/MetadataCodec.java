package dev.gangway.coordinator.metadata;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Encodes commands and snapshots.
 *
 * <p>Layout: version (1 byte), CRC-32C of the body (4 bytes), the record as CBOR. Every field is required, since a
 * default in place of a missing one, such as an attempt number of 0, would be a wrong state.
 */
final class MetadataCodec {
    /** {@link MetadataUpgrade} lists what each version added. */
    private static final byte VERSION = 4;

    private static final byte OLDEST_VERSION = 1;
    private static final int HEADER_BYTES = 5;

    /** It also writes every {@code getX} and {@code isX} method, so a stored record must have none. */
    private static final ObjectMapper MAPPER =
            new CBORMapper().enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

    static {
        MAPPER.registerSubtypes(Change.class.getPermittedSubclasses());
    }

    private MetadataCodec() {}

    static byte[] encodeValue(Record value) {
        try {
            byte[] body = MAPPER.writeValueAsBytes(value);
            return ByteBuffer.allocate(HEADER_BYTES + body.length)
                    .put(VERSION)
                    .putInt(computeChecksum(body, 0))
                    .put(body)
                    .array();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static <T extends Record> T decodeValue(byte[] bytes, Class<T> type) {
        if (bytes.length < HEADER_BYTES) {
            throw new IllegalStateException("metadata record of " + bytes.length + " bytes has no header");
        }
        byte version = bytes[0];
        if (version < OLDEST_VERSION || version > VERSION) {
            throw new IllegalStateException("metadata version=" + version + " is not in the supported range from "
                    + OLDEST_VERSION + " to " + VERSION);
        }
        if (ByteBuffer.wrap(bytes).getInt(1) != computeChecksum(bytes, HEADER_BYTES)) {
            throw new IllegalStateException("metadata record of " + bytes.length + " bytes has a wrong checksum");
        }
        try {
            if (version < VERSION) {
                ObjectNode record =
                        MAPPER.readValue(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES, ObjectNode.class);
                MetadataUpgrade.addMissingFields(record, version, type);
                return MAPPER.treeToValue(record, type);
            }
            return MAPPER.readValue(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES, type);
        } catch (IOException e) {
            // Without the cause, whose long stack trace would push this message out of the reported end of the log.
            throw new IllegalStateException("a metadata " + type.getSimpleName() + " has version=" + version
                    + " but not its fields, so another release wrote it; start that release: " + e.getMessage());
        }
    }

    private static int computeChecksum(byte[] bytes, int offset) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, bytes.length - offset);
        return (int) checksum.getValue();
    }
}
