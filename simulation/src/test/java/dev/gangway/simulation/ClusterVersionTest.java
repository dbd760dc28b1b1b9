package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.replication.PeerMessage;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.wire.MessageCodec;
import dev.gangway.protocol.wire.Since;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/**
 * Pins the messages and the stored metadata of cluster version 7. The next release must run beside this one, so it may add only
 * what {@link Since} marks. The fixture omits that, so a correct change leaves the fixture as it is.
 */
class ClusterVersionTest {
    private static final Path FIXTURE = Path.of("src/test/resources/cluster-version-7.txt");
    private static final String REWRITE_PROPERTY = "gangway.rewriteFixture";
    private static final List<String> STORED_CLASS_NAMES = List.of(
            "dev.gangway.coordinator.metadata.Command",
            "dev.gangway.coordinator.metadata.Snapshot",
            "dev.gangway.coordinator.metadata.JobBackup",
            "dev.gangway.protocol.cluster.MetadataExcerpt",
            "dev.gangway.coordinator.consensus.ReplicaStatus",
            "dev.gangway.coordinator.consensus.ClusterIdentity");

    @Test
    void messagesAndStoredRecordsKeepTheirShape() throws Exception {
        RecordShapes shapes = new RecordShapes();
        List<String> lines = new ArrayList<>();
        lines.addAll(describeMessages("NodeMessage", NodeMessage.CODEC, shapes));
        lines.addAll(describeMessages("CoordinatorMessage", CoordinatorMessage.CODEC, shapes));
        lines.addAll(describeMessages("LogRequest", LogRequest.CODEC, shapes));
        lines.addAll(describeMessages("LogResponse", LogResponse.CODEC, shapes));
        lines.addAll(describeMessages("PeerMessage", PeerMessage.CODEC, shapes));
        for (String name : STORED_CLASS_NAMES) {
            shapes.addType(Class.forName(name));
        }
        assertThat(shapes.listImplicitFields())
                .as("accessors that need @JsonIgnore")
                .isEmpty();
        lines.addAll(shapes.listDeclarations());
        if (Boolean.getBoolean(REWRITE_PROPERTY)) {
            Files.write(FIXTURE, lines);
        }

        assertThat(lines).as("""
                        A change needs @Since; see "Changing a format" in docs/architecture.md. Only before version 7 is released, or after a \
                        rename that changes no encoding, run: mvn -q verify -Dquick -pl simulation -am -Dtest=ClusterVersionTest -D%s""", REWRITE_PROPERTY).containsExactlyInAnyOrderElementsOf(Files.readAllLines(FIXTURE));
    }

    /** The checksum of an encoded sample covers the order in which a hand-written format has the fields. */
    private static <M> List<String> describeMessages(String family, MessageCodec<M> codec, RecordShapes shapes) {
        List<String> lines = new ArrayList<>();
        for (Class<? extends M> type : codec.listTypes()) {
            if (!type.isAnnotationPresent(Since.class)) {
                shapes.addType(type);
                ByteBuf frame = codec.encodeMessage(UnpooledByteBufAllocator.DEFAULT, RecordShapes.createSample(type));
                CRC32C checksum = new CRC32C();
                checksum.update(frame.nioBuffer());
                lines.add("%s index=%d version=%d %s sample=%08x"
                        .formatted(
                                family,
                                frame.getUnsignedByte(1),
                                frame.getUnsignedByte(0),
                                type.getSimpleName(),
                                checksum.getValue()));
                frame.release();
            }
        }
        return lines;
    }

    private record Released(long id, String name) {}

    private record Extended(long id, String name, @Since(8) long addedMs) {}

    private record Unmarked(long id, String name, long addedMs) {}

    private record Inserted(long id, @Since(8) long addedMs, String name) {}

    @Test
    void onlyAMarkedFieldAtTheEndKeepsAShape() {
        assertThat(describeFields(Extended.class)).isEqualTo(describeFields(Released.class));
        assertThat(describeFields(Unmarked.class)).isNotEqualTo(describeFields(Released.class));
        assertThat(describeFields(Inserted.class)).isNotEqualTo(describeFields(Released.class));
    }

    private static String describeFields(Class<?> type) {
        RecordShapes shapes = new RecordShapes();
        shapes.addType(type);
        return shapes.listDeclarations().get(0).replace(type.getSimpleName(), "");
    }
}
