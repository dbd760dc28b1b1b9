package dev.gangway.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import dev.gangway.protocol.control.GroupMembership;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupMembershipsTest {
    private static final GroupMembership MEMBERSHIP = new GroupMembership(
            7,
            "consumer",
            "range",
            List.of(new GroupMembership.Member(
                    "id",
                    null,
                    "client",
                    1,
                    2,
                    List.of(new GroupMembership.Protocol("range", new byte[] {3})),
                    new byte[] {4},
                    null)));

    private final Metadata metadata = new Metadata();

    @Test
    void keepsTheGroupsOfThreeLogNodesAndRefusesAtTheLimit() {
        int groupCount = (int) (SizeLimits.MAX_MEMBERSHIP_BYTES / GroupMemberships.estimateBytes(MEMBERSHIP));
        assertThat(groupCount).isGreaterThan(3 * 16_384);
        for (int index = 0; index < groupCount; index++) {
            SizeLimits.checkMembership(metadata, "group-" + index, MEMBERSHIP);
            metadata.getConsumerGroups().putMembership("group-" + index, MEMBERSHIP);
        }
        Metadata restored = new Metadata(
                MetadataCodec.decodeValue(MetadataCodec.encodeValue(metadata.toSnapshot()), Snapshot.class));

        assertThatThrownBy(() -> SizeLimits.checkMembership(restored, "new", MEMBERSHIP))
                .hasMessageContaining("limit of 32 MiB");
        SizeLimits.checkMembership(restored, "group-0", MEMBERSHIP);
        assertThat(restored.getConsumerGroups().findMembership("group-0"))
                .usingRecursiveComparison()
                .isEqualTo(MEMBERSHIP);
    }

    @Test
    void readsAMemberOfAnEarlierVersion() throws IOException {
        ObjectMapper mapper = new CBORMapper();
        ObjectNode stored = mapper.valueToTree(MEMBERSHIP);
        ((ObjectNode) stored.at("/members/0"))
                .put("subscription", new byte[] {3})
                .remove(List.of("instanceId", "protocols"));
        MetadataUpgrade.addMissingFields(stored, 2, Command.class);
        assertThat(mapper.treeToValue(stored, GroupMembership.class))
                .usingRecursiveComparison()
                .isEqualTo(MEMBERSHIP);
    }

    @Test
    void removesAGroupWithoutMembers() {
        metadata.getConsumerGroups().putMembership("group", MEMBERSHIP);
        metadata.getConsumerGroups().putMembership("group", new GroupMembership(8, "consumer", "range", List.of()));
        assertThat(metadata.getConsumerGroups().findMembership("group")).isNull();
    }
}
