package dev.gangway.coordinator.metadata;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import dev.gangway.protocol.wire.VersionedWriter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * Encodes commands and snapshots.
 *
 * <p>Layout: version (1 byte), CRC-32C of the body (4 bytes), the record as CBOR. Every field without {@link Since} is required, since a
 * default in place of a missing one, such as an attempt number of 0, would be a wrong state.
 */
final class MetadataCodec {
    /** That of {@link VersionRange#FIRST_VERSION}. {@link MetadataUpgrade} lists what each version up to it added. */
    private static final byte VERSION = 9;

    private static final byte OLDEST_VERSION = 1;
    private static final int HEADER_BYTES = 5;

    /** It also writes every {@code getX} and {@code isX} method, so a stored record must have none. */
    private static final ObjectMapper MAPPER = CBORMapper.builder()
            .addModule(VersionedWriter.MODULE)
            .annotationIntrospector(VersionedWriter.REQUIRED_FIELDS)
            .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .build();

    static {
        MAPPER.registerSubtypes(Change.class.getPermittedSubclasses());
    }

    private static final VersionedWriter WRITER = new VersionedWriter(MAPPER.writer());

    private MetadataCodec() {}

    /** The cluster version that a result of {@link #encodeValue} needs. */
    static int findClusterVersion(byte[] bytes) {
        return VersionRange.FIRST_VERSION + bytes[0] - VERSION;
    }

    static byte[] encodeValue(Record value) {
        try {
            VersionedWriter.Encoding encoding = WRITER.encodeValue(value);
            byte[] body = encoding.bytes();
            CRC32C checksum = new CRC32C();
            checksum.update(body);
            return ByteBuffer.allocate(HEADER_BYTES + body.length)
                    .put(createHeader(encoding.version(), checksum).flip())
                    .put(body)
                    .array();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Writes the bytes of {@link #encodeValue}. It encodes twice, to keep none of them in memory. */
    static void writeValue(Record value, OutputStream output) throws IOException {
        CRC32C checksum = new CRC32C();
        OutputStream checked = new CheckedOutputStream(OutputStream.nullOutputStream(), checksum);
        int clusterVersion = WRITER.writeValue(value, VersionRange.FIRST_VERSION, checked);
        if (clusterVersion > VersionRange.FIRST_VERSION) {
            checksum.reset();
            WRITER.writeValue(value, clusterVersion, checked);
        }
        output.write(createHeader(clusterVersion, checksum).array());
        WRITER.writeValue(value, clusterVersion, output);
    }

    private static ByteBuffer createHeader(int clusterVersion, CRC32C checksum) {
        return ByteBuffer.allocate(HEADER_BYTES)
                .put((byte) toStoredVersion(clusterVersion))
                .putInt((int) checksum.getValue());
    }

    private static int toStoredVersion(int clusterVersion) {
        return VERSION + clusterVersion - VersionRange.FIRST_VERSION;
    }

    static <T extends Record> T decodeValue(byte[] bytes, Class<T> type) {
        try {
            return readValue(new ByteArrayInputStream(bytes), type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static <T extends Record> T readValue(InputStream input, Class<T> type) throws IOException {
        ByteBuffer header = ByteBuffer.wrap(input.readNBytes(HEADER_BYTES));
        if (header.limit() < HEADER_BYTES) {
            throw new IllegalStateException("metadata record of " + header.limit() + " bytes has no header");
        }
        byte version = header.get();
        int maxVersion = toStoredVersion(VersionRange.SUPPORTED.max());
        if (version < OLDEST_VERSION || version > maxVersion) {
            throw new IllegalStateException("metadata version=" + version + " is not in the supported range from "
                    + OLDEST_VERSION + " to " + maxVersion);
        }
        CheckedInputStream body = new CheckedInputStream(input, new CRC32C());
        try (JsonParser parser = MAPPER.createParser(body)) {
            T value = version < VERSION ? readFormerVersion(parser, version, type) : MAPPER.readValue(parser, type);
            verifyChecksum(body, header);
            return value;
        } catch (JacksonException e) {
            verifyChecksum(body, header);
            // Without the cause, whose long stack trace would push this message out of the reported end of the log.
            throw new IllegalStateException("a metadata " + type.getSimpleName() + " has version=" + version
                    + " but not its fields, so another release wrote it; start that release: " + e.getMessage());
        }
    }

    private static <T> T readFormerVersion(JsonParser parser, int version, Class<T> type) throws IOException {
        ObjectNode record = MAPPER.createObjectNode();
        parser.nextToken();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            if (name.equals("consumerGroups")) {
                // All versions have the same offsets. As a tree, they would take ten times their size.
                ArrayNode groups = record.putArray(name);
                while (parser.nextToken() == JsonToken.START_OBJECT) {
                    groups.addPOJO(MAPPER.readValue(parser, GroupOffsets.class));
                }
            } else {
                record.set(name, MAPPER.readTree(parser));
            }
        }
        MetadataUpgrade.addMissingFields(record, version, type);
        return MAPPER.treeToValue(record, type);
    }

    private static void verifyChecksum(CheckedInputStream body, ByteBuffer header) throws IOException {
        if (body.read() >= 0) {
            body.transferTo(OutputStream.nullOutputStream());
        }
        if ((int) body.getChecksum().getValue() != header.getInt(1)) {
            throw new IllegalStateException("a metadata record has a wrong checksum");
        }
    }
}
