package dev.gangway.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.protocol.control.ConsumerOffset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SizeLimitsTest {
    private final Metadata metadata = new Metadata();

    @Test
    void offsetsCountTheirEncodedBytesAndADeletionMakesSpace() {
        String text = "€".repeat(ConsumerOffset.MAX_METADATA_LENGTH);
        List<ConsumerOffset> offsets = IntStream.range(0, 2_000)
                .mapToObj(partition -> new ConsumerOffset(1, partition, 0, text))
                .toList();
        for (String name : List.of("first", "second")) {
            GroupOffsets group = new GroupOffsets(name, 0, offsets);
            SizeLimits.checkOffsets(metadata, group);
            metadata.getConsumerGroups().commitOffsets(group);
        }
        GroupOffsets third = new GroupOffsets("third", 0, offsets);
        assertThatThrownBy(() -> SizeLimits.checkOffsets(metadata, third)).hasMessageContaining("limit of 64 MiB");

        metadata.getConsumerGroups().deleteOffsets("first");

        SizeLimits.checkOffsets(metadata, third);
        assertThat(metadata.getConsumerGroups().countOffsetBytes()).isEqualTo(third.estimateBytes());
    }
}
